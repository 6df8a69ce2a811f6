package sim

import (
	"cmp"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/mutation"
)

var runsPlantedBugs = flag.Bool("planted", false, "check that each planted bug is caught; rebuilds the simulator for each")

// quickerTests names a scenario for each bug that TestSeeds catches only after hundreds of seeds.
var quickerTests = map[string]string{
	"unretained_commit_keeps_cursors": "TestCursorBeforeAMissingCommitExpires",
	"expiry_keeps_cursors":            "TestCursorBeforeAMissingCommitExpires",

	"forwarding_removal_is_no_deletion":   "TestAbsenceIsStaleAfterACreationInAGroupAndADeletion",
	"inherited_deletion_restores_version": "TestGeneratedLoadAroundStalledDeletions",

	"rejoin_keeps_no_position":     "TestFormerLeaderDoesNotLeadDisksThatWereReplacedInTurn",
	"checkpoint_omits_positions":   "TestFormerSetDoesNotRestartAfterAPowerCutWithAnOldDisk",
	"refilled_disk_is_not_empty":   "TestFormerLeaderDoesNotLeadEmptyDisksThatHaveNotRejoined",
	"restart_clears_lost_log":      "TestFormerLeaderDoesNotLeadEmptyDisksThatHaveNotRejoined",
	"refilled_learner_is_intact":   "TestRefilledLearnerAndTwoEmptyDisksElectNoLeader",
	"former_set_excuses_forgotten": "TestForgottenServerIsNotExcusedInAFormerSet",

	"forget_without_agreement": "TestConcurrentForgetsLeaveAQuorum",

	"expiry_trusts_its_scan":              "TestExpiryKeepsRenewedObjects",
	"violation_follows_guess":             "TestBlindWriteReleasesAUniqueValue",
	"dropped_index_passes_validation":     "TestDropFailsTheValidationOfAnIndexRead",
	"catalog_is_published_early":          "TestIndexesUnderRandomFaults",
	"unique_entry_is_deleted_for_any_key": "TestIndexesUnderRandomFaults",

	"recovered_change_overtakes": "TestWatchOrdersRecoveredDependentVote",

	"live_query_keeps_dropped_index": "TestDropEndsALiveQueryBeforeItsEntriesAreDeleted",
	"live_query_ignores_range_locks": "TestLiveRangeWaitsForUndecidedEntries",
	"live_query_never_rewinds":       "TestLiveQueryProgressesWhileNewMembersKeepChanging",

	"call_batch_ignores_missed_write": "TestSequencedCallsUnderRandomFaults",
	"call_batch_has_prepared_read":    "TestSequencedCallsUnderRandomFaults",
	"call_batch_merges_any_change":    "TestSequencedCallsUnderRandomFaults",

	"batch_shows_stored_version":        "TestBatchMembersGetTheirOwnOutcomes",
	"batch_member_is_never_pending":     "TestBatchMembersGetTheirOwnOutcomes",
	"batch_acknowledges_pending":        "TestBatchMembersGetTheirOwnOutcomes",
	"batch_carries_returned_member":     "TestBatchMembersGetTheirOwnOutcomes",
	"batch_resolves_at_first_shard":     "TestBatchMembersGetTheirOwnOutcomes",
	"no_ballot_confirmation":            "TestLeaderPausedThenResumed",
	"vote_during_restore":               "TestServerThatMissedTheStartOfARestore",
	"batch_omits_restore":               "TestServerThatMissedTheStartOfARestore",
	"copy_waits_only_for_earlier_votes": "TestCopyWaitsForVotesThatFollowItsArrival",
	"marker_ignores_changes":            "TestViewKeepsOnlyNewReadsThatPrecedeItsRefresh",
	"copy_not_confirmed":                "TestLeaderPausedThenResumed",
	"counter_version_of_last_add":       "TestCounterReadsAcrossFailovers",
	"request_omits_client_time":         "TestClientKeepsItsOrderAcrossServers",
	"validation_omits_client_time":      "TestClientKeepsItsOrderAcrossServers",
	"validation_closes_no_time":         "TestViewStaysOrderedAcrossAPowerCut",
	"new_leader_ignores_raised_time":    "TestDependentVoteKeepsItsRaisedTimeAcrossRestarts",
	"echo_ignores_time_limit":           "TestWatchStaysOrderedAcrossAPowerCut",
	"barrier_allows_votes":              "TestSnapshotRespectsRealTimeBetweenClients",
	"stop_record_omits_grants":          "TestOldOrClonedDiskWithAStopRecord",
	"stop_record_on_older_store":        "TestStopRecordIsVoidWithAnOlderStore",
	"clone_stops_original":              "TestStaleCloneDoesNotStopTheOriginal",
	"clone_replaces_needed_voter":       "TestStaleCloneDoesNotStopTheOriginal",
	"barrier_ignores_failover":          "TestSnapshotRespectsRealTimeBetweenClients",
	"restart_ignores_time_limit":        "TestWatchStaysOrderedAcrossAPowerCut",
	"barrier_ignores_timeout":           "TestSnapshotRespectsRealTimeBetweenClients",
}

// seedFailure matches the report of a failed run, and no build error.
var seedFailure = regexp.MustCompile(`seed (\d+): at .{1,120}`)

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range mutation.Bugs {
		t.Run(bug.Name, func(t *testing.T) {
			overlayPath := bug.WriteOverlay(t)
			if !*runsPlantedBugs {
				t.Skip("the substitution applies; -planted runs it")
			}
			t.Parallel() // a build uses few cores, and most bugs need few seeds
			pattern := "^" + cmp.Or(quickerTests[bug.Name], "TestSeeds") + "$"
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath,
				"-run", pattern, "-cpu", "8", "-timeout", "0", ".", "-seeds", "20000", "-failures", "1").CombinedOutput() // it is expected to fail
			failure := seedFailure.FindSubmatch(output)
			if failure == nil {
				t.Fatalf("no seed failed:\n%s", output)
			}
			t.Logf("%s", failure[0])
			// One seed leaves some counters at zero, so only the output tells whether it has passed.
			output, _ = exec.CommandContext(t.Context(), os.Args[0], "-test.run", pattern, "-seed", string(failure[1]), "-seeds", "1").CombinedOutput()
			if len(output) == 0 || seedFailure.Match(output) {
				t.Fatalf("seed %s does not pass without the bug:\n%s", failure[1], output)
			}
		})
	}
}
