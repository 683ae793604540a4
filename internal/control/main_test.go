package control

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/harness/lab/hostile"
)

const ordersVariable = "PERCH_TEST_ATTACKS"

func TestMain(m *testing.M) {
	if orders := os.Getenv(ordersVariable); orders != "" {
		carryOut(orders)
		return
	}
	// By default as many tests run at once as there are cores. But dozens of servers
	// in one process share its scheduler and its collector, and starve each other.
	must(0, flag.Set("test.parallel", fmt.Sprint(min(runtime.GOMAXPROCS(0), 8))))
	m.Run()
}

// An order is for one of hostile.Attacks.
type order struct {
	Attack               string
	Connections, Sources int // as the attack has them, if both are zero
	Target               hostile.Target
}

// attack has another process attack until the test ends. In this one the attacker would
// share the server's scheduler, collector and open files, as no real one does.
func attack(t *testing.T, orders ...order) {
	child := exec.Command(must(os.Executable()))
	child.Env = append(os.Environ(), ordersVariable+"="+string(must(json.Marshal(orders))), "GORACE=atexit_sleep_ms=0")
	child.Stderr = os.Stderr
	lifeline := must(child.StdinPipe())
	must(0, child.Start())
	t.Cleanup(func() {
		lifeline.Close()
		if err := child.Wait(); err != nil {
			t.Errorf("the attacker failed: %v", err)
		}
	})
}

// carryOut attacks until the input ends.
func carryOut(encoded string) {
	var orders []order
	must(0, json.Unmarshal([]byte(encoded), &orders))
	for _, o := range orders {
		a := hostile.Attacks[slices.IndexFunc(hostile.Attacks, func(a hostile.Attack) bool { return a.Name == o.Attack })]
		if o.Connections != 0 {
			a.Connections, a.Sources = o.Connections, o.Sources
		}
		go func() { must(0, a.Run(context.Background(), o.Target)) }()
	}
	must(io.Copy(io.Discard, os.Stdin))
}
