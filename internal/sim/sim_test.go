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
)

var (
	firstSeed   = flag.Uint64("seed", 1, "the first seed")
	seedCount   = flag.Uint64("seeds", 300, "the number of seeds that TestSeeds runs, on all cores")
	maxFailures = flag.Int("failures", 5, "stop after this many seeds have failed")
	printsTrace = flag.Bool("trace", false, "run only the first seed, and print every fault and message")
)

func TestMain(m *testing.M) {
	// The live heap is a few MiB, so the default pace would spend most of the time in collections.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(128+48*runtime.GOMAXPROCS(0)) << 20)
	os.Exit(m.Run())
}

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
				result := run(*firstSeed+index, trace)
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
	"parallel_flushes",
	"seals", "revokes", "probe_aborts", "expired_answers", "expiry_aborts", "recoveries", "resolves",
	"records_forgotten", "records_retained", "records_expired",
	"cold_restarts", "handovers", "log_truncations", "configuration_changes", "replicas_retired",
	"checkpoints_sent", "checkpoints_installed", "storage_reads",
	"lock_waits", "reservations", "expired_reservations", "dependent_votes", "dependent_aborts", "commits_prepared_at_home", "overload_refusals", "commits_forwarded",
	"speculative_reads", "watch_frames", "watch_reloads",
	"sim_disks_replaced", "sim_disk_error_stops", "sim_clone_stops", "sim_corruptions_detected",
	"sim_interrupted_recoveries", "sim_pending_errors", "sim_outcomes_expired", "sim_snapshots", "sim_snapshots_interrupted",
}

func TestSeeds(t *testing.T) {
	counters := runSeeds(t, *seedCount, Run)
	report := ""
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		report += fmt.Sprintf("\n%-32s %d", name, counters[name])
	}
	if t.Failed() || *printsTrace {
		return
	}
	t.Log(report)
	for _, name := range rarePaths {
		if counters[name] == 0 {
			t.Errorf("counter %s is zero after %d seeds", name, *seedCount)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	runSeeds(t, max(*seedCount/10, 1), func(seed uint64, trace io.Writer) Result {
		first, second := Run(seed, trace), Run(seed, trace)
		if first.Digest != second.Digest || !maps.Equal(first.Counters, second.Counters) {
			return Result{Err: fmt.Errorf("two runs differ: digests %x and %x", first.Digest, second.Digest)}
		}
		return Result{}
	})
}
