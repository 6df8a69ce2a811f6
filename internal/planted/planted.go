// Package planted holds deliberate bugs, which prove that the simulator and the chaos runs can fail.
// Only tests import it.
package planted

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Bug is one substitution in a production source file. It reaches the compiler through
// "go test -overlay", so no production build contains it.
type Bug struct {
	Name               string
	path               string // relative to internal/
	original, replaced string
}

// Bugs lists the planted bugs.
var Bugs = []Bug{
	{"acknowledge_before_sync", "paxos/log_writer.go", "c.sequence = c.replica.logSequence; ", "c.sequence = c.replica.logSequence; c.run == nil || "},
	{"log_never_synced", "wal/log.go", "err := l.file.SyncData();", "err := error(nil);"},
	{"trust_restarted_disk", "paxos/quorum.go", "m.incarnation != 0 && m.incarnation == voter.Incarnation", "m.incarnation != 0"},
	{"promise_to_worse_log", "paxos/election.go", "HasBetterLog: r.log.isBetterThan(", "HasBetterLog: false && r.log.isBetterThan("},
	{"no_ballot_confirmation", "paxos/confirmation.go", "!p.quorum.isMet(confirmed)", "confirmed == 0"},
	{"no_seal", "commit/recovery.go", "case hasAllReached(wire.AttemptState_ATTEMPT_STATE_SEALED):", "case hasAllReached(wire.AttemptState_ATTEMPT_STATE_PREPARED):"},
	{"commit_after_revoke", "commit/coordinator.go", "r.phase != phasePreparing || !p.isPending", "r.phase == phaseDeciding || !p.isPending"},
	{"forget_before_watermarks", "shard/forgetting.go", "isResolved := l.isResolved(r)", "isResolved := true"},
	{"forget_unacknowledged", "shard/forgetting.go", "r.isFirstParticipant && l.unacknowledged[r.id]", "false"},
	{"cached_read_not_validated", "txn/tx.go", "e.source == sourceCache || e.source == sourceServer", "e.source == sourceServer"},
	{"rerun_while_in_doubt", "txn/commit.go", "committed, err = t.engine.Resolve(t.ctx, attempt)", "committed = false"},
	{"speculative_read_validated_once", "txn/commit.go", "\tif t.hasSpeculativeRead() {", "\tif false {"},
	{"read_ignores_prepared_write", "shard/reads.go", "c.holder.vote.index <= barrier", "false"},
	{"atomic_read_ignores_age", "shard/atomic_read.go", "write.hash == hash", "write.hash == hash && round == 0"},
	{"atomic_read_not_confirmed", "shard/atomic_read.go", "response.LeaderIndex != 0 && message.ConfirmsBallot", "false"},
	{"range_not_validated", "shard/versions.go", "return !l.isRangeCurrent(scanned)", "return false"},
	{"new_leader_drops_read_locks", "shard/leader.go", "l.claimPart(h, v.Part)", "l.claimPart(h, &wire.Part{Writes: v.Part.Writes, Adds: v.Part.Adds})"},
	{"escrow_ignores_undecided_adds", "shard/counters.go", "checkEscrow(value, undecided, add)", "checkEscrow(value, undecided[:0], add)"},
	{"counter_version_of_last_add", "shard/counters.go", "updated.Version += counters[index].Version", ""},
	{"vote_below_floor", "shard/prepare.go", "case id.Time <= l.loggedFloor:", "case false:"},
	{"transfer_omits_records", "storage/cursor.go", "p.appendStoreKey(nil, spaceCount, \"\")", "p.appendStoreKey(nil, Records, \"\")"},
	{"checkpoint_omits_seals", "shard/shard.go", "Sealed: v.isSealed", "Sealed: false"},
	{"watch_ignores_locks", "watch/watcher.go", "lock.Time < resolvedTime && p.covers(lock.Key)", "false"},
	{"snapshot_ignores_markers", "snapshot/selection.go", "entry.Index > pins[entry.Shard].marker", "entry.Index == 0"},
	{"snapshot_ignores_log_order", "snapshot/selection.go", "commit.VoteIndex > firstExcludedIndex", "firstExcludedIndex == 0"},
	{"snapshot_ignores_dependencies", "snapshot/selection.go", "return isVoteExcluded[index]", "return false"},
	{"snapshot_skips_undecided_votes", "shard/snapshots.go", "s.undecided[0].index <= p.marker", "false"},
}

// apply returns the absolute path of the bug's file, and its source with the bug.
func (b Bug) apply(t *testing.T) (path, source string) {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("..", b.path))
	if err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if count := strings.Count(string(data), b.original); count != 1 {
		t.Fatalf("%s contains %q %d times, expected once; update the planted bug %s", b.path, b.original, count, b.Name)
	}
	return path, strings.Replace(string(data), b.original, b.replaced, 1)
}

// WriteOverlay returns the argument for "go build -overlay". The test runs in a directory of internal/.
func (b Bug) WriteOverlay(t *testing.T) (overlayPath string) {
	t.Helper()
	path, source := b.apply(t)
	directory := t.TempDir()
	sourcePath, overlayPath := filepath.Join(directory, "planted.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: sourcePath}})
	if err := errors.Join(err, os.WriteFile(sourcePath, []byte(source), 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		t.Fatal(err)
	}
	return overlayPath
}
