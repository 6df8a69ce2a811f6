package instrument

// endsWith reports whether the last instructions of body have opcodes.
func endsWith(body []instruction, opcodes ...byte) bool {
	if len(body) < len(opcodes) {
		return false
	}
	for i, current := range body[len(body)-len(opcodes):] {
		if current.opcode != opcodes[i] {
			return false
		}
	}
	return true
}

// invertComparison returns the opposite of a comparison of two integers, or 0 for any other opcode.
func invertComparison(opcode byte) byte {
	// The order is eq, ne, lt_s, lt_u, gt_s, gt_u, le_s, le_u, ge_s, ge_u.
	inverses := [...]byte{1, 0, 8, 9, 6, 7, 4, 5, 2, 3}
	for _, first := range [...]byte{opI32Eq, opI64Eq} {
		if int(opcode-first) < len(inverses) {
			return first + inverses[opcode-first]
		}
	}
	return 0
}

// appendSimplified appends current to body. It shortens the compiler's conditions, so that each becomes one machine
// comparison and one jump.
func appendSimplified(body []instruction, current instruction) []instruction {
	last := len(body) - 1
	switch opcode := current.opcode; {
	case last < 0:
	case opcode == opI32Wrap && body[last].opcode == opI64ExtendU:
		return body[:last]
	case opcode == opI64Eqz && body[last].opcode == opI64ExtendU:
		return appendSimplified(body[:last], instruction{opcode: opI32Eqz})
	case opcode == opI64Eqz:
		return append(body, instruction{opcode: opI64Const}, instruction{opcode: opI64Eq})
	case opcode == opI32Eqz && invertComparison(body[last].opcode) != 0:
		return append(body[:last], instruction{opcode: invertComparison(body[last].opcode)})
	case opcode == opI32Eqz:
		return append(body, instruction{opcode: opI32Const}, instruction{opcode: opI32Eq})
	}
	return append(body, current)
}

// nonReturningFunctions end only by unwinding the WebAssembly stack, and their goroutine never resumes after the call.
var nonReturningFunctions = []string{
	"runtime.sigpanic", "runtime.morestack", "runtime.morestack_noctxt", "runtime.gopanic", "runtime.throw", "runtime.fatal",
	"runtime.panicBounds", "runtime.panicdivide", "runtime.panicshift", "runtime.panicdottypeE", "runtime.panicdottypeI",
}

// finishNonReturningCall takes a body that ends with such a call, and returns its result. If the call is all of an
// "if", it becomes an "else", which wazero puts after the usual path.
func finishNonReturningCall(body []instruction) []instruction {
	call := [...]byte{opIf, opLocalGet, opI32Const, opI32Sub, opLocalTee, opGlobalSet, opLocalGet, opI64Const, opI64Store, opI32Const, opCall}
	if endsWith(body, call[:]...) {
		start := len(body) - len(call)
		saved := [len(call)]instruction(body[start:])
		body = append(appendSimplified(body[:start], instruction{opcode: opI32Eqz}), saved[0], instruction{opcode: opElse})
		body = append(body, saved[1:]...)
	}
	return append(body, instruction{opcode: opReturn})
}
