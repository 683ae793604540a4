package command

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
)

func tenantCommand() *cobra.Command {
	create := clientCommand(&cobra.Command{
		Use:   "create NAME CIDR",
		Short: "Create a tenant's private network",
		Long: `Create a tenant's private network. The CIDR is IPv4, from /8 to /29, and may
be the same as another tenant's. Creating the same tenant again does nothing.`,
		Example: "  perch tenant create blue 10.0.0.0/16",
		Args:    Exactly(2),
	}, func(ctx context.Context, c *cli.Cluster, args []string) (api.Tenant, error) {
		return c.PutTenant(ctx, args[0], args[1])
	}, func(w io.Writer, t api.Tenant) {
		fmt.Fprintf(w, "tenant %s has %s, and the id %d\n", t.Name, t.CIDR, t.ID)
	})

	list := clientCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the tenants",
		Example: "  perch tenant list",
		Args:    Exactly(0),
	}, func(ctx context.Context, c *cli.Cluster, _ []string) ([]api.Tenant, error) {
		return c.Tenants(ctx)
	}, cli.PrintTenants)

	remove := clientCommand(&cobra.Command{
		Use:     "delete TENANT",
		Short:   "Delete a tenant that has no VMs",
		Example: "  perch tenant delete blue",
		Args:    Exactly(1),
	}, func(ctx context.Context, c *cli.Cluster, args []string) (api.Tenant, error) {
		return c.DeleteTenant(ctx, args[0])
	}, func(w io.Writer, t api.Tenant) {
		fmt.Fprintf(w, "deleted tenant %s\n", t.Name)
	})

	return Noun("tenant", "Create, list and delete tenants", create, list, remove)
}
