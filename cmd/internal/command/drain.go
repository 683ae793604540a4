package command

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
)

func hostDrainCommand() *cobra.Command {
	return drainCommand(api.Drain, &cobra.Command{
		Use:   "drain HOST",
		Short: "Let no more VMs come to a host, and list those that are left",
		Long: `Let no more VMs start on a host or move to it, and list those that are left.
Perch moves none of them: whatever runs the VMs must. Repeat the command to see how
far that has come. Once the host is empty, the cluster stays healthy without it.`,
		Example: "  perch host drain host-7",
		Args:    Exactly(1),
	})
}

func hostUndrainCommand() *cobra.Command {
	return drainCommand(api.Undrain, &cobra.Command{
		Use:     "undrain HOST",
		Short:   "Let a drained host take VMs again",
		Example: "  perch host undrain host-7",
		Args:    Exactly(1),
	})
}

func drainCommand(verb api.Verb, cmd *cobra.Command) *cobra.Command {
	op := api.Op{Verb: verb}
	cmd.Flags().StringVar(&op.Key, "key", "", "an idempotency `KEY`: a repeat with the same key does nothing more")
	return clientCommand(cmd, func(ctx context.Context, c *cli.Cluster, args []string) (cli.Drain, error) {
		op.Host = args[0]
		return c.SetDrained(ctx, op)
	}, cli.PrintDrain)
}
