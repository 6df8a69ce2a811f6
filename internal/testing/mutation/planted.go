// Package mutation holds deliberate bugs, which prove that the simulator and the chaos runs can fail.
// Only tests import it.
package mutation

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
	{"forget_without_agreement", "server/controller/forget.go", "\tproposer := c.newForgetProposer()\n", `
		proposer, next := c.newForgetProposer(), c.Node.GetLayout().CloneVT()
		reports := proposer.survey.collectReports(ctx, next)
		if server := next.FindServerByName(name); server != nil && !isRunning(reports, server.Id) {
			placement.AddForgotten(next, server.Id)
			if err := checkQuorums(next, server, reports); err != nil {
				return nil, err
			}
			c.Node.MergeLayout(next)
			return next, nil
		}
	`},
	{"checkpoint_omits_changes", "protocol/node/checkpoint.go", "captured.changeFlush = n.changes.RequestFlush()", ""},
	{"checkpoint_omits_change_position", "storage/changelog/shard.go", "s.position.count > 0 {", "false {"},
	{"change_gap_is_skipped", "storage/changelog/shard.go", "s.findRetainedGap(s.position, after) == nil", "true"},
	{"replay_repeats_changes", "storage/changelog/shard.go", "s.position = added.end; s.present.overlaps(added)", "s.position = added.end; false"},
	{"unretained_commit_keeps_cursors", "storage/changelog/shard.go", "max(s.unretainedTime, commitTime)", "min(s.unretainedTime, commitTime)"},
	{"expiry_keeps_cursors", "storage/changelog/shard.go", "min(s.log.expiredTime, s.applicationTime)", "0"},
	{"gap_abandoned_during_outage", "protocol/feed/copier.go", "case !s.hasSilentServer:", "case true:"},
	{"install_omits_changes", "protocol/node/install.go", "t.changesEnd == nil {", "true {"},
	{"size_limit_counts_expired_changes", "storage/changelog/expiry.go", "s.lowestTime > after && ", ""},
	{"expiry_time_is_not_shared", "protocol/node/dispatch.go", "n.changes.ExpireThrough(batch.ChangeExpiryTime)", ""},
	{"expiry_trusts_cached_retention", "protocol/feed/expiry.go", "e.isReading = true", "e.isReading = true\ne.expireThrough(e.findExpiryTime(e.Process.ChangeRetention, startTime))"},
	{"leader_ignores_logged_retention", "protocol/participant/retention.go", "process.MetadataVersion >= vl.loggedRetention.GetMetadataVersion() {", "true {"},
	{"index_entries_are_changes", "protocol/frontend/feed.go", "part.Origin = wire.IndexOnlyOrigin", "part.Origin = encoded"},
	{"feed_ignores_undecided_votes", "protocol/participant/change_log.go", "resolved := vl.findResolvedTime(closed)", "resolved := closed"},
	{"feed_passes_slowest_shard", "protocol/feed/fetch.go", "received.Through < started.through", "true"},
	{"feed_ends_at_resolved_time", "protocol/feed/read.go", "r.endTime = finished.highestTime", "r.endTime = finished.through"},
	{"feed_sorts_by_attempt", "protocol/feed/merge.go", "return a.cursor.Compare(b.cursor)", "return cmp.Compare(a.cursor.AttemptTime, b.cursor.AttemptTime)<<1 + a.cursor.Compare(b.cursor)"},
	{"feed_shows_moves", "protocol/feed/merge.go", " || isMove && !m.isComplete", ""},
	{"feed_shows_system_keys", "protocol/feed/merge.go", "(!m.isComplete || index.IsEntryKey(key))", "index.IsEntryKey(key)"},
	{"partition_lacks_origin", "protocol/frontend/feed.go", "origin.ListOtherKeys(commit.Parts, commit.Parts[index])", "origin.ListOtherKeys(nil, nil)"},
	{"key_index_ends_early", "storage/changelog/key_index.go", " + s.getSlotWidth() - 1}", "}"},
	{"previous_ignores_members", "protocol/feed/merge.go", "previousBodies[change.Key]; change.Previous != nil {", "previousBodies[change.Key]; false {"},
	{"leader_accepts_stale_exclusion", "protocol/participant/retention.go", "return id < max(", "return false && id < max("},
	{"key_history_ignores_omissions", "protocol/feed/retention.go", "if lastUs == 0 {", "if lastUs >= 0 {"},
	{"feed_merges_batch", "protocol/frontend/commits.go", "commit.OmitsMembers && cs.process.ChangeRetention != nil {", "commit.Members = nil; false {"},
	{"member_replaces_listed_edit", "client/txn/member_changes.go", "e.inherited.kind == changeEdit || ", ""},
	{"shared_consumer_ignores_keys", "protocol/feed/consumer.go", "blockedKeys[hash] = true", "blockedKeys[hash] = false"},
	{"partition_skips_leased_range", "protocol/feed/consumer.go", "case isAcknowledged && c.isPartition():", "case c.isPartition():"},
	{"cursor_passes_leased", "protocol/feed/consumer.go", "&& c.window[0].isAcknowledged {", "&& (c.window[0].isAcknowledged || c.window[0].isLeased) {"},
	{"controller_ignores_stored_plan", "server/controller/rebalancer.go", "stored != nil {", "stored != nil && false {"},
	{"acknowledge_before_sync", "protocol/paxos/log_writer.go", "c.sequence = c.replica.logSequence; ", "c.sequence = c.replica.logSequence; c.run == nil || "},
	{"log_never_synced", "storage/wal/log.go", "err := l.file.SyncData();", "err := error(nil);"},
	{"repair_skips_entries", "protocol/paxos/damage.go", "r.appliedIndex, index), index", "r.appliedIndex, index), max(r.appliedIndex, index)"},
	{"delta_ignores_unchosen_commit", "protocol/participant/deltas.go", "writer != nil && writer.Data.vote.Decided", "writer != nil && false"},
	{"delta_omits_version_check", "protocol/participant/deltas.go", "body.Version != base.Version", "false"},
	{"blocked_entry_is_skipped", "protocol/paxos/apply.go", "r.appliedIndex--", ""},
	{"unreadable_item_is_absent", "storage/damage.go", "done(readErr)", "done(nil)"},
	{"transfer_ignores_damage", "protocol/node/transfer.go", "if err != nil || !t.data", "if isExhausted = isExhausted || err != nil; !t.data"},
	{"trust_restarted_disk", "protocol/paxos/quorum.go", "m.incarnation != 0 && m.incarnation == voter.Incarnation", "m.incarnation != 0"},
	{"promise_to_worse_log", "protocol/paxos/election.go", "HasBetterLog: r.log.isBetterThan(", "HasBetterLog: false && r.log.isBetterThan("},
	{"rejoin_keeps_no_position", "protocol/paxos/rejoin.go", "known.isBefore(restored)", "false && known.isBefore(restored)"},
	{"checkpoint_omits_positions", "protocol/node/checkpoint.go", "n.paxos.CapturePositions()", "nil"},
	{"refilled_disk_is_not_empty", "protocol/paxos/rejoin.go", "r == nil || r.log.getLastIndex() == 0", "false && r == nil"},
	{"restart_clears_lost_log", "protocol/paxos/rejoin.go", " || saved.HasLostLog", ""},
	{"refilled_learner_is_intact", "protocol/paxos/acceptor.go", "r.recordLogIncarnation()", ""},
	{"former_set_excuses_forgotten", "protocol/paxos/election.go", " && state.Layout.FindServer(server) != nil", ""},
	{"reply_after_stop_record", "protocol/node/clean_stop.go", "n.env = stoppedEnvironment{live}", ""},
	{"half_of_witnesses", "protocol/inheritance/inheritance.go", "> len(t.claims[0].Grantors)", ">= len(t.claims[0].Grantors)"},
	{"witness_grants_repeatedly", "protocol/inheritance/inheritance.go", "grant.Successor == request.Successor", "true"},
	{"restarted_witness_grants", "protocol/inheritance/inheritance.go", "grantor != t.process.Incarnation", "grantor == 0"},
	{"stop_record_omits_grants", "protocol/inheritance/inheritance.go", "Grants: slices.Clone(t.grants)", "Grants: nil"},
	{"stop_record_on_older_store", "protocol/paxos/clean_restart.go", " && record.AcceptorDigest ==", " && 0 !="},
	{"clone_stops_original", "protocol/link/clones.go", "cmp.Or(order, ", "cmp.Or(0*order, "},
	{"clone_replaces_needed_voter", "protocol/paxos/membership.go", "!r.hasLiveQuorum()", "false"},
	{"no_ballot_confirmation", "protocol/paxos/confirmation.go", "!p.quorum.isMet(confirmed)", "confirmed == 0"},
	{"no_seal", "protocol/coordinator/recovery.go", "case hasAllReached(wire.AttemptState_ATTEMPT_STATE_SEALED):", "case hasAllReached(wire.AttemptState_ATTEMPT_STATE_PREPARED):"},
	{"commit_after_revoke", "protocol/coordinator/coordinator.go", "r.phase != phasePreparing || !p.isPending", "r.phase == phaseDeciding || !p.isPending"},
	{"forget_before_watermarks", "protocol/participant/garbage_collection.go", "isResolved := f.isResolved(r)", "isResolved := true"},
	{"forget_unacknowledged", "protocol/participant/garbage_collection.go", "f.unacknowledged.get(r.ID)", "false"},
	{"cached_read_not_validated", "client/txn/access_set.go", "e.source == sourceCache || e.source == sourceServer", "e.source == sourceServer"},
	{"rerun_while_in_doubt", "client/txn/requester.go", "response, err = r.engine.fetchOutcome(r.ctx, attempt)", "response = &wire.Response{}"},
	{"commit_passes_outdated_schemas", "protocol/frontend/schemas.go", "return op.schemasVersion != cs", "return false && op.schemasVersion != cs"},
	{"batch_hides_invalid_value", "base/schema/set.go", "failure != nil || err != nil {\n\t\t\tbreak", "true {\n\t\t\tbreak"},
	{"hidden_version_is_validated", "protocol/frontend/range_rights.go", "s.isHidden(item) || item.Version <", "item.Version <"},
	{"hidden_counter_is_returned", "protocol/frontend/range_rights.go", "if failure != nil {\n\t\t\t\t\tresponse =", "if false {\n\t\t\t\t\tresponse ="},
	{"query_returns_hidden_version", "protocol/frontend/range_rights.go", "if response.Query != nil {", "if false {"},
	{"refresh_returns_hidden_version", "protocol/frontend/range_rights.go", "if s.ranges == nil || !slices", "if true || !slices"},
	{"shard_accepts_newer_catalog", "protocol/participant/catalog.go", "CatalogVersion == ic.loggedCatalog", "CatalogVersion >= ic.loggedCatalog"},
	{"shard_ignores_older_catalog", "protocol/participant/catalog.go", "CatalogVersion == ic.loggedCatalog", "CatalogVersion <= ic.loggedCatalog"},
	{"checkpoint_omits_catalog", "protocol/participant/shard.go", "s.catalog.GetSource()", "nil"},
	{"catalog_is_published_early", "base/index/registry.go", "\tif !r.IsInstalled() {", "\tif false {"},
	{"drop_takes_one_version", "base/index/registry.go", "case (isEnding || record.IsSuspended) && listed.State", "case false && listed.State"},
	{"dropped_index_passes_validation", "protocol/participant/catalog.go", "if ic.isIndexDropped(scanned.Start)", "if false && ic.isIndexDropped(scanned.Start)"},
	{"expiry_trusts_its_scan", "server/indexbuilder/expiry.go", " && s.isExpired(object)", ""},
	{"late_builder_writes_dropped_index", "protocol/participant/index_entries.go", "x == nil && !write.Delete", "false"},
	{"replaced_body_is_not_validated", "protocol/participant/index_entries.go", "return err == nil && bytes", "return err == nil || bytes"},
	{"move_keeps_old_entries", "protocol/relocation/move.go", "IsAbsent: m.item.Absent", "IsAbsent: true"},
	{"unique_entry_is_deleted_for_any_key", "protocol/participant/index_entries.go", "write.Delete, write.Content = false, bytes.Clone(stored.Content)", ""},
	{"unique_entry_is_overwritten", "protocol/participant/index_entries.go", "case !stored.Exists ||", "case !stored.Exists || !write.Delete ||"},
	{"batch_overwrites_violation", "protocol/indexing/plan.go", "commit.IsBatch && batch.", "false && batch."},
	{"batch_merges_builders_entries", "protocol/indexing/plan.go", "commit.IsBatch && index.IsEntryKey", "false && index.IsEntryKey"},
	{"batch_transfers_unique_value", "protocol/indexing/plan.go", "commit.IsBatch && slices.", "false && slices."},
	{"backfill_lists_bodies", "server/indexbuilder/round.go", "ListsDirectory: true", "ListsDirectory: false"},
	{"backfill_is_not_validated", "server/indexbuilder/round.go", "entries, err := r.readEntries(tx, objects, maxEntryCount)", `var entries []entry
		err := r.runTransaction(ctx, txn.Options{ReadOnly: true}, func(view *txn.Tx) (err error) {
			entries, err = r.readEntries(view, objects, maxEntryCount)
			return err
		})`},
	{"call_ignores_its_abort", "protocol/participant/calls.go", " || p.log.hasRecord(id)", ""},
	{"call_ignores_floor", "protocol/participant/calls.go", " || id.Time <= p.log.garbageCollector.loggedLowWatermark", ""},
	{"resolve_ignores_call_vote", "protocol/participant/calls.go", "vl.callVotes.set(call.GetAttemptID(), v)", ""},
	{"call_record_omits_result", "protocol/participant/calls.go", ", CallResult: call.Result", ""},
	{"call_record_not_retained", "protocol/participant/calls.go", "vl.garbageCollector.awaitAcknowledgement(call.GetAttemptID())", ""},
	{"coordinator_releases_retained_record", "protocol/participant/vote_log.go", "found && !r.IsRetaining {", "found && (true || !r.IsRetaining) {"},
	{"call_in_doubt_is_retried", "server/callworker/call.go", "case isPending || ", "case isPending && false || "},
	{"call_batch_in_doubt_is_retried", "server/callworker/call.go", " || errors.Is(err, errInDoubt)", ""},
	{"call_batch_ignores_missed_write", "protocol/sequencer/overlay.go", "\tswitch isProvisional := ", `
		if last != nil && last.isUnfinished() && last.IsPut && !read.IsAbsent {
			read.Version = last.provisionalVersion
		}
		switch isProvisional := `},
	{"call_batch_merges_any_change", "protocol/sequencer/batch.go", "if isUnmergeable || ", "if isUnmergeable && false || "},
	{"call_batch_omits_reads_of_error", "client/txn/sequence.go", "IsRead: e.needsRead()", "IsRead: e.needsRead() && withWrites"},
	{"call_error_skips_validation", "client/txn/engine.go", "\tt.result = result\n", `
		if t.result = result; result != nil && fmt.Sprintf("%T", t.options.Tag) == "*callworker.call" && t.runError == nil {
			return result
		}
	`},
	{"member_error_precedes_commit", "client/txn/batch_member.go", "\tswitch b := m.batch; {\n", `
		switch b := m.batch; {
		case result != nil && result.Error()[0] == 'T': // only the error of a call names its run
			return result
	`},
	{"speculative_read_validated_once", "client/txn/commit.go", "\tif t.hasSpeculativeRead() {", "\tif false {"},
	{"read_ignores_prepared_write", "protocol/participant/locktable/entry.go", "lock.Owner.VoteIndex <= lastIndex", "false"},
	{"refresh_validates_before_last_read", "protocol/view/refresh.go", "shard.isConfirmed && isLastRead", "shard.isConfirmed && (isLastRead || true)"},
	{"refresh_ignores_lost_tracker", "protocol/view/refresh.go", "shard.sentReadCount, shard.sentRangeCount, shard.needsRead = 0, 0, true", ""},
	{"refresh_ignores_redirect", "protocol/view/members.go", "s.assignShard(m, redirect.Shard)", ""},
	{"refresh_omits_known_range_entry", "protocol/view/members.go", " && (m.item != nil || len(shard.ranges) == 0)", ""},
	{"refresh_ignores_undecided_write", "protocol/participant/view_changes.go", "hasChanges || vr.awaitEarlierWrites(r)", "true"},
	{"tracker_ignores_ranges", "protocol/participant/readset/set.go", "s.ranges != nil && s.ranges.Contains", "false && s.ranges.Contains"},
	{"tracker_ignores_second_change", "protocol/participant/view_changes.go", "tracker.MarkReported(name)", ""},
	{"rerun_reads_cache", "client/txn/read.go", "e.body, e.source = convertItem(item), sourceServer", `if e.body, e.source = t.findLocalBody(e.key, e.hash); e.source == sourceNone {
		e.body, e.source = convertItem(item), sourceServer
	}`},
	{"marker_ignores_changes", "protocol/participant/view_markers.go", "GetEpoch(o.KeyHash) >= epoch", "GetEpoch(o.KeyHash) >= epoch && false"},
	{"empty_range_ignores_writes", "protocol/participant/versions/ranges.go", "r.shortenEmptyRanges(key)", ""},
	{"rerun_outside_set_not_validated", "client/txn/view.go", "t.needsValidation || item == nil", "t.needsValidation || t.view.set.isEmpty()"},
	{"scan_outside_set_not_validated", "client/txn/scan.go", "t.newRanges = true, ", "t.newRanges = t.needsValidation || t.view.set.isEmpty(), "},
	{"copy_waits_only_for_earlier_votes", "protocol/participant/view_waits.go", "state := r.view\n", "state := r.view\nif state != nil {\nreturn vr.awaitEarlierWrites(r), true\n}\n"},
	{"copy_precedes_commit", "protocol/participant/view_waits.go", "return vr.awaitEarlierWrites(r), true", "return true, true"},
	{"copy_not_confirmed", "protocol/participant/view_waits.go", "vr.requests.sendOnceConfirmed(", "vr.executor.sendResponse("},
	{"dependent_vote_ignores_adds", "protocol/participant/locktable/wait_die.go", "lock.Mode.WritesBody() && lock.Owner.HasVoted()", "lock.Owner.HasVoted()"},
	{"vote_passes_unrelated_reader", "protocol/participant/locktable/wait_die.go", "found.followsVote(lock.Owner)", "lock.Owner.HasVoted()"},
	{"inherited_deletion_restores_version", "protocol/participant/versions/absence.go", "max(a.GetVersion(keyHash), voteIndex)", "voteIndex"},
	{"single_hop_relay", "protocol/link/relay.go", "for range maxRelayDepth {\n\t\tif relay == l", "for range 1 {\n\t\tif relay == l"},
	{"range_not_validated", "protocol/participant/versions.go", "!ir.publisher.scannedRanges.AreCurrent(part.Ranges)", "false"},
	{"query_range_omits_last_key", "protocol/query/evaluator.go", `end = last + "\x00"`, "end = last"},
	{"query_ignores_own_writes", "protocol/query/evaluator.go", "case e.writtenKeys[next.objectKey]:", "case false:"},
	{"listing_ignores_creations", "protocol/participant/versions/ranges.go", "(isOverwrite || !r.listed.containsKey(key))", "true"},
	{"query_ranges_not_committed", "client/txn/query.go", "!t.options.ReadOnly || t.queries.addQuery(answered)", "t.options.ReadOnly && t.queries.addQuery(answered)"},
	{"refreshed_query_keeps_deleted_entry", "protocol/query/evaluator.go", "e.entries.Delete(changed)", ""},
	{"refreshed_count_ignores_changes", "protocol/query/evaluator.go", "s.read, s.count, s.totals = nil, 0, nil", ""},
	{"sum_omits_own_writes", "protocol/query/evaluator.go", "sum.AddEntry(own.sortKey)", "_ = own"},
	{"live_totals_keep_removed_entry", "protocol/watch/range_source.go", "totals.ofEntries.RemoveEntry(entry.key[s.sortKeyOffset:])", ""},
	{"live_totals_of_partial_range", "protocol/watch/totals.go", "!isLimitReached && s.covered != s.keyRange", "!isLimitReached && false"},
	{"view_ignores_refreshed_query", "client/txn/view.go", "t.queries.applyResults(result.Queries) ||", "t.queries.applyResults(result.Queries) && false ||"},
	{"new_leader_drops_read_locks", "protocol/participant/leader.go", "l.objects.locks.Enqueue(h, v.Part)", "l.objects.locks.Enqueue(h, &wire.Part{Writes: v.Part.Writes, Adds: v.Part.Adds})"},
	{"escrow_ignores_undecided_adds", "protocol/participant/counters.go", "escrow.Check(value, undecided, add)", "escrow.Check(value, undecided[:0], add)"},
	{"counter_version_of_last_add", "protocol/participant/counters.go", "updated.Version += counters[index].Version", ""},
	{"vote_during_restore", "protocol/participant/prepare.go", "!r.prepare.IsMaintenance", "false"},
	{"vote_while_paused", "protocol/participant/prepare.go", "part.ChangesReplicatedKey()", "false"},
	{"newer_layout_ends_fence", "protocol/node/layout.go", "merged.Fence = fence", "merged.Fence = other.Fence"},
	{"batch_omits_restore", "protocol/node/restore.go", "|| batch.PathProbe", "|| true"},
	{"vote_below_floor", "protocol/participant/prepare.go", "case id.Time <= vl.garbageCollector.loggedLowWatermark:", "case false:"},
	{"transfer_omits_records", "storage/cursor.go", "p.appendStoreKey(nil, spaceCount, \"\")", "p.appendStoreKey(nil, Records, \"\")"},
	{"checkpoint_omits_seals", "protocol/participant/shard.go", "Sealed: v.isSealed", "Sealed: false"},
	{"move_skips_directory", "protocol/relocation/move.go", "p.addWrite(directory, removal.CloneVT())", ""},
	{"delete_skips_directory", "protocol/relocation/plan.go", "write.Delete && shard != directory {", "false {"},
	{"move_is_not_validated", "protocol/relocation/move.go", "append(source.Reads, wire.NewRead(m.item))", "source.Reads[0:]"},
	{"move_ignores_counters", "protocol/participant/versions.go", "xxhash.Sum64(encodeWholeObject(o))", "xxhash.Sum64(nil) + o.Data.body.Version"},
	{"any_shard_reports_absence", "protocol/participant/locations.go", "return shard, shard != t.number", "return shard, body.ForwardedTo != 0"},
	{"forwarding_removal_is_no_deletion", "protocol/participant/locations.go", " || t.isDirectory(write.Key) && write.Relocation.Target == nil", ""},
	{"blind_write_is_unchecked", "protocol/participant/locations.go", " || !o.IsRelocatedBy(r.lockOwner)", ""},
	{"move_changes_version", "protocol/relocation/move.go", "installation.Relocation.Version = m.stored.Version", ""},
	{"moving_write_keeps_version", "protocol/relocation/move.go", "{Counters: m.stored.Counters}", "{Counters: m.stored.Counters, Version: m.stored.Version}"},
	{"move_is_pushed_as_deletion", "protocol/participant/watches.go", "&wire.Item{Key: key}, NextShard: new(shard)}", "&wire.Item{Key: key, Absent: true, Location: shard}}"},
	{"frontier_passes_departure", "protocol/watch/watcher.go", "earliestDeparture < frontier {", "false {"},
	{"moved_body_raises_no_floor", "protocol/watch/moves.go", "!answer.Item.Absent && answer.Item.Version == k.keptVersion", "true"},
	{"added_shard_retains_record", "base/wire/location.go", "if v.RetainingShard != nil {", "if false {"},
	{"live_query_ignores_page_time", "protocol/watch/live_query.go", "if pageTime < q.cut {", "if true {"},
	{"live_query_ignores_locked_adds", "protocol/watch/key_source.go", "s.query.hasCounters(), s.target.covers", "false, s.target.covers"},
	{"live_query_ignores_range_locks", "protocol/watch/range_source.go", "false, s.covered.contains)", "false, func(string) bool { return false })"},
	{"live_query_keeps_dropped_index", "protocol/participant/catalog.go", "l.host.Watches.EndSubscriptionsIf(l.number, l.indexes.isIndexDropped)", ""},
	{"live_query_never_rewinds", "protocol/watch/live_query.go", "h.Process.Now < q.starvesUntil", "false"},
	{"rewound_page_keeps_later_adds", "protocol/watch/history.go", "Value -= c.Item.CounterValue", "Value -= 0"},
	{"live_query_passes_departure", "protocol/watch/key_source.go", "false, k.departureTime", "false, k.departureTime+1000000"},
	{"live_query_starts_at_old_result", "protocol/watch/cursor.go", " && q.result.cut >= c.minCut", ""},
	{"live_query_loses_regrouped_counters", "protocol/participant/watches.go", "write.Relocation.CloneVT().Counters", "nil"},
	{"relayed_push_overtakes_changes", "protocol/watch/relay.go", " && relayed.DirectNumber == u.directNumber", ""},
	{"watch_ignores_locks", "protocol/watch/watcher.go", "if len(shard.locks) > 0 {", "if false {"},
	{"watch_gap_ignores_versions", "protocol/watch/moves.go", "changedKeys = []string{k.text}", "_ = k"},
	{"resumption_ignores_applied_writes", "protocol/participant/watches.go", "changeTime >= since", "changeTime < 0"},
	{"resumption_ignores_open_votes", "protocol/participant/watches.go", " || l.objects.locks.Find(key) != nil", ""},
	{"watch_listing_ignores_deletions", "protocol/watch/listing.go", "if scanned[key] == absentVersion {", "if false {"},
	{"reopened_watch_ignores_versions", "protocol/watch/resumption.go", "!h.keys[t.text].hasVersion(w.held.findVersion(t.text))", "false"},
	{"recovery_ignores_vote_times", "protocol/coordinator/recovery.go", "r.commitTime = max(r.commitTime, answer.Time)", ""},
	{"record_omits_commit_time", "protocol/participant/decide.go", "Time: r.CommitTime", "Time: 0"},
	{"vote_ignores_known_times", "base/committime/committime.go", "max(RoundUp(c.highest)+1, ", "max(1, "},
	{"dependent_keeps_logged_time", "protocol/participant/dependencies.go", "committime.IncrementDepth(commitTime)", "0"},
	{"new_leader_ignores_raised_time", "protocol/participant/leader.go", "s.times.findRaisedTime(v.index)", "0"},
	{"vote_report_has_old_content", "protocol/participant/advisory_locks.go", "Version: h.Version, Content: write.Content,",
		"Version: h.Version, Content: al.objects.locks.Find(write.Key).Data.body.Content,"},
	{"batch_keeps_failed_writes", "client/txn/batch_member.go", "t.undoChanges(0)", ""},
	{"batch_reader_returns_early", "client/txn/batch_member.go", "	t.releaseSlot()\n",
		"if !m.HasWrites && m.isCarried && m.batch.current != m { return result }; t.releaseSlot()\n"},
	{"batch_hides_refusal", "client/txn/overlay.go", "if e.inherited == nil {", "if true {"},
	{"batch_shows_stored_version", "client/txn/overlay.go", "version.Store(t.lastVersion)", "version.Store(e.body.version)"},
	{"batch_member_is_never_pending", "client/txn/batch.go", "return m.HasWrites", "return false"},
	{"batch_acknowledges_pending", "client/txn/batch.go", "return !b.hasPending", "return true"},
	{"batch_carries_returned_member", "client/txn/batch.go", "	case m.isCarried || b.current == m:",
		"case m.isCarried && b.current != m: m.isRemoved = false; case b.current == m:"},
	{"batch_shares_failure", "client/txn/batch_member.go", "t.locking.runsAlone = true", "return ErrBound"},
	{"batch_resolves_at_first_shard", "protocol/coordinator/recovery.go", "p.shard == r.retainingShard", "p == &r.participants[0]"},
	{"partial_list_is_sealed", "protocol/coordinator/recovery.go", "return !r.isPartial && ", "return "},
	{"partial_record_answers_resolve", "protocol/coordinator/recovery.go", "case isCommitted && !isInconclusive:", "case isCommitted:"},
	{"request_omits_client_time", "client/txn/client_time.go", "request.ClientTime = max(request.ClientTime, known.highest.Load())", ""},
	{"validation_omits_client_time", "client/txn/client_time.go", "*wire.Request_Validate, ", ""},
	{"validation_closes_no_time", "protocol/paxos/confirmation.go", "next.round, next.closedTime", "next.round, 0"},
	{"restart_ignores_time_limit", "protocol/paxos/closing.go", "h.process.CommitClock.Observe(limit)", ""},
	{"echo_ignores_time_limit", "protocol/paxos/closing.go", "min(proposed, r.findQuorumTimeLimit(round))", "max(proposed, round)"},
	{"resolved_time_ignores_unchosen_votes", "protocol/participant/times.go", "entry.vote.index == entry.index", "false"},
	{"snapshot_skips_undecided_votes", "protocol/participant/barriers.go", "l.log.findResolvedTime(closed) < cut", "closed < cut"},
	{"barrier_allows_votes", "protocol/participant/prepare.go", "p.host.barrierParticipant.IsPaused()", "false"},
	{"barrier_ignores_failover", "protocol/barrier/coordinator.go", "case len(reply.LostShards) > 0:", "case false:"},
	{"cut_has_only_applied_commits", "client/snapshot/snapshot.go", "max(resolved.GetTime(), ", "max(0*resolved.GetTime(), "},
	{"snapshot_ignores_cut", "client/snapshot/read.go", "commit.CommitTime > s.cut", "false"},
	{"retention_ends_early", "protocol/participant/snapshots.go", "s.replica.GetAppliedIndex() < index", "false"},
}

// apply returns the absolute path of the bug's file, and its source with the bug.
func (b Bug) apply(t *testing.T) (path, source string) {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("..", "..", b.path))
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
