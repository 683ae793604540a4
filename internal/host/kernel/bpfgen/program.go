// Package bpfgen builds an eBPF program from Go calls: variables, expressions, ifs and
// map lookups. Variables live on the stack, and no caller names a register.
//
// If the loader lacks CAP_PERFMON, Linux puts a barrier against speculation behind most stores to the stack. So the pointers that
// lookups return are kept in registers while there are any, and a variable that is about to be filled need not be zeroed.
//
// The program's memory is named by Go pointers. Var, Context and Map.Find each return a pointer to
// an empty Go value that only stands for that memory, and &v.Field then stands for the field.
// So the compiler checks field names, and the agent and the program share one definition of each layout.
//
// Programs are fixed, so a mistake in building one panics.
package bpfgen

import (
	"fmt"

	"github.com/cilium/ebpf/asm"
)

// Program is a program that is being built.
type Program struct {
	code        asm.Instructions
	jumps       map[int]*label // by the index of the jump
	unreachable bool           // The next instruction could never run. It is left out, as the verifier would refuse it.

	regions     []region
	frame       int            // bytes of stack in use
	deepest     int            // the most that have ever been
	spare       []asm.Register // for the right operands of expressions
	free        []asm.Register // for pointers; a call leaves these alone
	heldPointer map[int]bool   // the offsets in the stack that have ever had one

	name         string     // of the function
	argumentSize int        // zero for the main one
	functions    []*Program // that it calls, directly or not
}

type label struct {
	at   int
	used bool
}

// contextRegister keeps the program's argument across calls.
const contextRegister = asm.R6

// New begins a program.
func New() *Program {
	p := &Program{name: "perch", spare: []asm.Register{asm.R3, asm.R4, asm.R5}, free: []asm.Register{asm.R7, asm.R8, asm.R9},
		jumps: map[int]*label{}, heldPointer: map[int]bool{}}
	p.emit(asm.Mov.Reg(contextRegister, asm.R1))
	return p
}

// Instructions ends a program.
func (p *Program) Instructions() asm.Instructions {
	if need := p.stackNeed(); need > stackSize {
		panic(fmt.Sprintf("the program and its functions need %d bytes of stack, as Linux 6.6 counts them", need))
	}
	return p.withFunctions(p.ownInstructions())
}

func (p *Program) ownInstructions() asm.Instructions {
	if !p.unreachable {
		panic("the program can end without returning")
	}
	for from, to := range p.jumps {
		name := fmt.Sprint(p.name, "+", to.at)
		p.code[from] = p.code[from].WithReference(name)
		p.code[to.at] = p.code[to.at].WithSymbol(name)
	}
	return p.code
}

func (p *Program) emit(code ...asm.Instruction) {
	if !p.unreachable {
		p.code = append(p.code, code...)
	}
}

func (p *Program) jump(i asm.Instruction, to *label) {
	if !p.unreachable {
		to.used = true
		p.jumps[len(p.code)] = to
		p.emit(i)
	}
}

func (p *Program) mark(l *label) {
	l.at = len(p.code)
	p.unreachable = p.unreachable && !l.used
}

// Block frees the variables that body makes. Calling leave skips the rest of body.
func (p *Program) Block(body func(leave func())) {
	end := &label{}
	frame, regions, free := p.frame, len(p.regions), p.free
	body(func() {
		p.jump(asm.Ja.Label(""), end)
		p.unreachable = true
	})
	p.frame, p.regions, p.free = frame, p.regions[:regions], free
	p.mark(end)
}

// If runs then as a Block when c holds.
func (p *Program) If(c Cond, then func()) {
	end := &label{}
	c(p, false, end)
	p.Block(func(func()) { then() })
	p.mark(end)
}

// Return ends the program with a result.
func (p *Program) Return(v Value) {
	p.load(asm.R1, v)
	p.emit(asm.Mov.Reg(asm.R0, asm.R1), asm.Return())
	p.unreachable = true
}

// Call calls one of the kernel's helpers. The result is valid until the next call or lookup.
func (p *Program) Call(helper asm.BuiltinFunc, args ...Value) Expr {
	spare := p.spare
	for i, arg := range args {
		r := asm.R1 + asm.Register(i)
		if len(p.spare) > 0 && p.spare[0] == r {
			p.spare = p.spare[1:]
		}
		p.load(r, arg)
	}
	p.spare = spare
	p.emit(helper.Call())
	return func(p *Program, r asm.Register) { p.emit(asm.Mov.Reg(r, asm.R0)) }
}
