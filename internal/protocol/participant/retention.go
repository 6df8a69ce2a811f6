package participant

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// One commit without an origin expires every cursor before it, and a leader's copy of the metadata may be outdated or
// empty. So a shard logs that changes are retained before it answers a reader, and a later leader obeys that entry unless
// its own copy is newer (H7).

func (s *Shard) applyRetention(encoded []byte) {
	s.retention = new(wire.RetentionEntry)
	wire.MustDecode(encoded, s.retention)
}

// retainsChanges reports whether a vote needs an origin.
func (vl *voteLog) retainsChanges() bool {
	if process := vl.executor.Process; process.MetadataVersion >= vl.loggedRetention.GetMetadataVersion() {
		return process.ChangeRetention != nil
	}
	return vl.loggedRetention.RetentionId != 0
}

// refusesOrigin reports whether a vote with origin, which may be empty, would omit a change that a newer retention may keep.
func (vl *voteLog) refusesOrigin(origin []byte) bool {
	if id := wire.PeekExcludingRetention(origin); id != 0 {
		return id < max(vl.executor.Process.ChangeRetention.GetId(), vl.loggedRetention.GetRetentionId())
	}
	return len(origin) == 0 && vl.retainsChanges()
}

// logRetention appends the server's retention if that is newer than the log's.
func (vl *voteLog) logRetention() {
	process, logged := vl.executor.Process, vl.loggedRetention
	if process.MetadataVersion > logged.GetMetadataVersion() && process.ChangeRetention.GetId() != logged.GetRetentionId() {
		vl.loggedRetention = &wire.RetentionEntry{MetadataVersion: process.MetadataVersion, RetentionId: process.ChangeRetention.GetId()}
		vl.appendEntry(retentionEntry, vl.loggedRetention, nil)
		vl.replica.Expedite()
	}
}

// hasChosenRetention reports whether every later leader will retain changes, until a later request ends that.
func (vl *voteLog) hasChosenRetention() bool {
	return vl.retainsChanges() && vl.retention.GetMetadataVersion() == vl.loggedRetention.GetMetadataVersion()
}
