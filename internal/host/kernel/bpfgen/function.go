package bpfgen

import (
	"slices"

	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
)

// A Function is code that a program has only once, however often it is called, and that Linux verifies only once.
// It takes the program's context and a pointer to a T. The stack's 512 bytes are shared by all functions that call each other.
type Function[T any] struct{ body *Program }

// NewFunction builds a function. It returns zero if its argument is nil, which no caller's is.
func NewFunction[T any](name string, body func(p *Program, arg *T)) Function[T] {
	p := New()
	p.name = name
	p.argumentSize = SizeOf[T](nil)
	arg := declare[T](p, p.keep(func(p *Program, r asm.Register) { p.emit(asm.Mov.Reg(r, asm.R2)) }))
	p.If(Eq(AddressOf(arg), 0), func() { p.Return(0) })
	body(p, arg)
	return Function[T]{p}
}

// Call calls the function. The result is valid until the next call or lookup.
func (f Function[T]) Call(p *Program, arg *T) Expr {
	for _, called := range append([]*Program{f.body}, f.body.functions...) {
		if !p.unreachable && !slices.Contains(p.functions, called) {
			p.functions = append(p.functions, called)
		}
	}
	p.load(asm.R2, AddressOf(arg))
	p.emit(asm.Mov.Reg(asm.R1, contextRegister), asm.Call.Label(f.body.name))
	return func(p *Program, r asm.Register) { p.emit(asm.Mov.Reg(r, asm.R0)) }
}

const stackSize = 512

// stackNeed counts as the oldest kernels do, which round each function's stack up to 32 bytes. So a program that fits here fits on all.
func (p *Program) stackNeed() int {
	called := 0
	for _, f := range p.functions {
		called = max(called, f.stackNeed())
	}
	return (max(p.deepest, 1)+31)&^31 + called
}

// withFunctions appends to a program's own code that of the functions which it calls.
func (p *Program) withFunctions(code asm.Instructions) asm.Instructions {
	if len(p.functions) > 0 {
		code[0] = p.withSignature(code[0])
	}
	for _, f := range p.functions {
		start := len(code)
		code = append(code, f.ownInstructions()...)
		code[start] = f.withSignature(code[start])
	}
	return code
}

// withSignature describes a function to the verifier, at its first instruction.
func (p *Program) withSignature(first asm.Instruction) asm.Instruction {
	pointerTo := func(name string, size int) btf.FuncParam {
		return btf.FuncParam{Name: name, Type: &btf.Pointer{Target: &btf.Struct{Name: name, Size: uint32(size)}}}
	}
	params := []btf.FuncParam{pointerTo("__sk_buff", 0)} // Linux knows the context by this name
	if p.argumentSize > 0 {
		params = append(params, pointerTo("argument", p.argumentSize))
	}
	signature := &btf.FuncProto{Return: &btf.Int{Name: "int", Size: 4, Encoding: btf.Signed}, Params: params}
	return btf.WithFuncMetadata(first.WithSymbol(p.name), &btf.Func{Name: p.name, Type: signature, Linkage: btf.GlobalFunc})
}
