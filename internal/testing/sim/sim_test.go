package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/corelease"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// defaultSeedCount is enough to take every rare path.
const defaultSeedCount = 300

var (
	firstSeed   = flag.Uint64("seed", 1, "the first seed")
	seedCount   = flag.Uint64("seeds", defaultSeedCount, "the number of seeds that TestSeeds runs, on all cores")
	maxFailures = flag.Int("failures", 5, "stop after this many seeds have failed")
	printsTrace = flag.Bool("trace", false, "run only the first seed, and print every fault and message")
)

func TestMain(m *testing.M) {
	// Most runs have a live heap of a few MiB, so the default pace would spend most of the time in collections. The ballast
	// spaces them out. A low memory limit would too, but a run whose live heap approaches it collects without pause.
	ballast := make([]byte, (32+16*runtime.GOMAXPROCS(0))<<20)
	debug.SetGCPercent(300)
	if machineBytes, err := devcluster.GetMachineMemoryBytes(); err == nil {
		debug.SetMemoryLimit(int64(machineBytes / 3)) // the live heap of 14 parallel tests reaches 7 GiB
	}
	corelease.LowerPriority()
	m.Run()
	runtime.KeepAlive(ballast)
}

// runningSeeds is a semaphore that bounds the memory of parallel tests, each of which has a worker per core.
var runningSeeds = make(chan struct{}, runtime.GOMAXPROCS(0))

// runSeeds calls run for count seeds in parallel, reports the failures and sums the counters.
func runSeeds(t *testing.T, count uint64, run func(seed uint64, trace io.Writer) Result) map[string]uint64 {
	t.Helper()
	var trace io.Writer
	if *printsTrace {
		trace, count = os.Stdout, 1
	}
	var (
		mutex        sync.Mutex
		counters     = map[string]uint64{}
		failureCount int
		startedCount atomic.Uint64
		workers      sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < count; index = startedCount.Add(1) - 1 {
				result := func() Result {
					runningSeeds <- struct{}{}
					defer func() { <-runningSeeds }() // run may end the goroutine with t.Fatal
					return run(*firstSeed+index, trace)
				}()
				mutex.Lock()
				for name, value := range result.Counters {
					counters[name] += value
				}
				if result.Err != nil {
					t.Errorf("seed %d: %v", *firstSeed+index, result.Err)
					if failureCount++; failureCount >= *maxFailures {
						startedCount.Store(count)
					}
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return counters
}

// rarePaths are counters that a set of seeds must raise, or else it proves nothing about their code.
var rarePaths = []string{
	"parallel_flushes", "sim_wide_reads", "sim_stalled_attempts", "sim_progress_probes", "sim_reused_counters",
	"seals", "revokes", "probe_aborts", "expired_answers", "expiry_aborts", "recoveries", "resolves",
	"records_forgotten", "records_retained", "records_expired",
	"cold_restarts", "inherited_votes", "handovers", "log_truncations", "configuration_changes", "replicas_retired",
	"delta_votes", "delta_base_loads",
	"checkpoints_sent", "checkpoints_installed", "storage_reads", "replicas_repaired", "transfers_abandoned",
	"lock_waits", "intent_waits", "sim_batches", "lock_grants", "lock_redirects", "lock_restarts", "expired_locks", "dependent_votes", "dependent_aborts", "commits_prepared_at_home", "overload_refusals", "commits_forwarded",
	"view_copies", "view_refreshes", "view_refresh_failures", "view_locks", "view_leases",
	"speculative_reads", "sim_overwritten_reads", "sim_relayed_watch_pushes", "watch_frames", "watch_reloads", "live_query_skipped_cuts", "live_query_rewound_pages", "sim_watches_without_index",
	"index_entry_refusals", "catalog_refusals", "sim_index_audits", "sim_indexes_ready", "sim_indexes_failed", "sim_schemas_valid", "sim_schemas_invalid",
	"feed_transactions", "expired_feed_leases", "copied_change_bytes", "sim_expired_cursors", "sim_expiries_for_age", "sim_expiries_for_size", "sim_batch_members_in_feed", "sim_overlapping_leases",
	"sim_partition_leases", "sim_selected_transactions", "sim_previous_values",
	"background_requests", "spread_commits", "sim_direct_calls", "sim_detours",
	"calls_forwarded", "calls_refused", "sim_call_batches",
	"sim_servers_joined", "sim_servers_removed", "sim_servers_forgotten", "sim_forgets_refused", "sim_forgets_deferred",
	"sim_disks_replaced", "sim_disk_error_stops", "sim_clone_stops", "sim_corruptions_detected",
	"sim_interrupted_recoveries", "sim_pending_errors", "sim_outcomes_expired", "sim_snapshots", "sim_snapshots_interrupted",
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	counters := runSeeds(t, *seedCount, Run)
	report := ""
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		report += fmt.Sprintf("\n%-32s %d", name, counters[name])
	}
	if t.Failed() || *printsTrace {
		return
	}
	t.Log(report)
	if *seedCount < defaultSeedCount {
		return
	}
	for _, name := range slices.Concat(rarePaths, mixedload.ListCounters()) {
		if counters[name] == 0 {
			t.Errorf("counter %s is zero after %d seeds", name, *seedCount)
		}
	}
}

// The checker of these workloads sees only what clients sent and got back, so it is independent of the model's.
func TestInvariantWorkloadsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, *seedCount, func(seed uint64, trace io.Writer) Result {
		s := newSimulation(seed, trace)
		return s.runScript(func() { s.runFor(s.config.faultPhase) })
	})
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	runSeeds(t, max(*seedCount/10, 1), func(seed uint64, trace io.Writer) Result {
		first, second := Run(seed, trace), Run(seed, trace)
		if first.Digest != second.Digest || !maps.Equal(first.Counters, second.Counters) {
			return Result{Err: fmt.Errorf("two runs differ: digests %x and %x", first.Digest, second.Digest)}
		}
		return Result{}
	})
}
