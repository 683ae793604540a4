package command

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
)

func groupCommand() *cobra.Command {
	list := clientCommand(&cobra.Command{
		Use:     "list [TENANT...]",
		Short:   "List the groups of some tenants, or of all",
		Example: "  perch group list blue",
	}, func(ctx context.Context, c *cli.Cluster, tenants []string) ([]api.Group, error) {
		return c.ListGroups(ctx, tenants)
	}, cli.PrintGroups)

	show := clientCommand(&cobra.Command{
		Use:     "show TENANT/GROUP",
		Short:   "Show a group's rules",
		Example: "  perch group show blue/web --json",
		Args:    Exactly(1),
	}, func(ctx context.Context, c *cli.Cluster, args []string) (api.Group, error) {
		tenant, name, err := cli.SplitGroup(args[0])
		if err != nil {
			return api.Group{}, err
		}
		return c.Group(ctx, tenant, name)
	}, cli.PrintGroup)

	return Noun("group", "Say what VMs may send and receive", groupSetCommand(), list, show, groupDeleteCommand())
}

func groupSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set TENANT/GROUP [RULE...]",
		Short: "Create a security group, or replace all its rules",
		Long: `Create a security group, or replace all its rules. A VM that is in any group passes
only what a rule allows, and the replies. What a rule leaves out matches all:

  in  [PROTOCOL [PORTS]] [from CIDR | from group GROUP]
  out [PROTOCOL [PORTS]] [to CIDR | to group GROUP]

PROTOCOL is tcp, udp, sctp, icmp, any, or 'protocol NUMBER'. PORTS are the destination's.`,
		Example: `  perch group set blue/web 'in tcp 80,443' 'in icmp from 10.0.0.0/16' out
  perch group set blue/db 'in tcp 5432 from group web' --wait`,
		Args: WithUsage(cobra.MinimumNArgs(1)),
	}
	op := api.Op{Verb: api.PutGroup}
	wait := writeFlags(cmd, &op, "group")
	file := cmd.Flags().String("file", "", "read the rules from a JSON `FILE`, such as 'perch group show --json' prints")
	empty := cmd.Flags().Bool("no-rules", false, "give it no rules, so that it allows nothing")
	cmd.MarkFlagsMutuallyExclusive("file", "no-rules")
	return clientCommand(cmd, func(ctx context.Context, c *cli.Cluster, args []string) (change cli.GroupChange, err error) {
		if op.Tenant, op.Name, err = cli.SplitGroup(args[0]); err != nil {
			return change, err
		}
		if typed := len(args) > 1; typed == (*file != "" || *empty) {
			return change, errors.New("give the group's rules in one way: as arguments, with --file, or with --no-rules")
		}
		if op.Rules, err = givenRules(op.Tenant, args[1:], *file); err != nil {
			return change, err
		}
		return c.ChangeGroup(ctx, op, *wait)
	}, cli.PrintGroupChange)
}

func givenRules(tenant string, typed []string, file string) (all api.Rules, err error) {
	if file != "" {
		text, err := os.ReadFile(file)
		if err != nil {
			return all, err
		}
		if all, err = cli.ReadRules(text); err != nil {
			return all, fmt.Errorf("%s: %w", file, err)
		}
		return all, nil
	}
	rules := make([]api.Rule, len(typed))
	for i, text := range typed {
		if rules[i], err = cli.ParseRule(tenant, text); err != nil {
			return all, err
		}
	}
	return api.RulesOf(rules...), nil
}

func groupDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "delete TENANT/GROUP",
		Short:   "Delete a group that no VM is in, and no other group names",
		Example: "  perch group delete blue/web",
		Args:    Exactly(1),
	}
	op := api.Op{Verb: api.DeleteGroup}
	wait := writeFlags(cmd, &op, "group")
	return clientCommand(cmd, func(ctx context.Context, c *cli.Cluster, args []string) (change cli.GroupChange, err error) {
		if op.Tenant, op.Name, err = cli.SplitGroup(args[0]); err != nil {
			return change, err
		}
		return c.ChangeGroup(ctx, op, *wait)
	}, cli.PrintGroupChange)
}

// untrackedFlag is off by default. With it a port uses none of its budget of flows, and spares each new flow a write. It is off
// as replies then need rules of their own. Turn it on for a VM that forwards, such as a UPF. See journal/security-groups.md.
func untrackedFlag(cmd *cobra.Command, op *api.Op) {
	cmd.Flags().BoolVar(&op.Untracked, "untracked", false, "remember none of the VM's flows, so that replies need rules too")
}

func vmGroupsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "groups TENANT/VM [GROUP...]",
		Short:   "Replace a VM's security groups",
		Long:    "Replace a VM's security groups. A VM that is untracked stays so, unless you give --untracked=false or --open.",
		Example: "  perch vm groups blue/web web ssh --wait\n  perch vm groups blue/web --open",
		Args:    WithUsage(cobra.MinimumNArgs(1)),
	}
	op := api.Op{Verb: api.SetGroups}
	wait := writeFlags(cmd, &op, "VM")
	open := cmd.Flags().Bool("open", false, "take the VM out of all groups, which opens it within its tenant")
	untrackedFlag(cmd, &op)
	return clientCommand(cmd, func(ctx context.Context, c *cli.Cluster, args []string) (_ cli.Changes, err error) {
		if op.Tenant, op.VM, err = cli.SplitVM(args[0]); err != nil {
			return nil, err
		}
		if named := len(args) > 1; named == *open {
			return nil, errors.New("name all of the VM's groups, or give --open for none; 'perch vm list' shows those that it has")
		}
		if *open {
			return c.Change(ctx, []api.Op{op}, *wait)
		}
		op.Groups = cli.Members(op.Tenant, strings.Split(joinLines(strings.Join(args[1:], ",")), ","))
		if slices.Contains(op.Groups.Items(), "") {
			return nil, errors.New("the name of a group is empty: give one, or give --open for none")
		}
		if !cmd.Flags().Changed("untracked") {
			return c.ChangeGroupsOnly(ctx, op, *wait)
		}
		return c.Change(ctx, []api.Op{op}, *wait)
	}, cli.PrintChanges)
}
