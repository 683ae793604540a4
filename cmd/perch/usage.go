package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// nounKey is the annotation that a noun has.
const nounKey = "noun"

// noun returns a command that only groups its verbs. Left to itself, cobra
// answers a mistyped verb with the help and exit status 0.
func noun(name, short string, verbs ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use:         name,
		Short:       short,
		Annotations: map[string]string{nounKey: name},
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return cmd.Help()
			}
			var names []string
			for _, verb := range cmd.Commands() {
				if !verb.Hidden {
					names = append(names, verb.Name())
				}
			}
			return fmt.Errorf("'%s' has no command %q; use one of: %s", cmd.CommandPath(), args[0], strings.Join(names, ", "))
		},
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true}, // they belong to the mistyped verb
	}
	cmd.AddCommand(verbs...)
	return cmd
}

// withUsage makes a wrong number of arguments show the right ones.
func withUsage(check cobra.PositionalArgs) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if check(cmd, args) != nil {
			return fmt.Errorf("usage: %s; see '%s --help'", cmd.UseLine(), cmd.CommandPath())
		}
		return nil
	}
}

func exactly(n int) cobra.PositionalArgs { return withUsage(cobra.ExactArgs(n)) }

// requiredString gives cmd a flag that must be set.
func requiredString(cmd *cobra.Command, value *string, name, usage string) {
	cmd.Flags().StringVar(value, name, "", usage+" (required)")
	_ = cmd.MarkFlagRequired(name) // fails only for a flag that does not exist
}
