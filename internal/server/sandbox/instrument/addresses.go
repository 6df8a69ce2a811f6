package instrument

// A base is a local, or absoluteBase. The compiler's integer registers and its stack pointer are the first locals.
const (
	absoluteBase = blockLocal // that local is never an address
	baseCount    = 18
)

// maxFoldedOffset is below every address of a Go variable. So if a register plus such an offset is an address, the
// register is not negative.
const maxFoldedOffset = CardTableOffset

// operand is what is known about a value on the operand stack.
type operand struct {
	// If isKnown, the value is base plus offset, and the instructions from start to end compute only that.
	isKnown, isAddress bool // an address has the type i32
	base, offset       int
	start, end         int
}

// addressFolder tracks the top of the operand stack within straight-line code.
type addressFolder struct {
	body                 []instruction
	hasStackPointerLocal bool
	operands             []operand
}

// foldAddresses moves the constant part of each address in body into the offset of its load or store, and replaces the
// rest by opLoadBase.
func foldAddresses(body []instruction, hasStackPointerLocal bool) {
	f := addressFolder{body: body, hasStackPointerLocal: hasStackPointerLocal}
	for position := range body {
		f.apply(position)
	}
}

func (f *addressFolder) pop() (top operand) {
	if last := len(f.operands) - 1; last >= 0 {
		top, f.operands = f.operands[last], f.operands[:last]
	}
	return top
}

func (f *addressFolder) isStackAddress(value operand) bool {
	return value.isKnown && f.hasStackPointerLocal && value.base == stackPointerLocal
}

func (f *addressFolder) apply(position int) {
	var result operand
	switch current := f.body[position]; {
	case current.opcode == opLocalGet && current.immediate != absoluteBase && current.immediate < baseCount:
		result = operand{isKnown: true, base: current.immediate, start: position}
		result.isAddress = f.isStackAddress(result)
	case current.opcode == opI64Const && current.immediate >= 0 && current.immediate < 1<<30:
		result = operand{isKnown: true, base: absoluteBase, offset: current.immediate, start: position}
	case current.opcode == opLocalGet, current.opcode == opGlobalGet,
		current.opcode >= opI32Const && current.opcode <= opF64Const:
	case current.opcode == opI32Wrap:
		result = f.pop()
		result.isAddress = result.isKnown
	case current.opcode == opI64ExtendU:
		if value := f.pop(); f.isStackAddress(value) {
			result, result.isAddress = value, false
		}
	case isBinaryOperator(current.opcode):
		if right, left := f.pop(), f.pop(); current.opcode == opI64Add && f.canAdd(left, right) {
			result, result.offset = left, left.offset+right.offset
		}
	case current.opcode >= opI32Eqz && current.opcode <= opLastNumeric:
		f.pop()
	case current.opcode == opSelect:
		_, _, _ = f.pop(), f.pop(), f.pop()
	case isLoad(current.opcode):
		f.fold(f.pop(), position)
	case isStore(current.opcode):
		f.pop()
		f.fold(f.pop(), position)
		fallthrough
	default:
		f.operands = f.operands[:0]
		return
	}
	result.end = position + 1
	f.operands = append(f.operands, result)
}

func (f *addressFolder) canAdd(left, right operand) bool {
	return left.isKnown && right.isKnown && right.base == absoluteBase &&
		(left.offset+right.offset < maxFoldedOffset || left.base == absoluteBase || f.isStackAddress(left))
}

// fold rewrites the load or store at position, if its address is known.
func (f *addressFolder) fold(address operand, position int) {
	access := &f.body[position]
	if !address.isAddress || address.offset+access.immediate >= 1<<30 {
		return
	}
	*access = instruction{opcode: access.opcode, immediate: address.offset + access.immediate, hasBase: true, base: uint8(address.base)}
	for i := address.start; i < address.end; i++ {
		f.body[i] = instruction{opcode: opNop}
	}
	f.body[address.start] = instruction{opcode: opLoadBase, immediate: position}
}

func isLoad(opcode byte) bool  { return opcode >= opI32Load && opcode < opI32Store }
func isStore(opcode byte) bool { return opcode >= opI32Store && opcode <= opI64Store32 }

// isBinaryOperator reports whether opcode is a comparison or an arithmetic operator with two operands.
func isBinaryOperator(opcode byte) bool {
	for _, bounds := range [...][2]byte{
		{0x46, 0x4f}, {0x51, 0x66}, {0x6a, 0x78}, {0x7c, 0x8a}, {0x92, 0x98}, {0xa0, 0xa6},
	} {
		if opcode <= bounds[1] {
			return opcode >= bounds[0]
		}
	}
	return false
}
