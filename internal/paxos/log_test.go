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

func TestAcceptBufferIsReusedOnlyAfterItsSync(t *testing.T) {
	var buffers acceptBuffers
	first := buffers.reserveBytes(10)
	buffers.closeBuffer(1)
	second := buffers.reserveBytes(10)
	buffers.closeBuffer(2)
	buffers.reuseBuffers(1)
	third := buffers.reserveBytes(10)
	buffers.closeBuffer(3)
	fourth := buffers.reserveBytes(10)
	if &third[0] != &first[0] || &second[0] == &first[0] || &fourth[0] == &second[0] || &fourth[0] == &first[0] {
		t.Fatalf("buffers are at %p, %p, %p and %p; expected only the third to reuse the first", first, second, third, fourth)
	}
}
