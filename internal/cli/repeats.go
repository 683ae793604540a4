package cli

import (
	"context"
	"net/http"
	"slices"

	"github.com/kestrel-mobile/perch/api"
)

// isSuperseded reads what a saved op has set, and reports whether a later write has replaced that.
// A read that fails shows no such thing, and cannot unsave the op.
func (c *Cluster) isSuperseded(ctx context.Context, op api.Op, answer api.Result) (subject string, is bool) {
	var same bool
	var err error
	switch {
	case answer.VM != nil:
		subject = "VM " + op.Tenant + "/" + op.VM
		var now api.VM
		now, err = c.VM(ctx, op.Tenant, op.VM)
		if op.Verb == api.SetGroups {
			same = now.Groups == answer.VM.Groups && now.Untracked == answer.VM.Untracked
		} else {
			same = now.Port == answer.VM.Port && now.Host == answer.VM.Host
		}
	case answer.Prefix != nil:
		subject = "prefix " + op.Tenant + "/" + op.Name
		var now api.Prefix
		now, err = c.Prefix(ctx, op.Tenant, op.Name)
		same = now.CIDR == answer.Prefix.CIDR && slices.Equal(now.Via, answer.Prefix.Via) && slices.Equal(now.Standby, answer.Prefix.Standby)
	case answer.Group != nil:
		subject = "group " + op.Tenant + "/" + op.Name
		var now api.Group
		now, err = c.Group(ctx, op.Tenant, op.Name)
		same = now.Rules == answer.Group.Rules
	case answer.DHCP != nil:
		subject = "the DNS of tenant " + op.Tenant
		var now api.DHCP
		now, err = c.DHCP(ctx, op.Tenant)
		same = slices.Equal(now.DNS, answer.DHCP.DNS)
	case answer.Tenant != nil:
		subject = "tenant " + op.Tenant
		var now api.Tenant
		now, err = c.Tenant(ctx, op.Tenant)
		same = now.ID == answer.Tenant.ID
	default:
		return "", false
	}
	if op.Verb == api.Stop || op.Verb == api.DeletePrefix || op.Verb == api.DeleteGroup {
		return subject, err == nil
	}
	return subject, err == nil && !same || api.StatusOf(err) == http.StatusNotFound
}
