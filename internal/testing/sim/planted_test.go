package sim

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/mutation"
)

var (
	runsPlantedBugs = flag.Bool("planted", false, "check that each planted bug is caught")
	updatesSeeds    = flag.Bool("update-seeds", false, "with -planted: save the seed that catches each bug in "+seedsPath)
)

// quickerTests names a scenario for each bug that TestSeeds catches only after hundreds of seeds.
var quickerTests = map[string]string{
	"unretained_commit_keeps_cursors":   "TestCursorBeforeAMissingCommitExpires",
	"change_gap_is_skipped":             "TestGapsOfAllReplicasAreFilledFromAFormerReplica",
	"gap_abandoned_during_outage":       "TestGapsOfAllReplicasAreFilledFromAFormerReplica",
	"install_omits_changes":             "TestChangeSurvivesOneLostDiskAfterItsAcceptorMissesManyLeaders",
	"size_limit_counts_expired_changes": "TestRebuiltServerExpiresNoRecentCursor",
	"expiry_time_is_not_shared":         "TestServersAgreeOnTheExpiryTime",
	"expiry_trusts_cached_retention":    "TestServersWithoutShard0ApplyNoStaleSizeLimit",
	"leader_ignores_logged_retention":   "TestServerWithAStaleRetentionExpiresNoChange",
	"leader_accepts_stale_exclusion":    "TestServerWithAStaleExclusionOmitsNoChange",
	"key_history_ignores_omissions":     "TestKeyHistoryFailsAfterALateExcludedCommit",
	"index_entries_are_changes":         "TestIndexEntriesDoNotFillTheChangeLog",
	"expiry_keeps_cursors":              "TestCursorBeforeAMissingCommitExpires",

	"forwarding_removal_is_no_deletion":   "TestAbsenceIsStaleAfterACreationInAGroupAndADeletion",
	"inherited_deletion_restores_version": "TestGeneratedLoadAroundStalledDeletions",

	"rejoin_keeps_no_position":     "TestFormerLeaderDoesNotLeadDisksThatWereReplacedInTurn",
	"checkpoint_omits_positions":   "TestFormerSetDoesNotRestartAfterAPowerCutWithAnOldDisk",
	"refilled_disk_is_not_empty":   "TestFormerLeaderDoesNotLeadEmptyDisksThatHaveNotRejoined",
	"restart_clears_lost_log":      "TestFormerLeaderDoesNotLeadEmptyDisksThatHaveNotRejoined",
	"refilled_learner_is_intact":   "TestRefilledLearnerAndTwoEmptyDisksElectNoLeader",
	"former_set_excuses_forgotten": "TestForgottenServerIsNotExcusedInAFormerSet",

	"delta_ignores_unchosen_commit": "TestDeltasWithSmallCachesUnderRandomFaults",
	"blocked_entry_is_skipped":      "TestDeltasWithSmallCachesUnderRandomFaults",
	"delta_omits_version_check":     "TestFollowerWithAnotherVersionOfABaseIsRepaired",

	"forget_without_agreement": "TestConcurrentForgetsLeaveAQuorum",

	"commit_passes_outdated_schemas": "TestSchemasUnderRandomFaults",
	"batch_hides_invalid_value":      "TestSchemasUnderRandomFaults",
	"hidden_version_is_validated":    "TestRangeRightsUnderTransfers",
	"hidden_counter_is_returned":     "TestRangeRightsUnderTransfers",
	"query_returns_hidden_version":   "TestRangeRightsUnderTransfers",
	"refresh_returns_hidden_version": "TestRangeRightsUnderTransfers",

	"expiry_trusts_its_scan":              "TestExpiryKeepsRenewedObjects",
	"batch_merges_builders_entries":       "TestUniqueBuildFailsIfItsTransactionsShareABatch",
	"dropped_index_passes_validation":     "TestDropFailsTheValidationOfAnIndexRead",
	"catalog_is_published_early":          "TestIndexesUnderRandomFaults",
	"unique_entry_is_deleted_for_any_key": "TestIndexesUnderRandomFaults",

	"live_query_keeps_dropped_index": "TestDropEndsALiveQueryBeforeItsEntriesAreDeleted",
	"live_query_ignores_range_locks": "TestLiveRangeWaitsForUndecidedEntries",
	"live_totals_of_partial_range":   "TestLiveCountWithALimitReadsPastItsFirstPages",
	"live_query_never_rewinds":       "TestLiveQueryProgressesWhileNewMembersKeepChanging",

	"resumption_ignores_applied_writes": "TestWatchesOfToggledObjectsAcrossRepeatedFailovers",
	"resumption_ignores_open_votes":     "TestWatchesOfToggledObjectsAcrossRepeatedFailovers",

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
	"vote_while_paused":                 "TestPausedOrFencedClusterCommitsNothing",
	"newer_layout_ends_fence":           "TestPausedOrFencedClusterCommitsNothing",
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
	"cut_has_only_applied_commits":      "TestSnapshotWithoutABarrierHasEveryAcknowledgedCommitWhole",
	"stop_record_omits_grants":          "TestOldOrClonedDiskWithAStopRecord",
	"stop_record_on_older_store":        "TestStopRecordIsVoidWithAnOlderStore",
	"clone_stops_original":              "TestStaleCloneDoesNotStopTheOriginal",
	"clone_replaces_needed_voter":       "TestStaleCloneDoesNotStopTheOriginal",
	"barrier_ignores_failover":          "TestSnapshotRespectsRealTimeBetweenClients",
	"restart_ignores_time_limit":        "TestWatchStaysOrderedAcrossAPowerCut",
	"relayed_push_overtakes_changes":    "TestRelayedTimesDoNotOvertakeChanges",
	"barrier_ignores_timeout":           "TestSnapshotRespectsRealTimeBetweenClients",
}

// seedFailure matches the report of a failed run, and no build error.
var seedFailure = regexp.MustCompile(`seed (\d+): at .{1,120}`)

// seedsPath has a line "BUG SEED" with the seed that last caught each bug. A missing or outdated line costs only a search.
const seedsPath = "testdata/planted_seeds.txt"

// variantCount is the number of variants of an outdated seed that are tried before all other seeds.
const variantCount = 60

func TestPlantedBugsAreCaught(t *testing.T) {
	overlayPath := mutation.WriteSwitchedOverlay(t, mutation.Bugs)
	if !*runsPlantedBugs {
		t.Skip("the substitutions apply; -planted runs them")
	}
	binaryPath := filepath.Join(t.TempDir(), "planted.test")
	if output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", binaryPath).CombinedOutput(); err != nil {
		t.Fatalf("build the simulator with the planted bugs: %v\n%s", err, output)
	}
	seeds := readPlantedSeeds(t)
	if *updatesSeeds {
		t.Cleanup(func() { writePlantedSeeds(t, seeds) })
	}
	for index, bug := range mutation.Bugs {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			seeds[index] = findDetectingSeed(t, binaryPath, bug.Name, seeds[index])
		})
	}
}

// findDetectingSeed returns a seed that fails with the bug and passes without it. Unless lastSeed is 0, it first tries
// that seed and its variants, whose cluster and workload are known to suit the bug.
func findDetectingSeed(t *testing.T, plantedBinaryPath, bugName string, lastSeed uint64) uint64 {
	runSeedRange := func(binaryPath string, firstSeed uint64, seedCount int) (output []byte) {
		command := exec.CommandContext(t.Context(), binaryPath, "-test.run", "^"+cmp.Or(quickerTests[bugName], "TestSeeds")+"$",
			"-seed", fmt.Sprint(firstSeed), "-seeds", fmt.Sprint(seedCount), "-failures", "1")
		threadCount := 1
		if seedCount > variantCount {
			threadCount = min(runtime.GOMAXPROCS(0), 4)
		}
		command.Env = append(command.Environ(), mutation.SwitchVariable+"="+bugName, fmt.Sprint("GOMAXPROCS=", threadCount))
		output, _ = command.CombinedOutput() // a scenario can also fail because a few seeds miss a path, so only the output counts
		return output
	}
	search := func(firstSeed uint64, seedCount int) (seed uint64, err error) {
		output := runSeedRange(plantedBinaryPath, firstSeed, seedCount)
		failure := seedFailure.FindSubmatch(output)
		if failure == nil {
			return 0, fmt.Errorf("no seed failed:\n%s", output)
		}
		t.Logf("in a search from seed %d: %s", firstSeed, failure[0])
		if seed, err = strconv.ParseUint(string(failure[1]), 10, 64); err != nil {
			return 0, err
		}
		if output := runSeedRange(os.Args[0], seed, 1); len(output) == 0 || seedFailure.Match(output) {
			return 0, fmt.Errorf("seed %d does not pass without the bug:\n%s", seed, output)
		}
		return seed, nil
	}
	if lastSeed != 0 {
		if seed, err := search(lastSeed, 1); err == nil {
			return seed
		}
		if seed, err := search(getFirstVariant(lastSeed), variantCount); err == nil {
			return seed
		}
	}
	seed, err := search(1, 20000)
	if err != nil {
		t.Fatal(err)
	}
	return seed
}

// readPlantedSeeds returns a seed, or 0, for each of mutation.Bugs.
func readPlantedSeeds(t *testing.T) (seeds []uint64) {
	content, err := os.ReadFile(seedsPath)
	if err != nil {
		t.Fatal(err)
	}
	seedsByName := map[string]uint64{}
	for line := range strings.Lines(string(content)) {
		var name string
		var seed uint64
		if _, err := fmt.Sscan(line, &name, &seed); err != nil {
			t.Fatalf("%s has the line %q, expected a name and a seed: %v", seedsPath, line, err)
		}
		seedsByName[name] = seed
	}
	for _, bug := range mutation.Bugs {
		seeds = append(seeds, seedsByName[bug.Name])
	}
	return seeds
}

func writePlantedSeeds(t *testing.T, seeds []uint64) {
	var lines []string
	for index, seed := range seeds {
		if seed != 0 {
			lines = append(lines, fmt.Sprintln(mutation.Bugs[index].Name, seed))
		}
	}
	slices.Sort(lines)
	if err := os.WriteFile(seedsPath, []byte(strings.Join(lines, "")), 0o644); err != nil {
		t.Error(err)
	}
}
