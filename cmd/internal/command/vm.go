package command

import (
	"context"
	"errors"
	"fmt"
	"strings"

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
		Use:   "move TENANT/VM... HOST",
		Short: "Move a VM, with its address, to another host",
		Long: `Move a VM, with its address, to another host, or bring back one that is parked.
If you name several, as for a guest with an interface in each of several tenants,
all are moved or none is.`,
		Example: "  perch vm move blue/web host-7 --wait\n  perch vm move n3/upf n4/upf n6/upf host-7",
		Args:    WithUsage(cobra.MinimumNArgs(2)),
	})
	park := changeCommand(api.Park, &cobra.Command{
		Use:   "park TENANT/VM...",
		Short: "Take a VM that is switched off from its host, until it is moved",
		Long: `Take a VM that is switched off from its host. It keeps its name, address, port, MAC
and prefixes, and gets no packets until 'perch vm move' brings it back.
If you name several, all are parked or none is.`,
		Example: "  perch vm park blue/web",
		Args:    WithUsage(cobra.MinimumNArgs(1)),
	})
	stop := changeCommand(api.Stop, &cobra.Command{
		Use:     "stop TENANT/VM",
		Short:   "Stop a VM, and free its name and address",
		Example: "  perch vm stop blue/web",
		Args:    Exactly(1),
	})
	return Noun("vm", "Start, move, park, stop and list VMs", start, move, park, stop, vmGroupsCommand(), vmListCommand())
}

// changeCommand completes a command whose arguments are VMs, and perhaps a host.
func changeCommand(verb api.Verb, cmd *cobra.Command) *cobra.Command {
	op := api.Op{Verb: verb}
	var wait *bool
	var groups []string
	if verb == api.Start {
		wait = writeFlags(cmd, &op, "")
		cmd.Flags().StringVar(&op.Address, "address", "", "give the VM this `ADDRESS` from its tenant's CIDR")
		cmd.Flags().StringVar(&op.MAC, "mac", "", "the `MAC` that the VM's own interface has")
		cmd.Flags().StringVar(&op.Port, "port", "", "the `PORT` that Perch once gave the VM (for admins)")
		cmd.Flags().StringSliceVar(&groups, "groups", nil, "the security `GROUPS` that it is in, with commas between")
		untrackedFlag(cmd, &op)
	} else {
		wait = writeFlags(cmd, &op, "VM")
	}
	return clientCommand(cmd, func(ctx context.Context, c *cli.Cluster, vms []string) (cli.Changes, error) {
		if verb == api.Start || verb == api.Move {
			op.Host = vms[len(vms)-1]
			vms = vms[:len(vms)-1]
		}
		tenant, _, _ := strings.Cut(vms[0], "/")
		op.Groups = cli.Members(tenant, groups)
		if cmd.Flags().Changed("groups") && op.Groups.IsZero() {
			return nil, errors.New("--groups is empty: name a group, or leave it out for a VM that is open")
		}
		ops, err := opForEach(op, vms)
		if err != nil {
			return nil, err
		}
		return c.Change(ctx, ops, *wait)
	}, cli.PrintChanges)
}

// opForEach returns an op for each TENANT/VM.
func opForEach(op api.Op, vms []string) (ops []api.Op, err error) {
	if len(vms) > 1 && op.IfMatch != 0 {
		return nil, errors.New("each VM has a seq of its own: give --if-seq only with one VM")
	}
	if strings.Contains(op.Host, "/") {
		return nil, fmt.Errorf("%q is a VM: end the command with the name of a host", op.Host)
	}
	for _, vm := range vms {
		each := op
		if each.Tenant, each.VM, err = cli.SplitVM(vm); err != nil {
			return nil, err
		}
		ops = append(ops, each)
	}
	return ops, nil
}

// writeFlags gives cmd --wait, which it returns, and --key. If the op's subject has a seq to match, it also gives --if-seq.
func writeFlags(cmd *cobra.Command, op *api.Op, subject string) (wait *bool) {
	// --wait is off by default. With it, success means that every host that is up has the change, and not only that it
	// is saved. It is off as the command then lasts as long as the slowest host, or the VM's port, takes; that was not
	// measured for this command. Turn it on if the next step needs packets to arrive. See journal/late-ports.md and
	// journal/bugs/62-wait-converged-too-early.md.
	wait = cmd.Flags().Bool("wait", false, "wait until every host that is up has the change, and say how long that took")
	cmd.Flags().StringVar(&op.Key, "key", "", "an idempotency `KEY`: a repeat with the same key does nothing more")
	if subject == "" {
		return wait
	}
	cmd.Flags().Uint64Var(&op.IfMatch, "if-seq", 0, "refuse unless the "+subject+"'s last change is `SEQ`")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if cmd.Flags().Changed("if-seq") && op.IfMatch == 0 {
			return fmt.Errorf("no %s is at seq 0: give --if-seq the seq of its last change", subject)
		}
		return nil
	}
	return wait
}

func vmListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list [TENANT...]",
		Short:   "List the VMs of some tenants, or of all",
		Example: "  perch vm list blue\n  perch vm list --host host-7",
	}
	host := cmd.Flags().String("host", "", "list only the VMs on `HOST`")
	return clientCommand(cmd, func(ctx context.Context, c *cli.Cluster, tenants []string) ([]api.VM, error) {
		return c.ListVMs(ctx, tenants, *host)
	}, cli.PrintVMs)
}
