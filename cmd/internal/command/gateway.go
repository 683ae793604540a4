package command

import (
	"cmp"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/internal/cli"
	"github.com/kestrel-mobile/perch/internal/gateway"
	"github.com/kestrel-mobile/perch/internal/node/settings"
)

func gatewayCommand() *cobra.Command {
	var config gateway.Config
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Join a tenant to a BGP router, from inside one of its VMs",
		Long: `Run inside a VM that forwards between its tenant and a router, beside BIRD 2.
It gives BIRD the tenant's CIDR and prefixes to announce, and keeps the VM in the
tenant's default route while a router gives BIRD routes. It needs the tenant's
token. Run two for each tenant; see docs/gateway.md.`,
		Example: "  perch gateway --vm blue/gateway-1",
		Args:    Exactly(0),
	}
	target, flags, log := targetFlags(cmd), cmd.Flags(), LogFlags(cmd)
	var vm string
	RequiredString(cmd, &vm, "vm", "the `TENANT/VM` that this runs in")
	flags.StringVar(&config.Prefix, "prefix", "default", "the `NAME` of the tenant's prefix that leads out")
	flags.StringVar(&config.Prefix6, "prefix6", "default6", "the `NAME` of the one for IPv6, which is carried only while that exists")
	flags.BoolVar(&config.Standby, "standby", false, "join that prefix as a standby, which gets its packets only while no other gateway can")
	flags.StringVar(&config.BirdSocket, "bird-socket", "/run/bird/bird.ctl", "the `FILE` that is BIRD's control socket")
	flags.StringVar(&config.RoutesFile, "routes-file", "/run/perch-gateway/routes.conf", "the `FILE` to write, which BIRD's configuration includes")
	flags.StringVar(&config.StateDir, "state-dir", "", "the `DIR` in which to keep what it last knew of the tenant (default: that of --routes-file)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		settings.IgnoreHangups()
		if config.Tenant, config.VM, err = cli.SplitVM(vm); err != nil {
			return err
		}
		config.StateDir = cmp.Or(config.StateDir, filepath.Dir(config.RoutesFile))
		target.Control = gateway.AvoidTenant()
		cluster, err := cli.Connect(*target)
		if err != nil {
			return err
		}
		defer cluster.Close()
		config.Logger = log.Logger()
		return gateway.Run(cmd.Context(), cluster.Client, config)
	}
	return cmd
}
