package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/kestrel-mobile/perch/api"
)

// batchSize is how many prefixes one request changes.
const batchSize = 250

var errOutdated = errors.New("the prefix has changed since it was read")

// A roleChange gives a VM a role in one of tenant.Exits.
type roleChange struct {
	exit int
	role role
}

// setRoles makes one op for each exit, so that one that is refused holds up no other.
// Any exit but the first keeps its last VM, in its role: that may serve it with no router, and to leave it empty would help nobody.
func (g *gateway) setRoles(ctx context.Context, vm string, changes ...roleChange) (err error) {
	changes = slices.DeleteFunc(changes, func(c roleChange) bool {
		have := g.tenant.Exits[c.exit]
		return roleIn(have, vm) == c.role || c.exit > 0 && c.role < roleIn(have, vm) && len(vmsOf(have)) == 1
	})
	for batch := range slices.Chunk(changes, batchSize) {
		if !g.stale {
			err = errors.Join(err, g.writeRoles(ctx, vm, batch))
		}
	}
	return err
}

// writeRoles names the versions that it replaces, so no gateway undoes another's write. It returns the first failure.
func (g *gateway) writeRoles(ctx context.Context, vm string, changes []roleChange) (failure error) {
	var puts []api.Op
	var undos []func()
	for _, c := range changes {
		have := g.tenant.Exits[c.exit]
		want := with(have, vm, c.role)
		puts = append(puts, api.Op{Verb: api.PutPrefix, Tenant: g.Tenant, Name: have.Name, CIDR: have.CIDR.String(),
			Via: api.ListOf(want.Via...), Standby: api.ListOf(want.Standby...), IfMatch: have.Seq})
		undo := func() {}
		if c.exit > 0 {
			undo = g.noteWrite(have, vm, c.role)
		}
		undos = append(undos, undo)
	}
	if changes[len(changes)-1].exit > 0 {
		_ = g.save() // to leave matters more, and step tries again
	}
	g.unsaved = true
	for i, o := range g.putDespiteHeadless(ctx, puts) {
		failure = cmp.Or(failure, g.takeOutcome(changes[i].exit, vm, o, undos[i]))
	}
	return failure
}

// An outcome is that of one put.
type outcome struct {
	saved *api.Prefix
	err   error
}

func (g *gateway) takeOutcome(exit int, vm string, o outcome, undoNote func()) error {
	switch {
	case o.err == nil:
		g.tenant.Exits[exit] = *o.saved
		if exit > 0 {
			g.noteWritten(*o.saved, vm)
		}
		g.Logger.Info("changed the prefix", "prefix", o.saved.Name, "via", o.saved.Via, "standby", o.saved.Standby)
		return nil
	case api.StatusOf(o.err) == http.StatusPreconditionFailed:
		undoNote()
		g.stale = true
		return errOutdated
	case api.CodeOf(o.err) == api.CodeHostDown: // that refusal says nothing of the tenant
		undoNote()
	default:
		g.stale = true
	}
	return fmt.Errorf("changing the prefix %s: %w", g.tenant.Exits[exit].Name, o.err)
}

// putDespiteHeadless lets a gateway on a headless host step down beside another, and come back.
// It asks plainly first, since a cluster below level 12 knows no such request. The first refusal then stands.
func (g *gateway) putDespiteHeadless(ctx context.Context, puts []api.Op) []outcome {
	outcomes := g.put(ctx, puts)
	var again []api.Op
	var indexes []int
	for i, put := range puts {
		if api.CodeOf(outcomes[i].err) == api.CodeHostDown {
			put.DespiteHeadless = true
			again = append(again, put)
			indexes = append(indexes, i)
		}
	}
	for i, o := range g.put(ctx, again) {
		if status := api.StatusOf(o.err); status != http.StatusConflict && status != http.StatusUnprocessableEntity {
			outcomes[indexes[i]] = o
		}
	}
	return outcomes
}

func (g *gateway) put(ctx context.Context, puts []api.Op) (outcomes []outcome) {
	switch len(puts) {
	case 0:
		return nil
	case 1:
		result, err := g.client.Do(ctx, puts[0])
		return []outcome{{result.Prefix, err}}
	}
	results, err := g.client.Batch(ctx, puts)
	if err != nil {
		return slices.Repeat([]outcome{{err: err}}, len(puts))
	}
	for _, r := range results {
		outcomes = append(outcomes, outcome{r.Prefix, r.Err()})
	}
	return outcomes
}
