package main

import (
	"errors"
	"flag"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-mobile/perch/internal/settings"
)

// exclusiveGroups is where cobra keeps what MarkFlagsMutuallyExclusive was told.
const exclusiveGroups = "cobra_annotation_mutually_exclusive"

// withSettings gives the root command --version, and has every command below it
// take from the environment what its flags leave open.
func withSettings(root *cobra.Command) {
	root.Version = settings.Version()
	root.SetVersionTemplate(settings.VersionLine(root.Name()))
	root.SetUsageTemplate(root.UsageTemplate() + "\n" + settings.Help + "\n")
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error { return fillFromEnvironment(cmd.Flags()) }
}

func fillFromEnvironment(flags *pflag.FlagSet) (err error) {
	var open []*pflag.Flag
	flags.VisitAll(func(f *pflag.Flag) {
		// The flags that say which cluster to use name their variables, and read
		// them themselves: a lab that is named outranks them all, and none is loaded
		// or broken unless the command line names it.
		readsItsOwn := strings.Contains(f.Usage, "$"+settings.Variable(f.Name))
		if !f.Changed && !readsItsOwn && f.Annotations[cobra.FlagSetByCobraAnnotation] == nil && !ruledOut(flags, f) {
			open = append(open, f)
		}
	})
	for _, f := range open {
		found, bad := settings.FromEnvironment(f.Name, f.Value)
		f.Changed, err = found, errors.Join(err, bad)
	}
	return err
}

// ruledOut reports whether a flag was given that cannot go with f.
func ruledOut(flags *pflag.FlagSet, f *pflag.Flag) bool {
	rivals := strings.Fields(strings.Join(f.Annotations[exclusiveGroups], " "))
	return slices.ContainsFunc(rivals, flags.Changed)
}

// logFlags gives a daemon its flags for logging.
func logFlags(cmd *cobra.Command) *settings.Log {
	log, flags := new(settings.Log), new(flag.FlagSet)
	log.AddFlags(flags)
	cmd.Flags().AddGoFlagSet(flags)
	return log
}
