// Command perch-lab is perch with four more commands, which start, measure and check labs.
// It is not installed on a cluster's machines. perch hands those commands to it.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/cmd/internal/command"
	"github.com/kestrel-mobile/perch/internal/node/settings"
)

func main() {
	settings.CleanInput()
	os.Exit(command.Run(rootCommand()))
}

func rootCommand() *cobra.Command {
	return command.Root(labCommand(), demoCommand(), benchCommand(), checkCommand())
}
