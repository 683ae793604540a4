package membership

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/writes"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store"
)

// Remove takes a control server or a reflector out of the cluster for good. A reflector's edges go with it.
func (reg *Registrar) Remove(ctx context.Context, by writes.Author, name string) (*api.Member, *api.Problem) {
	caller := by.Token
	confirm := reg.auth.Confirm // dead reflectors must be replaceable
	if r, _ := reg.node.Roster(); r.Reflectors.Index(name) < 0 && !r.Removed(name) {
		confirm = reg.auth.ConfirmVouched
	}
	if problem := confirm(ctx, caller); problem != nil {
		return nil, problem
	}
	r, _ := reg.node.Roster()
	all := DescribeMembers(slices.Concat(r.Controls, r.RemovedControls), slices.Concat(r.Reflectors, r.RemovedReflectors))
	i := slices.IndexFunc(all, func(m api.Member) bool { return m.Name == name })
	if i < 0 {
		return nil, intent.Refusal(http.StatusNotFound, api.CodeNoMember,
			"no control server or reflector is named %.80q: see 'perch member list', or use 'perch host remove' or 'perch edge remove'", name)
	}
	_, problem := reg.removals.await(ctx, removalKey{caller.Hash, name, reg.machine.Seq().Epoch()}, func(ctx context.Context) (struct{}, *api.Problem) {
		return struct{}{}, reg.remove(ctx, by, name)
	})
	if problem != nil {
		return nil, problem
	}
	all[i].State = "removed"
	return &all[i], nil
}

type removalKey struct {
	token intent.Hash
	name  string
	epoch route.Epoch // an override can undo a removal
}

func (reg *Registrar) remove(ctx context.Context, by writes.Author, name string) *api.Problem {
	if name == reg.node.Name { // it will have stopped afterwards
		if err := reg.showRemovalToHosts(ctx); err != nil {
			return replica.WriteFailure(err)
		}
	}
	err := untilKnown(ctx, func() error {
		if reg.auth.Recheck(by.Token) != nil { // it has been revoked since an earlier attempt, or since the request came
			return store.ErrUnknown
		}
		_, err := reg.log.RemoveMember(ctx, name)
		return err
	})
	if err != nil {
		return rosterFailure(err)
	}
	if name != reg.node.Name && reg.showRemovalToHosts(ctx) != nil { // a repeat finishes the job
		return replica.WriteFailure(store.ErrUnknown)
	}
	if reg.removeEdgesOf(ctx, by, name) != nil { // likewise
		return replica.WriteFailure(store.ErrUnknown)
	}
	reg.logger.Info("removed a member", "member", name, "by", by.Token.Name)
	return nil
}

// showRemovalToHosts gives them a checkpoint that a history without the removal lacks.
// A member's joining does that by spending its invitation.
// Like the removal itself, it does without a note while no reflector is in reach.
func (reg *Registrar) showRemovalToHosts(ctx context.Context) error {
	_, err := reg.log.ProposeToBringReflector(ctx, intent.Command{At: time.Now(), Members: true}.Encode())
	return err
}

// rosterFailure is the answer to a change of the roster that was not made, or may not have been.
func rosterFailure(err error) *api.Problem {
	if refusal, ok := errors.AsType[store.Refusal](err); ok {
		return intent.Refusal(http.StatusConflict, api.CodeNeeded, "%v", refusal)
	}
	return replica.WriteFailure(err)
}

// DescribeMembers returns members in the API's form.
func DescribeMembers(controls, reflectors roster.Members) []api.Member {
	described := []api.Member{}
	for i, m := range slices.Concat(controls, reflectors) {
		role := pki.Control
		if i >= len(controls) {
			role = pki.Reflector
		}
		described = append(described, api.Member{
			Name: m.Name, Role: string(role), ID: m.ID, Address: m.Addr, API: m.API, State: cmp.Or(string(m.State), "full"),
		})
	}
	return described
}
