package instrument

import (
	"bytes"
	"debug/gosym"
)

// lineTableHeader starts the Go runtime's table of functions: its magic number, instruction size and pointer size.
const lineTableHeader = "\xf1\xff\xff\xff\x00\x00\x01\x08"

// firstFunctionAddress is the upper part of a program counter in the first function of the code section.
const firstFunctionAddress = 0x1000

// readFunctionNames returns the Go name of each of the functionCount functions in the code section. A module is
// linked without symbols, so the names come from the table that the runtime keeps for stack traces.
func readFunctionNames(segments []DataSegment, functionCount int) []string {
	const maxAddress = 256 << 20
	var memory []byte
	for _, segment := range segments {
		if segment.Offset > maxAddress {
			panic("a data segment exceeds the memory limit")
		}
		end := int(segment.Offset) + len(segment.Data)
		memory = append(memory, make([]byte, max(end-len(memory), 0))...)
		copy(memory[segment.Offset:], segment.Data)
	}
	for { // other data may contain the header too
		offset := bytes.Index(memory, []byte(lineTableHeader))
		if offset < 0 {
			panic("no table of functions")
		}
		if names := parseLineTable(memory[offset:], functionCount); names != nil {
			return names
		}
		memory = memory[offset+1:]
	}
}

// parseLineTable returns nil unless data starts with a table whose last function is the last of functionCount.
func parseLineTable(data []byte, functionCount int) []string {
	table, err := gosym.NewTable(nil, gosym.NewLineTable(data, 0))
	if err != nil || len(table.Funcs) == 0 || table.Funcs[len(table.Funcs)-1].Entry != uint64(firstFunctionAddress+functionCount-1) {
		return nil
	}
	names := make([]string, functionCount)
	for _, function := range table.Funcs {
		names[function.Entry-firstFunctionAddress] = function.Name
	}
	return names
}
