package command

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-mobile/perch/internal/cli"
	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/node/settings"
)

// exclusiveGroups is where cobra keeps what MarkFlagsMutuallyExclusive was told.
const exclusiveGroups = "cobra_annotation_mutually_exclusive"

// withSettings gives the root command --version, and has every command below it
// take from the environment what its flags leave open.
func withSettings(root *cobra.Command) {
	root.Version = settings.Version()
	root.SetVersionTemplate(settings.VersionLine(root.Name()))
	root.SetUsageTemplate(root.UsageTemplate() + "\n" + settings.Help + "\n")
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		flags := cmd.Flags()
		return errors.Join(refuseEmptyFlags(flags), fillFromEnvironment(flags), trimLists(flags), refuseBadNumbers(flags))
	}
	wrapFlags(root)
}

// wrapFlags has every integer flag of cmd, and of the commands below it, read in decimal, and every list read all of its lines.
func wrapFlags(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if items, isList := f.Value.(pflag.SliceValue); isList {
			f.Value = list{f.Value, items}
		} else if integerType.MatchString(f.Value.Type()) {
			f.Value = decimal{input.Decimal{Value: f.Value}, f.Value.Type()}
		}
	})
	for _, child := range cmd.Commands() {
		wrapFlags(child)
	}
}

// list is a flag whose items may be on lines of their own. Left to itself, pflag reads only the first line.
type list struct {
	pflag.Value
	pflag.SliceValue
}

func (l list) Set(text string) error { return l.Value.Set(joinLines(text)) }

// joinLines puts a comma in place of each line ending between two items.
func joinLines(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(c rune) bool { return c == '\n' || c == '\r' }), ",")
}

// refuseEmptyFlags keeps a flag that is empty, as from a variable that was never set, from passing for none.
func refuseEmptyFlags(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(f *pflag.Flag) {
		_, isList := f.Value.(pflag.SliceValue)
		if text := f.Value.String(); isList && text == "[]" || f.Value.Type() == "string" && text == "" {
			err = errors.Join(err, settings.EmptyFlag(f.Name))
		}
	})
	return err
}

// trimLists reads "a, b" as "a,b", and refuses a list with an empty item.
func trimLists(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		value, isList := f.Value.(pflag.SliceValue)
		if !isList {
			return
		}
		items := value.GetSlice()
		for i := range items {
			items[i] = strings.TrimSpace(items[i])
		}
		if slices.Contains(items, "") {
			err = errors.Join(err, fmt.Errorf("--%s has an empty item: fill it in, or take its comma out", f.Name))
		}
		err = errors.Join(err, value.Replace(items))
	})
	return err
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
	isDaemon := flags.Lookup("log-level") != nil // whose file of variables may list some with no value
	for _, f := range open {
		if !isDaemon && f.Value.Type() != "bool" {
			err = errors.Join(err, cli.RefuseEmpty(settings.Variable(f.Name)))
		}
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

// LogFlags gives a daemon its flags for logging.
func LogFlags(cmd *cobra.Command) *settings.Log {
	log, flags := new(settings.Log), new(flag.FlagSet)
	log.AddFlags(flags)
	cmd.Flags().AddGoFlagSet(flags)
	return log
}
