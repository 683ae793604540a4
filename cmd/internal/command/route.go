package command

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
)

func routeCommand() *cobra.Command {
	list := &cobra.Command{
		Use:   "list HOST",
		Short: "List the routes that one host really holds",
		Long: `List the routes that one host really holds. The host itself answers.

  block      a share of every tenant's CIDR goes to its host
  exception  one address is somewhere other than its block says
  owed       the new host has not announced the address yet: packets are dropped
  marker     the VM has stopped: packets are dropped
  vacant     its marker was released, and no VM has taken it since: packets are dropped
  local      the VM runs on this host`,
		Example: "  perch route list host-7\n  perch route list host-7 --tenant blue --blocks",
		Args:    Exactly(1),
	}
	tenant := list.Flags().String("tenant", "", "leave out the routes of all but this `TENANT`")
	blocks := list.Flags().Bool("blocks", false, "list the blocks too, and do not just count them (JSON always has them)")
	return Noun("route", "Look into a host's forwarding table",
		clientCommand(list, func(ctx context.Context, c *cli.Cluster, args []string) (api.Table, error) {
			return c.ListRoutes(ctx, args[0], *tenant)
		}, func(w io.Writer, table api.Table) {
			cli.PrintTable(w, table, *blocks)
		}))
}
