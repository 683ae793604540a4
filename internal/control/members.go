package control

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store"
)

type memberPath struct {
	Name string `path:"name"`
}

func (s *server) addMembers(v1 huma.API) {
	huma.Register(v1, operation(http.MethodGet, "/v1/members", "list-members", "List the control servers and reflectors"), s.listMembers)
	huma.Register(v1, operation(http.MethodDelete, "/v1/members/{name}", "remove-member", "Remove a control server or a reflector for good"), s.removeMember)
}

// listMembers makes sure of the latest roster if it can, but is needed most when
// there is no majority.
func (s *server) listMembers(ctx context.Context, _ *struct{}) (*found[api.Members], error) {
	if s.store.Leader() != "" {
		ctx, cancel := context.WithTimeout(ctx, barrierLimit)
		defer cancel()
		_ = s.barrier(ctx)
	}
	r, _ := s.cfg.Node.Roster()
	return &found[api.Members]{api.Members{Version: r.Version, Items: s.addReleases(describeMembers(r.Controls, r.Reflectors))}}, nil
}

func (s *server) removeMember(ctx context.Context, in *memberPath) (*found[api.Member], error) {
	if err := s.current(ctx); err != nil {
		return nil, err
	}
	r, _ := s.cfg.Node.Roster()
	all := describeMembers(slices.Concat(r.Controls, r.RemovedControls), slices.Concat(r.Reflectors, r.RemovedReflectors))
	i := slices.IndexFunc(all, func(m api.Member) bool { return m.Name == in.Name })
	if i < 0 {
		return nil, failure(intent.Refusal(http.StatusNotFound, api.CodeNoMember,
			"no control server or reflector is named %.80q: see 'perch member list', or for a host use 'perch host remove'", in.Name))
	}
	if in.Name == s.name { // it will have stopped afterwards
		if err := s.showRemovalToHosts(ctx); err != nil {
			return nil, failure(writeFailure(err))
		}
	}
	_, err := s.store.RemoveMember(ctx, in.Name)
	if err != nil {
		return nil, rosterFailure(err)
	}
	if in.Name != s.name && s.showRemovalToHosts(ctx) != nil { // a repeat finishes the job
		return nil, failure(writeFailure(store.ErrUnknown))
	}
	s.cfg.Logger.Info("removed a member", "member", in.Name, "by", callerOf(ctx).Name)
	all[i].State = "removed"
	return &found[api.Member]{all[i]}, nil
}

// showRemovalToHosts gives them a checkpoint that a history without the removal lacks.
// A member's joining does that by spending its invitation.
// Like the removal itself, it does without a note while no reflector is in reach.
func (s *server) showRemovalToHosts(ctx context.Context) error {
	_, err := s.store.ProposeToBringReflector(ctx, intent.Command{At: time.Now(), Members: true}.Encode())
	return err
}

// rosterFailure is the answer to a change of the roster that was not made, or may not have been.
func rosterFailure(err error) error {
	if refusal, ok := errors.AsType[store.Refusal](err); ok {
		return failure(intent.Refusal(http.StatusConflict, api.CodeNeeded, "%v", refusal))
	}
	return failure(writeFailure(err))
}

func describeMembers(controls, reflectors roster.Members) []api.Member {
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
