package command

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/internal/cli"
)

func pingCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ping TENANT/VM | TENANT/ADDRESS",
		Short: "Send a probe packet to a VM, and show the way it takes",
		Long: `Have a host make a packet for a VM and forward it as it would any other, and
show the way it takes. Unless the hosts are stand-ins, a second packet as large as
the VM's port takes checks the MTU. The exit status is 2 if a packet was not delivered.`,
		Example: `  perch ping blue/web
  perch ping blue/10.0.0.1 --from host-7,host-9
  perch ping blue/web --from hosts --lab lab
  perch ping blue/web --from 192.0.2.7:4791 --probe-key-file probe.key`,
		Args: WithUsage(cobra.RangeArgs(1, 2)),
	}
	from := cmd.Flags().StringSlice("from", nil,
		"send from these `HOSTS`: names, or the IP:PORT at which each takes probes; in a lab also a range or \"hosts\"")
	keyFile := cmd.Flags().String("probe-key-file", "", "for --from IP:PORT, the `FILE` with the key that signs probes ($PERCH_PROBE_KEY_FILE)")
	return clientCommand(cmd, func(ctx context.Context, c *cli.Cluster, args []string) (cli.Ping, error) {
		return c.Ping(ctx, strings.Join(args, "/"), *from, *keyFile)
	}, cli.PrintPing)
}
