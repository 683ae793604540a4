// Package settings is what perch and perch-host take alike from their flags and
// their environment. It knows only package flag, as the host agent links no other.
package settings

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"strings"
)

// prefix begins the name of every variable.
const prefix = "PERCH_"

// Help is the last line of every command's help.
const Help = "Every flag can also be set in the environment, as PERCH_NODE_DIR sets --node-dir. A flag wins."

// Variable returns the name of the variable that stands for a flag.
func Variable(flag string) string {
	return prefix + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// FromEnvironment sets a flag from its variable, and reports whether there was
// one. An empty variable counts as none.
func FromEnvironment(name string, value interface{ Set(string) error }) (found bool, err error) {
	text := os.Getenv(Variable(name))
	if text == "" {
		return false, nil
	}
	if err := value.Set(text); err != nil {
		return true, fmt.Errorf("%s=%q will not do for --%s (%w): correct that variable, or unset it", Variable(name), text, name, err)
	}
	return true, nil
}

// Log says what a daemon logs, and how.
type Log struct {
	level slog.Level
	json  bool
}

// AddFlags adds --log-level and --log-format.
func (l *Log) AddFlags(flags *flag.FlagSet) {
	flags.Func("log-level", "log from this `LEVEL` up: debug, info, warn or error (default info)", func(level string) error {
		if l.level.UnmarshalText([]byte(level)) != nil {
			return errors.New("use debug, info, warn or error")
		}
		return nil
	})
	flags.Func("log-format", "the `FORMAT` of the log, on stderr: text or json (default text)", func(format string) error {
		if l.json = format == "json"; !l.json && format != "text" {
			return errors.New("use text or json")
		}
		return nil
	})
}

// Logger returns the logger that the flags asked for.
func (l *Log) Logger() *slog.Logger {
	options := &slog.HandlerOptions{Level: l.level}
	if l.json {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}
