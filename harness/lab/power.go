package lab

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/google/nftables"
)

// A Linux host's kernel forwards and echoes pings without its agent, so to kill its machine takes more than a signal.
// The network namespace stays, as the VMs' ports are in it. This table makes it deaf and mute.
var poweredOff = &nftables.Table{Family: nftables.TableFamilyINet, Name: "lab-powered-off"}

// powerOff ends what outlasts a node's process and not a boot: its run directory, and all that it has put in the kernel.
func (l *Lab) powerOff(ctx context.Context, node *Node) error {
	program := programOf(node)
	if i := slices.Index(program, "--run-dir"); i >= 0 {
		if err := os.RemoveAll(program[i+1]); err != nil {
			return err
		}
	}
	if !l.hasOwnKernel(node) {
		return nil
	}
	err := l.changeFirewall(ctx, node, func(conn *nftables.Conn) {
		conn.AddTable(poweredOff)
		for name, hook := range map[string]*nftables.ChainHook{"in": nftables.ChainHookPrerouting, "out": nftables.ChainHookPostrouting} {
			conn.AddChain(&nftables.Chain{Table: poweredOff, Name: name, Type: nftables.ChainTypeFilter,
				Hooknum: hook, Priority: nftables.ChainPriorityFirst, Policy: new(nftables.ChainPolicyDrop)})
		}
	})
	if err != nil {
		return err
	}
	if output, err := l.Command(ctx, node.Name, program[0], "--remove").CombinedOutput(); err != nil {
		return fmt.Errorf("emptying the kernel of %s: %w: %s", node.Name, err, output)
	}
	return nil
}

// powerOn does nothing to a machine that is on.
func (l *Lab) powerOn(node *Node) error {
	if !l.hasOwnKernel(node) {
		return nil
	}
	return l.changeFirewall(context.Background(), node, func(conn *nftables.Conn) {
		if _, err := conn.ListTableOfFamily(poweredOff.Name, poweredOff.Family); err == nil {
			conn.DelTable(poweredOff)
		}
	})
}

func (l *Lab) hasOwnKernel(node *Node) bool { return l.Hypervisor != nil && node.Dataplane == Linux }

// changeFirewall makes one transaction in a node's network namespace.
func (l *Lab) changeFirewall(ctx context.Context, node *Node, change func(*nftables.Conn)) error {
	return l.Inside(ctx, node.Name, func() error {
		return withFirewall(func(conn *nftables.Conn) error {
			change(conn)
			return conn.Flush()
		})
	})
}
