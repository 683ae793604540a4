package command

import (
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
)

// clientCommand completes a command that uses a cluster's API: it adds the
// flags that say which cluster, and --json, and prints what run returns.
// A result that knows of a problem, by a method Problem, makes the exit status 2.
func clientCommand[T any](
	cmd *cobra.Command,
	run func(ctx context.Context, cluster *cli.Cluster, args []string) (T, error),
	text func(io.Writer, T),
) *cobra.Command {
	target := targetFlags(cmd)
	out := OutputFlag(cmd)
	completeNames(cmd, target)

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cluster, err := cli.Connect(*target)
		if err != nil {
			return err
		}
		defer cluster.Close()
		stop := showWaiting()
		result, err := run(cmd.Context(), cluster, args)
		stop()
		if err != nil && cmd.Context().Err() != nil && !errors.Is(err, api.ErrUnknown) {
			return errors.New("interrupted")
		} else if err != nil {
			return cluster.Explain(err)
		}
		if err := out.Print(result, func(w io.Writer) { text(w, result) }); err != nil {
			return err
		}
		if judged, ok := any(result).(interface{ Problem() string }); ok && judged.Problem() != "" {
			return Problemf("%s", judged.Problem())
		}
		return nil
	}
	return cmd
}

// targetFlags gives cmd the flags that say which cluster to use.
func targetFlags(cmd *cobra.Command) *cli.Target {
	var target cli.Target
	flags := cmd.Flags()
	flags.StringVar(&target.Settings, "config", "", "the `FILE` of client settings from 'perch init', if not ~/.config/perch/client.json ($PERCH_CONFIG)")
	flags.StringVar(&target.Lab, "lab", "", "use the running lab in `DIR` ($PERCH_LAB)")
	flags.StringSliceVar(&target.Servers, "server", nil, "a control server's `URL`; name them all to ride out a failure ($PERCH_SERVER)")
	flags.StringVar(&target.CAFile, "ca", "", "the cluster's ca.pem `FILE` ($PERCH_CA)")
	flags.StringVar(&target.Token, "token", "", "the API's `TOKEN`, where other users may see it ($PERCH_TOKEN)")
	flags.StringVar(&target.TokenFile, "token-file", "", "a `FILE` that holds the token ($PERCH_TOKEN_FILE)")
	cmd.MarkFlagsMutuallyExclusive("token", "token-file")
	return &target
}
