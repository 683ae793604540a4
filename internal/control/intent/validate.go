package intent

import (
	"cmp"
	"fmt"
	"net/http"
	"net/netip"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// MaxKeyLen bounds an idempotency key.
const MaxKeyLen = 255

// maxAddressLen bounds a host's ip:port, which would parse with any number of zeros before the port.
const maxAddressLen = 64

// Validate returns what is wrong with an op whatever the state, or nil. An op
// that fails here need never enter the log.
func Validate(op api.Op) *api.Problem {
	if problem := CheckKey(op.Key); problem != nil {
		return problem
	}
	// used is the op without the fields that its verb does not read.
	used := api.Op{Verb: op.Verb, Key: op.Key}
	var problem *api.Problem
	switch op.Verb {
	case api.PutTenant:
		used.Tenant, used.CIDR, used.CIDR6 = op.Tenant, op.CIDR, op.CIDR6
		problem = cmp.Or(CheckName("tenant", op.Tenant), checkCIDR(op.CIDR), checkCIDR6(op.CIDR6))
	case api.DeleteTenant, api.DeleteQuota, api.DeleteDHCP:
		used.Tenant = op.Tenant
		problem = CheckName("tenant", op.Tenant)
	case api.PutHost:
		used.Host, used.ID, used.Address = op.Host, op.ID, op.Address
		used.Pod = op.Pod
		problem = cmp.Or(CheckName("host", op.Host), checkHost(op.ID, op.Address), checkOptionalPod(op.Pod))
	case api.SetPod:
		used.Host, used.Pod = op.Host, op.Pod
		problem = cmp.Or(CheckName("host", op.Host), checkOptionalPod(op.Pod))
	case api.PutEdge:
		used.Edge, used.ID, used.Address = op.Edge, op.ID, op.Address
		used.Pod, used.Reflector = op.Pod, op.Reflector
		problem = cmp.Or(CheckName("edge", op.Edge), CheckName("pod", op.Pod), CheckName("reflector", op.Reflector), checkEdge(op.ID, op.Address))
	case api.DeleteEdge:
		used.Edge = op.Edge
		problem = CheckName("edge", op.Edge)
	case api.DeleteHost, api.Drain, api.Undrain:
		used.Host = op.Host
		problem = CheckName("host", op.Host)
	case api.Start:
		used.Tenant, used.VM, used.Host, used.Address = op.Tenant, op.VM, op.Host, op.Address
		used.Port, used.MAC = op.Port, op.MAC
		used.Groups, used.Untracked = op.Groups, op.Untracked
		problem = cmp.Or(CheckName("tenant", op.Tenant), CheckName("VM", op.VM), CheckName("host", op.Host),
			checkAddress(op.Address), checkPort(op.Port), checkMAC(op.MAC), checkGroups(op))
	case api.Move:
		used.Tenant, used.VM, used.Host, used.IfMatch = op.Tenant, op.VM, op.Host, op.IfMatch
		problem = cmp.Or(CheckName("tenant", op.Tenant), CheckName("VM", op.VM), CheckName("host", op.Host))
	case api.Stop, api.Park:
		used.Tenant, used.VM, used.IfMatch = op.Tenant, op.VM, op.IfMatch
		problem = cmp.Or(CheckName("tenant", op.Tenant), CheckName("VM", op.VM))
	case api.PutPrefix:
		used.Tenant, used.Name, used.IfMatch = op.Tenant, op.Name, op.IfMatch
		used.CIDR, used.Via, used.Standby = op.CIDR, op.Via, op.Standby
		used.DespiteHeadless = op.DespiteHeadless
		problem = cmp.Or(CheckName("tenant", op.Tenant), CheckName("prefix", op.Name), checkPrefix(op))
	case api.DeletePrefix:
		used.Tenant, used.Name, used.IfMatch = op.Tenant, op.Name, op.IfMatch
		problem = cmp.Or(CheckName("tenant", op.Tenant), CheckName("prefix", op.Name))
	case api.SetGroups:
		used.Tenant, used.VM, used.IfMatch = op.Tenant, op.VM, op.IfMatch
		used.Groups, used.Untracked = op.Groups, op.Untracked
		used.KeepUntracked = op.KeepUntracked
		problem = cmp.Or(CheckName("tenant", op.Tenant), CheckName("VM", op.VM), checkGroups(op))
	case api.PutGroup, api.DeleteGroup:
		used.Tenant, used.Name, used.IfMatch = op.Tenant, op.Name, op.IfMatch
		if op.Verb == api.PutGroup {
			used.Rules = op.Rules
		}
		problem = cmp.Or(CheckName("tenant", op.Tenant), CheckName("group", op.Name), checkRules(used.Rules))
	case api.PutDHCP:
		used.Tenant, used.DNS = op.Tenant, op.DNS
		problem = cmp.Or(CheckName("tenant", op.Tenant), checkDNS(op.DNS.Items()))
	case api.SetHostLimit:
		used.MaxVMs = op.MaxVMs
		problem = checkHostLimit(op.MaxVMs)
	case api.SetQuota:
		used.Tenant = op.Tenant
		used.MaxVMs = op.MaxVMs
		problem = CheckName("tenant", op.Tenant)
	default:
		return invalid("there is no op %.80q: use put_tenant, delete_tenant, put_host, delete_host, drain, undrain, put_edge, delete_edge, set_pod, start, move, stop, park, put_prefix, delete_prefix, put_dhcp, delete_dhcp, put_group, delete_group, set_groups, set_host_limit, set_quota or delete_quota", op.Verb)
	}
	switch {
	case problem != nil:
		return problem
	case used.IfMatch != op.IfMatch:
		return Refusal(http.StatusPreconditionFailed, api.CodeSeqMismatch, "only a move, a park, a stop, a prefix, a group or a VM's list of groups has a seq to match: leave out If-Match")
	case used != op:
		return invalid("a %s has no use for one of the fields given: leave it out", op.Verb)
	}
	return nil
}

// CheckName returns a problem unless name is a DNS label (RFC 1123) in lower case.
func CheckName(what, name string) *api.Problem {
	if name == "" {
		return invalid("the %s has no name: give one", what)
	}
	ok := len(name) <= 63 && name[0] != '-' && name[len(name)-1] != '-'
	for _, c := range []byte(name) {
		ok = ok && ('a' <= c && c <= 'z' || '0' <= c && c <= '9' || c == '-')
	}
	if !ok {
		return invalid("%.80q cannot name a %s: use up to 63 lower-case letters, digits and hyphens, with no hyphen first or last", name, what)
	}
	return nil
}

// CheckKey returns a problem unless key can be an idempotency key.
func CheckKey(key string) *api.Problem {
	if len(key) > MaxKeyLen {
		return invalid("the idempotency key has %d bytes: use at most %d", len(key), MaxKeyLen)
	}
	return nil
}

func checkCIDR(text string) *api.Problem {
	cidr, err := netip.ParsePrefix(text)
	switch {
	case err != nil || !cidr.Addr().Is4():
		return invalid("%.80q is not an IPv4 CIDR: write one like 10.0.0.0/16", text)
	case cidr.Bits() < 8 || cidr.Bits() > 29:
		return invalid("a tenant cannot have a /%d: use a prefix from /8 to /29", cidr.Bits())
	case cidr != cidr.Masked():
		return invalid("%s has bits set after its prefix: write %s", cidr, cidr.Masked())
	}
	for _, r := range route.Unroutable {
		if r.CIDR.Overlaps(cidr) {
			return invalid("%s overlaps %s, which %s: use a CIDR outside that range, like 10.0.0.0/16", cidr, r.CIDR, r.Reason)
		}
	}
	return nil
}

func checkAddress(text string) *api.Problem {
	if text == "" {
		return nil
	}
	addr, err := netip.ParseAddr(text)
	if err != nil || !addr.Is4() {
		return invalid("%.80q is not an IPv4 address: write one like 10.0.0.7, or leave it out", text)
	}
	for _, r := range route.Unroutable {
		if r.CIDR.Contains(addr) {
			return Refusal(http.StatusUnprocessableEntity, api.CodeAddressUnfit,
				"%s is in %s, which %s: choose an address in the tenant's CIDR, or leave it out", addr, r.CIDR, r.Reason)
		}
	}
	return nil
}

func checkHost(id uint32, address string) *api.Problem {
	if id == 0 || id > uint32(route.MaxHost) {
		return invalid("a host cannot have id %d: give the id in its certificate, from 1 to %d", id, route.MaxHost)
	}
	addr, err := netip.ParseAddrPort(address)
	if ip := addr.Addr(); err != nil || len(address) > maxAddressLen || addr.Port() == 0 || ip.IsUnspecified() || ip.IsMulticast() || ip.Is4In6() || ip.Zone() != "" {
		return invalid("%.80q is not where a host can take packets: write an IP address and a port, like 192.0.2.7:4790", address)
	}
	return nil
}

// Refusal returns a problem whose detail says what is wrong, then what to change.
func Refusal(status int, code, format string, args ...any) *api.Problem {
	return &api.Problem{Title: http.StatusText(status), Status: status, Code: code, Detail: fmt.Sprintf(format, args...)}
}

func invalid(format string, args ...any) *api.Problem {
	return Refusal(http.StatusUnprocessableEntity, api.CodeInvalid, format, args...)
}

func conflict(code, format string, args ...any) *api.Problem {
	return Refusal(http.StatusConflict, code, format, args...)
}
