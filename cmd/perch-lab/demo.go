package main

import (
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/kestrel-mobile/perch/cmd/internal/command"
	"github.com/kestrel-mobile/perch/harness/labcli"
)

func demoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a small cluster, move a VM under load, and watch packets follow it",
		Long: `Start a small cluster, give two tenants the same address, move a VM under load,
and watch packets follow it. On a terminal the cluster then stays up, with its
web console, until you press Enter.`,
		Example: "  perch demo\n  perch demo --hosts 20 --dir /tmp/lab",
		Args:    command.Exactly(0),
	}
	var demo labcli.Demo
	cmd.Flags().StringVar(&demo.Dir, "dir", "lab", "keep the lab in `DIR`")
	cmd.Flags().IntVar(&demo.Hosts, "hosts", 100, "how many hosts")
	cmd.Flags().BoolVar(&demo.Stay, "stay", term.IsTerminal(int(os.Stdin.Fd())) && term.IsTerminal(int(os.Stdout.Fd())),
		"stay up afterwards, as on a terminal")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		demo.In, demo.Out, demo.Program = cmd.InOrStdin(), cmd.OutOrStdout(), os.Args[0]
		problem, err := demo.Run(cmd.Context())
		if err == nil && problem != "" {
			return command.Problemf("%s", problem)
		}
		return err
	}
	return cmd
}
