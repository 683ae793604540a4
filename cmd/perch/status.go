package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/internal/cli"
)

func statusCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "status",
		Short: "Say whether anything is wrong, and what to do about it",
		Long: `Give a verdict on the cluster, its counts, and then only what is wrong, with what
to do about it. It needs one control server that runs, and no majority.

  HEALTHY   every node is up, and has every change that is 3 s old
  DEGRADED  something is wrong, but changes are saved and reach most hosts
  FAILING   changes are refused, or reach few hosts or none

The exit status is 2 if there is a problem. A note is not one.`,
		Example: "  perch status\n  perch status --lab lab --json\n  perch status --server https://192.0.2.1:7400 --ca ca.pem --token-file token",
		Args:    exactly(0),
	}, func(ctx context.Context, c *cli.Cluster, _ []string) (cli.Status, error) {
		return c.Survey(ctx)
	}, cli.PrintStatus)
}
