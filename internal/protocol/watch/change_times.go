package watch

const changeTimeSlotCount = 1 << 13

// ChangeTimes bounds the commit time of each key's last change, in constant memory. A page is usable from that
// time on, so a live query can add a member to a cut that is older than the page.
type ChangeTimes struct {
	startTime uint64
	slots     [changeTimeSlotCount]changeTimeSlot
}

type changeTimeSlot struct {
	keyHash   uint64 // of the key that has changed last
	keyTime   uint64
	otherTime uint64 // bounds all other keys of the slot
}

// NewChangeTimes returns a table for which no earlier change has a time above startTime.
func NewChangeTimes(startTime uint64) *ChangeTimes { return &ChangeTimes{startTime: startTime} }

// RecordChange takes changes in any order of time.
func (t *ChangeTimes) RecordChange(keyHash, time uint64) {
	slot := t.findSlot(keyHash)
	if slot.keyHash != keyHash {
		*slot = changeTimeSlot{keyHash: keyHash, keyTime: slot.otherTime, otherTime: max(slot.otherTime, slot.keyTime)}
	}
	slot.keyTime = max(slot.keyTime, time)
}

// FindTime returns a time that no change of the key with keyHash exceeds.
func (t *ChangeTimes) FindTime(keyHash uint64) uint64 {
	slot := t.findSlot(keyHash)
	if slot.keyHash == keyHash {
		return max(t.startTime, slot.keyTime)
	}
	return max(t.startTime, slot.otherTime)
}

// findSlot avoids the low bits of keyHash, which select the shard.
func (t *ChangeTimes) findSlot(keyHash uint64) *changeTimeSlot {
	return &t.slots[keyHash>>32%changeTimeSlotCount]
}
