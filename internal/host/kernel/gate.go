package kernel

import (
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A gate is a small tc filter on a port, which "nft flush ruleset" leaves alone. On a port that
// is not wired it drops everything. On a wired one it drops what would reach the host with no rule
// being asked, and the rules (rules.go) drop the rest unless the filter has marked it.
// So a port passes nothing while the filter is missing.
type gate string // the program, as Linux lists it

// From linux/pkt_sched.h and linux/pkt_cls.h.
const (
	ingressParent = 0xfffffff1
	ingressHandle = 0xffff0000
	gateParent    = 0xfffffff2 // right for the qdisc clsact too, if the port has that

	tcKind, tcOptions           = 1, 2
	bpfLength, bpfOps, bpfFlags = 4, 5, 8
	bpfDecides                  = 1

	goOn, shoot = math.MaxUint32, 2 // goOn leaves the frame to others' filters, such as a limit on its rate
)

// Ungated is what the log says of a port whose gate cannot be shut.
const Ungated = "a port that is not wired has only the nftables filter to keep it from the host"

var shutGate = assemble(bpf.RetConstant{Val: shoot})

// gateFor passes a VM's questions for its gateway's MAC, and IPv4 unicast that is not for the gateway.
// A frame that ends before one of those fields passes too, and Linux drops it as too short.
func gateFor(vm netip.Addr) gate {
	const ethernet = 14
	number := func(a netip.Addr) uint32 { return binary.BigEndian.Uint32(a.AsSlice()) }
	return assemble(
		bpf.LoadAbsolute{Off: 12, Size: 2},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.ETH_P_ARP, SkipFalse: 4},
		bpf.LoadAbsolute{Off: ethernet + 14, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: number(vm), SkipFalse: 8},
		bpf.LoadAbsolute{Off: ethernet + 24, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: number(Gateway), SkipTrue: 5, SkipFalse: 6},

		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.ETH_P_IP, SkipFalse: 5},
		bpf.LoadAbsolute{Off: ethernet + 16, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: number(Gateway), SkipTrue: 3},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: 1 << 24, SkipFalse: 2},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: 224 << 24, SkipTrue: 1},

		bpf.RetConstant{Val: goOn},
		bpf.RetConstant{Val: shoot},
	)
}

func assemble(program ...bpf.Instruction) gate {
	raw, err := bpf.Assemble(program)
	if err != nil {
		panic(err) // the programs are fixed
	}
	b, _ := binary.Append(nil, native, raw)
	return gate(b)
}

func (d device) tcHeader(handle, parent, info uint32) []byte {
	b, _ := binary.Append(make([]byte, 4), native, []uint32{uint32(d.index), handle, parent, info})
	return b
}

// gateHeader names the filter whose handle and preference are ours, for frames of any protocol.
func (d device) gateHeader() []byte {
	return body(d.tcHeader(ours, gateParent, ours<<16|uint32(native.Uint16(port(unix.ETH_P_ALL)))), textAttr(tcKind, "bpf"))
}

// setGate replaces a port's gate with no moment between, or with NLM_F_EXCL leaves one that is there.
func (k *Kernel) setGate(d device, g gate, flags uint16) error {
	if k.gateless {
		return nil
	}
	moot := []unix.Errno{unix.EEXIST, unix.ENODEV} // a port may go at any moment
	options := nestedAttr(tcOptions, bytesAttr(bpfLength, native.AppendUint16(nil, uint16(len(g)/8))), bytesAttr(bpfOps, []byte(g)), numberAttr(bpfFlags, bpfDecides))
	err := k.routing.do(
		request{kind: unix.RTM_NEWQDISC, flags: unix.NLM_F_CREATE | unix.NLM_F_EXCL, body: body(d.tcHeader(ingressHandle, ingressParent, 0), textAttr(tcKind, "ingress")), moot: moot, about: d},
		request{kind: unix.RTM_NEWTFILTER, flags: unix.NLM_F_CREATE | flags, body: body(d.gateHeader(), options), moot: moot, about: "the tc filter of " + d.name})
	k.gated = k.gated || err == nil
	if k.gateless = !k.gated && (errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EOPNOTSUPP)); k.gateless {
		k.Logger.Warn("this kernel lacks CONFIG_NET_SCH_INGRESS or CONFIG_NET_CLS_BPF, so only the nftables filter keeps a VM from this host: never flush it", "error", err)
		return nil
	}
	return err
}

// Shut gives a port that has just appeared its gate. One that has a gate keeps it.
func (k *Kernel) Shut(p route.Port) error {
	d, err := k.routing.device(p.Name())
	if err != nil || d.index == 0 {
		return err
	}
	return k.setGate(d, shutGate, unix.NLM_F_EXCL)
}

// gateOf returns a port's gate, if it has one, and whether it has other filters.
func (k *Kernel) gateOf(d device) (g gate, others bool, err error) {
	const sizeofTcmsg = 20
	err = k.routing.dump(unix.RTM_GETTFILTER, d.tcHeader(0, gateParent, 0), func(b []byte) {
		options := parse(b[sizeofTcmsg:]).nested(tcOptions)
		if slices.Equal(b[16:sizeofTcmsg], d.gateHeader()[16:sizeofTcmsg]) && native.Uint32(b[8:]) == ours && options.number(bpfFlags) == bpfDecides {
			g = gate(options.bytes(bpfOps))
		}
		others = others || native.Uint32(b[16:])>>16 != ours
	})
	if errors.Is(err, unix.EOPNOTSUPP) {
		return "", false, nil
	}
	return g, others, err
}

// removeGate also takes the qdisc, unless something else uses it.
func (k *Kernel) removeGate(d device) error {
	g, others, err := k.gateOf(d)
	if err != nil || g == "" {
		return err
	}
	moot := []unix.Errno{unix.ENOENT, unix.ENODEV, unix.EINVAL} // the last if the qdisc is another's clsact
	requests := []request{{kind: unix.RTM_DELTFILTER, body: d.gateHeader(), moot: moot, about: d}}
	if !others {
		requests = append(requests, request{kind: unix.RTM_DELQDISC, body: body(d.tcHeader(0, ingressParent, 0), textAttr(tcKind, "ingress")), moot: moot, about: d})
	}
	return k.routing.do(requests...)
}
