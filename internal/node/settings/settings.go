// Package settings is what perch and perch-host take alike from their flags and
// their environment. It knows only package flag, as the host agent links no other.
package settings

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"

	"github.com/kestrel-mobile/perch/internal/input"
)

// prefix begins the name of every variable.
const prefix = "PERCH_"

// Help is the last line of every command's help.
const Help = "Every flag can also be set in the environment, as PERCH_NODE_DIR sets --node-dir. A flag wins."

// Variable returns the name of the variable that stands for a flag.
func Variable(flag string) string {
	return prefix + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// CleanInput passes the program's arguments, up to any "--", and its PERCH_ variables through input.Typed.
func CleanInput() {
	for i := 1; i < len(os.Args) && os.Args[i] != "--"; i++ {
		os.Args[i] = input.Typed(os.Args[i])
	}
	for _, variable := range os.Environ() {
		if name, value, _ := strings.Cut(variable, "="); strings.HasPrefix(name, prefix) {
			_ = os.Setenv(name, input.Typed(value)) // it fails only for what no environment can hold
		}
	}
}

// EmptyFlag is the error for a flag with an empty value, as from a shell variable that was never set.
func EmptyFlag(name string) error {
	return fmt.Errorf("--%s is empty: give it a value, or leave it out", name)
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
func (l *Log) Logger() *slog.Logger { return l.loggerTo(os.Stderr) }

func (l *Log) loggerTo(out io.Writer) *slog.Logger {
	writer := &logWriter{out: out}
	options := &slog.HandlerOptions{Level: l.level}
	logger := slog.New(slog.NewTextHandler(writer, options))
	if l.json {
		logger = slog.New(slog.NewJSONHandler(writer, options))
	}
	writer.reportDropped = func(lines int) { logger.Error("the log's reader stalled, so lines were dropped", "lines", lines) }
	return logger
}
