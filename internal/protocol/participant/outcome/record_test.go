package outcome

import (
	"reflect"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func FuzzDecodeRecord(f *testing.F) {
	f.Add(Record{ID: wire.AttemptID{Time: 1, Nonce: 2}, Run: 3, IsCommitted: true, OwnClock: []byte{4, 5}}.AppendTo(nil))
	f.Add(Record{OwnClock: make([]byte, 200), CommitTime: 6}.AppendTo(nil))
	f.Add(Record{CommitTime: 6}.AppendTo(nil))
	f.Add(Record{CallResult: []byte{7}}.AppendTo(nil))
	f.Add(Record{CallResult: []byte{7}, CallerHash: 9}.AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, length, err := decodeRecord(data)
		if err != nil {
			return
		}
		if id, peekedLength := peekRecord(data); id != decoded.ID || peekedLength != length {
			t.Fatalf("peekRecord returned %v and %d for %v of length %d", id, peekedLength, decoded, length)
		}
		if again, _ := MustDecodeRecord(decoded.AppendTo(nil)); length > len(data) || !reflect.DeepEqual(decoded, again) {
			t.Fatalf("%v of length %d became %v", decoded, length, again)
		}
	})
}

func TestListKeepsRecordsAboveTheLowWatermarkAndLeavesACaptureUnchanged(t *testing.T) {
	var list List
	for _, time := range []uint64{1, 3, 2} {
		list.Add(Record{ID: wire.AttemptID{Time: time}, Run: time})
	}
	captured := RestoreList(list.Capture())
	list.Find(wire.AttemptID{Time: 3}) // builds the index, which Remove must not leave stale
	var retainedRuns []uint64
	lowWatermark := &wire.LowWatermark{LowWatermark: 2, RecordBytes: uint64(list.CountBytes()), RetainedOffsets: []uint64{0}}
	forgottenCount := list.Remove(lowWatermark, func(r Record) { retainedRuns = append(retainedRuns, r.Run) })
	if !slices.Equal(retainedRuns, []uint64{1}) || forgottenCount != 1 {
		t.Errorf("retained the runs %v and forgot %d, expected [1] and 1", retainedRuns, forgottenCount)
	}
	for time := uint64(1); time <= 3; time++ {
		id := wire.AttemptID{Time: time}
		if r, found := list.Find(id); found != (time == 3) || found && r.Run != time {
			t.Errorf("Find(%v) returned %v and %t", id, r, found)
		}
		if r, _ := captured.Find(id); r.Run != time {
			t.Errorf("the captured record of %v is %v", id, r)
		}
	}
}
