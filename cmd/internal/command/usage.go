package command

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// NounKey is the annotation that a noun has.
const NounKey = "noun"

// Noun returns a command that only groups its verbs. Left to itself, cobra
// answers a mistyped verb with the help and exit status 0.
func Noun(name, short string, verbs ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use:         name,
		Short:       short,
		Annotations: map[string]string{NounKey: name},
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

// WithUsage makes a wrong number of arguments show the right ones.
func WithUsage(check cobra.PositionalArgs) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if check(cmd, args) != nil {
			return fmt.Errorf("usage: %s; see '%s --help'", cmd.UseLine(), cmd.CommandPath())
		}
		return nil
	}
}

// Exactly is WithUsage for a fixed number of arguments.
func Exactly(n int) cobra.PositionalArgs { return WithUsage(cobra.ExactArgs(n)) }

// RequiredString gives cmd a flag that must be set.
func RequiredString(cmd *cobra.Command, value *string, name, usage string) {
	cmd.Flags().StringVar(value, name, "", usage+" (required)")
	_ = cmd.MarkFlagRequired(name) // fails only for a flag that does not exist
}
