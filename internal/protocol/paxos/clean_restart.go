package paxos

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// TakeStopBatch ends all leadership, and returns the last batch of the write-ahead log, which has the stop
// record. From this call on the process must send nothing, and append no other batch (S11).
func (h *Host) TakeStopBatch() *wire.LogBatch {
	var unsavedShards []uint32
	for r := range h.AllReplicas {
		if r.stepDown(0); r.isInstalling || r.isTombstone {
			unsavedShards = append(unsavedShards, r.shard)
		}
	}
	h.updateReplicationPeers() // the grantors are among them, and no tick may have run yet
	batch := h.takeLogBatch()
	batch.StopRecord = h.inheritance.BuildStopRecord()
	batch.StopRecord.UnsavedShards, batch.StopRecord.AcceptorDigest = unsavedShards, h.computeAcceptorDigest(unsavedShards)
	return batch
}

// claimStopRecord follows the replay. The digest differs if the store is older than the write-ahead log.
func (h *Host) claimStopRecord() {
	record := h.replayedStopRecord
	if record != nil && record.AcceptorDigest == h.computeAcceptorDigest(record.UnsavedShards) {
		h.inheritance.ClaimRecord(record)
	}
}

// computeAcceptorDigest covers each replica's promise and, except in unsavedShards, the end of its log. A
// restart may undo an install or a retirement, because no acknowledgement depends on one that is not saved.
func (h *Host) computeAcceptorDigest(unsavedShards []uint32) uint64 {
	var data []byte
	for r := range h.AllReplicas {
		if r.promise == (Ballot{}) {
			continue // it exists only in memory
		}
		values := []uint64{uint64(r.shard), r.promise.Round, r.promise.Incarnation}
		if _, isUnsaved := slices.BinarySearch(unsavedShards, r.shard); !isUnsaved {
			values = append(values, r.log.getLastIndex(), r.log.getLastBallot().Round, r.log.getLastBallot().Incarnation)
		}
		for _, value := range values {
			data = binary.LittleEndian.AppendUint64(data, value)
		}
	}
	return xxhash.Sum64(data)
}

// handleInheritance counts again the replies of each server that turns out to have inherited a vote.
func (h *Host) handleInheritance(from uint32, batch *wire.PeerBatch) {
	for _, server := range h.inheritance.HandleMessage(from, batch.Incarnation, batch.Inheritance) {
		for r := range h.AllReplicas {
			switch r.handleLinkChange(server, false); {
			case r.isLeader():
				r.rebuildQuorum()
				r.proposer.isSettled = false
				r.activate()
				r.advanceChosenIndex()
			case r.proposer != nil && r.proposer.granted != 0 && !r.isInstalling:
				r.countVotes()
			}
		}
	}
}
