package command

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say whether anything is wrong, and what to do about it",
		Long: `Give a verdict on the cluster, its counts, and then only what is wrong, with what
to do about it. It needs one control server that runs, and no majority.

  HEALTHY   every node is up, and has every change that is 3 s old
  DEGRADED  something is wrong, but changes are saved and reach most hosts
  FAILING   changes are refused, or reach few hosts or none

The exit status is 2 if there is a problem. A note is not one.`,
		Example: "  perch status\n  perch status --wait 1m\n  perch status --lab lab --json\n  perch status --server https://192.0.2.1:7400 --ca ca.pem --token-file token",
		Args:    Exactly(0),
	}
	wait := cmd.Flags().Duration("wait", 0, "look again, for up to this long, until there is no problem")
	return clientCommand(cmd, func(ctx context.Context, c *cli.Cluster, _ []string) (cli.Status, error) {
		for deadline := time.Now().Add(*wait); ; time.Sleep(200 * time.Millisecond) {
			status, err := c.Survey(ctx)
			badToken := api.CodeOf(err) == api.CodeUnauthorized || api.CodeOf(err) == api.CodeForbidden
			if err == nil && status.Problem() == "" || badToken || ctx.Err() != nil || time.Now().After(deadline) {
				return status, err
			}
		}
	}, cli.PrintStatus)
}
