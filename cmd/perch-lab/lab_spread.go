package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/cmd/internal/command"
	"github.com/kestrel-mobile/perch/harness/bench"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/labcli"
)

const spreadExample = `  perch lab plan --plan plan.json --hosts 4000 m{1..106}          # anywhere; then copy plan.json
  perch lab share start --plan plan.json --machine m1 --dir share  # on each machine, with its own name
  perch lab join --plan plan.json --dir lab                        # on the client's machine
  perch status --lab lab`

func labPlanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan --plan FILE MACHINE...",
		Short: "Plan a lab that is spread over machines",
		Long: `Plan a lab that is spread over machines. The first machines get a control server
each, the next a reflector each, and the rest share the hosts evenly. The plan is
one file, which holds every certificate and key. No name is looked up yet.`,
		Example: spreadExample,
		Args:    command.WithUsage(cobra.MinimumNArgs(1)),
	}
	options, out := shapeFlags(cmd, bench.TimelineEvents), command.OutputFlag(cmd) // such a lab is usually there to be measured
	var file string
	command.RequiredString(cmd, &file, "plan", "write the plan to `FILE`")
	cmd.RunE = func(_ *cobra.Command, machines []string) error {
		plan, err := lab.NewPlan(*options, machines)
		if err != nil {
			return err
		}
		if err := plan.Save(file); err != nil {
			return err
		}
		return out.Print(plan.Shares(), func(w io.Writer) { labcli.PrintShares(w, plan.Shares()) })
	}
	return cmd
}

// readPlanFlag gives cmd the flag --plan, and returns the way to read that plan.
func readPlanFlag(cmd *cobra.Command) func() (*lab.Plan, error) {
	var file string
	command.RequiredString(cmd, &file, "plan", "the `FILE` that 'perch lab plan' wrote")
	return func() (*lab.Plan, error) { return lab.ReadPlan(file) }
}

func labShareCommand() *cobra.Command {
	stop := labDownCommand()
	stop.Use, stop.Short, stop.Example = "stop --dir DIR", "End this machine's nodes; their data stays", "  perch lab share stop --dir share"
	return command.Noun("share", "Start, restart or stop this machine's share of a plan",
		shareStartCommand("start", "Start those of this machine's nodes that are not running, with the data they have"),
		shareStartCommand("restart", "Kill this machine's nodes, and start them again with the data they have"),
		stop)
}

func shareStartCommand(verb, short string) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " --plan FILE --machine NAME --dir DIR", Short: short, Args: command.Exactly(0)}
	cmd.Example = "  perch lab share " + verb + " --plan plan.json --machine m1 --dir share"
	read, out := readPlanFlag(cmd), command.OutputFlag(cmd)
	options := lab.ShareOptions{Restart: verb == "restart"}
	command.RequiredString(cmd, &options.Machine, "machine", "this machine's `NAME` in the plan")
	command.RequiredString(cmd, &options.Dir, "dir", "keep the nodes' data and credentials in `DIR`")
	cmd.Flags().StringVar(&options.LogDir, "logs", "", "keep the nodes' logs in `DIR` (default: logs, in --dir)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		plan, err := read()
		if err != nil {
			return err
		}
		l, started, err := plan.StartShare(cmd.Context(), options)
		if err != nil {
			return err
		}
		return out.Print(labcli.SummarizeLab(l), func(w io.Writer) {
			fmt.Fprintf(w, "%s runs %s (%d started now)\n", l.Machine, lab.Describe(l.Nodes), len(started))
		})
	}
	return cmd
}

func labJoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join --plan FILE --dir DIR",
		Short: "Register a plan's hosts, wait until all are ready, and write DIR/lab.json",
		Long: `Register a plan's hosts, wait until all are ready, and write DIR/lab.json, so that
'--lab DIR' reaches the cluster. Run it where the machines' names resolve.`,
		Example: spreadExample,
		Args:    command.Exactly(0),
	}
	read, out := readPlanFlag(cmd), command.OutputFlag(cmd)
	var dir string
	command.RequiredString(cmd, &dir, "dir", "write lab.json in `DIR`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		plan, err := read()
		if err != nil {
			return err
		}
		l, err := plan.Join(cmd.Context(), dir, cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		return printLab(out, l)
	}
	return cmd
}
