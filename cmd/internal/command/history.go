package command

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
)

func historyCommand() *cobra.Command {
	var limit int
	cmd := &cobra.Command{
		Use:   "history TENANT ADDRESS|VM",
		Short: "Show an address's recent changes, and who made them",
		Long: `Show an address's recent changes, and who made them. A running VM's name will do
for its address. The cluster remembers its last 131,072 changes; to keep more,
save what 'perch watch --json' prints.`,
		Example: "  perch history blue 10.0.0.7",
		Args:    WithUsage(cobra.RangeArgs(1, 2)),
	}
	cmd.Flags().IntVar(&limit, "limit", 20, "show at most the last `N` changes")
	return clientCommand(cmd, func(ctx context.Context, c *cli.Cluster, args []string) (api.History, error) {
		return c.HistoryOf(ctx, args, limit)
	}, cli.PrintHistory)
}

func watchCommand() *cobra.Command {
	var watch api.Watch
	var after, count uint64
	cmd := &cobra.Command{
		Use:   "watch",
		Short: "Print each change as it is saved",
		Long: `Print each change as it is saved, until interrupted: one a line, with --json too.
If a control server fails, the watch goes on with another, and misses and repeats
nothing. It ends if it falls so far behind that the history no longer has its place.`,
		Example: "  perch watch --tenant blue\n  perch watch --after 4711 --json >> changes.jsonl",
		Args:    Exactly(0),
	}
	target, out := targetFlags(cmd), OutputFlag(cmd)
	cmd.Flags().StringVar(&watch.Tenant, "tenant", "", "only this `TENANT`'s changes")
	cmd.Flags().Uint64Var(&after, "after", 0, "begin after this `SEQ`; from now on if not given")
	cmd.Flags().Uint64Var(&count, "count", 0, "end after `N` changes")
	RefuseZero(cmd, "count")
	completeNames(cmd, target)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, err := cli.Connect(*target)
		if err != nil {
			return err
		}
		defer cluster.Close()
		ctx, stop := context.WithCancel(cmd.Context())
		defer stop()
		if cmd.Flags().Changed("after") {
			watch.After = &after
		}
		watch.Connected = func(server string, after uint64) {
			fmt.Fprintf(cmd.ErrOrStderr(), "watching on %s, after seq %d\n", server, after)
		}
		watch.Lost = func(err error) { fmt.Fprintf(cmd.ErrOrStderr(), "%v; trying the other servers\n", err) }
		var printed uint64
		watch.Change = func(r api.Record) (err error) {
			if out.JSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(r)
			} else {
				err = cli.PrintRecord(cmd.OutOrStdout(), r)
			}
			if printed++; printed == count && err == nil {
				stop()
				return ctx.Err()
			}
			return err
		}
		if err := cluster.Watch(ctx, watch); ctx.Err() == nil {
			return cluster.Explain(err)
		}
		return nil
	}
	return cmd
}
