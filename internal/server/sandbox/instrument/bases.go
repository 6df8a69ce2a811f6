package instrument

// wazero checks the bounds of a load or store unless the same value has passed a check with a higher offset, and each
// check is 60 bytes of machine code with a jump. So each base is copied to an added local and probed once, at a high
// offset. The memory has one page more than the module knows of, so the probe of a valid address cannot trap.
const (
	probeOffset = 32 << 10
	// returnAddressBytes is how far below the stack pointer its copy starts, so that a call needs no further check.
	returnAddressBytes = 8
)

// baseCopy is the state of the added local of one base.
type baseCopy struct {
	// generation identifies the assignment of the local. It is 0 unless that holds the base less distance.
	generation, distance int32
	// isMarked is set if the local's card is marked, which covers the stores of up to MaxStoreBytes from it.
	isMarked bool
}

type baseCopies [baseCount]baseCopy

// controlFrame is an open block, with the copies that are valid on all the branches to its end so far.
type controlFrame struct {
	opcode   byte
	isTarget bool
	copies   baseCopies
}

// baseTracker follows the copies of the bases through a function's control flow.
type baseTracker struct {
	copies        baseCopies
	frames        []controlFrame
	isUnreachable bool
}

func (t *baseTracker) recordBranch(label int) {
	if label >= len(t.frames) || t.isUnreachable { // the former returns from the function
		return
	}
	frame := &t.frames[len(t.frames)-1-label]
	if !frame.isTarget {
		frame.isTarget, frame.copies = true, t.copies
	}
	for base, current := range t.copies {
		if merged := &frame.copies[base]; merged.generation != current.generation || merged.distance != current.distance {
			*merged = baseCopy{}
		} else {
			merged.isMarked = merged.isMarked && current.isMarked
		}
	}
}

// apply takes the next instruction, which follows previous.
func (t *baseTracker) apply(previous []instruction, current instruction) {
	switch current.opcode {
	case opLocalSet, opLocalTee:
		t.recordAssignment(previous, current.immediate)
	case opBlock:
		t.frames = append(t.frames, controlFrame{opcode: opBlock})
	case opLoop:
		t.frames, t.copies = append(t.frames, controlFrame{opcode: opLoop}), baseCopies{}
	case opIf:
		t.frames = append(t.frames, controlFrame{opcode: opIf})
		t.recordBranch(0)
	case opElse:
		t.recordBranch(0)
		frame := &t.frames[len(t.frames)-1]
		frame.opcode, t.copies, t.isUnreachable = opElse, frame.copies, false // those were valid at the "if"
	case opEnd:
		t.closeFrame()
	case opBr, opBrIf:
		t.recordBranch(current.immediate)
		t.isUnreachable = t.isUnreachable || current.opcode == opBr
	case opBrTable:
		labels := current.encoding[1:]
		for range labels.readInteger() + 1 {
			t.recordBranch(labels.readInteger())
		}
		t.isUnreachable = true
	case opReturn, opUnreachable:
		t.isUnreachable = true
	}
}

// lacksElse reports whether the innermost block is an "if" that has had no "else".
func (t *baseTracker) lacksElse() bool {
	return len(t.frames) > 0 && t.frames[len(t.frames)-1].opcode == opIf
}

func (t *baseTracker) closeFrame() {
	last := len(t.frames) - 1
	if last < 0 { // the end of the function
		return
	}
	if frame := &t.frames[last]; frame.opcode != opLoop && frame.isTarget {
		t.recordBranch(0)
		t.copies, t.isUnreachable = frame.copies, false
	}
	t.frames = t.frames[:last]
}

// recordAssignment keeps the copy of a local from which a constant is subtracted, if that stays at or above the copy.
func (t *baseTracker) recordAssignment(previous []instruction, local int) {
	if local == absoluteBase || local >= baseCount {
		return
	}
	copied, count := &t.copies[local], len(previous)
	if endsWith(previous, opLocalGet, opI32Const, opI32Sub) && previous[count-3].immediate == local {
		if amount := previous[count-2].immediate; amount >= 0 && amount <= int(copied.distance) {
			copied.distance -= int32(amount)
			return
		}
	}
	*copied = baseCopy{}
}
