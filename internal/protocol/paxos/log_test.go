package paxos

import (
	"bytes"
	"testing"
)

func TestOldEntriesStopSharingTheirFrame(t *testing.T) {
	var log shardLog
	frame := bytes.Repeat([]byte{FirstCommandKind}, 4)
	checkSharing := func(expected ...bool) {
		t.Helper()
		for i, e := range log.entries {
			if isShared := &e.data[0] == &frame[0]; isShared != expected[i] || !bytes.Equal(e.data, frame) {
				t.Fatalf("entry %d is %v and shares its frame: %t; expected %v and %t", i+1, e.data, isShared, frame, expected[i])
			}
		}
	}
	log.append(frame, initialBallot)
	log.append(frame, initialBallot)
	log.detachOldEntries()
	log.append(frame, initialBallot)
	checkSharing(true, true, true)
	log.detachOldEntries()
	checkSharing(false, false, true)

	log.dropSuffix(2) // a replaced entry ages from the start
	log.append(frame, initialBallot)
	log.detachOldEntries()
	checkSharing(false, true)
	log.detachOldEntries()
	checkSharing(false, false)
}
