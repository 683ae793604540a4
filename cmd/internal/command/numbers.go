package command

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/node/settings"
)

// nonZero is the annotation that RefuseZero gives a flag.
const nonZero = "non-zero"

var integerType = regexp.MustCompile(`^u?int\d*$`)

// decimal is input.Decimal as a pflag.Value.
type decimal struct {
	input.Decimal
	typeName string
}

func (d decimal) Type() string { return d.typeName }

// RefuseZero marks flags whose variable is zero if they are left out. A zero that is typed must not pass
// for that: --ttl 0s would make a token that never expires.
func RefuseZero(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		if err := cmd.Flags().SetAnnotation(name, nonZero, []string{"true"}); err != nil {
			panic(err) // there is no such flag
		}
	}
}

// refuseBadNumbers finds negative times, and the zeros that RefuseZero forbids.
func refuseBadNumbers(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		text := f.Value.String()
		negative := f.Value.Type() == "duration" && strings.HasPrefix(text, "-")
		zero := f.Annotations[nonZero] != nil && (text == "0" || text == "0s")
		if f.Changed && (negative || zero) {
			err = errors.Join(err, fmt.Errorf("--%s ($%s) cannot be %s: give more than zero, or leave it out", f.Name, settings.Variable(f.Name), text))
		}
	})
	return err
}
