// Command perch runs Perch's control servers and reflectors, and manages a
// cluster through its API. It hands the commands for labs to perch-lab.
package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/cmd/internal/command"
	"github.com/kestrel-mobile/perch/internal/node/settings"
)

// inPerchLab has the commands that only perch-lab has, and their lines in the help.
var inPerchLab = map[string]string{
	"lab":   "Run a whole cluster as processes, and break it",
	"demo":  "Start a small cluster, move a VM under load, and watch packets follow it",
	"bench": "Measure how soon changes reach the last host, and check every answer",
	"check": "Test every promise from outside, under load and faults",
}

// Only an exec from the main thread keeps the signal that is due when the parent dies.
func init() { runtime.LockOSThread() }

func main() {
	settings.CleanInput()
	var standIns []*cobra.Command
	for name, short := range inPerchLab {
		standIns = append(standIns, &cobra.Command{Use: name, Short: short, Run: func(*cobra.Command, []string) {}})
	}
	root := command.Root(standIns...)
	if name := subject(root, os.Args[1:]); inPerchLab[name] != "" {
		err := becomePerchLab()
		fmt.Fprintf(os.Stderr, "perch: 'perch %s' needs perch-lab beside perch, as in the tarball or after 'make build': %v\n", name, err)
		os.Exit(1)
	}
	runtime.UnlockOSThread()
	os.Exit(command.Run(root))
}

// subject returns the command that args run, explain or complete.
func subject(root *cobra.Command, args []string) string {
	for len(args) > 0 && slices.Contains([]string{"help", "--", cobra.ShellCompRequestCmd, cobra.ShellCompNoDescRequestCmd}, args[0]) {
		args = args[1:]
	}
	cmd, _, _ := root.Find(args) // it returns root if there is none, and Run then says so
	return cmd.Name()
}

// becomePerchLab returns only if it fails. The process keeps its id and its arguments.
func becomePerchLab() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(filepath.Join(filepath.Dir(self), "perch-lab"), os.Args, os.Environ())
}
