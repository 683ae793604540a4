package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
)

func upgradeCommand() *cobra.Command {
	finish := clientCommand(&cobra.Command{
		Use:   "finish",
		Short: "Turn on a new release's features; no node can go back afterwards",
		Long: `Raise the cluster's level, once every node has been upgraded. Until then the new
release's features are refused, and any node can go back to the old release.
Afterwards none can.

Nothing is changed unless every control server and reflector, and every host that
is connected, runs the new release. 'perch status' shows which release runs where.
A host that is away catches up once it is upgraded. A repeat is harmless.`,
		Example: "  perch upgrade finish",
		Args:    Exactly(0),
	}, func(ctx context.Context, c *cli.Cluster, _ []string) (api.Version, error) {
		version, err := c.FinishUpgrade(ctx)
		if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Status == http.StatusNotFound {
			problem.Detail = "the control server that answered runs a release that is too old: upgrade every node, and try again"
		}
		return version, err
	}, func(w io.Writer, v api.Version) {
		fmt.Fprintf(w, "the cluster is at level %d\n", v.Level)
	})
	return Noun("upgrade", "Finish an upgrade of the cluster", finish)
}
