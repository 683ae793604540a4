package command

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/reflector"
)

func reflectorCommand() *cobra.Command {
	var config reflector.Config
	cmd := &cobra.Command{
		Use:   "reflector",
		Short: "Run a route reflector",
		Long: `Run a route reflector. It passes each change from the control servers to the
hosts concerned, and what those announce to every host. Run 1 to 5 of them.`,
		Example: "  perch reflector\n  perch reflector --node-dir /etc/perch --data-dir /srv/perch",
		Args:    Exactly(0),
	}
	flags, log := cmd.Flags(), LogFlags(cmd)
	dir := flags.String("node-dir", node.DefaultDir, "the `DIR` that 'perch join' wrote")
	flags.StringVar(&config.DataDir, "data-dir", node.DefaultDataDir, "the `DIR` for its state")
	flags.StringVar(&config.Listen, "listen", "", "the `ADDRESS` for all other nodes; by default the one in the roster")
	flags.StringVar(&config.Metrics, "metrics", "", "the `ADDRESS` for /metrics, /healthz and /readyz, or off; by default the port after --listen")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if config.Node, err = node.Open(*dir, pki.Reflector); err != nil {
			return err
		}
		config.Listen = cmp.Or(config.Listen, node.Listen(config.Node.Address))
		config.Metrics, config.Logger = cmp.Or(config.Metrics, monitor.Beside(config.Listen, 1)), log.Logger()
		return reflector.Run(cmd.Context(), config)
	}
	return daemon(cmd)
}
