package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/input"
)

// SplitGroup parses TENANT/GROUP.
func SplitGroup(text string) (tenant, name string, err error) {
	tenant, name, _ = strings.Cut(text, "/")
	if tenant == "" || name == "" {
		return "", "", fmt.Errorf("write %q as TENANT/GROUP, such as blue/web", text)
	}
	return tenant, name, nil
}

// ParseRule undoes api.Rule.String. It only sorts the words into fields, which the server then checks.
func ParseRule(tenant, text string) (r api.Rule, err error) {
	words := strings.Fields(strings.ReplaceAll(text, ", ", ","))
	is := strings.EqualFold
	var peer []string
	if i := slices.IndexFunc(words, func(word string) bool { return is(word, "from") || is(word, "to") }); i >= 0 {
		words, peer = words[:i], words[i:]
	}
	if len(words) > 2 && is(words[1], "protocol") {
		words = slices.Concat(words[:1], words[2:])
	} else if len(words) > 1 && unicode.IsDigit(rune(words[1][0])) {
		return r, fmt.Errorf("in the rule %q, %s could be a port or a protocol: write '%s tcp %[2]s' for the port, or '%[3]s protocol %[2]s'", text, words[1], words[0])
	}
	fields := []*string{&r.Direction, &r.Protocol, &r.Ports}
	for i, word := range words[:min(len(words), len(fields))] {
		*fields[i] = word
	}
	switch {
	case len(words) == 0 || len(words) > len(fields):
	case len(peer) == 0:
		return r, nil
	case is(peer[0], "to") != is(r.Direction, api.Out):
		return r, fmt.Errorf("the rule %q can name only the other end: write 'in ... from' or 'out ... to'", text)
	case len(peer) == 2 && !is(peer[1], "group"):
		r.CIDR = peer[1]
		return r, nil
	case len(peer) == 3 && is(peer[1], "group"):
		r.Group = strings.TrimPrefix(peer[2], tenant+"/")
		if r.Group == "" {
			return r, fmt.Errorf("in the rule %q, the name of the group is empty: give one", text)
		}
		return r, nil
	}
	return r, fmt.Errorf("%q is not a rule: write one like 'in tcp 22 from 10.0.0.0/24' or 'out udp 53 to group dns', in quotes", text)
}

// ReadRules reads JSON: a list of rules, or a group as the API has it.
func ReadRules(text []byte) (rules api.Rules, err error) {
	text = input.Text(text)
	if err := input.RefuseRepeatedFields(text); err != nil {
		return rules, err
	}
	if !strings.HasPrefix(strings.TrimSpace(string(text)), "{") {
		err = json.Unmarshal(text, &rules)
		return rules, err
	}
	var group struct{ Rules *api.Rules }
	if err := json.Unmarshal(text, &group); err != nil {
		return rules, err
	} else if group.Rules == nil {
		return rules, errors.New(`it has no "rules": give a list of rules, or a group as 'perch group show --json' prints it`)
	}
	return *group.Rules, nil
}

// A GroupChange is a group as a saved write left it.
type GroupChange struct {
	api.Group
	Timing

	deleted bool
}

// ChangeGroup sets or deletes a group. With wait, it returns once the change is in force, or the server has tired of waiting.
func (c *Cluster) ChangeGroup(ctx context.Context, op api.Op, wait bool) (GroupChange, error) {
	results, timing, err := c.save(ctx, []api.Op{op}, wait)
	if err != nil {
		return GroupChange{}, err
	}
	return GroupChange{*results[0].Group, timing, op.Verb == api.DeleteGroup}, nil
}

// ChangeGroupsOnly is Change for a set_groups that leaves the VM tracked or untracked, as it is.
func (c *Cluster) ChangeGroupsOnly(ctx context.Context, op api.Op, wait bool) (Changes, error) {
	if op.Key != "" {
		keeping := op
		keeping.KeepUntracked = true
		changes, err := c.Change(ctx, []api.Op{keeping}, wait)
		// 422 comes from an older server, or for a repeat of a command that was first run below level 12.
		if api.CodeOf(err) != api.CodeUpgradeUnfinished && api.StatusOf(err) != http.StatusUnprocessableEntity {
			return changes, err
		}
	}
	giveUp := time.Now().Add(15 * time.Second)
	// A key stands for the condition too, and a repeat of the command could not know the seq that was read.
	addsCondition := op.IfMatch == 0 && op.Key == ""
	for {
		vm, err := c.VM(ctx, op.Tenant, op.VM)
		if err != nil && api.StatusOf(err) != http.StatusNotFound { // a repeat gets its answer even if the VM has stopped since
			return nil, err
		}
		op.Untracked = vm.Untracked
		if addsCondition {
			op.IfMatch = vm.Seq
		}
		changes, err := c.Change(ctx, []api.Op{op}, wait)
		if api.CodeOf(err) == api.CodeKeyReused { // this may be a repeat of a command that found the VM otherwise
			op.Untracked = !op.Untracked
			return c.Change(ctx, []api.Op{op}, wait)
		}
		if api.CodeOf(err) != api.CodeSeqMismatch || !addsCondition || time.Now().After(giveUp) {
			return changes, err
		}
	}
}

// PrintGroupChange words a group's change.
func PrintGroupChange(w io.Writer, c GroupChange) {
	if c.deleted {
		fmt.Fprintf(w, "group %s/%s deleted, seq %d\n", c.Tenant, c.Name, c.Seq)
	} else {
		PrintGroup(w, c.Group)
	}
	c.Timing.print(w)
}

// PrintGroup gives each rule a line.
func PrintGroup(w io.Writer, g api.Group) {
	fmt.Fprintf(w, "group %s/%s, seq %d, allows:\n", g.Tenant, g.Name, g.Seq)
	for _, rule := range g.Rules.Items() {
		fmt.Fprintln(w, " ", rule)
	}
	if g.Rules == (api.Rules{}) {
		fmt.Fprintln(w, "  nothing")
	}
}

// ListGroups returns the groups of some tenants, or of all if none is named.
func (c *Cluster) ListGroups(ctx context.Context, tenants []string) ([]api.Group, error) {
	return listOfTenants(ctx, c, tenants, c.Groups)
}

// PrintGroups lists groups.
func PrintGroups(w io.Writer, groups []api.Group) {
	t := NewColumns(w, "GROUP", "RULES IN", "RULES OUT", "SEQ")
	defer t.Flush()
	for _, g := range groups {
		counts := map[string]int{}
		for _, rule := range g.Rules.Items() {
			counts[rule.Direction]++
		}
		t.Row(g.Tenant+"/"+g.Name, counts[api.In], counts[api.Out], g.Seq)
	}
}

func listGroups(groups api.List, untracked bool) string {
	if untracked {
		return groups.String() + " (untracked)"
	}
	return groups.String()
}

func describeGroups(groups api.List, untracked bool) string {
	if groups.IsZero() {
		return "is in no group, and so open within its tenant"
	}
	return "is in " + listGroups(groups, untracked)
}

func printRulings(w io.Writer, rulings []api.Ruling) {
	for _, r := range rulings {
		verdict := "NO RULE allows it"
		if r.Groups.IsZero() {
			verdict = "open"
		} else if r.AllowedBy != nil {
			verdict = "allowed by " + r.AllowedBy.String()
		}
		fmt.Fprintf(w, "%-8s %s: %s\n", r.Direction, r.VM, verdict)
	}
}
