package instrument

import (
	"bytes"
	"fmt"
	"slices"
)

// Locals of the Go compiler.
const (
	blockLocal        = 0 // selects an entry of the dispatch table
	stackPointerLocal = 1 // in a function that starts by loading it
)

// functionRewriter instruments the body of one function.
type functionRewriter struct {
	module *moduleRewriter
	output []byte
	// firstScratchLocal is the index of the added locals.
	firstScratchLocal    int
	hasStackPointerLocal bool
	bases                baseTracker
	generationCount      int32
}

// Indexes of the added locals.
const (
	scratchI64 = iota
	scratchF32
	scratchF64
	scratchI32 // the type of all further ones
	scratchAddress
	scratchFirstBase
	scratchCount = scratchFirstBase + baseCount
)

func (m *moduleRewriter) rewriteFunction(input decoder, entryHook []byte) []byte {
	f := functionRewriter{module: m, output: make([]byte, 0, 2*len(input))}
	f.rewriteLocals(&input)
	f.output = append(f.output, entryHook...)
	f.hasStackPointerLocal = bytes.HasPrefix(input, []byte{opGlobalGet, stackPointerGlobal, opLocalSet, stackPointerLocal})
	if !startsWithLoop(input) {
		f.output = append(f.output, m.fuelCheck...)
	}
	body := m.decodeSimplified(input)
	foldAddresses(body, f.hasStackPointerLocal)
	for position, current := range body {
		f.emitInstruction(body, position)
		f.bases.apply(body[:position], current)
	}
	m.spareBody = body
	return f.output
}

func (f *functionRewriter) rewriteLocals(input *decoder) {
	const addedGroupCount = scratchI32 + 1
	groupCount := input.readInteger()
	f.output = appendInteger(f.output, groupCount+addedGroupCount)
	f.firstScratchLocal = f.module.takeParameterCount()
	for range groupCount {
		count := input.readInteger()
		f.firstScratchLocal += count
		f.output = append(appendInteger(f.output, count), input.readByte())
	}
	f.output = append(f.output, 1, typeI64, 1, typeF32, 1, typeF64, scratchCount-scratchI32, typeI32)
}

// startsWithLoop reports whether body reaches a loop header before any branch or call.
func startsWithLoop(body decoder) bool {
	for {
		if opcode := body.readInstruction().opcode; opcode <= opCallIndirect && opcode != opBlock {
			return opcode == opLoop
		}
	}
}

// decodeSimplified returns the instructions of input, with direct branches and short conditions.
func (m *moduleRewriter) decodeSimplified(input decoder) []instruction {
	var table dispatchTable
	body := m.spareBody[:0]
	for len(input) > 0 {
		current := input.readInstruction()
		switch {
		case current.opcode == opBrIf && endsWith(body, opCall, opGlobalGet, opLocalSet) &&
			slices.Contains(nonReturningFunctions, m.getFunctionName(body[len(body)-3].immediate)):
			body = finishNonReturningCall(body[:len(body)-2])
			continue
		case current.opcode == opBr, current.opcode == opBrIf:
			body, current = table.resolveBranch(body, current)
		case current.opcode == opCall && m.getFunctionName(current.immediate) == "runtime.deferreturn": // recover resumes there
			table.keepCurrentBlock()
		}
		table.apply(body, current)
		body = appendSimplified(body, current)
	}
	return table.replaceTable(body)
}

func (f *functionRewriter) emitInstruction(body []instruction, position int) {
	current := body[position]
	switch opcode := current.opcode; {
	case opcode == opNop:
	case opcode == opLoadBase:
		f.emitBase(body[current.immediate])
	case current.hasBase:
		current.immediate += int(f.bases.copies[current.base].distance)
		f.output = current.appendTo(f.output)
	case isStore(opcode):
		f.emitStoreBarrier(current)
		f.output = current.appendTo(f.output)
	case opcode == opPrefix && current.immediate >= opMemoryCopy:
		f.emitRangeOperation(body[:position], current.immediate == opMemoryCopy)
	case opcode == opMemoryGrow:
		f.emit(opCall, int(f.module.growFunction))
	case opcode == opMemorySize:
		f.emit(opGlobalGet, int(f.module.pageCountGlobal))
	case opcode == opGlobalSet && current.immediate >= int(f.module.fuelGlobal):
		panic(fmt.Sprintf("global %d does not exist", current.immediate))
	case opcode == opGlobalSet && current.immediate == GoroutineGlobal:
		f.output = append(current.appendTo(f.output), f.module.stackBarrier...)
	case opcode == opEnd && f.bases.lacksElse(): // wazero forgets its bounds checks on an implicit "else"
		f.output = append(f.output, opElse, opEnd)
	case opcode == opLoop:
		f.output = append(current.appendTo(f.output), f.module.fuelCheck...)
	default:
		f.output = current.appendTo(f.output)
	}
}

func (f *functionRewriter) emit(opcode byte, immediate int) {
	f.output = instruction{opcode: opcode, immediate: immediate}.appendTo(f.output)
}

func (f *functionRewriter) emitScratch(opcode byte, scratchIndexes ...int) {
	for _, scratchIndex := range scratchIndexes {
		f.emit(opcode, f.firstScratchLocal+scratchIndex)
	}
}

// emitProbe pops an address, and checks the bounds of all accesses up to offset from it.
func (f *functionRewriter) emitProbe(offset int) {
	f.emit(opI32Load8U, offset)
	f.output = append(f.output, opDrop)
}

// emitMark pops an address, and marks the card at offset from it.
func (f *functionRewriter) emitMark(offset int) {
	if offset != 0 {
		f.output = append(appendConstant(f.output, int32(offset)), opI32Add)
	}
	f.output = append(f.output, markAddress...)
}

// emitBase pushes the copy of the base of access, after the write barrier if that needs one.
func (f *functionRewriter) emitBase(access instruction) {
	base, isStack := int(access.base), access.base == stackPointerLocal && f.hasStackPointerLocal
	copied, scratch := &f.bases.copies[base], scratchFirstBase+base
	if copied.generation == 0 {
		f.generationCount++
		*copied = baseCopy{generation: f.generationCount}
		offset := probeOffset
		switch {
		case base == absoluteBase:
			f.output, offset = appendConstant(f.output, 0), f.module.initialPages*pageBytes
		case isStack:
			f.emit(opLocalGet, base)
			f.output, copied.distance = append(appendConstant(f.output, returnAddressBytes), opI32Sub), returnAddressBytes
		default:
			f.emit(opLocalGet, base)
			f.output = append(f.output, opI32Wrap)
		}
		f.emitScratch(opLocalTee, scratch)
		f.emitProbe(offset)
	}
	switch isNear := access.immediate+8 <= MaxStoreBytes; {
	case !isStore(access.opcode), isStack, isNear && copied.isMarked:
	case base == absoluteBase:
		f.emitScratch(opLocalGet, scratch)
		f.output = appendConstant(f.output, 1)
		f.emit(opI32Store8, CardTableOffset+access.immediate/CardBytes%CardTableLength)
	case isNear:
		f.emitScratch(opLocalGet, scratch)
		f.emitMark(0)
		copied.isMarked = true
	default:
		f.emitScratch(opLocalGet, scratch)
		f.emitMark(access.immediate)
	}
	f.emitScratch(opLocalGet, scratch)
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
	f.emitMark(store.immediate)
	f.emitScratch(opLocalGet, scratchAddress, value)
}

// emitRangeOperation replaces a memory.copy or a memory.fill that follows previous. Those are calls for which wazero
// saves all vector registers at the function's entry, so a short one gets vector instructions, and any other a helper.
func (f *functionRewriter) emitRangeOperation(previous []instruction, isCopy bool) {
	const vectorBytes, target, source = 16, scratchAddress, scratchI32
	length := 0
	if endsWith(previous, opI32Const) {
		length = previous[len(previous)-1].immediate
	}
	if length < vectorBytes || length > MaxStoreBytes {
		helper := f.module.fillFunction
		if isCopy {
			helper = f.module.copyFunction
		}
		f.emit(opCall, int(helper))
		return
	}
	f.output = append(f.output, opDrop)
	f.emitScratch(opLocalSet, source)
	f.emitScratch(opLocalTee, target)
	f.emitMark(0)
	if isCopy {
		f.emitScratch(opLocalGet, source)
		f.emitProbe(length - 1)
	}
	// All loads precede all stores, because the ranges may overlap. The last two vectors may overlap too.
	vectorCount := (length + vectorBytes - 1) / vectorBytes
	getOffset := func(vector int) int { return min(vector*vectorBytes, length-vectorBytes) }
	for vector := range vectorCount {
		if f.emitScratch(opLocalGet, target, source); isCopy {
			f.output = appendInteger(append(f.output, opVectorPrefix, opV128Load, 0), getOffset(vector))
		} else {
			f.output = append(f.output, opVectorPrefix, opI8x16Splat)
		}
	}
	for vector := vectorCount - 1; vector >= 0; vector-- {
		f.output = appendInteger(append(f.output, opVectorPrefix, opV128Store, 0), getOffset(vector))
	}
}
