// Linux measures the Linux data plane, in a network of its own.
//
//	linux moves        the longest gap in a 1 ms ping, across each of many moves
//	linux throughput   iperf3 through Perch, and through the same tunnel set up by hand
//	linux scale        one real agent in a large fleet with an aged table, under load
//
// docs/results.md has the figures, and says what they mean.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

var (
	bin      = flag.String("bin", "bin", "the directory of perch and perch-host")
	moves    = flag.Int("moves", 300, "moves: how many")
	away     = flag.Duration("away", 0, "moves: keep each port away for this long, as a real migration does")
	runs     = flag.Int("runs", 5, "throughput: how many runs of each kind")
	vms      = flag.Int("vms", 30, "throughput: the VMs on each of Perch's hosts")
	previous = flag.String("previous", "", "throughput: also measure the release in this directory, such as bin/previous")
	hosts    = flag.Int("hosts", 4000, "scale: the size of the fleet, with 30 VMs a host")
	rate     = flag.Int("rate", 300, "scale: changes a second")
	length   = flag.Duration("for", 40*time.Second, "scale: how long the steady load lasts")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	experiment := map[string]func(context.Context) error{"moves": measureMoves, "throughput": measureThroughput, "scale": measureScale}[flag.Arg(0)]
	if experiment == nil || flag.NArg() != 1 {
		log.Fatal("usage: linux [FLAGS] moves|throughput|scale; -h lists the flags")
	}
	if err := lab.Isolate(); err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if load, err := os.ReadFile("/proc/loadavg"); err == nil {
		fmt.Printf("%s, on a machine whose load was %s\n", strings.Join(os.Args[1:], " "), strings.Fields(string(load))[0])
	}
	if err := experiment(ctx); err != nil {
		log.Fatal(err)
	}
}

// A site is a lab, and a client of it.
type site struct {
	*lab.Lab
	api *api.Client
}

func newSite(ctx context.Context, options lab.Options) (*site, error) {
	options.Dataplane, options.Bin = lab.Linux, *bin
	l, err := lab.Up(ctx, options)
	if err != nil {
		return nil, err
	}
	client, err := l.Client()
	if err != nil {
		return nil, errors.Join(err, l.Down())
	}
	return &site{l, client}, nil
}

// pair starts blue/client on host-1 and blue/server on host-2.
func (s *site) pair(ctx context.Context) (client, server api.VM, err error) {
	_, err = s.api.PutTenant(ctx, "blue", "10.0.0.0/16")
	first, err1 := s.api.Converged().Start(ctx, "blue", "client", "host-1")
	second, err2 := s.api.Converged().Start(ctx, "blue", "server", "host-2")
	return first.VM, second.VM, errors.Join(err, err1, err2)
}

// run runs lines of a shell inside a node or a VM, and returns what they print.
func (s *site) run(ctx context.Context, where, format string, args ...any) (string, error) {
	script := fmt.Sprintf(format, args...)
	output, err := s.Command(ctx, where, "sh", "-ec", script).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("in %s, %s: %w\n%s", where, script, err, output)
	}
	return string(output), err
}

// await returns the moment at which a condition was first seen to hold.
func await(ctx context.Context, what string, every time.Duration, holds func() bool) (time.Time, error) {
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(every) {
		if time.Now().After(deadline) || ctx.Err() != nil {
			return time.Time{}, fmt.Errorf("waited in vain until %s", what)
		}
	}
	return time.Now(), nil
}

// report prints a line about some times.
func report(what string, times []time.Duration) {
	slices.Sort(times)
	ms := func(q float64) float64 { return times[int(math.Ceil(q*float64(len(times))))-1].Seconds() * 1000 }
	fmt.Printf("%-52s n %4d   p50 %7.1f   p99 %7.1f   max %7.1f ms\n", what, len(times), ms(0.5), ms(0.99), ms(1))
}
