package command

import (
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/term"
)

// showWaiting counts the seconds on a terminal until stop is called, so that a
// cluster that is slow does not look like a command that hangs.
func showWaiting() (stop func()) {
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		return func() {}
	}
	return countSeconds(os.Stderr)
}

// countSeconds says nothing for the first second, and leaves nothing behind.
func countSeconds(w io.Writer) (stop func()) {
	const clearLine = "\r\x1b[K"
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for seconds, ticks := 0, time.Tick(time.Second); ; {
			select {
			case <-ticks:
				seconds++
				fmt.Fprintf(w, "%swaiting for the cluster: %d s\r", clearLine, seconds)
			case <-stopping:
				if seconds > 0 {
					fmt.Fprint(w, clearLine)
				}
				return
			}
		}
	}()
	return func() { close(stopping); <-stopped }
}
