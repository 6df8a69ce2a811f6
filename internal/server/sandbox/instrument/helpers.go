package instrument

// assembleFuelCheck returns code that charges one unit, and yields if the quantum is used up.
func (m *moduleRewriter) assembleFuelCheck() []byte {
	return assemble(
		opGlobalGet, m.fuelGlobal, constant(1), opI32Sub, opGlobalSet, m.fuelGlobal,
		opGlobalGet, m.fuelGlobal, constant(0), opI32LtS, opIf, typeEmpty, opCall, m.refuelFunction, opEnd)
}

func (m *moduleRewriter) assembleRefuelFunction() []byte {
	return assemble(0, constant(fuelQuantum), opGlobalSet, m.fuelGlobal, opCall, m.yieldFunction, opDrop, opEnd)
}

// assembleStackBarrier returns code that marks the stack of the running goroutine. It adds one card, because the system
// stack starts slightly above its recorded bound.
func (m *moduleRewriter) assembleStackBarrier() []byte {
	loadField := assemble(opGlobalGet, GoroutineGlobal, opI32Wrap, opI32Load, 2)
	const low, high = 0, 8
	return assemble(loadField, low, loadField, high, loadField, low, opI32Sub, constant(CardBytes), opI32Add, opCall, m.markFunction)
}

// assembleRangeFunction returns the body of a function (target, operand, length) that marks its target, and passes its
// parameters to operation.
func (m *moduleRewriter) assembleRangeFunction(operation []byte) []byte {
	const target, operand, length = 0, 1, 2
	return assemble(0, opLocalGet, target, opLocalGet, length, opCall, m.markFunction,
		opLocalGet, target, opLocalGet, operand, opLocalGet, length, operation, opEnd)
}

// assembleMarkFunction returns the body of a function (address, length) that marks the cards of that range,
// and charges fuel for them.
func (m *moduleRewriter) assembleMarkFunction() []byte {
	const card, lastCard = 0, 1 // these locals start as the parameters
	return assemble(0,
		opLocalGet, card, opLocalGet, lastCard, opI32Add, constant(cardShift), opI32ShrU, opLocalSet, lastCard,
		opLocalGet, card, constant(cardShift), opI32ShrU, opLocalSet, card,
		opLoop, typeEmpty,
		opLocalGet, card, markCard,
		opGlobalGet, m.fuelGlobal, constant(fuelPerCard), opI32Sub, opGlobalSet, m.fuelGlobal,
		opLocalGet, card, constant(1), opI32Add, opLocalTee, card, opLocalGet, lastCard, opI32LeU, opBrIf, 0,
		opEnd, opEnd)
}

// assembleGrowFunction returns the body of the function that replaces memory.grow. The memory's size, as the
// module knows it, is in pageCountGlobal, which a reset restores. It is at least one page below the real size.
func (m *moduleRewriter) assembleGrowFunction() []byte {
	const pageCount = 0 // this local starts as the number of pages to add
	return assemble(0,
		opLocalGet, pageCount, opGlobalGet, m.pageCountGlobal, opI32Add, opLocalTee, pageCount,
		opMemorySize, 0, opI32GeU, opIf, typeEmpty,
		opLocalGet, pageCount, constant(1), opI32Add, opMemorySize, 0, opI32Sub, opMemoryGrow, 0,
		constant(0), opI32LtS, opIf, typeEmpty, constant(-1), opReturn, opEnd,
		opEnd,
		opGlobalGet, m.pageCountGlobal, opLocalGet, pageCount, opGlobalSet, m.pageCountGlobal, opEnd)
}

// wordEqualityBody replaces memeqbody (a, b, length), which compares strings one byte at a time. Its last loads pass
// the end of both ranges, but not that of the memory: see probeOffset.
var wordEqualityBody = func() []byte {
	const a, b, length, wordBytes = 0, 1, 2, 8
	difference := assemble(opLocalGet, a, opI32Wrap, opI64Load, 0, 0, opLocalGet, b, opI32Wrap, opI64Load, 0, 0, opI64Xor)
	advance := func(local, operator int) []byte {
		return assemble(opLocalGet, local, opI64Const, wordBytes, operator, opLocalSet, local)
	}
	return assemble(0,
		opLocalGet, a, opLocalGet, b, opI64Eq, opLocalGet, length, opI64Eqz, opI32Or, opIf, typeEmpty, opI64Const, 1, opReturn, opEnd,
		opLoop, typeEmpty, opLocalGet, length, opI64Const, wordBytes, opI64GtU, opIf, typeEmpty,
		difference, opI64Eqz, opI32Eqz, opIf, typeEmpty, opI64Const, 0, opReturn, opEnd,
		advance(a, opI64Add), advance(b, opI64Add), advance(length, opI64Sub), opBr, 1,
		opEnd, opEnd,
		difference, opI64Const, wordBytes, opLocalGet, length, opI64Sub, opI64Const, 3, opI64Shl, opI64Shl,
		opI64Eqz, opI64ExtendU, opEnd)
}()

var (
	// markCard pops the index of a card, and marks it.
	markCard = assemble(constant(CardTableLength-1), opI32And, constant(1), opI32Store8, 0, index(CardTableOffset))
	// markAddress pops an address, and marks its card.
	markAddress = assemble(constant(cardShift), opI32ShrU, markCard)
)
