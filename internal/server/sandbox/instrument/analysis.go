package instrument

// operandKind is what is known about a value on the operand stack.
type operandKind uint8

const (
	unknownOperand operandKind = iota
	constantOperand
	stackAddress // the stack pointer plus a constant
)

// operandStack tracks the top of the operand stack within straight-line code.
type operandStack struct {
	hasStackPointerLocal bool
	kinds                []operandKind
}

// isStackAddress reports whether the operand with depth others above it points into the goroutine's stack.
func (s *operandStack) isStackAddress(depth int) bool {
	return depth < len(s.kinds) && s.kinds[len(s.kinds)-1-depth] == stackAddress
}

func (s *operandStack) pop() (kind operandKind) {
	if last := len(s.kinds) - 1; last >= 0 {
		kind, s.kinds = s.kinds[last], s.kinds[:last]
	}
	return kind
}

func (s *operandStack) apply(current instruction) {
	result := unknownOperand
	switch opcode := current.opcode; {
	case opcode == opLocalGet && current.immediate == stackPointerLocal && s.hasStackPointerLocal:
		result = stackAddress
	case opcode == opLocalGet, opcode == opGlobalGet:
	case opcode >= opI32Const && opcode <= opF64Const:
		result = constantOperand
	case opcode == opI32Wrap, opcode == opI64ExtendU:
		result = s.pop()
	case isBinaryOperator(opcode):
		if right, left := s.pop(), s.pop(); opcode == opI64Add && left == stackAddress && right == constantOperand {
			result = stackAddress
		}
	case opcode >= opI32Eqz && opcode <= opLastNumeric, opcode >= opI32Load && opcode < opI32Store:
		s.pop()
	default:
		s.kinds = s.kinds[:0]
		return
	}
	s.kinds = append(s.kinds, result)
}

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

// controlStack tracks the open blocks of a function. The Go compiler starts one with "loop; block...; local.get 0;
// br_table", and puts each basic block after the end of one of those blocks.
type controlStack struct {
	depth int
	// loopDepth is the depth inside the dispatch loop, or 0 if there is none.
	loopDepth int
	// targetDepths has, for each entry of the dispatch table, the depth inside the block that it leaves.
	targetDepths []int
	// openDepth is the lowest depth since the dispatch table. Its deeper blocks have ended.
	openDepth        int
	hasPrologueEnded bool
}

func (s *controlStack) apply(current instruction) {
	switch current.opcode {
	case opBlock, opLoop, opIf:
		s.depth++
	case opEnd:
		s.depth--
		s.openDepth = min(s.openDepth, s.depth)
	}
	switch {
	case s.hasPrologueEnded, current.opcode == opBlock:
	case current.opcode == opLoop:
		s.loopDepth = s.depth
	case s.loopDepth == 0, current.opcode == opLocalGet && current.immediate == blockLocal:
	case current.opcode == opBrTable:
		labels := current.encoding[1:]
		for range labels.readInteger() {
			s.targetDepths = append(s.targetDepths, s.depth-labels.readInteger())
		}
		s.openDepth, s.hasPrologueEnded = s.depth, true
	default:
		s.hasPrologueEnded = true
	}
}

// findDirectLabel returns the label that has the effect of a branch to label with tableIndex in blockLocal.
func (s *controlStack) findDirectLabel(label, tableIndex int) (directLabel int, found bool) {
	if s.depth-label != s.loopDepth || tableIndex >= len(s.targetDepths) {
		return 0, false
	}
	target := s.targetDepths[tableIndex]
	return s.depth - target, target > s.loopDepth && target <= s.openDepth
}
