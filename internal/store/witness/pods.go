package witness

import (
	"context"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// This file lets a restore find out which edges were removed since its backup.

// A PodTestimony is what a reflector last heard of one pod.
type PodTestimony struct {
	ListVersion uint64     // of the reflector's list of pods; it has no signature
	Pod         roster.Pod // zero if that list lacks the pod

	Removed, Lost roster.IDs // of all pods' edges: see [roster.Pods]
}

// AskPod is for a control server that is not in the witness's roster. It asks for one pod, since all may not fit in an answer.
func AskPod(ctx context.Context, from session.Dialer, to roster.Member, pod string) (PodTestimony, error) {
	return link.AskAsStranger[PodTestimony](ctx, from, to, pki.Reflector, Protocol, "TestifyOfPod", pod)
}

// podHolder is a roster.Holder that also keeps the pods, as a node's directory does.
type podHolder interface {
	Pods() (roster.Pods, <-chan struct{})
}

// TestifyOfPod answers [AskPod].
func (s testifier) TestifyOfPod(name string, t *PodTestimony) error {
	holder, hasPods := s.w.rosters.(podHolder)
	if !hasPods {
		return nil
	}
	pods, _ := holder.Pods()
	t.ListVersion = pods.Version
	t.Removed = pods.Removed
	t.Lost = pods.Lost
	if i, found := pods.Index(name); found {
		t.Pod = pods.Pods[i]
	}
	return nil
}
