package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/cmd/internal/command"
)

func eachCommand(cmd *cobra.Command, do func(*cobra.Command)) {
	do(cmd)
	for _, verb := range cmd.Commands() {
		eachCommand(verb, do)
	}
}

func TestEveryCommandHasAnExampleAndAGroup(t *testing.T) {
	root := rootCommand()
	eachCommand(root, func(cmd *cobra.Command) {
		if cmd.Hidden {
			return
		}
		if cmd.Short == "" || !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("give '%s' a Short, and an Example that uses it", cmd.CommandPath())
		}
		if cmd.Parent() == root && cmd.GroupID == "" {
			t.Errorf("put '%s' in a group, in help.go", cmd.CommandPath())
		}
	})
}

// An example that names a command or a flag that has gone is worse than none.
func TestExamplesParse(t *testing.T) {
	// The command ends where a comment, or the shell's own syntax, begins.
	example := regexp.MustCompile(`(?m)^ +(?:sudo )?perch (.+?)(?:  | [#|>&]|$)`)
	eachCommand(rootCommand(), func(cmd *cobra.Command) {
		for _, line := range example.FindAllStringSubmatch(cmd.Example, -1) {
			used, args, err := rootCommand().Find(strings.Fields(line[1]))
			if err == nil {
				used.InitDefaultHelpFlag()
				err = used.ParseFlags(args)
			}
			if err == nil {
				err = used.ValidateArgs(used.Flags().Args())
			}
			if err != nil || used.Annotations[command.NounKey] != "" {
				t.Errorf("the help of '%s' has 'perch %s', which does not run: %v", cmd.CommandPath(), line[1], err)
			}
		}
	})
}
