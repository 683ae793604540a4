// Command hostile attacks a control server's API, in a fresh lab for each attack.
// It prints what the attack cost the server, and how other callers fared: an admin
// who connects afresh each time to create a token, and another tenant that moves a VM.
// Each of their calls is a single attempt. With -shared they have the attacker's
// address, as behind a proxy, and retry as the Go client does.
//
//	go run ./bench/hostile [-bin DIR] [-for 8s] [-shared] [ATTACK...]
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/hostile"
)

var (
	bin    = flag.String("bin", "bin", "the directory of perch and perch-host")
	length = flag.Duration("for", 8*time.Second, "how long each attack lasts")
	// -shared is off by default. It tries the harder case, in which an address does not tell the attacker from the
	// others: the slowest call then took 1.7 s. It is off as the limits are for each address, and the plain run tries
	// those. Turn it on if callers share a proxy. See journal/hostile-callers.md.
	shared = flag.Bool("shared", false, "attack from the address of the other callers")
)

// attackerEnv holds an order in JSON, in the copy of this program that attacks.
// In one process, its thousands of goroutines would delay the calls that are timed.
const attackerEnv = "PERCH_HOSTILE_ORDER"

type order struct {
	Attack string
	Target hostile.Target
}

const (
	hosts = 12
	vms   = 10_000 // of the attacker's tenant, which fills the longest page of a list
	// mostMemory ends an attack early, to spare the machine.
	mostMemory = 4 << 30
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if text := os.Getenv(attackerEnv); text != "" {
		carryOut(text)
		return
	}
	if err := lab.Isolate(); err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	fmt.Println("| Attack | Server's MiB | Cores | Admin: served, slowest | Other tenant: served, slowest |\n|---|--:|--:|--:|--:|")
	for _, attack := range hostile.Attacks {
		if flag.NArg() > 0 && !slices.Contains(flag.Args(), attack.Name) {
			continue
		}
		if err := measure(ctx, attack); err != nil {
			log.Fatalf("%s: %v", attack.Name, err)
		}
	}
}

// carryOut attacks until this process is killed, or its time is up.
func carryOut(text string) {
	var o order
	if err := json.Unmarshal([]byte(text), &o); err != nil {
		log.Fatal(err)
	}
	ctx, stop := context.WithTimeout(context.Background(), *length)
	defer stop()
	i := slices.IndexFunc(hostile.Attacks, func(a hostile.Attack) bool { return a.Name == o.Attack })
	if err := hostile.Attacks[i].Run(ctx, o.Target); err != nil {
		log.Fatal(err)
	}
}

func startAttacker(ctx context.Context, o order) (*exec.Cmd, error) {
	text, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	attacker := exec.CommandContext(ctx, "/proc/self/exe", "-for", length.String())
	attacker.Env = append(os.Environ(), attackerEnv+"="+string(text))
	attacker.Stderr = os.Stderr
	return attacker, attacker.Start()
}

// attempts returns the client that the other callers use.
func attempts(client *api.Client) *api.Client {
	if *shared {
		return client
	}
	return client.On(0)
}

func measure(ctx context.Context, attack hostile.Attack) (err error) {
	l, err := lab.Up(ctx, lab.Options{Hosts: hosts, Bin: *bin})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.Down()) }()
	tokens, err := fill(ctx, l)
	if err != nil {
		return err
	}
	server, err := l.Leader(ctx)
	if err != nil {
		return err
	}
	url := l.API[slices.Index(l.Controls(), server)]
	other, err := api.New(api.Config{Servers: []string{url}, CAFile: l.CA, Token: tokens["other"]})
	if err != nil {
		return err
	}
	defer other.Close()

	before, _ := l.PrivateMemory(server)
	cpuBefore, _ := l.CPU(server)
	began := time.Now()
	attacking, stop := context.WithTimeout(ctx, *length)
	defer stop()
	addr := netip.MustParseAddrPort(strings.TrimPrefix(url, "https://"))
	attacker, err := startAttacker(attacking, order{attack.Name, hostile.Target{Addr: addr, Tenant: "attacker", Token: tokens["attacker"], SharedSource: *shared}})
	if err != nil {
		return err
	}
	var running sync.WaitGroup
	var admin, tenant outcomes
	running.Go(func() { _ = attacker.Wait() }) // it is killed when the attack ends
	running.Go(func() {
		admin = repeat(attacking, func(n int) error {
			client, err := api.New(api.Config{Servers: []string{url}, CAFile: l.CA, Token: l.Token})
			if err != nil {
				return err
			}
			defer client.Close()
			_, _, err = attempts(client).CreateToken(ctx, fmt.Sprint("token-", n), api.Grant{Role: api.Reader})
			return err
		})
	})
	running.Go(func() {
		tenant = repeat(attacking, func(n int) error {
			_, err := attempts(other).Move(ctx, "other", "web", fmt.Sprint("host-", 1+n%2))
			return err
		})
	})
	peak := before
	for attacking.Err() == nil && peak < mostMemory {
		time.Sleep(100 * time.Millisecond)
		now, _ := l.PrivateMemory(server)
		peak = max(peak, now)
	}
	cpu, _ := l.CPU(server)
	cores := (cpu - cpuBefore).Seconds() / time.Since(began).Seconds()
	stop()
	running.Wait()
	stopped := ""
	if peak >= mostMemory {
		stopped = ", stopped"
	}
	fmt.Printf("| %s | %d to %d%s | %.1f | %v | %v |\n", attack.Name, before>>20, peak>>20, stopped, cores, admin, tenant)
	return nil
}

// fill makes the two tenants and their VMs, and returns their tokens.
func fill(ctx context.Context, l *lab.Lab) (map[string]string, error) {
	client, err := l.Client()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	tokens := map[string]string{}
	for _, tenant := range []string{"attacker", "other"} {
		if _, err := client.PutTenant(ctx, tenant, "10.0.0.0/8"); err != nil {
			return nil, err
		}
		_, tokens[tenant], err = client.CreateToken(ctx, tenant, api.Grant{Role: api.OneTenant, Tenant: tenant})
		if err != nil {
			return nil, err
		}
	}
	ops := []api.Op{{Verb: api.Start, Tenant: "other", VM: "web", Host: "host-1"}}
	for n := range vms {
		ops = append(ops, api.Op{Verb: api.Start, Tenant: "attacker", VM: fmt.Sprint("vm-", n), Host: fmt.Sprint("host-", 1+n%hosts)})
	}
	for batch := range slices.Chunk(ops, api.MaxBatch) {
		if _, err := client.Batch(ctx, batch); err != nil {
			return nil, err
		}
	}
	return tokens, nil
}

// outcomes is how one caller's calls went. Each is a single attempt.
type outcomes struct {
	calls, served int
	slowest       time.Duration
	lastError     error
}

func repeat(ctx context.Context, call func(n int) error) outcomes {
	var o outcomes
	for ; ctx.Err() == nil; o.calls++ {
		began := time.Now()
		err := call(o.calls)
		o.slowest = max(o.slowest, time.Since(began))
		if err == nil {
			o.served++
		} else {
			o.lastError = err
		}
		time.Sleep(100 * time.Millisecond)
	}
	if o.lastError != nil {
		log.Print("    a call failed: ", o.lastError)
	}
	return o
}

func (o outcomes) String() string {
	return fmt.Sprintf("%d of %d, %d ms", o.served, o.calls, o.slowest.Milliseconds())
}
