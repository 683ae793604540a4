package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/kestrel-mobile/perch/harness/planted"
	"github.com/kestrel-mobile/perch/internal/node/pki"
)

// flaws make nodes that run, answer, and are wrong, which no fault of a lab can.
// Each lies asleep until flaws.txtar does what wakes it.
var flaws = planted.Bug{Name: "flaws for perch status to find", Edits: []planted.Edit{
	// host-2 loses every route to 10.0.0.77; host-1 loses one to 10.0.0.78, but not from a snapshot.
	after("internal/host/fib/table.go", "func (t *Table) merge(u *wire.Update) {", `
		var kept wire.Routes
		for r := range u.Routes.All() { if t.self != 2 || r.Key.Offset() != 77 { kept.Add(r) } }
		u.Routes = kept`),
	after("internal/host/fib/table.go", "func (t *Table) put(r route.Route) {", "if n := r.Key.Offset(); t.self == 2 && n == 77 || t.self == 1 && n == 78 { return }"),
	// host-3 takes no more updates once it is fed a tenant with a /20.
	after("internal/host/fib/table.go", "func (t *Table) Apply(u *wire.Update) error {", `
		for _, o := range u.Objects { if n, _ := o.Tenant(); t.self == 3 && !u.Snapshot && n.CIDR.Bits() == 20 { t.seed = 0 } }
		if t.seed == 0 { return nil }`),
	// A host that is given 10.0.0.79 does not announce it.
	before("internal/host/speaker/speaker.go", "p := route.Placement{Key: a.Key, Seq: a.Seq, Host: s.self}", "if a.Key.Offset() == 79 { continue }"),
	// reflector-3 takes no more changes once it hears of a tenant with a /21.
	after("internal/reflector/relay/control.go", "func (r *Relay) follow(changes []route.Change) error {", `
		for _, c := range changes { if n, _ := c.Tenant(); r.ID == 3 && n.CIDR.Bits() == 21 { r.Seed = 0 } }
		if r.Seed == 0 { return nil }`),
	// Followers apply nothing while the lab's directory has a file named stall.
	after("internal/control/replica/machine.go", "import (", `sys "os"`),
	before("internal/control/replica/machine.go", "// Apply implements", `
		var Stalled = func() bool { return false }
		func Exists(path string) bool { _, err := sys.Stat(path); return err == nil }`),
	after("internal/control/replica/machine.go", "func (m *Machine) Apply(term uint64, data []byte) []byte {", "for Stalled() { time.Sleep(time.Millisecond) }"),
	before("internal/control/server.go", "go s.health.AnswerRollCalls(", `replica.Stalled = func() bool { return replica.Exists(cfg.DataDir+"/../../stall") && !checked.IsLeader() }`),
}}

func before(file, anchor, code string) planted.Edit {
	return planted.Edit{File: file, Old: anchor, New: code + "\n" + anchor}
}

func after(file, anchor, code string) planted.Edit {
	return planted.Edit{File: file, Old: anchor, New: anchor + "\n" + code}
}

// buildFlawed has the script use programs that have the flaws.
func buildFlawed(ts *testscript.TestScript, _ bool, _ []string) {
	root, err := filepath.Abs("../..")
	ts.Check(err)
	dir := ts.MkAbs("flawed")
	ts.Check(os.Mkdir(dir, 0o700))
	overlay, err := flaws.Plant(root, dir)
	ts.Check(err)
	build := exec.Command("go", "build", overlay, "-buildvcs=false", "-o", dir, "./cmd/...")
	build.Dir, build.Env = root, append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		ts.Fatalf("building with the flaws: %v\n%s", err, output)
	}
	ts.Setenv("PATH", dir+":"+ts.Getenv("PATH"))
}

// shortenCertificate is a command "LAB NODE...", which leaves them certificates that end in ten days.
func shortenCertificate(ts *testscript.TestScript, _ bool, args []string) {
	nodes := filepath.Join(ts.MkAbs(args[0]), "nodes")
	authority, err := pki.LoadAuthority(filepath.Join(nodes, "control-1"))
	ts.Check(err)
	authority.Life = 10*24*time.Hour + time.Hour
	for _, name := range args[1:] {
		creds, err := pki.Load(filepath.Join(nodes, name))
		ts.Check(err)
		cert, err := authority.Renew(creds.Certificate().Leaf)
		ts.Check(err)
		ts.Check(os.WriteFile(filepath.Join(nodes, name, pki.CertificateFile), pki.CertificatePEM(cert), 0o600))
	}
}
