package kernel

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/userdata"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has the words in which ruleset.go is written.

type table struct {
	*nftables.Table
	sets   []*nftables.Set
	chains []chain
}

type chain struct {
	nftables.Chain
	lines []nftables.Rule
}

// devicePrefix begins the names of ports, detours and the tunnel.
const devicePrefix = "perch"

const arpIn = 0 // NF_ARP_IN

// The values of VXLAN-GPE's next protocol.
const gpeIPv4, gpeIPv6 = 1, 2

func hooked(name string, hook nftables.ChainHook, priority nftables.ChainPriority, lines ...nftables.Rule) chain {
	policy := nftables.ChainPolicyAccept
	return chain{nftables.Chain{Name: name, Type: nftables.ChainTypeFilter, Hooknum: &hook, Priority: &priority, Policy: &policy}, lines}
}

func plain(name string, lines ...nftables.Rule) chain {
	return chain{nftables.Chain{Name: name}, lines}
}

// line is one rule of the filter. "nft list ruleset" shows why as its comment.
func line(why string, phrases ...phrase) nftables.Rule {
	r := nftables.Rule{Exprs: all(phrases...)}
	if why != "" {
		r.UserData = userdata.AppendString(nil, userdata.TypeComment, why)
	}
	return r
}

// A phrase is a test, which ends its line if it fails, or an action.
type phrase []expr.Any

func all(phrases ...phrase) phrase { return slices.Concat(phrases...) }

// A field loads something of a packet into a register.
type field func(register uint32) expr.Any

func meta(key expr.MetaKey) field {
	return func(register uint32) expr.Any { return &expr.Meta{Key: key, Register: register} }
}

func header(base expr.PayloadBase, offset, size uint32) field {
	return func(register uint32) expr.Any {
		return &expr.Payload{Base: base, Offset: offset, Len: size, DestRegister: register}
	}
}

var (
	inputName  = meta(expr.MetaKeyIIFNAME)
	outputName = meta(expr.MetaKeyOIFNAME)
	mark       = meta(expr.MetaKeyMARK)

	fragment        = header(expr.PayloadBaseNetworkHeader, 6, 2)
	source          = header(expr.PayloadBaseNetworkHeader, 12, 4)
	destination     = header(expr.PayloadBaseNetworkHeader, 16, 4)
	sourcePort      = header(expr.PayloadBaseTransportHeader, 0, 2)
	destinationPort = header(expr.PayloadBaseTransportHeader, 2, 2)
	udpChecksum     = header(expr.PayloadBaseTransportHeader, 6, 2)
	// innerSource lies behind the headers of UDP and VXLAN-GPE, in a tunnelled packet.
	innerSource   = header(expr.PayloadBaseTransportHeader, 8+8+12, 4)
	innerSource6  = header(expr.PayloadBaseTransportHeader, 8+8+8, 4) // only its start
	innerProtocol = header(expr.PayloadBaseTransportHeader, 8+3, 1)

	// These lie in the header that an ICMP error quotes.
	quotedProtocol    = header(expr.PayloadBaseTransportHeader, 8+9, 1)
	quotedDestination = header(expr.PayloadBaseTransportHeader, 8+16, 4)

	fromPort   = is(inputName, []byte(route.PortPrefix))
	toPort     = is(outputName, []byte(route.PortPrefix))
	toDetour   = is(outputName, []byte(detourPrefix))
	fromOurs   = is(inputName, []byte(devicePrefix))
	toOurs     = is(outputName, []byte(devicePrefix))
	fromTunnel = is(inputName, name(Tunnel))
	intoTunnel = is(outputName, name(Tunnel))

	isProbe      = is(source, Gateway.AsSlice())
	carriesProbe = is(innerSource, Gateway.AsSlice())
	// isLookalike holds for a VM's IPv6 packet whose source only happens to have the bytes that carriesProbe tests.
	isLookalike = all(is(innerProtocol, []byte{gpeIPv6}), isNot(innerSource6, forward.ProbeSource6.AsSlice()[:4]))
	ofNoTenant  = is(header(expr.PayloadBaseTransportHeader, 8+4, 4), make([]byte, 4))
	carriesPing = all(ofNoTenant, is(header(expr.PayloadBaseTransportHeader, 8+8+16, 4), Echo.AsSlice()))
	isUDP       = is(meta(expr.MetaKeyL4PROTO), []byte{unix.IPPROTO_UDP})
	saysTooBig  = all(is(meta(expr.MetaKeyL4PROTO), []byte{unix.IPPROTO_ICMP}), is(header(expr.PayloadBaseTransportHeader, 0, 2), []byte{3, 4}))
	unmarked    = hasMark(0)
	isFragment  = masked(fragment, []byte{0x3f, 0xff}, expr.CmpOpNeq, []byte{0, 0})

	// fromASocket holds whoever owns it.
	fromASocket = compare(meta(expr.MetaKeySKUID), expr.CmpOpGte, make([]byte, 4))
	trusted     = is(meta(expr.MetaKeyPRIORITY), native.AppendUint32(nil, forward.TrustedPriority))
	untrusted   = isNot(meta(expr.MetaKeyPRIORITY), native.AppendUint32(nil, forward.TrustedPriority))

	// These two ask the host's routes about the device that a packet came by.
	deviceHasDestination = is(func(register uint32) expr.Any {
		return &expr.Fib{Register: register, FlagDADDR: true, FlagIIF: true, ResultADDRTYPE: true}
	}, native.AppendUint32(nil, unix.RTN_LOCAL))
	noWayBackByDevice = is(func(register uint32) expr.Any {
		return &expr.Fib{Register: register, FlagSADDR: true, FlagIIF: true, ResultOIF: true}
	}, make([]byte, 4))

	accept    = phrase{&expr.Verdict{Kind: expr.VerdictAccept}}
	drop      = phrase{&expr.Counter{}, &expr.Verdict{Kind: expr.VerdictDrop}}
	goBack    = phrase{&expr.Verdict{Kind: expr.VerdictReturn}}
	notrack   = phrase{&expr.Notrack{}}
	toAgent   = phrase{&expr.Log{Key: 1 << unix.NFTA_LOG_GROUP, Group: probeGroup}}
	setMark   = &expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: 1}
	clearMark = markAs(0)

	setPriority   = &expr.Meta{Key: expr.MetaKeyPRIORITY, SourceRegister: true, Register: 1}
	trust         = phrase{&expr.Immediate{Register: 1, Data: native.AppendUint32(nil, forward.TrustedPriority)}, setPriority}
	clearPriority = phrase{&expr.Immediate{Register: 1, Data: make([]byte, 4)}, setPriority}
)

// quotesPeer goes by way of the packet's priority. If it looked the bytes up
// as they are, nft could not load the ruleset again from its own listing.
var quotesPeer = phrase{quotedDestination(1), setPriority, meta(expr.MetaKeyPRIORITY)(1), &expr.Lookup{SourceRegister: 1, SetName: quotable.Name}}

func name(device string) []byte {
	return append([]byte(device), make([]byte, unix.IFNAMSIZ-len(device))...)
}

func port(n uint16) []byte { return binary.BigEndian.AppendUint16(nil, n) }

func is(f field, value []byte) phrase    { return compare(f, expr.CmpOpEq, value) }
func isNot(f field, value []byte) phrase { return compare(f, expr.CmpOpNeq, value) }

// compare looks at as many bytes of the field as value has.
func compare(f field, op expr.CmpOp, value []byte) phrase {
	return phrase{f(1), &expr.Cmp{Op: op, Register: 1, Data: value}}
}

func masked(f field, mask []byte, op expr.CmpOp, value []byte) phrase {
	and := &expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: uint32(len(mask)), Mask: mask, Xor: make([]byte, len(mask))}
	return slices.Insert(compare(f, op, value), 1, expr.Any(and))
}

func hasMark(n uint32) phrase { return is(mark, native.AppendUint32(nil, n)) }

func markAs(n uint32) phrase {
	return phrase{&expr.Immediate{Register: 1, Data: native.AppendUint32(nil, n)}, setMark}
}

// markBy sets the mark to what a map has for a field, and fails if it has nothing.
func markBy(set *nftables.Set, f field) phrase {
	return phrase{f(1), &expr.Lookup{SourceRegister: 1, DestRegister: 1, IsDestRegSet: true, SetName: set.Name}, setMark}
}

// setSourcePort leaves no checksum, as the tunnel sends none (RFC 7348 §5). It clears that last, since nft has the first write mend it once it has loaded a saved ruleset.
func setSourcePort(n uint16) phrase {
	return phrase{
		&expr.Immediate{Register: 1, Data: port(n)},
		&expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: 1, Base: expr.PayloadBaseTransportHeader, Len: 2},
		&expr.Immediate{Register: 1, Data: port(0)},
		&expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: 6, Len: 2},
	}
}

// sendBack returns a copy of a tunnelled packet to the host that sent it, from relayPort, so that it is not sent back again.
func sendBack(self netip.Addr) phrase {
	set := func(offset uint32) expr.Any {
		return &expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: 4,
			CsumType: expr.CsumTypeInet, CsumOffset: 10, CsumFlags: unix.NFT_PAYLOAD_L4CSUM_PSEUDOHDR}
	}
	return all(phrase{
		source(1), set(16), &expr.Immediate{Register: 1, Data: self.AsSlice()}, set(12),
	}, setSourcePort(relayPort), phrase{destination(1), &expr.Dup{RegAddr: 1}})
}

func goTo(chain string) phrase { return phrase{&expr.Verdict{Kind: expr.VerdictGoto, Chain: chain}} }

// jump goes on with the next line if the chain gives no verdict.
func jump(chain string) phrase { return phrase{&expr.Verdict{Kind: expr.VerdictJump, Chain: chain}} }
