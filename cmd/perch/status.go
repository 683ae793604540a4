package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/internal/cli"
)

func statusCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "status",
		Short: "Show who leads, which hosts are up, and whether they are current",
		Long: `Show who leads, which hosts are up, and whether they are current. The exit
status is 2 if there is no leader, or some node is not heard.`,
		Example: "  perch status --lab lab\n  perch status --server https://192.0.2.1:7400 --ca ca.pem --token-file token",
		Args:    exactly(0),
	}, func(ctx context.Context, c *cli.Cluster, _ []string) (cli.Status, error) {
		return c.Survey(ctx)
	}, cli.PrintStatus)
}
