// Package instrument rewrites a WebAssembly module of the Go compiler for the sandbox. It adds:
//
//   - Fuel metering. Each function entry and loop iteration costs one unit, and the module calls the host's
//     sched_yield after each quantum. So the host can stop it, and Go can preempt its goroutine.
//   - A write barrier, which marks each modified card of memory in a table. So the host can reset an instance by
//     copying only those cards. memory.grow reuses the pages that an instance had before its reset.
//   - Shorter machine code: direct branches instead of a function's dispatch table, and one bounds check for all
//     accesses from one register. A server runs a function with cold caches, so its size decides its speed.
//   - A record of the last use of the clock or of randomness, so that the host can refuse an initialization with one.
package instrument

import (
	"fmt"
	"strconv"
)

// The card table has one byte per card, and card i shares it with the cards i + n*CardTableLength. It is in the
// area that the Go linker reserves for the arguments of a JavaScript host.
const (
	CardBytes       = 1 << cardShift
	CardTableOffset = 4096
	CardTableLength = 8192
	// MaxStoreBytes bounds how far the stores that mark one card extend into the next.
	MaxStoreBytes = 256

	cardShift = 10
)

// Globals of the Go compiler.
const (
	stackPointerGlobal = 0
	// GoroutineGlobal holds the address of the running goroutine, whose first two words bound its stack. Stores to a
	// stack have no barrier. Instead, setting this global marks the whole stack.
	GoroutineGlobal = 2
)

const (
	pageBytes   = 64 << 10
	fuelQuantum = 20_000
	fuelPerCard = 4
)

// Section IDs.
const (
	customSection   = 0
	typeSection     = 1
	importSection   = 2
	functionSection = 3
	memorySection   = 5
	globalSection   = 6
	exportSection   = 7
	codeSection     = 10
	dataSection     = 11
)

const moduleHeader = "\x00asm\x01\x00\x00\x00"

// FormatGlobalName returns the name under which a rewritten module exports the global with globalIndex.
func FormatGlobalName(globalIndex int) string { return "qgraph_global_" + strconv.Itoa(globalIndex) }

// moduleRewriter holds what the sections so far tell about a module.
type moduleRewriter struct {
	importCount  int
	initialPages int
	markType     index // those of growFunction, copyFunction and refuelFunction follow
	// parameterCounts is indexed by type. functionTypes has the types of the functions that are not rewritten yet.
	parameterCounts []int
	functionTypes   decoder
	functionNames   []string // parallel to the code section

	yieldFunction, refuelFunction                          index
	markFunction, growFunction, copyFunction, fillFunction index
	fuelGlobal, pageCountGlobal                            index
	initializerGlobal, entropyGlobal                       index

	fuelCheck, stackBarrier []byte
	spareBody               []instruction // the memory of the previous function
}

// DataSegment is a part of a module's initial memory.
type DataSegment struct {
	Offset uint32
	Data   []byte
}

// Module is the instrumented form of a module.
type Module struct {
	// Code still needs validation. It has no data segments, because only the first instance needs them.
	Code     []byte
	Segments []DataSegment
	// EntropyGlobal is the index of the global for DecodeEntropyUse.
	EntropyGlobal int
	functionNames []string
}

// Rewrite instruments module.
func Rewrite(module []byte) (_ *Module, err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("not a WebAssembly module of a supported Go compiler: %v", value)
		}
	}()
	input := decoder(module)
	if string(input.readBytes(len(moduleHeader))) != moduleHeader {
		panic("wrong header")
	}
	output := &Module{Code: []byte(moduleHeader), Segments: readDataSegments(findSection(input, dataSection))}
	code := findSection(input, codeSection)
	output.functionNames = readFunctionNames(output.Segments, code.readInteger())
	rewriter := moduleRewriter{yieldFunction: -1, functionNames: output.functionNames}
	for len(input) > 0 {
		sectionID, section := input.readByte(), input.readWithLength()
		if sectionID != customSection && sectionID != dataSection {
			output.Code = appendWithLength(append(output.Code, sectionID), rewriter.rewriteSection(sectionID, section))
		}
	}
	output.EntropyGlobal = int(rewriter.entropyGlobal)
	return output, nil
}

func findSection(sections decoder, sectionID byte) decoder {
	for len(sections) > 0 {
		if id, section := sections.readByte(), sections.readWithLength(); id == sectionID {
			return section
		}
	}
	panic(fmt.Sprintf("no section with ID %d", sectionID))
}

func (m *moduleRewriter) rewriteSection(sectionID byte, section decoder) []byte {
	const mutable, globalKind = 1, 3
	entries := section
	entryCount := entries.readInteger()
	switch sectionID {
	case typeSection:
		m.readTypes(entries, entryCount)
		return appendEntries(section,
			[]byte{typeFunction, 2, typeI32, typeI32, 0}, []byte{typeFunction, 1, typeI32, 1, typeI32},
			[]byte{typeFunction, 3, typeI32, typeI32, typeI32, 0}, []byte{typeFunction, 0, 0})
	case importSection:
		m.readImports(entries, entryCount)
	case functionSection:
		m.functionTypes = entries
		first := index(m.importCount + entryCount)
		m.markFunction, m.growFunction, m.copyFunction, m.fillFunction, m.refuelFunction = first, first+1, first+2, first+3, first+4
		return appendEntries(section, assemble(m.markType), assemble(m.markType+1), assemble(m.markType+2), assemble(m.markType+2),
			assemble(m.markType+3))
	case memorySection:
		flags := entries.readBytes(1)
		m.initialPages = entries.readInteger()
		return assemble(index(entryCount), []byte(flags), index(m.initialPages+1), []byte(entries)) // see probeOffset
	case globalSection:
		if entryCount <= GoroutineGlobal || entryCount > len(entries) {
			panic(fmt.Sprintf("%d globals", entryCount))
		}
		m.fuelGlobal, m.pageCountGlobal = index(entryCount), index(entryCount+1)
		m.initializerGlobal, m.entropyGlobal = index(entryCount+2), index(entryCount+3)
		declare := func(value int) []byte { return assemble(typeI32, mutable, constant(value), opEnd) }
		return appendEntries(section, declare(fuelQuantum), declare(m.initialPages), declare(0), declare(0))
	case exportSection:
		var exports [][]byte
		for global := range m.entropyGlobal + 1 {
			name := appendWithLength(nil, []byte(FormatGlobalName(int(global))))
			exports = append(exports, assemble(name, globalKind, global))
		}
		return appendEntries(section, exports...)
	case codeSection:
		return m.rewriteCode(entries, entryCount)
	}
	return section
}

func (m *moduleRewriter) readTypes(entries decoder, entryCount int) {
	m.markType = index(entryCount)
	for range entryCount {
		_, parameters, _ := entries.readByte(), entries.readWithLength(), entries.readWithLength()
		m.parameterCounts = append(m.parameterCounts, len(parameters))
	}
}

// takeParameterCount returns the number of parameters of the next function in the code section.
func (m *moduleRewriter) takeParameterCount() int {
	return m.parameterCounts[m.functionTypes.readInteger()]
}

// getFunctionName returns "" for an import.
func (m *moduleRewriter) getFunctionName(function int) string {
	if function < m.importCount {
		return ""
	}
	return m.functionNames[function-m.importCount]
}

func (m *moduleRewriter) readImports(entries decoder, entryCount int) {
	m.importCount = entryCount
	for i := range entryCount {
		_, name := entries.readWithLength(), string(entries.readWithLength())
		if kind := entries.readByte(); kind != 0 {
			panic(fmt.Sprintf("import %q is not a function", name))
		}
		if entries.readInteger(); name == "sched_yield" {
			m.yieldFunction = index(i)
		}
	}
}

func readDataSegments(entries decoder) (segments []DataSegment) {
	for range entries.readInteger() {
		mode, offset, _ := entries.readInteger(), entries.readInstruction(), entries.readInstruction()
		if mode != 0 || offset.immediate < CardTableOffset+CardTableLength {
			panic(fmt.Sprintf("data segment with mode %d at offset %d", mode, offset.immediate))
		}
		segments = append(segments, DataSegment{uint32(offset.immediate), entries.readWithLength()})
	}
	return segments
}

func (m *moduleRewriter) rewriteCode(entries decoder, entryCount int) []byte {
	if m.yieldFunction < 0 {
		panic("no import of sched_yield")
	}
	m.fuelCheck, m.stackBarrier = m.assembleFuelCheck(), m.assembleStackBarrier()
	helpers := [][]byte{
		m.assembleMarkFunction(), m.assembleGrowFunction(),
		m.assembleRangeFunction([]byte{opPrefix, opMemoryCopy, 0, 0}), m.assembleRangeFunction([]byte{opPrefix, opMemoryFill, 0}),
		m.assembleRefuelFunction(),
	}
	output := appendInteger(make([]byte, 0, 2*len(entries)), entryCount+len(helpers))
	for i := range entryCount {
		body := entries.readWithLength()
		if m.functionNames[i] == "memeqbody" {
			body = wordEqualityBody
		}
		output = appendWithLength(output, m.rewriteFunction(body, m.assembleEntryHook(i)))
	}
	for _, helper := range helpers {
		output = appendWithLength(output, helper)
	}
	return output
}
