package enrol

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store/witness"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// This file keeps a restore from bringing back an edge that was removed after the backup, and may be stolen.

// podsAtOnce is how many pods the reflectors are asked about at a time.
const podsAtOnce = 8

// removedEdges returns the names of a backup's edges that have been removed since, or whose reflectors have.
func removedEdges(ctx context.Context, dialer session.Dialer, backup roster.Pods, members roster.Roster) ([]string, error) {
	removed := make([][]string, len(backup.Pods))
	askers, ctx := errgroup.WithContext(ctx)
	askers.SetLimit(podsAtOnce)
	for i, pod := range backup.Pods {
		if len(pod.Edges) == 0 {
			continue
		}
		askers.Go(func() error {
			heard := make([]witness.PodTestimony, len(members.Reflectors))
			for j, m := range members.Reflectors {
				var err error
				heard[j], err = witness.AskPod(ctx, dialer, m, pod.Name)
				if err != nil {
					return fmt.Errorf("%s does not say which edges were removed since the backup (%w). Nothing was changed: try again", m.Name, err)
				}
			}
			for _, e := range pod.Edges {
				if members.Removed(e.Reflector) || showsRemoval(heard, pod, e) {
					removed[i] = append(removed[i], e.Name)
				}
			}
			return nil
		})
	}
	err := askers.Wait()
	return slices.Concat(removed...), err
}

// showsRemoval reports whether some reflector saw an edge removed, or has a list of pods that lacks it and is newer than a backup's pod.
// A list of a later epoch shows nothing if a reflector saw that epoch leave the edge out, as the restore of an older backup does.
//
// A pod that has ended has no signed statement, so one reflector's word is taken. A stolen reflector can thus have
// a restore remove edges, as it can have one revoke tokens. To doubt that word would let a stolen edge back in.
func showsRemoval(heard []witness.PodTestimony, pod roster.Pod, e roster.Edge) bool {
	id := route.HostID(e.ID)
	wasLost := slices.ContainsFunc(heard, func(t witness.PodTestimony) bool { return t.Lost.Has(id) })
	return slices.ContainsFunc(heard, func(t witness.PodTestimony) bool {
		_, listed := t.Pod.EdgeWithID(e.ID)
		sameEpoch := route.Seq(t.ListVersion).Epoch() == route.Seq(pod.Version).Epoch()
		return t.Removed.Has(id) || !listed && t.ListVersion > pod.Version && (sameEpoch || !wasLost)
	})
}
