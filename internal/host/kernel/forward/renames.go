package forward

import (
	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// DeviceName is a device's name as Linux keeps it, padded with zeros.
type DeviceName [unix.IFNAMSIZ]byte

// NameOf returns the name of a port's device.
func NameOf(p route.Port) (name DeviceName) {
	copy(name[:], p.Name())
	return name
}

// linkNotice is the start of Linux's netlink message about a device. The name is always its first attribute.
type linkNotice struct {
	Header    unix.NlMsghdr
	Link      unix.IfInfomsg
	Attribute unix.RtAttr
	Name      DeviceName // if it is shorter, the next attribute follows its closing zero
}

// queueNothing is what a socket's filter returns to discard a message.
const queueNothing = 0

// LoadRenameFilter returns a filter for a netlink socket that hears of devices. It takes a port out of
// Maps.Ports when its device gets another name, which closes the port in both directions.
// Linux runs it within the call that renames the device, whether or not anything reads the socket.
func LoadRenameFilter(maps *Maps) (*ebpf.Program, error) {
	p := bpf.New()
	skb := bpf.Context[packet.SKB](p)
	notice := bpf.Var[linkNotice](p)
	failed := p.Let(p.Call(asm.FnSkbLoadBytes, bpf.AddressOf(skb), 0, bpf.AddressOf(notice), bpf.SizeOf(notice)))
	p.If(bpf.All(bpf.Eq(failed, 0), bpf.Eq(&notice.Header.Type, unix.RTM_NEWLINK), bpf.Eq(&notice.Attribute.Type, unix.IFLA_IFNAME)), func() {
		key := bpf.Constant(p, WholeKey[Device](0))
		p.Set(&key.Key, &notice.Link.Index)
		port, wired := maps.Ports.Find(p, key)
		p.If(bpf.All(wired, bpf.Differ(&port.DeviceName, &notice.Name)), func() {
			p.Call(asm.FnMapDeleteElem, bpf.PointerTo(maps.Ports.Map), bpf.AddressOf(key))
			p.Call(asm.FnMapDeleteElem, bpf.PointerTo(maps.Previous.Ports.Map), bpf.AddressOf(&key.Key))
		})
	})
	p.Return(queueNothing)
	return loadSocketFilter("perch_renames", p)
}

// NewFilterSlot returns a map that holds one socket filter.
func NewFilterSlot() (*ebpf.Map, error) {
	return ebpf.NewMap(&ebpf.MapSpec{Name: "perch_slot", Type: ebpf.ProgramArray, KeySize: 4, ValueSize: 4, MaxEntries: 1})
}

// LoadSlotFilter returns a socket filter that runs whichever filter is in a slot, and discards messages while none is.
func LoadSlotFilter(slot *ebpf.Map) (*ebpf.Program, error) {
	p := bpf.New()
	p.Call(asm.FnTailCall, bpf.AddressOf(bpf.Context[packet.SKB](p)), bpf.PointerTo(slot), 0)
	p.Return(queueNothing)
	return loadSocketFilter("perch_slot", p)
}

func loadSocketFilter(name string, p *bpf.Program) (*ebpf.Program, error) {
	return ebpf.NewProgram(&ebpf.ProgramSpec{Name: name, Type: ebpf.SocketFilter, Instructions: p.Instructions(), License: licence})
}
