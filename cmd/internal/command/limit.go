package command

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
)

func limitCommand() *cobra.Command {
	list := clientCommand(&cobra.Command{
		Use:     "list",
		Short:   "Show the limit on each host, and the tenants that have a quota",
		Example: "  perch limit list",
		Args:    Exactly(0),
	}, func(ctx context.Context, c *cli.Cluster, _ []string) (api.Limits, error) {
		return c.Limits(ctx)
	}, cli.PrintLimits)

	host := clientCommand(&cobra.Command{
		Use:   "host N",
		Short: "Set how many VMs each host may have",
		Long: fmt.Sprintf(`Set how many VMs each host may have, of all tenants together: from 1 to %d.
A new cluster allows %d. A start or a move that would pass the limit is refused.
VMs that run are never stopped.`, api.MaxVMsPerHost, api.DefaultVMsPerHost),
		Example: "  perch limit host 200",
		Args:    Exactly(1),
	}, func(ctx context.Context, c *cli.Cluster, args []string) (api.Limit, error) {
		maxVMs, err := strconv.ParseUint(args[0], 10, 32)
		if err != nil {
			return api.Limit{}, fmt.Errorf("%q is no number of VMs: give one from 1 to %d", args[0], api.MaxVMsPerHost)
		}
		return c.SetHostLimit(ctx, uint32(maxVMs))
	}, printLimit)

	tenant := clientCommand(&cobra.Command{
		Use:   "tenant TENANT N|none",
		Short: "Set a tenant's quota: how many VMs it may run",
		Long: `Set a tenant's quota: how many VMs it may run. A new tenant has none. A start
that would pass the quota is refused. VMs that run are never stopped, and may move.`,
		Example: "  perch limit tenant blue 500\n  perch limit tenant blue none",
		Args:    Exactly(2),
	}, func(ctx context.Context, c *cli.Cluster, args []string) (api.Limit, error) {
		if args[1] == "none" {
			return c.DeleteQuota(ctx, args[0])
		}
		maxVMs, err := strconv.ParseUint(args[1], 10, 32)
		if err != nil {
			return api.Limit{}, fmt.Errorf("%q is no number of VMs: give one like 500, or none", args[1])
		}
		return c.SetQuota(ctx, args[0], uint32(maxVMs))
	}, printLimit)

	return Noun("limit", "Limit the VMs on each host, and of each tenant", list, host, tenant)
}

func printLimit(w io.Writer, l api.Limit) {
	switch {
	case l.MaxVMs == nil:
		fmt.Fprintf(w, "tenant %s has no quota\n", l.Tenant)
	case l.Tenant == "":
		fmt.Fprintf(w, "each host may have %s\n", cli.Count(int(*l.MaxVMs), "VM"))
	default:
		fmt.Fprintf(w, "tenant %s may run %s\n", l.Tenant, cli.Count(int(*l.MaxVMs), "VM"))
	}
}
