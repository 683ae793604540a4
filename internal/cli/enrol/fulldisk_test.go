package enrol_test

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// Bug 1641.
func TestAServerWithAFullDiskForwardsTheWritesOfANewToken(t *testing.T) {
	c := newCloud(t, 3)
	leader := must(c.client.Status(t.Context())).Leader
	full := slices.IndexFunc(c.lab.Controls(), func(n *lab.Node) bool { return n.Name != leader })
	must(0, unix.Prlimit(c.lab.Controls()[full].PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: unix.RLIM_INFINITY}, nil))
	c.putTenant("red")
	c.eventually("the server cannot write", func() bool {
		status, err := c.client.On(full).Status(t.Context())
		return err == nil && status.Waiting != ""
	})
	_, secret, err := c.client.CreateToken(t.Context(), "orchestrator", api.Grant{Role: api.Admin})
	must(0, err)
	client := must(api.New(api.Config{Servers: c.lab.API, CAFile: c.lab.CA, Token: secret}))
	defer client.Close()
	c.eventually("the new token's write is forwarded", func() bool {
		_, err := client.On(full).PutTenant(t.Context(), "green", "10.0.0.0/16")
		return err == nil
	})
	must(c.client.RevokeToken(t.Context(), "orchestrator"))
	c.eventually("the revoked token gets 401", func() bool {
		_, err := client.On(full).PutTenant(t.Context(), "late", "10.0.0.0/16")
		if err == nil {
			t.Fatal("a revoked token's write was saved")
		}
		return api.CodeOf(err) == api.CodeUnauthorized
	})
	if _, err := client.On(full).Status(t.Context()); err == nil {
		t.Error("a revoked token read the status")
	}
}
