package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/cmd/internal/command"
	"github.com/kestrel-mobile/perch/harness/lab"
)

func labExecCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "exec --dir DIR TENANT/VM -- COMMAND [ARG...]",
		Short: "Run a command inside a VM or a host of a lab with the Linux data plane",
		Long: `Run a command inside a VM, or with a host's name in place of TENANT/VM, on that
host. The lab must have been started with --dataplane linux.

Only the network is the VM's: the programs and files are this machine's. The
command takes the place of perch, so the input, output, signals and exit status
are its own. It follows the VM when that moves, and is killed when that stops.`,
		Example: "  perch lab exec --dir lab blue/web -- ping -c 3 10.0.0.20\n  perch lab exec --dir lab host-1 -- perch-host --show",
		Args: command.WithUsage(func(cmd *cobra.Command, args []string) error {
			if cmd.ArgsLenAtDash() != 1 || len(args) < 2 {
				return errors.New("one name, and then a command")
			}
			return nil
		}),
		DisableFlagsInUseLine: true,
	}
	var dir string
	command.RequiredString(cmd, &dir, "dir", "the lab's `DIR`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return lab.Exec(cmd.Context(), dir, args[0], args[1:]) }
	return cmd
}

func labHypervisorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:    "hypervisor --dir DIR",
		Short:  "Hold a lab's network and run its VMs; 'perch lab up' starts this",
		Args:   command.Exactly(0),
		Hidden: true,
	}
	open, log := openLabFlag(cmd), command.LogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		l, err := open()
		if err != nil {
			return err
		}
		return l.RunHypervisor(cmd.Context(), log.Logger())
	}
	return cmd
}
