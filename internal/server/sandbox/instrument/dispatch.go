package instrument

import "slices"

// dispatchTable describes the control flow of a function. The Go compiler starts one with "loop; block...; local.get 0;
// br_table", and puts each basic block after the end of one of those blocks. Every jump goes through the table, so
// the WebAssembly compiler sees an edge from the entry to each basic block. Few of them are needed.
type dispatchTable struct {
	depth int
	// loopDepth is the depth inside the dispatch loop, or 0 if there is none.
	loopDepth int
	// targetDepths has, for each entry of the table, the depth inside the block that it leaves.
	targetDepths []int
	// isNeeded, by target depth, marks the entry, the targets of backward jumps, and where a goroutine can resume.
	isNeeded []bool
	// openDepth is the lowest depth since the table. Its deeper blocks have ended.
	openDepth int
	// position is the index of the br_table among the function's instructions, and tableDepth its depth.
	position, tableDepth int
	hasPrologueEnded     bool
}

// apply takes the next instruction, which follows previous.
func (t *dispatchTable) apply(previous []instruction, current instruction) {
	switch current.opcode {
	case opBlock, opLoop, opIf:
		t.depth++
	case opEnd:
		// A call ends with the branch out of the loop that unwinds the stack, and its goroutine resumes after that.
		followsCall := endsWith(previous, opBrIf) && t.depth-previous[len(previous)-1].immediate < t.loopDepth
		if t.depth--; t.depth < t.openDepth {
			if t.openDepth = t.depth; followsCall {
				t.keepCurrentBlock()
			}
		}
	}
	switch {
	case t.hasPrologueEnded, current.opcode == opBlock:
	case current.opcode == opLoop:
		t.loopDepth = t.depth
	case t.loopDepth == 0, current.opcode == opLocalGet && current.immediate == blockLocal:
	case current.opcode == opBrTable:
		labels := current.encoding[1:]
		for range labels.readInteger() + 1 {
			t.targetDepths = append(t.targetDepths, t.depth-labels.readInteger())
		}
		t.isNeeded = make([]bool, t.depth+2)
		t.isNeeded[t.targetDepths[0]] = true
		t.position, t.tableDepth, t.openDepth, t.hasPrologueEnded = len(previous), t.depth, t.depth, true
	default:
		t.hasPrologueEnded = true
	}
}

// keepCurrentBlock keeps the table's entries for the basic block of the last instruction.
func (t *dispatchTable) keepCurrentBlock() {
	if t.isNeeded != nil {
		t.isNeeded[t.openDepth+1] = true
	}
}

// resolveBranch takes a branch that follows previous. It replaces "i32.const N; local.set 0; br DISPATCH_LOOP" by one
// branch if the target is ahead.
func (t *dispatchTable) resolveBranch(previous []instruction, branch instruction) ([]instruction, instruction) {
	if t.isNeeded == nil || t.depth-branch.immediate != t.loopDepth {
		return previous, branch
	}
	last := len(previous) - 1
	if branch.opcode != opBr || !endsWith(previous, opI32Const, opLocalSet) || previous[last].immediate != blockLocal {
		t.isNeeded = slices.Repeat([]bool{true}, len(t.isNeeded))
		return previous, branch
	}
	target := t.targetDepths[min(uint(previous[last-1].immediate), uint(len(t.targetDepths)-1))]
	if target > t.loopDepth && target <= t.openDepth {
		return previous[:last-1], instruction{opcode: opBr, immediate: t.depth - target}
	}
	t.isNeeded[target] = true
	return previous, branch
}

// replaceTable follows the last instruction of body. The first entry, which is the usual one, gets a branch of its
// own, and the entries that are not needed trap.
func (t *dispatchTable) replaceTable(body []instruction) []instruction {
	if t.isNeeded == nil {
		return body
	}
	const addedDepth = 2
	firstLabel, isOnlyEntry := t.tableDepth-t.targetDepths[0], true
	var labels []int
	for _, target := range t.targetDepths {
		label := 0
		if t.isNeeded[target] {
			label, isOnlyEntry = t.tableDepth-target+addedDepth, isOnlyEntry && target == t.targetDepths[0]
		}
		labels = append(labels, label)
	}
	for len(labels) > 1 && labels[len(labels)-1] == labels[len(labels)-2] { // the last label is the default
		labels = labels[:len(labels)-1]
	}
	table := appendInteger([]byte{opBrTable}, len(labels)-1)
	for _, label := range labels {
		table = appendInteger(table, label)
	}
	replacement := assemble(opI32Eqz, opIf, typeEmpty, opElse,
		opBlock, typeEmpty, opLocalGet, blockLocal, table, opEnd, opUnreachable, opEnd)
	if isOnlyEntry {
		replacement = []byte{opDrop}
	}
	return slices.Replace(body, t.position, t.position+1, decodeInstructions(assemble(replacement, opBr, index(firstLabel)))...)
}
