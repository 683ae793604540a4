package enrol_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
)

// Bug 09. Only the admin's settings know that the cluster has grown.
func TestAFounderThatWentBackInvitesNobodyForAClientThatKnowsBetter(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.run("perch invite control")
	s.stop("control-1")
	nodeBack := snapshotOf(t, filepath.Join(s.dir, "control-1"))
	dataBack := snapshotOf(t, filepath.Join(s.dir, "control-1-data"))
	s.start("control-1", s.advice["control-1"], "")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	s.run("perch tenant create blue 10.0.0.0/16")

	s.stop("control-1")
	s.stop("reflector-1")
	nodeBack()
	dataBack()
	s.start("control-1", s.advice["control-1"], "")
	admin := must(cli.Connect(cli.Target{Settings: filepath.Join(s.dir, ".config/perch/client.json")}))
	defer admin.Close()
	s.eventually("the founder says that it has gone back", func() bool {
		_, _, err := admin.On(0).CreateToken(t.Context(), "next", api.Grant{Role: api.Invited, Joins: "reflector", TTLSeconds: 60})
		if err == nil {
			t.Fatal("an invitation was confirmed that only an old disk has")
		}
		return strings.Contains(err.Error(), "its disk has gone back")
	})
}
