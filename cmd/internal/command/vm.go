package command

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
)

func vmCommand() *cobra.Command {
	start := changeCommand(api.Start, &cobra.Command{
		Use:   "start TENANT/VM HOST",
		Short: "Start a VM on a host",
		Long: `Start a VM on a host. Unless you choose its address, it gets one from the host's
block, and then no other host needs a route for it.

To take back a guest that still runs, as after a restore, give its --address, its
--port and its --mac.`,
		Example: "  perch vm start blue/web host-1\n  perch vm start red/web host-2 --address 10.0.0.1",
		Args:    Exactly(2),
	})
	move := changeCommand(api.Move, &cobra.Command{
		Use:     "move TENANT/VM HOST",
		Short:   "Move a VM, with its address, to another host",
		Example: "  perch vm move blue/web host-7 --wait",
		Args:    Exactly(2),
	})
	stop := changeCommand(api.Stop, &cobra.Command{
		Use:     "stop TENANT/VM",
		Short:   "Stop a VM, and free its name and address",
		Example: "  perch vm stop blue/web",
		Args:    Exactly(1),
	})
	return Noun("vm", "Start, move, stop and list VMs", start, move, stop, vmListCommand())
}

// changeCommand completes a command whose arguments are a VM, and perhaps a host.
func changeCommand(verb api.Verb, cmd *cobra.Command) *cobra.Command {
	op := api.Op{Verb: verb}
	// --wait is off by default. With it, success means that every host that is up has the change, and not only that it
	// is saved. It is off as the command then lasts as long as the slowest host, or the VM's port, takes; that was not
	// measured for this command. Turn it on if the next step needs packets to arrive. See journal/late-ports.md and
	// journal/bug-62-wait-converged-too-early.md.
	wait := cmd.Flags().Bool("wait", false, "wait until every host that is up has the change, and say how long that took")
	cmd.Flags().StringVar(&op.Key, "key", "", "an idempotency `KEY`: a repeat with the same key does nothing more")
	if verb == api.Start {
		cmd.Flags().StringVar(&op.Address, "address", "", "give the VM this `ADDRESS` from its tenant's CIDR")
		cmd.Flags().StringVar(&op.MAC, "mac", "", "the `MAC` that the VM's own interface has")
		cmd.Flags().StringVar(&op.Port, "port", "", "the `PORT` that Perch once gave the VM (for admins)")
	} else {
		cmd.Flags().Uint64Var(&op.IfMatch, "if-seq", 0, "refuse unless the VM's last change is `SEQ`")
	}
	return clientCommand(cmd, func(ctx context.Context, c *cli.Cluster, args []string) (change cli.Change, err error) {
		if op.Tenant, op.VM, err = cli.SplitVM(args[0]); err != nil {
			return change, err
		}
		if cmd.Flags().Changed("if-seq") && op.IfMatch == 0 {
			return change, errors.New("no VM is at seq 0: give --if-seq the seq of its last change")
		}
		if len(args) > 1 {
			op.Host = args[1]
		}
		return c.Change(ctx, op, *wait)
	}, cli.PrintChange)
}

func vmListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list [TENANT...]",
		Short:   "List the running VMs of some tenants, or of all",
		Example: "  perch vm list blue\n  perch vm list --host host-7",
	}
	host := cmd.Flags().String("host", "", "list only the VMs on `HOST`")
	return clientCommand(cmd, func(ctx context.Context, c *cli.Cluster, tenants []string) ([]api.VM, error) {
		return c.ListVMs(ctx, tenants, *host)
	}, cli.PrintVMs)
}
