// Perch-host is the agent that runs on every server. It is a binary of its own,
// with few imports, so that thousands of copies fit on one machine.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/kestrel-mobile/perch/internal/host"
	"github.com/kestrel-mobile/perch/internal/host/dataplane"
	"github.com/kestrel-mobile/perch/internal/host/kernel"
	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/node/settings"
)

func main() {
	settings.CleanInput()
	settings.IgnoreHangups()
	if err := run(os.Args[1:]); err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "perch-host:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	var config host.Config
	var log settings.Log
	flags := flag.NewFlagSet("perch-host", flag.ContinueOnError)
	dir := flags.String("node-dir", node.DefaultDir, "the `directory` that 'perch join' wrote")
	// The stand-in is off by default. It needs no root and no namespace, so one machine can run 4,000 hosts; what else
	// it saves was not measured. It is off as it carries no VM's packets: 0 of 3 pings were answered. Turn it on only
	// for a lab. See journal/stand-ins.md.
	flags.StringVar((*string)(&config.Dataplane), "dataplane", string(dataplane.KindLinux), "the `kind` of forwarding: linux for VMs' packets, in the kernel; udp for a stand-in that forwards only probes, as in a large lab")
	flags.TextVar(&config.Listen, "listen", netip.AddrPort{}, "the `address` for packets from other hosts; by default the one that the host joined with")
	// --nat is off by default. It lets a host listen at another address than the one that it joined with; no gain was
	// measured. It is off as the agent cannot check the forwarding, and a wrong address is a black hole that looks
	// healthy. Turn it on if NAT does forward that address. See journal/bugs/45-another-address.md.
	nat := flags.Bool("nat", false, "the address that the host joined with is forwarded to --listen")
	flags.TextVar(&config.Probe, "probe", netip.AddrPort{}, "the `address` for probe requests; by default the port after --listen")
	// --timeline is off by default. With it, perch bench can time every change on every host, which would otherwise
	// take 1.2 million probes a second. It is off as it takes memory and a reading of the clock for each event (not
	// measured), and a live cluster's metrics do without it. Turn it on to run perch bench. See
	// journal/bench-measuring.md and journal/monitoring.md.
	flags.IntVar(&config.Timeline, "timeline", 0, "remember when this many `events` took effect, for perch bench")
	flags.StringVar(&config.Metrics, "metrics", "", "the `address` for /metrics, /healthz and /readyz, or off; by default two ports after --listen")
	flags.StringVar(&config.RunDir, "run-dir", "", "a `directory` in memory that a boot clears, with which a restarted agent needs no leader; by default one in /dev/shm")
	flags.StringVar(&config.CacheDir, "cache-dir", "", "the `directory` for a copy of the table, with which a start fetches only what has changed, or off; by default the node directory")
	// --no-signals is off by default. It saves about half of a stand-in's six threads, so that more hosts fit under a
	// machine's limit on process ids. It is off as a supervisor then sees the agent killed, and not stopped. A lab
	// turns it on when it is short of threads. See journal/feed-stages.md.
	noSignals := flags.Bool("no-signals", false, "let SIGTERM and SIGINT kill the agent, which saves threads in a large lab")
	log.AddFlags(flags)
	remove := flags.Bool("remove", false, "take all that --dataplane linux has put in the kernel out of it, and exit; stop the agent first")
	show := flags.Bool("show", false, "list the routes, ports and counters that --dataplane linux has in the kernel, and exit; it needs root, and no agent")
	closePorts := flags.Bool("close", false, "make the filter that keeps VMs' ports closed until they are wired, and exit; for a boot, before VMs can start")
	if err := parse(flags, args); err != nil {
		return err
	}
	if *remove {
		return kernel.Remove()
	}
	if *show {
		return kernel.Show(os.Stdout)
	}

	open := node.Open
	if *closePorts { // at a boot, the clock may not have been set yet
		open = node.OpenEvenIfExpired
	}
	var err error
	if config.Node, err = open(*dir, pki.Host); err != nil {
		return err
	}
	if !config.Listen.IsValid() {
		if config.Listen, err = netip.ParseAddrPort(node.Listen(config.Node.Address)); err != nil {
			return fmt.Errorf("the host joined with the address %q, which it cannot listen on: give --listen", config.Node.Address)
		}
	}
	if *closePorts {
		if config.Dataplane != dataplane.KindLinux { // a stand-in has no ports
			return nil
		}
		if err := kernel.CloseAllPorts(kernel.Config{Listen: config.Listen}); err != nil {
			return err
		}
		return leaveGuard()
	}
	if err := checkListen(config.Dataplane, config.Listen, config.Node.Address, *nat); err != nil {
		return err
	}
	if !config.Probe.IsValid() {
		config.Probe = netip.AddrPortFrom(config.Listen.Addr(), config.Listen.Port()+1)
	}
	config.Metrics, config.Logger = cmp.Or(config.Metrics, monitor.Beside(config.Listen.String(), 2)), log.Logger()
	config.RunDir = cmp.Or(config.RunDir, host.DefaultRunDir(config.Node))
	config.CacheDir = cmp.Or(config.CacheDir, *dir)
	if config.CacheDir == "off" {
		config.CacheDir = ""
	}
	debug.SetGCPercent(host.LoadingGCPercent)
	if *noSignals {
		return host.Run(context.Background(), config)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return host.Run(ctx, config)
}

// checkListen refuses to run a host that would look healthy and get no packets.
// Other hosts send to the address that it joined with, and a kernel's tunnel has one port for them all.
func checkListen(kind dataplane.Kind, listen netip.AddrPort, joinedWith string, nat bool) error {
	const tunnelPort = kernel.Port
	joined, err := netip.ParseAddrPort(joinedWith)
	switch {
	case err != nil: // a lab's plan may give a machine's name
		return nil
	case kind == dataplane.KindLinux && (!joined.Addr().Is4() || joined.Port() != tunnelPort):
		return fmt.Errorf("the host joined with the address %v, and other hosts' kernels send only over IPv4 to port %d: remove it, and join again with such an address", joined, tunnelPort)
	case kind == dataplane.KindLinux && listen.Port() != tunnelPort:
		return fmt.Errorf("the tunnel cannot use %v: give --listen with port %d", listen, tunnelPort)
	case nat || listen == joined || listen.Addr().IsUnspecified() && listen.Port() == joined.Port():
		return nil
	}
	return fmt.Errorf("other hosts send to %v, which this host joined with, and it would listen at %v: leave --listen out, add --nat if the first is forwarded to the second, "+
		"or remove the host and join again", joined, listen)
}

// parse fills the flags from the arguments, and the rest from the environment.
// It returns flag.ErrHelp once it has answered --help or --version.
func parse(flags *flag.FlagSet, args []string) error {
	version := flags.Bool("version", false, "print the version")
	flags.VisitAll(func(f *flag.Flag) {
		if getter, ok := f.Value.(flag.Getter); ok {
			switch getter.Get().(type) {
			case int, int64, uint, uint64:
				f.Value = input.Decimal{Value: f.Value}
			}
		}
	})
	flags.SetOutput(io.Discard)
	switch err := flags.Parse(args); {
	case errors.Is(err, flag.ErrHelp):
		fmt.Print("Run the host agent, on a machine that has done 'perch join'.\n\nFlags:\n")
		flags.SetOutput(os.Stdout)
		flags.PrintDefaults()
		fmt.Println("\n" + settings.Help)
		return err
	case err != nil:
		return fmt.Errorf("%w; see 'perch-host --help'", err)
	case flags.NArg() > 0:
		return fmt.Errorf("%q is not a flag; see 'perch-host --help'", flags.Arg(0))
	case *version:
		fmt.Print(settings.VersionLine(flags.Name()))
		return flag.ErrHelp
	}

	var err error
	closed := map[string]bool{"version": true, "remove": true, "show": true, "close": true}
	flags.Visit(func(f *flag.Flag) {
		closed[f.Name] = true
		if _, holdsValue := f.Value.(flag.Getter); holdsValue && f.Value.String() == "" {
			err = errors.Join(err, settings.EmptyFlag(f.Name))
		}
	})
	flags.VisitAll(func(f *flag.Flag) {
		if !closed[f.Name] {
			_, bad := settings.FromEnvironment(f.Name, f.Value)
			err = errors.Join(err, bad)
		}
	})
	return err
}
