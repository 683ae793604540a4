package control

import (
	"errors"
	"net/http"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/node"
)

// newFounder returns a server that is alone, with no reflector. It may have gone back to its first day.
func newFounder(t *testing.T) *rig {
	r := newRig(t, 0)
	r.grant("earlier", api.Grant{Role: api.Reader})
	members, _ := r.cfg.Node.Roster()
	members.Version, members.Reflectors = members.Version+1, nil
	must(0, r.cfg.Node.Offer(node.SignRoster(r.authority, members)))
	return r
}

// Bug 9.
func TestAFounderWithNoReflectorChangesNoToken(t *testing.T) {
	t.Parallel()
	r := newFounder(t)
	if _, _, err := r.client.CreateToken(t.Context(), "next", api.Grant{Role: api.Admin}); api.CodeOf(err) != api.CodeNeeded {
		t.Errorf("a new admin's token got %v", err)
	}
	r.expect(http.StatusConflict, "DELETE /v1/tokens/earlier", "secret")
}

// Bug 216.
func TestAFounderWithNoReflectorSetsNoLimit(t *testing.T) {
	t.Parallel()
	r := newFounder(t)
	for _, op := range []api.Op{{Verb: api.SetHostLimit, MaxVMs: 5}, {Verb: api.SetQuota, Tenant: "blue", MaxVMs: 5}, {Verb: api.DeleteQuota, Tenant: "blue"}} {
		if _, err := r.client.Do(t.Context(), op); api.CodeOf(err) != api.CodeNeeded {
			t.Errorf("%s got %v", op.Verb, err)
		}
	}
}

// What is left of bug 9. Without that invitation no cluster could ever get a reflector.
func TestAFounderWithNoReflectorConfirmsNothing(t *testing.T) {
	t.Parallel()
	r := newFounder(t)
	knownbug.Expect(t, knownbug.Bug{ID: "09", Failure: "an invitation was confirmed"}, func() error {
		if _, _, err := r.client.CreateToken(t.Context(), "first", api.Grant{Role: api.Invited, Joins: "reflector", TTLSeconds: 60}); err != nil {
			return nil
		}
		return errors.New("an invitation was confirmed that only one disk has")
	})
}
