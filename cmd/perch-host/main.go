// Perch-host is the agent that runs on every server. It is a binary of its own,
// with few imports, so that thousands of copies fit on one machine.
package main

import (
	"context"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/kestrel-mobile/perch/internal/host"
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
	certs := flags.String("certs", "", "the `directory` with this host's ca.pem, cert.pem and key.pem")
	keyFile := flags.String("probe-key-file", "", "the `file` with the key that signs probes, in hex")
	flags.Var(&config.Reflectors, "reflectors", "every reflector, as `name=host:port,...`")
	flags.TextVar(&config.Listen, "listen", netip.MustParseAddrPort("0.0.0.0:4790"), "the `address` for packets from other hosts")
	flags.TextVar(&config.Probe, "probe", netip.MustParseAddrPort("0.0.0.0:4791"), "the `address` for probe requests")
	flags.IntVar(&config.Timeline, "timeline", 0, "remember when this many `events` took effect, for perch bench")
	if err := flags.Parse(args); err != nil {
		return err
	}
	if *certs == "" || *keyFile == "" || len(config.Reflectors) == 0 {
		return errors.New("--certs, --probe-key-file and --reflectors are all needed; see --help")
	}

	var err error
	if config.Credentials, err = pki.Load(*certs); err != nil {
		return err
	}
	text, err := os.ReadFile(*keyFile)
	if err != nil {
		return err
	}
	if config.ProbeKey, err = hex.DecodeString(strings.TrimSpace(string(text))); err != nil || len(config.ProbeKey) == 0 {
		return fmt.Errorf("%s must hold the probe key in hex", *keyFile)
	}
	debug.SetGCPercent(host.LoadingGCPercent)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return host.Run(ctx, config)
}
