package command

import (
	"encoding/json"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/internal/protocol/printable"
)

// An Output prints a command's result on stdout: as text, or with --json as
// one JSON document and nothing else. Progress and errors go to stderr.
type Output struct {
	cmd  *cobra.Command
	JSON bool
}

// OutputFlag gives cmd the --json flag.
func OutputFlag(cmd *cobra.Command) *Output {
	out := &Output{cmd: cmd}
	cmd.Flags().BoolVar(&out.JSON, "json", false, "print only JSON on stdout")
	return out
}

// Print writes result as JSON if that was asked for, and calls text if not.
func (o *Output) Print(result any, text func(io.Writer)) error {
	if !o.JSON {
		stdout := &checkedWriter{to: o.cmd.OutOrStdout()}
		text(printable.Writer{To: stdout})
		return stdout.err
	}
	encoder := json.NewEncoder(o.cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(result)
}

// A checkedWriter keeps its first error. What could not be written may be the only copy of a secret.
type checkedWriter struct {
	to  io.Writer
	err error
}

func (w *checkedWriter) Write(text []byte) (n int, _ error) {
	if w.err == nil {
		n, w.err = w.to.Write(text)
	}
	return n, w.err
}
