package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// usage is the resources of one server's process.
type usage struct{ residentMiB, socketCount int64 }

func (f *fixture) measureUsage() map[int]usage {
	usages := map[int]usage{}
	for _, server := range f.local.GetServers() {
		process, err := procfs.NewProc(server.PID)
		if err != nil {
			continue // killed
		}
		stat, statErr := process.Stat()
		targets, targetsErr := process.FileDescriptorTargets()
		if statErr == nil && targetsErr == nil {
			usages[server.PID] = usage{int64(stat.ResidentMemory() >> 20), int64(strings.Count(strings.Join(targets, " "), "socket:"))}
		}
	}
	return usages
}

// watchUsage returns a function that checks the largest growth of any running server since this call.
func (f *fixture) watchUsage() (check func()) {
	baseline := f.measureUsage()
	var controllerSocketCount int64 // the controller has connections to all servers
	for _, initial := range baseline {
		controllerSocketCount = max(controllerSocketCount, initial.socketCount)
	}
	var growth usage
	var memoryTrend []int64
	ctx, cancel := context.WithCancel(f.Context())
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for sampleCount := 1; sleep(ctx, 200*time.Millisecond); sampleCount++ {
			if sampleCount%150 == 25 {
				memoryTrend = append(memoryTrend, growth.residentMiB)
			}
			usages := f.measureUsage()
			maps.DeleteFunc(usages, func(pid int, _ usage) bool { _, found := baseline[pid]; return !found })
			// The controller moves with the leadership of shard 0. So the server with the most sockets is compared
			// with the controller of the baseline, and each other one with itself.
			controllerPID := 0
			for pid, current := range usages {
				if current.socketCount > usages[controllerPID].socketCount {
					controllerPID = pid
				}
			}
			for pid, current := range usages {
				initial := baseline[pid]
				if pid == controllerPID {
					initial.socketCount = controllerSocketCount
				}
				growth.residentMiB = max(growth.residentMiB, current.residentMiB-initial.residentMiB)
				growth.socketCount = max(growth.socketCount, current.socketCount-initial.socketCount)
			}
		}
	})
	return func() {
		cancel()
		sampler.Wait()
		// Each client may move to the server, and each peer may dial it while an old connection closes.
		limit := usage{256, int64(len(f.clients) + 2*len(f.layout.Servers))}
		f.Logf("largest growth of a server: %+v (limit %+v); in MiB after 5 s and then every 30 s: %v", growth, limit, memoryTrend)
		if growth.residentMiB > limit.residentMiB || growth.socketCount > limit.socketCount {
			f.Error("a server's memory or connections grew beyond the limit")
		}
	}
}

// burst is a set of simultaneous transactions. Each creates two objects of its own.
type burst struct {
	keys      [][]string
	committed []bool
	group     sync.WaitGroup

	inFlightCount, refusedCount, pendingCount atomic.Int64
}

// runWithFewAndManyClients covers both places where a burst can wait. Few clients queue most of it
// themselves. With many, all of it reaches the servers.
func runWithFewAndManyClients(t *testing.T, test func(t *testing.T, clientCount int)) {
	t.Run("few_clients", func(t *testing.T) { test(t, chooseSize(4, 20)) })
	t.Run("many_clients", func(t *testing.T) { test(t, chooseSize(40, 400)) })
}

// startBurst returns once all transactions have started. Half of them time out after a second, and
// are then resolved by another client; the others wait for their outcome.
func (f *fixture) startBurst(count int, firstPrefixes, secondPrefixes []string) *burst {
	b := &burst{keys: make([][]string, count), committed: make([]bool, count)}
	random := rand.New(rand.NewPCG(1, 0))
	var started sync.WaitGroup
	started.Add(count)
	for index := range count {
		name := "burst/" + strconv.Itoa(index)
		b.keys[index] = []string{drawElement(random, firstPrefixes) + name + "a", drawElement(random, secondPrefixes) + name + "b"}
		b.group.Go(func() {
			b.inFlightCount.Add(1)
			defer b.inFlightCount.Add(-1)
			started.Done()
			b.committed[index] = f.runBurstTransaction(b, index)
		})
	}
	started.Wait()
	f.Cleanup(b.group.Wait)
	return b
}

func (f *fixture) runBurstTransaction(b *burst, index int) (committed bool) {
	ctx, cancel := context.WithTimeout(f.Context(), []time.Duration{time.Second, time.Hour}[index/len(f.clients)%2])
	defer cancel()
	err := f.clients[index%len(f.clients)].Update(ctx, func(tx *qgraph.Tx) error {
		return errors.Join(tx.Put(b.keys[index][0], make([]byte, 200)), tx.Put(b.keys[index][1], make([]byte, 200)))
	})
	pending, isPending := errors.AsType[*qgraph.PendingError](err)
	if !isPending {
		if _, isExpected := classifyError(err); !isExpected {
			f.Errorf("transaction %d: %v", index, err)
		} else if err != nil {
			b.refusedCount.Add(1)
		}
		return err == nil
	}
	b.pendingCount.Add(1)
	committed, firstErr := f.clients[(index+1)%len(f.clients)].Resolve(f.Context(), pending.Attempt)
	repeated, secondErr := f.clients[(index+2)%len(f.clients)].Resolve(f.Context(), pending.Attempt)
	if err := errors.Join(firstErr, secondErr); err != nil || repeated != committed {
		f.Errorf("attempt %v was resolved as %t and %t, with the error %v", pending.Attempt, committed, repeated, err)
	}
	return committed
}

// checkOutcomes expects the objects of exactly the committed transactions to exist.
func (f *fixture) checkOutcomes(b *burst) {
	ctx := f.newTimeoutContext()
	f.check(retryUntilSuccess(ctx, func() error {
		if count := b.inFlightCount.Load(); count > 0 {
			return fmt.Errorf("%d transactions have no outcome", count)
		}
		return nil
	}))
	committedCount := 0
	const batchSize = 500
	for start := 0; start < len(b.keys); start += batchSize {
		var keys []string
		for _, pair := range b.keys[start:min(start+batchSize, len(b.keys))] {
			keys = append(keys, pair...)
		}
		var objects []qgraph.Object
		f.check(f.clients[0].View(ctx, func(tx *qgraph.Tx) (err error) {
			objects, err = tx.GetMany(keys...)
			return err
		}))
		for offset, object := range objects {
			if committed := b.committed[start+offset/2]; object.Exists != committed {
				f.Errorf("the outcome was committed = %t, but the existence of %s is %t", committed, object.Key, object.Exists)
			} else if committed && offset%2 == 0 {
				committedCount++
			}
		}
	}
	f.Logf("of %d transactions, %d committed, %d failed explicitly, and %d were resolved by other clients", len(b.keys), committedCount, b.refusedCount.Load(), b.pendingCount.Load())
}

func (f *fixture) newUniformStream(name string, rate float64, firstPrefixes, otherPrefixes []string) generator.Stream {
	return f.newStream(name, rate, func(random *rand.Rand) []string {
		return []string{drawKey(random, firstPrefixes), drawKey(random, otherPrefixes), drawKey(random, otherPrefixes)}
	})
}

// checkRecovery compares the three seconds that start two seconds after the overload with those before it.
func (f *fixture) checkRecovery(series *generator.Series, overloadStart, overloadEnd int) {
	before, after := series.SummarizeRange(1, overloadStart), series.SummarizeRange(overloadEnd+2, overloadEnd+5)
	during := series.SummarizeRange(overloadStart, overloadEnd)
	f.Logf("background load: %.0f/s before, %.0f/s during; p99 %v ms before; errors %v", before.PerSecond, during.PerSecond, before.P99, series.Errors)
	checkTarget(f.T, "p99 in ms, from 2 s after the overload", after.P99, 2*before.WorstSecondP99)
}

func TestOverloadServerDiesWithManyTransactionsInFlight(t *testing.T) {
	runWithFewAndManyClients(t, killServerDuringBurst)
}

func killServerDuringBurst(t *testing.T, clientCount int) {
	f := newFixture(t, 7, clientCount)
	load := f.startStreams(f.newUniformStream("background", chooseSize(50.0, 2000), f.prefixes, f.prefixes))
	start := load.waitSeconds(chooseSize(1, 8))
	checkUsage := f.watchUsage()
	f.check(f.local.Pause(0)) // transactions that need the server accumulate
	// Over half of the burst can commit while the rest is being started.
	b := f.startBurst(chooseSize(2000, 60_000), f.prefixes, f.prefixes)
	inFlightCount := b.inFlightCount.Load()
	f.check(f.local.Kill(0))
	killedAt := time.Now()
	checkTarget(t, "transactions in flight below 20,000", float64(20_000-inFlightCount), 0)
	b.group.Wait()
	t.Logf("%d transactions were in flight at the kill; the last ended %v later", inFlightCount, time.Since(killedAt))
	end := load.waitSeconds(0)
	load.waitSeconds(chooseSize(0, 5))
	checkUsage()
	f.checkRecovery(load.stop()["background"], start, end)
	f.checkOutcomes(b)
}

func TestOverloadShardLosesItsMajorityWithManyTransactionsInFlight(t *testing.T) {
	runWithFewAndManyClients(t, killMajorityDuringBurst)
}

func killMajorityDuringBurst(t *testing.T, clientCount int) {
	f := newFixture(t, chooseSize(8, 10), clientCount)
	servers := f.layout.Shards[1].Servers[2:] // the leader survives, and holds votes that it cannot choose
	healthy, lost := f.splitShards(servers)
	rate := chooseSize(50.0, 1000)
	load := f.startStreams(f.newUniformStream("healthy", rate, healthy, healthy), f.newUniformStream("lost", rate, lost, healthy))
	start := load.waitSeconds(chooseSize(1, 8))
	checkUsage := f.watchUsage()
	f.apply(f.local.Pause, servers)
	// An attempt with a healthy participant is revoked there. One with only lost shards stays pending.
	b := f.startBurst(chooseSize(2000, 20_000), lost, slices.Concat(lost, healthy[:min(len(lost), len(healthy))/2]))
	inFlightCount := b.inFlightCount.Load()
	f.apply(f.local.Kill, servers)
	end := load.waitSeconds(chooseSize(5, int(longDuration.Seconds())))
	report, err := f.local.GetStatus(f.Context())
	f.check(err)
	t.Logf("%d of %d shards lost; %d transactions in flight at the kill, %d at the end of the outage, with %d objects locked",
		len(lost), len(f.prefixes), inFlightCount, b.inFlightCount.Load(), report.Pending.LockedObjectCount)
	checkUsage()
	f.apply(f.local.Restart, servers)
	f.check(f.local.WaitUntilReady(f.newTimeoutContext()))
	recovered := load.waitSeconds(0)
	load.waitSeconds(chooseSize(0, 5))
	series := load.stop()

	refused, served := series["lost"].SummarizeRange(start+3, end-1), series["healthy"].SummarizeRange(start, end)
	t.Logf("new work on lost shards: %v; p99 of healthy shards from 3 s into the outage: %v ms", series["lost"].Errors, series["healthy"].SummarizeRange(start+3, end).P99)
	checkTarget(t, "p99 of a refusal in ms, from 3 s into the outage", refused.ErrorP99, 10)
	checkTarget(t, "percentage of healthy transactions that failed", 100*float64(served.Misses)/float64(served.Misses+served.Completed), 20)
	if refused.Misses == 0 || served.Completed == 0 {
		t.Errorf("during the outage, %d transactions were refused and %d committed; expected some of each", refused.Misses, served.Completed)
	}
	f.checkRecovery(series["healthy"], start, recovered)
	f.checkOutcomes(b)
}

// timeCalls also records each operation of stream in probe, from its actual start.
func timeCalls(stream generator.Stream, probe *generator.Probe) generator.Stream {
	execute := stream.Execute
	stream.Execute = func(ctx context.Context, request generator.Request) generator.Outcome {
		start := time.Now()
		outcome := execute(ctx, request)
		probe.Record(start, time.Now(), outcome)
		return outcome
	}
	return stream
}

// reserveHeap spares this process page faults and collections until the test ends. Each would delay
// the generator by tens of milliseconds.
func reserveHeap(t *testing.T) {
	const heapBytes = 3 << 30
	gcPercent, memoryLimit := debug.SetGCPercent(-1), debug.SetMemoryLimit(2*heapBytes)
	t.Cleanup(func() {
		debug.SetGCPercent(gcPercent)
		debug.SetMemoryLimit(memoryLimit)
	})
	runtime.KeepAlive(bytes.Repeat([]byte{1}, heapBytes))
	runtime.GC()
}

// reserveServerCores returns a quarter of the cores, and confines this process to the others until
// the test ends. A generator that is short of CPU falls behind, and its lag counts as latency.
func reserveServerCores(t *testing.T) (list string) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil || allowed.Count() < 4 {
		t.Fatalf("found %d cores, expected at least 4 (error: %v)", allowed.Count(), err)
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	confineProcess := func(cores []string) {
		if output, err := exec.Command("taskset", "-apc", strings.Join(cores, ","), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
			t.Errorf("taskset: %v\n%s", err, output)
		}
		runtime.SetDefaultGOMAXPROCS()
	}
	confineProcess(cores[len(cores)/4:])
	t.Cleanup(func() { confineProcess(cores) })
	return strings.Join(cores[:len(cores)/4], ",")
}

func TestOverloadAtThreeTimesCapacityKeepsGoodput(t *testing.T) {
	if !*isLong {
		t.Skip("measures speed; run with -long")
	}
	f := newFixtureOfConfig(t, devcluster.Config{ServerCount: 5, CPUCount: 1, CPUList: reserveServerCores(t)}, 20)
	closedLoop := f.newUniformStream("load", 0, f.prefixes, f.prefixes)
	closedLoop.Concurrency = 1000
	load := f.startStreams(closedLoop)
	end := load.waitSeconds(8)
	capacity := load.stop()["load"].SummarizeRange(3, end).PerSecond

	reserveHeap(t)
	background := f.startStreams(f.newUniformStream("background", capacity/10, f.prefixes, f.prefixes))
	start := background.waitSeconds(4)
	checkUsage := f.watchUsage()
	calls := generator.NewRecorder(generator.Schedule{Start: time.Now(), Duration: 10 * time.Second})
	probe := calls.NewProbe("calls")
	var streams []generator.Stream // one goroutine cannot issue the whole rate on time
	for index := range 8 {
		streams = append(streams, timeCalls(f.newUniformStream(strconv.Itoa(index), 2.9*capacity/8, f.prefixes, f.prefixes), probe))
	}
	load = f.startStreams(streams...)
	duration := load.waitSeconds(10)
	overload := &generator.Series{}
	for _, series := range load.stop() {
		overload.Merge(series)
	}
	end = start + duration
	background.waitSeconds(5)
	checkUsage()
	series := background.stop()["background"]
	goodput := overload.SummarizeRange(0, duration).PerSecond + series.SummarizeRange(start, end).PerSecond
	t.Logf("capacity %.0f/s, goodput %.0f/s; errors %v", capacity, goodput, overload.Errors)
	checkTarget(t, "percentage of capacity lost", 100*(1-goodput/capacity), 20)
	checkTarget(t, "p99 of a refusal in ms", overload.ErrorP99, 10)
	t.Logf("in the second half: %v ms; without the generator's lag: %v ms", overload.SummarizeRange(duration/2, duration).ErrorP99, calls.Finish()["calls"].ErrorP99)
	f.checkRecovery(series, start, end)
}

func TestEveryClientReconnectsAtOnce(t *testing.T) {
	f := newFixture(t, 5, chooseSize(200, 5000))
	servers := f.layout.Shards[0].Servers
	checkAll := func() {
		ctx := f.newTimeoutContext()
		var group sync.WaitGroup
		for index, client := range f.clients {
			group.Go(func() {
				if err := retryUntilSuccess(ctx, func() error {
					return client.Update(ctx, func(tx *qgraph.Tx) error { return incrementAll(tx, "client/"+strconv.Itoa(index)) })
				}); err != nil {
					t.Errorf("client %d: %v", index, err)
				}
			})
		}
		group.Wait()
	}
	checkAll()
	f.apply(f.local.Kill, servers)
	f.apply(f.local.Restart, servers)
	start := time.Now()
	checkAll()
	checkTarget(t, fmt.Sprintf("time until all %d clients had committed after a restart of every server", len(f.clients)), time.Since(start), 10*time.Second)
	var socketCount int64
	for _, current := range f.measureUsage() {
		socketCount += current.socketCount
	}
	if limit := int64(2*len(f.clients) + 100); socketCount > limit {
		t.Errorf("the servers have %d sockets, expected at most %d", socketCount, limit)
	}
}

// The latency limits one depot to about 50 commits per second, so the test needs little CPU.
func TestOverloadOfOneHotDepotKeepsGoodput(t *testing.T) {
	t.Parallel()
	f := newFixtureOfConfig(t, devcluster.Config{ServerCount: 5, Conditions: transport.Conditions{Latency: 4 * time.Millisecond}}, 4)
	newStream := func(rate float64) generator.Stream {
		return f.newStream("depot", rate, func(random *rand.Rand) []string { return []string{drawKey(random, f.prefixes), "depot"} })
	}
	f.timeout = chooseSize(time.Second, 5*time.Second)
	closedLoop := newStream(0)
	closedLoop.Concurrency = 16
	load := f.startStreams(closedLoop)
	end := load.waitSeconds(chooseSize(2, 5))
	capacity := load.stop()["depot"].SummarizeRange(1, end).PerSecond

	load = f.startStreams(newStream(3*capacity + 1))
	end = load.waitSeconds(chooseSize(4, 20))
	overload := load.stop()["depot"]
	goodput := overload.SummarizeRange(end/2, end).PerSecond
	t.Logf("capacity %.0f/s, goodput %.0f/s; errors %v", capacity, goodput, overload.Errors)
	checkTarget(t, "percentage of capacity lost", 100*(1-goodput/capacity), 20)
	if goodput == 0 {
		t.Error("nothing commits during the overload")
	}
}

// outcomeCounts counts the transactions that have started in one period.
type outcomeCounts struct{ committed, refused, slowlyRefused atomic.Int64 }

// startWorkers runs a closed loop until the test ends. It counts each transaction in the period that was current at
// its start. The workers share no mutex and no context, which would dominate the latency of a refusal.
func (f *fixture) startWorkers(count int, period *atomic.Pointer[outcomeCounts]) {
	var workers sync.WaitGroup
	var isStopped atomic.Bool
	for index := range count {
		workers.Go(func() {
			random, client := rand.New(rand.NewPCG(1, uint64(index))), f.clients[index%len(f.clients)]
			for !isStopped.Load() {
				keys := []string{drawKey(random, f.prefixes), drawKey(random, f.prefixes), drawKey(random, f.prefixes)}
				increment := func(tx *qgraph.Tx) error { return incrementAll(tx, keys...) }
				ctx, cancel := context.WithTimeout(context.Background(), f.timeout)
				counts, start := period.Load(), time.Now()
				err := client.Update(ctx, increment)
				latency := time.Since(start)
				if cancel(); err == nil {
					counts.committed.Add(1)
					continue
				}
				if counts.refused.Add(1); latency > 10*time.Millisecond {
					counts.slowlyRefused.Add(1)
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	f.Cleanup(func() {
		isStopped.Store(true)
		workers.Wait()
	})
}

// No shard has a majority, so every transaction fails, and its worker starts the next one a millisecond later.
func TestOverloadMajorityPausesUnderManyWorkers(t *testing.T) {
	f := newFixture(t, 5, 8)
	var period atomic.Pointer[outcomeCounts]
	runPeriod := func(duration time.Duration) *outcomeCounts {
		counts := new(outcomeCounts)
		period.Store(counts)
		time.Sleep(duration)
		period.Store(new(outcomeCounts))
		return counts
	}
	runPeriod(0)
	f.startWorkers(chooseSize(200, 20_000), &period)
	duration, paused := chooseSize(time.Second, 5*time.Second), []uint32{1, 2, 3}
	before := runPeriod(duration)
	checkUsage := f.watchUsage()
	f.apply(f.local.Pause, paused)
	runPeriod(2 * time.Second)
	during := runPeriod(2 * duration)
	checkUsage()
	f.apply(f.local.Resume, paused)
	runPeriod(2 * time.Second)
	after := runPeriod(duration)

	t.Logf("commits in %v: %d before the outage, and %d from 2 s after it; %d refusals during it",
		duration, before.committed.Load(), after.committed.Load(), during.refused.Load())
	checkTarget(t, "percentage of refusals that took over 10 ms, from 2 s into the outage",
		100*generator.Divide(float64(during.slowlyRefused.Load()), float64(during.refused.Load())), 1)
	checkTarget(t, "refusals from 2 s after the outage", after.refused.Load(), 0)
	f.check(retryUntilSuccess(f.newTimeoutContext(), func() error {
		return f.clients[0].Update(f.Context(), func(tx *qgraph.Tx) error { return incrementAll(tx, "last") })
	}))
}
