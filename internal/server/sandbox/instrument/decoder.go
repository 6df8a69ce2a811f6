package instrument

import (
	"encoding/binary"
	"fmt"
)

// WebAssembly opcodes.
const (
	opUnreachable  = 0x00
	opNop          = 0x01
	opBlock        = 0x02
	opLoop         = 0x03
	opIf           = 0x04
	opElse         = 0x05
	opEnd          = 0x0b
	opBr           = 0x0c
	opBrIf         = 0x0d
	opBrTable      = 0x0e
	opReturn       = 0x0f
	opCall         = 0x10
	opCallIndirect = 0x11
	opDrop         = 0x1a
	opSelect       = 0x1b
	opLocalGet     = 0x20
	opLocalSet     = 0x21
	opLocalTee     = 0x22
	opGlobalGet    = 0x23
	opGlobalSet    = 0x24
	opI32Load      = 0x28
	opI64Load      = 0x29
	opI32Load8U    = 0x2d
	opI32Store     = 0x36
	opI64Store     = 0x37
	opF32Store     = 0x38
	opF64Store     = 0x39
	opI32Store8    = 0x3a
	opI32Store16   = 0x3b
	opI64Store32   = 0x3e
	opMemorySize   = 0x3f
	opMemoryGrow   = 0x40
	opI32Const     = 0x41
	opI64Const     = 0x42
	opF32Const     = 0x43
	opF64Const     = 0x44
	opI32Eqz       = 0x45
	opI32Eq        = 0x46
	opI32Ne        = 0x47
	opI32LtS       = 0x48
	opI32LeU       = 0x4d
	opI32GeU       = 0x4f
	opI64Eqz       = 0x50
	opI64Eq        = 0x51
	opI64GtU       = 0x56
	opI32Add       = 0x6a
	opI32Sub       = 0x6b
	opI32And       = 0x71
	opI32Or        = 0x72
	opI32ShrU      = 0x76
	opI64Add       = 0x7c
	opI64Sub       = 0x7d
	opI64Xor       = 0x85
	opI64Shl       = 0x86
	opI32Wrap      = 0xa7
	opI64ExtendU   = 0xad
	opLastNumeric  = 0xc4
	opPrefix       = 0xfc
	opVectorPrefix = 0xfd
	// opLoadBase is no WebAssembly instruction. It pushes the base of the load or store whose index is its immediate.
	opLoadBase = 0xff

	// These follow opPrefix. Lower values are saturating truncations.
	opMemoryCopy = 10
	opMemoryFill = 11

	// These follow opVectorPrefix.
	opV128Load   = 0
	opV128Store  = 11
	opI8x16Splat = 15
)

// WebAssembly types.
const (
	typeEmpty    = 0x40
	typeFunction = 0x60
	typeF64      = 0x7c
	typeF32      = 0x7d
	typeI64      = 0x7e
	typeI32      = 0x7f
)

// decoder is the unread part of a module. Its methods panic on malformed input.
type decoder []byte

func (d *decoder) readBytes(length int) decoder {
	if length > len(*d) {
		panic("unexpected end of a section")
	}
	data := (*d)[:length:length]
	*d = (*d)[length:]
	return data
}

func (d *decoder) readByte() byte { return d.readBytes(1)[0] }

// readInteger consumes one LEB128 integer. The result is meaningless for a negative one.
func (d *decoder) readInteger() (value int) {
	for shift := 0; ; shift += 7 {
		next := d.readByte()
		if value |= int(next&0x7f) << shift; next < 0x80 {
			return value
		}
	}
}

// readSignedInteger consumes one signed LEB128 integer.
func (d *decoder) readSignedInteger() int {
	length := len(*d)
	value := d.readInteger()
	unusedBits := max(64-7*(length-len(*d)), 0)
	return value << unusedBits >> unusedBits
}

func (d *decoder) readWithLength() decoder { return d.readBytes(d.readInteger()) }

// instruction is one decoded instruction.
type instruction struct {
	opcode byte
	// hasBase is set for a load or store whose address is an opLoadBase of base.
	hasBase bool
	base    uint8
	// immediate is the last immediate, such as an index or a memory offset, or the opcode after opPrefix.
	immediate int
	// encoding is nil for an instruction that the rewriter has created.
	encoding decoder
}

func (i instruction) appendTo(output []byte) []byte {
	switch opcode := i.opcode; {
	case i.encoding != nil:
		return append(output, i.encoding...)
	case opcode >= opI32Eqz, opcode == opElse, opcode == opReturn:
		return append(output, opcode)
	case isLoad(opcode), isStore(opcode):
		return appendInteger(append(output, opcode, 0), i.immediate)
	}
	return appendInteger(append(output, i.opcode), i.immediate) // a created constant is 0
}

func decodeInstructions(input decoder) (body []instruction) {
	for len(input) > 0 {
		body = appendSimplified(body, input.readInstruction())
	}
	return body
}

// readInstruction decodes only the instructions that the Go compiler emits.
func (d *decoder) readInstruction() instruction {
	start, immediate := *d, 0
	opcode := d.readByte()
	switch {
	case opcode < opBlock, opcode == opElse, opcode == opEnd, opcode == opReturn, opcode == opDrop, opcode == opSelect,
		opcode >= opI32Eqz && opcode <= opLastNumeric:
	case opcode <= opIf, opcode == opBr, opcode == opBrIf, opcode == opCall,
		opcode >= opLocalGet && opcode <= opGlobalSet, opcode == opMemorySize, opcode == opMemoryGrow:
		immediate = d.readInteger()
	case opcode == opI32Const, opcode == opI64Const:
		immediate = d.readSignedInteger()
	case opcode == opCallIndirect, opcode >= opI32Load && opcode <= opI64Store32:
		d.readInteger()
		immediate = d.readInteger()
	case opcode == opBrTable:
		for range d.readInteger() + 1 {
			d.readInteger()
		}
	case opcode == opF32Const:
		d.readBytes(4)
	case opcode == opF64Const:
		d.readBytes(8)
	case opcode == opPrefix:
		immediate = d.readPrefixedOpcode()
	default:
		panic(fmt.Sprintf("unsupported opcode %#x", opcode))
	}
	return instruction{opcode: opcode, immediate: immediate, encoding: start[:len(start)-len(*d)]}
}

func (d *decoder) readPrefixedOpcode() int {
	const truncationCount = 8
	opcode := d.readInteger()
	switch {
	case opcode == opMemoryCopy:
		d.readBytes(2)
	case opcode == opMemoryFill:
		d.readBytes(1)
	case opcode >= truncationCount:
		panic(fmt.Sprintf("unsupported opcode %#x %d", opPrefix, opcode))
	}
	return opcode
}

// index is an argument of assemble that is encoded as an unsigned LEB128 integer.
type index int

// constant is an argument of assemble that is encoded as an i32.const instruction.
type constant int32

// assemble concatenates single bytes (as int), indexes, constants and byte slices.
func assemble(parts ...any) (code []byte) {
	for _, part := range parts {
		switch part := part.(type) {
		case int:
			code = append(code, byte(part))
		case index:
			code = appendInteger(code, int(part))
		case constant:
			code = appendConstant(code, int32(part))
		case []byte:
			code = append(code, part...)
		default:
			panic(fmt.Sprintf("assemble: unsupported argument of type %T", part))
		}
	}
	return code
}

func appendInteger(output []byte, value int) []byte {
	return binary.AppendUvarint(output, uint64(value))
}

func appendConstant(output []byte, value int32) []byte {
	for output = append(output, opI32Const); value < -0x40 || value >= 0x40; value >>= 7 {
		output = append(output, byte(value)|0x80)
	}
	return append(output, byte(value)&0x7f)
}

func appendWithLength(output, data []byte) []byte {
	return append(appendInteger(output, len(data)), data...)
}

// appendEntries returns a section with entries added at its end.
func appendEntries(section decoder, entries ...[]byte) []byte {
	output := appendInteger(nil, section.readInteger()+len(entries))
	output = append(output, section...)
	for _, entry := range entries {
		output = append(output, entry...)
	}
	return output
}
