package main

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/reflector"
)

func reflectorCommand() *cobra.Command {
	config := reflector.Config{Logger: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	cmd := &cobra.Command{
		Use:   "reflector",
		Short: "Run a route reflector",
		Long: `Run a route reflector. It passes each change from the control servers to the
hosts concerned, and what those announce to every host. Run 1 to 5 of them.`,
		Args: exactly(0),
	}
	flags := cmd.Flags()
	certs := flags.String("certs", "", "the `DIR` with this reflector's ca.pem, cert.pem and key.pem")
	flags.StringVar(&config.DataDir, "data-dir", "", "the `DIR` for its state")
	flags.StringVar(&config.Listen, "listen", "0.0.0.0:7410", "the `ADDRESS` for hosts, control servers and other reflectors")
	flags.StringVar(&config.Metrics, "metrics", "", "serve Prometheus metrics at this `ADDRESS`")
	flags.Var(&config.Controls, "controls", "every control server")
	flags.Var(&config.Reflectors, "reflectors", "every reflector, this one too")
	for _, name := range []string{"certs", "data-dir", "controls", "reflectors"} {
		cmd.MarkFlagRequired(name)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if config.Credentials, err = pki.Load(*certs); err != nil {
			return err
		}
		return reflector.Run(cmd.Context(), config)
	}
	return cmd
}
