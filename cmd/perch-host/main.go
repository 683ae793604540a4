// Perch-host is the agent that runs on every server. It is a binary of its own,
// with few imports, so that thousands of copies fit on one machine.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/kestrel-mobile/perch/internal/host"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/pki"
)

func main() {
	if err := run(os.Args[1:]); err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "perch-host:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	config := host.Config{Logger: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	flags := flag.NewFlagSet("perch-host", flag.ContinueOnError)
	dir := flags.String("node-dir", node.DefaultDir, "the `directory` that 'perch join' wrote")
	flags.TextVar(&config.Listen, "listen", netip.AddrPort{}, "the `address` for packets from other hosts; by default the one that the host joined with")
	flags.TextVar(&config.Probe, "probe", netip.AddrPort{}, "the `address` for probe requests; by default the port after --listen")
	flags.IntVar(&config.Timeline, "timeline", 0, "remember when this many `events` took effect, for perch bench")
	if err := flags.Parse(args); err != nil {
		return err
	}

	var err error
	if config.Node, err = node.Open(*dir, pki.Host); err != nil {
		return err
	}
	if !config.Listen.IsValid() {
		if config.Listen, err = netip.ParseAddrPort(node.Listen(config.Node.Address)); err != nil {
			return fmt.Errorf("the host joined with the address %q, which it cannot listen on: give --listen", config.Node.Address)
		}
	}
	if !config.Probe.IsValid() {
		config.Probe = netip.AddrPortFrom(config.Listen.Addr(), config.Listen.Port()+1)
	}
	debug.SetGCPercent(host.LoadingGCPercent)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return host.Run(ctx, config)
}
