package command

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/internal/cli"
	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/libvirt"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/node/settings"
)

func libvirtCommand() *cobra.Command {
	var config libvirt.Config
	cmd := &cobra.Command{
		Use:   "libvirt",
		Short: "Keep Perch in step with this host's libvirt domains",
		Long: `Keep Perch in step with this host's libvirt domains. When one starts or migrates
here, all its VMs are moved here, or started if Perch lacks them. When it stops,
they are parked. 'perch libvirt xml' prints what a domain needs for that.`,
		Example: "  perch libvirt --token-file /etc/perch/libvirt.token",
		Args:    Exactly(0),
	}
	flags, log := cmd.Flags(), LogFlags(cmd)
	dir := flags.String("node-dir", node.DefaultDir, "the host's node `DIR`, which 'perch join' wrote")
	tokenFile := flags.String("token-file", "/etc/perch/libvirt.token", "the `FILE` that holds a token with the role host")
	flags.StringVar(&config.Socket, "socket", libvirt.DefaultSocket, "the `PATH` of libvirt's socket; a read-only one is enough")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		settings.IgnoreHangups()
		if config.Node, err = node.OpenEvenIfExpired(*dir, pki.Host); err != nil {
			return err
		}
		token, err := input.ReadFile(*tokenFile)
		if err != nil {
			return fmt.Errorf("%w: put there what 'perch token create libvirt-%[2]s --role host --host %[2]s' prints", err, config.Node.Name)
		}
		config.Token = string(token)
		config.Logger = log.Logger()
		return libvirt.Run(cmd.Context(), config)
	}
	cmd.AddCommand(libvirtXMLCommand())
	return cmd
}

func libvirtXMLCommand() *cobra.Command {
	const usualMTU = 1464 // of an underlay with 1,500
	var mtu uint16
	cmd := &cobra.Command{
		Use:   "xml TENANT/VM...",
		Short: "Print what a domain needs to have these VMs as its interfaces",
		Long: `Print what a domain needs to have these VMs as its interfaces. Put the parts into
its <metadata> and its <devices>. The metadata tells 'perch libvirt' which VM each
interface is. It has the ticket that lets a host take that VM, so give it only to
the hosts that are to run the domain.`,
		Example: "  perch libvirt xml n3/upf n6/upf",
		Args:    cobra.MinimumNArgs(1),
	}
	cmd.Flags().Uint16Var(&mtu, "mtu", usualMTU, "the interfaces' MTU: the underlay's, less 36 `BYTES`")
	return clientCommand(cmd, func(ctx context.Context, c *cli.Cluster, args []string) (vms []libvirt.TicketedVM, _ error) {
		for _, arg := range args {
			tenant, name, err := cli.SplitVM(arg)
			if err != nil {
				return nil, err
			}
			vm, err := libvirt.ReadTicketed(ctx, c.Client, tenant, name)
			if err != nil {
				return nil, err
			}
			vms = append(vms, vm)
		}
		return vms, nil
	}, func(w io.Writer, vms []libvirt.TicketedVM) { libvirt.WriteXML(w, vms, int(mtu)) })
}
