package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/internal/cli"
)

func pingCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ping TENANT/VM | TENANT/ADDRESS",
		Short: "Send a probe packet to a VM, and show the way it takes",
		Long: `Have a host make a packet for a VM and forward it as it would any other, and
show the way it takes. The exit status is 2 if a packet was not delivered.`,
		Example: `  perch ping blue/web --lab lab
  perch ping blue/10.0.0.1 --from host-9 --lab lab
  perch ping blue/web --from hosts --lab lab
  perch ping blue/web --from 192.0.2.7:4791 --probe-key-file probe.key`,
		Args: exactly(1),
	}
	from := cmd.Flags().StringSlice("from", []string{"host-1"},
		"send from these `HOSTS`: in a lab a name, a range or \"hosts\"; anywhere, the IP:PORT at which a host takes probes")
	keyFile := cmd.Flags().String("probe-key-file", "", "without a lab, the `FILE` with the key that signs probes ($PERCH_PROBE_KEY_FILE)")
	return clientCommand(cmd, func(ctx context.Context, c *cli.Cluster, args []string) (cli.Ping, error) {
		return c.Ping(ctx, args[0], *from, *keyFile)
	}, cli.PrintPing)
}
