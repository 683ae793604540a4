package enrol_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
)

// Bugs 1224 and 1225. After the backup a group is narrowed, and two VMs start, of which one is in it.
func TestARestoreOpensNothingThatWasClosed(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	s.join("host-1", 11, "")
	s.awaitHosts(1)
	s.run("perch tenant create blue 10.0.0.0/16")
	s.run("perch group set blue/db in out")
	s.run("perch vm start blue/old host-1 --groups db")
	s.run("perch backup backup")
	s.run("perch group set blue/db out")
	start := func(line string) (vm api.VM) {
		must(0, json.Unmarshal([]byte(s.run("perch vm start --wait --json "+line)), &vm))
		return vm
	}
	db, desk := start("blue/db host-1 --groups db"), start("blue/desk host-1")

	s.stop("control-1")
	s.restore(2, "epoch 2")
	s.awaitHosts(1)
	bringBack := "perch vm start blue/db host-1 --port " + db.Port
	s.fails(bringBack, "was in security groups before the restore")
	refusal := "group db has a rule in that the VM with the port " + db.Port + " did not have"
	s.fails(bringBack+" --groups db", refusal)

	s.stop("control-2") // the same backup is restored again
	s.restore(3, "epoch 4")
	s.awaitHosts(1)
	s.fails(bringBack+" --groups db", refusal)
	s.run("perch vm start blue/desk host-1 --port " + desk.Port)

	knownbug.Expect(t, knownbug.Bug{ID: "1225", Failure: "the backup's VM is open again"}, func() error {
		if strings.Contains(s.run("perch group list blue --json"), `"in"`) {
			return errors.New("the backup's VM is open again")
		}
		return nil
	})
	s.run("perch group set blue/db out")
	s.run(bringBack + " --groups db")
}
