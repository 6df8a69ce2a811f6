package instrument

import (
	"bytes"
	"fmt"
)

// Locals of the Go compiler.
const (
	blockLocal        = 0 // selects an entry of the dispatch table
	stackPointerLocal = 1 // in a function that starts by loading it
)

// functionRewriter instruments the body of one function.
type functionRewriter struct {
	module    *moduleRewriter
	input     decoder
	output    []byte
	fuelCheck []byte
	// firstScratchLocal is the index of the added locals, whose types are scratchTypes.
	firstScratchLocal int
	operands          operandStack
	control           controlStack
}

// Indexes of scratchTypes.
const (
	scratchAddress = iota
	scratchLength
	scratchI32
	scratchI64
	scratchF32
	scratchF64
)

var scratchTypes = []byte{typeI32, typeI32, typeI32, typeI64, typeF32, typeF64}

func (m *moduleRewriter) rewriteFunction(body decoder, entryHook []byte) []byte {
	f := functionRewriter{module: m, input: body, output: make([]byte, 0, 2*len(body)), fuelCheck: m.assembleFuelCheck()}
	f.rewriteLocals()
	f.output = append(f.output, entryHook...)
	f.operands.hasStackPointerLocal = bytes.HasPrefix(f.input,
		[]byte{opGlobalGet, stackPointerGlobal, opLocalSet, stackPointerLocal})
	if !startsWithLoop(f.input) {
		f.output = append(f.output, f.fuelCheck...)
	}
	for len(f.input) > 0 {
		if current := f.input.readInstruction(); !f.rewriteForwardJump(current) {
			f.rewriteInstruction(current)
			f.operands.apply(current)
			f.control.apply(current)
		}
	}
	return f.output
}

func (f *functionRewriter) rewriteLocals() {
	groupCount := f.input.readInteger()
	f.output = appendInteger(f.output, groupCount+len(scratchTypes))
	f.firstScratchLocal = f.module.takeParameterCount()
	for range groupCount {
		count := f.input.readInteger()
		f.firstScratchLocal += count
		f.output = append(appendInteger(f.output, count), f.input.readByte())
	}
	for _, valueType := range scratchTypes {
		f.output = append(f.output, 1, valueType)
	}
}

// startsWithLoop reports whether body reaches a loop header before any branch or call.
func startsWithLoop(body decoder) bool {
	for {
		if opcode := body.readInstruction().opcode; opcode <= opCallIndirect && opcode != opBlock {
			return opcode == opLoop
		}
	}
}

// rewriteForwardJump replaces "i32.const N; local.set 0; br DISPATCH_LOOP", if current starts that sequence and its
// target is ahead, by one branch.
func (f *functionRewriter) rewriteForwardJump(current instruction) bool {
	if current.opcode != opI32Const || !bytes.HasPrefix(f.input, []byte{opLocalSet, blockLocal, opBr}) {
		return false
	}
	rest := f.input[3:]
	label, found := f.control.findDirectLabel(rest.readInteger(), current.immediate)
	if found {
		f.input, f.output = rest, appendInteger(append(f.output, opBr), label)
	}
	return found
}

func (f *functionRewriter) rewriteInstruction(current instruction) {
	switch opcode := current.opcode; {
	case opcode >= opI32Store && opcode <= opI64Store32 && !f.operands.isStackAddress(1):
		f.emitStoreBarrier(current)
	case opcode == opPrefix && current.immediate >= opMemoryCopy && !f.operands.isStackAddress(2):
		f.emitRangeBarrier()
	case opcode == opBrTable && bytes.HasSuffix(f.output, []byte{opBlock, typeEmpty, opLocalGet, blockLocal}):
		// The first entry of the dispatch table is the usual one, and needs no indirect jump.
		labels := current.encoding[1:]
		labels.readInteger()
		f.output = append(f.output, assemble(opI32Eqz, opBrIf, index(labels.readInteger()), opLocalGet, blockLocal)...)
	case opcode == opMemoryGrow:
		f.emit(opCall, int(f.module.growFunction))
		return
	case opcode == opMemorySize:
		f.emit(opGlobalGet, int(f.module.pageCountGlobal))
		return
	case opcode == opGlobalSet && current.immediate >= int(f.module.fuelGlobal):
		panic(fmt.Sprintf("global %d does not exist", current.immediate))
	}
	f.output = append(f.output, current.encoding...)
	if current.opcode == opLoop {
		f.output = append(f.output, f.fuelCheck...)
	} else if current.opcode == opGlobalSet && current.immediate == GoroutineGlobal {
		f.emitStackBarrier()
	}
}

func (f *functionRewriter) emit(opcode byte, immediate int) {
	f.output = appendInteger(append(f.output, opcode), immediate)
}

func (f *functionRewriter) emitScratch(opcode byte, scratchIndexes ...int) {
	for _, scratchIndex := range scratchIndexes {
		f.emit(opcode, f.firstScratchLocal+scratchIndex)
	}
}

// emitStoreBarrier marks the target of store, and keeps its operands (address, value).
func (f *functionRewriter) emitStoreBarrier(store instruction) {
	value := scratchI64
	switch store.opcode {
	case opI32Store, opI32Store8, opI32Store16:
		value = scratchI32
	case opF32Store:
		value = scratchF32
	case opF64Store:
		value = scratchF64
	}
	f.emitScratch(opLocalSet, value)
	f.emitScratch(opLocalTee, scratchAddress)
	if store.immediate != 0 {
		f.output = append(appendConstant(f.output, int32(store.immediate)), opI32Add)
	}
	f.output = append(f.output, markAddress...)
	f.emitScratch(opLocalGet, scratchAddress, value)
}

// emitRangeBarrier marks the target of memory.copy or memory.fill, and keeps its operands (address, i32, length).
func (f *functionRewriter) emitRangeBarrier() {
	f.emitScratch(opLocalSet, scratchLength, scratchI32, scratchAddress)
	f.emitScratch(opLocalGet, scratchAddress, scratchLength)
	f.emit(opCall, int(f.module.markFunction))
	f.emitScratch(opLocalGet, scratchAddress, scratchI32, scratchLength)
}

// emitStackBarrier marks the stack of the running goroutine. It adds one card, because the system stack
// starts slightly above its recorded bound.
func (f *functionRewriter) emitStackBarrier() {
	loadField := assemble(opGlobalGet, GoroutineGlobal, opI32Wrap, opI32Load, 2)
	const low, high = 0, 8
	f.output = append(f.output, assemble(loadField, low, loadField, high, loadField, low, opI32Sub,
		constant(CardBytes), opI32Add, opCall, f.module.markFunction)...)
}
