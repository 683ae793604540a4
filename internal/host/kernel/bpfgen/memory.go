package bpfgen

import (
	"encoding/binary"
	"fmt"
	"iter"
	"reflect"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// Net16 and Net32 are numbers in network order. The program sees them as plain numbers.
type (
	Net16 [2]byte
	Net32 [4]byte
)

// A region is memory of the program's, with the Go value that stands for it.
type region struct {
	standIn reflect.Value // a pointer
	place
}

// A place is some bytes at an offset from a register, from a pointer that is kept on the stack, or in an array's one value.
type place struct {
	register     asm.Register
	pointer      *uint64   // if not nil, it is used in place of register
	array        *ebpf.Map // likewise
	offset, size int
	networkOrder bool
}

var sizes = map[int]asm.Size{1: asm.Byte, 2: asm.Half, 4: asm.Word, 8: asm.DWord}

func declare[T any](p *Program, at place) *T {
	standIn := new(T)
	at.size = SizeOf(standIn)
	p.regions = append(p.regions, region{reflect.ValueOf(standIn), at})
	return standIn
}

// placeOf finds the memory that a Go pointer stands for.
func (p *Program) placeOf(pointer any) place {
	v := reflect.ValueOf(pointer)
	kind := v.Type().Elem()
	for _, r := range p.regions {
		if offset := v.Pointer() - r.standIn.Pointer(); offset < uintptr(r.size) {
			at := r.part(int(offset), int(kind.Size()))
			at.networkOrder = kind == reflect.TypeFor[Net16]() || kind == reflect.TypeFor[Net32]()
			return at
		}
	}
	panic(fmt.Sprintf("this %T is not in the program's memory, or its block has ended", pointer))
}

func (at place) part(offset, size int) place {
	return place{register: at.register, pointer: at.pointer, array: at.array, offset: at.offset + offset, size: size}
}

// base returns the register that at's offset counts from. It may use spare for that.
func (at place) base(p *Program, spare asm.Register) asm.Register {
	switch {
	case at.pointer != nil:
		p.load(spare, at.pointer)
	case at.array != nil:
		p.emit(asm.LoadMapValue(spare, at.array.FD(), 0))
	default:
		return at.register
	}
	return spare
}

func (at place) width() asm.Size {
	size, ok := sizes[at.size]
	if !ok {
		panic(fmt.Sprintf("%d bytes are not a number", at.size))
	}
	return size
}

func (at place) load(p *Program, r asm.Register) {
	p.emit(asm.LoadMem(r, at.base(p, r), int16(at.offset), at.width()))
	if at.networkOrder {
		p.emit(asm.HostTo(asm.BE, r, at.width()))
	}
}

func (at place) store(p *Program, v Value) {
	p.load(asm.R1, v)
	if at.networkOrder {
		p.emit(asm.HostTo(asm.BE, asm.R1, at.width()))
	}
	p.emit(asm.StoreMem(at.base(p, asm.R2), int16(at.offset), asm.R1, at.width()))
}

// words cuts two places of one size into the largest pieces that are aligned in both.
func words(a, b place) iter.Seq2[place, place] {
	return func(yield func(a, b place) bool) {
		for at := 0; at < a.size; {
			size := 8
			for at+size > a.size || (a.offset+at)%size != 0 || (b.offset+at)%size != 0 {
				size /= 2
			}
			if !yield(a.part(at, size), b.part(at, size)) {
				return
			}
			at += size
		}
	}
}

// SizeOf is the number of bytes in *v.
func SizeOf[T any](v *T) int { return int(reflect.TypeOf(v).Elem().Size()) }

// Context returns the program's argument.
func Context[T any](p *Program) *T { return declare[T](p, place{register: contextRegister}) }

// Var returns a new variable that is zero. It lasts until the end of its Block.
func Var[T any](p *Program) *T {
	v := push[T](p)
	for at := 0; at < SizeOf(v); at += 8 {
		p.placeOf(v).part(at, 8).store(p, 0)
	}
	return v
}

// Unset is Var for a variable of which the program itself sets every byte before any is read. A helper that fills it does not count.
func Unset[T any](p *Program) *T {
	v := push[T](p)
	for at := 0; at < SizeOf(v); at += 8 {
		// Without CAP_PERFMON, only a store of 8 bytes may overwrite what was a pointer.
		if word := p.placeOf(v).part(at, 8); p.heldPointer[word.offset] {
			word.store(p, 0)
		}
	}
	return v
}

// Constant returns a new variable that holds v, which must have no padding.
func Constant[T any](p *Program, v T) *T {
	bytes, err := binary.Append(nil, binary.NativeEndian, v)
	if err != nil {
		panic(err)
	}
	bytes = append(bytes, make([]byte, 7)...)
	variable := push[T](p)
	for at := 0; at < SizeOf(variable); at += 8 {
		p.placeOf(variable).part(at, 8).store(p, int(binary.NativeEndian.Uint64(bytes[at:])))
	}
	return variable
}

// Let returns a new variable that holds v.
func (p *Program) Let(v Value) *uint64 {
	n := push[uint64](p)
	p.Set(n, v)
	return n
}

func push[T any](p *Program) *T {
	p.frame += (SizeOf[T](nil) + 7) &^ 7
	p.deepest = max(p.deepest, p.frame)
	return declare[T](p, place{register: asm.RFP, offset: -p.frame})
}

// Set stores v in the number that to points at.
func (p *Program) Set(to any, v Value) { p.placeOf(to).store(p, v) }

// Increment adds one to a counter that other processors may add to as well.
func (p *Program) Increment(counter *uint64) {
	p.load(asm.R1, AddressOf(counter))
	p.emit(asm.Mov.Imm(asm.R2, 1), asm.StoreXAdd(asm.R1, asm.R2, asm.DWord))
}

// Copy is *to = *from, for values of any size.
func Copy[T any](p *Program, to, from *T) { CopyBytes(p, to, from) }

// CopyBytes is Copy between two types of one size.
func CopyBytes[To, From any](p *Program, to *To, from *From) {
	for to, from := range words(p.placeOf(to), p.placeOf(from)) {
		to.store(p, Expr(from.load))
	}
}

// Words returns the bytes of a value, as the fewest numbers that hold them.
func Words[T any](p *Program, v *T) (numbers []Value) {
	for word := range words(p.placeOf(v), p.placeOf(v)) {
		numbers = append(numbers, Expr(word.load))
	}
	return numbers
}

// AddressOf is for a helper that takes a pointer.
func AddressOf[T any](v *T) Expr {
	return func(p *Program, r asm.Register) {
		at := p.placeOf(v)
		p.emit(asm.Mov.Reg(r, at.base(p, r)))
		if at.offset != 0 {
			p.emit(asm.Add.Imm(r, int32(at.offset)))
		}
	}
}

// Element returns a copy of array[index], of an array in a map's value. If the index is too high it runs outside, which must not go on.
//
// The element's address is used where it is computed, and never stored or moved. Without CAP_PERFMON
// the verifier also follows a speculative path from there, on which Linux 6.12.95 would then lose its bounds.
func Element[T any](p *Program, array []T, index Value, outside func()) *T {
	element := Unset[T](p)
	inside := &label{}
	p.load(asm.R3, index) // the verifier must see the very register checked that is then added
	p.jump(asm.JLT.Imm(asm.R3, int32(len(array)), ""), inside)
	p.Block(func(func()) { outside() })
	p.mark(inside)
	p.load(asm.R4, AddressOf(&array[0]))
	p.emit(asm.Mul.Imm(asm.R3, int32(SizeOf(element))), asm.Add.Reg(asm.R4, asm.R3))
	p.Block(func(func()) { Copy(p, element, declare[T](p, place{register: asm.R4})) })
	return element
}

// keep holds a pointer until the end of the Block, and returns the place that it points at.
func (p *Program) keep(pointer Expr) place {
	if len(p.free) == 0 {
		spilled := p.Let(pointer)
		p.heldPointer[p.placeOf(spilled).offset] = true
		return place{pointer: spilled}
	}
	r := p.free[0]
	p.free = p.free[1:]
	p.load(r, pointer)
	return place{register: r}
}

// PointerTo is for a helper that takes a map.
func PointerTo(m *ebpf.Map) Expr {
	return func(p *Program, r asm.Register) { p.emit(asm.LoadMapPtr(r, m.FD())) }
}

// Map is an eBPF map with the types of its keys and values.
type Map[K, V any] struct{ *ebpf.Map }

// Find has the program look a key up. The verifier refuses a program that uses the value where found may not hold.
//
// The value stays that key's until the program ends, even if the entry is replaced or deleted meanwhile. So the map must be of a type
// whose memory Linux frees only once running programs have ended. A hash table is not: the next write, for any key, takes that memory at once.
func (m Map[K, V]) Find(p *Program, key *K) (value *V, found Cond) {
	if !slices.Contains([]ebpf.MapType{ebpf.Array, ebpf.LPMTrie, ebpf.DevMapHash}, m.Type()) {
		panic(fmt.Sprintf("Linux may give an entry of %v to another key while the program uses it", m))
	}
	value = declare[V](p, p.keep(p.Call(asm.FnMapLookupElem, PointerTo(m.Map), AddressOf(key))))
	return value, Ne(AddressOf(value), 0)
}

// Only returns the value of an array that has one. It takes no lookup.
func (m Map[K, V]) Only(p *Program) *V { return declare[V](p, place{array: m.Map}) }
