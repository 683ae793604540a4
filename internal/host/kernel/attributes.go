package kernel

import (
	"encoding/binary"
	"net/netip"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

var native = binary.NativeEndian

// attributes follow the fixed header in the body of a netlink message.
type attributes []attribute

type attribute = netlink.Attribute

func bytesAttr(kind uint16, b []byte) attribute {
	return attribute{Type: kind, Data: b}
}

func numberAttr(kind uint16, n uint32) attribute {
	return bytesAttr(kind, native.AppendUint32(nil, n))
}

func textAttr(kind uint16, s string) attribute { return bytesAttr(kind, append([]byte(s), 0)) }

func addrAttr(kind uint16, a netip.Addr) attribute { return bytesAttr(kind, a.AsSlice()) }

func nestedAttr(kind uint16, inner ...attribute) attribute {
	return bytesAttr(kind|unix.NLA_F_NESTED, body(nil, inner...))
}

// body returns a header with attributes after it.
func body(header []byte, attrs ...attribute) []byte {
	b, err := netlink.MarshalAttributes(attrs)
	if err != nil {
		panic(err) // only for an attribute of 64 KB
	}
	return append(header, b...)
}

// parse decodes what the kernel sent, and points into b. Package netlink would
// copy each value, which makes a full table much slower to read.
func parse(b []byte) (attrs attributes) {
	for len(b) >= unix.SizeofNlAttr {
		size := int(native.Uint16(b))
		if size < unix.SizeofNlAttr || size > len(b) {
			break
		}
		if attrs == nil {
			attrs = make(attributes, 0, 8)
		}
		attrs = append(attrs, bytesAttr(native.Uint16(b[2:])&^unix.NLA_F_NESTED, b[unix.SizeofNlAttr:size]))
		b = b[min((size+3)&^3, len(b)):]
	}
	return attrs
}

// bytes, like the methods below it, returns the zero value for an attribute that is not there.
func (attrs attributes) bytes(kind uint16) []byte {
	for _, a := range attrs {
		if a.Type == kind {
			return a.Data
		}
	}
	return nil
}

func (attrs attributes) number(kind uint16) uint32 {
	if b := attrs.bytes(kind); len(b) == 4 {
		return native.Uint32(b)
	}
	return 0
}

// networkNumber is number for netfilter, which has numbers in network order.
func (attrs attributes) networkNumber(kind uint16) uint32 {
	if b := attrs.bytes(kind); len(b) == 4 {
		return binary.BigEndian.Uint32(b)
	}
	return 0
}

func (attrs attributes) text(kind uint16) string { return unix.ByteSliceToString(attrs.bytes(kind)) }

func (attrs attributes) addr(kind uint16) netip.Addr {
	a, _ := netip.AddrFromSlice(attrs.bytes(kind))
	return a
}

func (attrs attributes) nested(kind uint16) attributes { return parse(attrs.bytes(kind)) }
