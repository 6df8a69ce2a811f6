// Package sim is the deterministic simulator. It runs the production protocol (package node),
// write-ahead log (package wal) and client (packages txn and connpool) on a simulated network, disk and clock, in
// one thread. A seed determines the cluster, its limits, the workload and the faults, so it replays
// one run exactly. See docs/testing.md.
package sim

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// livenessTimeout bounds each wait for progress after faults have stopped.
	livenessTimeout = 30 * time.Second
	pollInterval    = 50 * time.Millisecond
	// maxEventCount ends a run in which messages multiply.
	maxEventCount = 20_000_000
)

// Result is the outcome of one run.
type Result struct {
	// Err is nil if every check passed.
	Err error
	// Digest covers every message, so two runs with the same digest are the same run.
	Digest uint64
	// Counters sums the event counters of all processes, and has the simulator's own under "sim_".
	Counters map[string]uint64
}

// Run simulates the run that seed determines. It writes every fault and message to trace, unless
// that is nil.
func Run(seed uint64, trace io.Writer) Result {
	s := newSimulation(seed, trace)
	s.config.enableGenerator(newConfigRandom(seed, 3))
	s.config.drawFeed(newConfigRandom(seed, 17))
	return s.runScript(func() { s.runFor(s.config.faultPhase) })
}

type simulation struct {
	scheduler
	random     random
	config     config
	trace      io.Writer
	digest     *xxhash.Digest
	counters   map[string]uint64
	eventCount int
	// workloadSeed selects the objects and operations of the mixed workload.
	workloadSeed uint64
	// editPeerBatch, unless nil, changes each batch from sender when it arrives.
	editPeerBatch func(sender *server, batch *wire.PeerBatch)
	// observeResponses, unless nil, sees each batch that is sent to a client.
	observeResponses func(*wire.ResponseBatch)

	layout        *wire.Layout // the newest
	servers       []*server
	deadProcesses []*process
	cleanStops    []*cleanStop
	links         [][]link // by sender and receiver
	clients       []*client
	load

	administration *administration // nil unless controllers run

	isInjectingFaults bool
	noise             linkNoise
	triggers          []*trigger
	stalled           *stalledAttempt // nil unless that fault is armed or in progress

	logs           []logTree // by shard
	times          timeAudit
	lockPoints     lockPointClock
	maxClusterTime uint64
	err            error
}

// getFirstVariant returns the first of 2^32 consecutive seeds that draw the same cluster, workload and kinds of faults as
// seed, each with a schedule of its own. A change of the protocol changes a seed's schedule, but not these draws.
func getFirstVariant(seed uint64) uint64 {
	if seed>>32 == 0 {
		return seed << 32
	}
	return seed >> 32 << 32
}

// newConfigRandom returns a stream that all variants of seed share.
func newConfigRandom(seed, stream uint64) random { return newRandom(getFirstVariant(seed)>>32, stream) }

func newSimulation(seed uint64, trace io.Writer) *simulation {
	return &simulation{
		config: drawConfig(newConfigRandom(seed, 1)), workloadSeed: newConfigRandom(seed, 4).Uint64(), random: newRandom(seed, 2),
		trace: trace, digest: xxhash.New(), counters: map[string]uint64{},
	}
}

// errRunFailed unwinds a script once a check has failed.
var errRunFailed = errors.New("the run has failed")

// runScript starts the cluster and the load, runs script while faults are injected, and then checks
// that the cluster recovers and that the history is correct.
func (s *simulation) runScript(script func()) (result Result) {
	defer func() {
		if value := recover(); value != nil && s.err == nil {
			s.failf("panic: %v\n%s", value, debug.Stack())
		}
		s.stopTasks()
		result = Result{Err: s.err, Digest: s.digest.Sum64(), Counters: s.counters}
	}()
	s.tracef("%s", s.config.describe())
	s.startCluster()
	s.startLoad()
	s.startAdministration()
	s.isInjectingFaults = true
	s.injectFaults()
	script()
	backlogEnd := s.findBacklogEnd()
	s.stopFaults()
	s.finishAdministration()
	s.waitUntil("recovery", livenessTimeout, s.checkConvergence)
	s.checkProgress(backlogEnd)
	s.finishLoad()
	s.waitUntil("convergence", livenessTimeout, s.checkConvergence)
	s.waitUntil("the end of all work", livenessTimeout, s.checkIdle)
	finalLogs := s.auditFinalLogs()
	s.auditTimes()
	s.workload.checkHistory(finalLogs)
	s.checkReplicasAgree()
	s.checkMemoryIsReleased()
	s.sumCounters()
	s.checkBasesMatched()
	return result
}

func (s *simulation) startCluster() {
	s.extendLinks(max(maxServerCount, s.config.serverCount))
	for range s.config.shardCount {
		s.logs = append(s.logs, logTree{entries: map[logPosition]loggedEntry{}, chosenHashes: map[uint64]uint64{}})
	}
	s.createLayout()
	for _, v := range s.servers {
		p := s.startProcess(v, v.disk)
		s.runAfter(s.random.drawAround(s.config.networkLatency), func() { p.handleInput(localSource, p.node.Bootstrap) })
	}
	s.waitUntil("the first start", livenessTimeout, s.checkConvergence)
}

// failf records the first failure. The run ends after the current event.
func (s *simulation) failf(format string, arguments ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("at %v: %w", s.now, fmt.Errorf(format, arguments...))
		s.tracef("FAILED: %v", s.err)
	}
}

func (s *simulation) runFor(duration time.Duration) {
	for deadline := s.now + duration; s.err == nil && s.runNextEvent(deadline); {
		if s.eventCount++; s.eventCount > maxEventCount {
			s.failf("the run has more than %d events", maxEventCount)
		}
	}
	if s.err != nil {
		panic(errRunFailed)
	}
}

// waitUntil runs until check returns nil, and fails the run if that takes longer than timeout.
func (s *simulation) waitUntil(goal string, timeout time.Duration, check func() error) {
	deadline := s.now + timeout
	for err := check(); err != nil; err = check() {
		if s.now >= deadline {
			s.failf("liveness: %s takes more than %v: %w%s", goal, timeout, err, s.describeProcesses())
		}
		s.runFor(min(pollInterval, deadline-s.now))
	}
}

func (s *simulation) describeProcesses() string {
	var text strings.Builder
	fmt.Fprintf(&text, "\nlayout %v, forgotten %v", s.layout.Shards, s.layout.Forgotten)
	for p := range s.allProcesses {
		status := p.node.GetStatus()
		fmt.Fprintf(&text, "\n%v ready=%t degraded=%t suspects=%v pending=%v", p, status.Ready, status.Degraded, status.SuspectedServers, status.PendingAttempts)
		for _, r := range status.Replicas {
			fmt.Fprintf(&text, "\n  shard %d leader=%d serving=%t last=%d applied=%d voters=%s outgoing=%s", r.Shard, r.Leader, r.IsLeader,
				r.LastIndex, r.AppliedIndex, formatVoters(r.Configuration.Voters), formatVoters(r.Configuration.Outgoing))
		}
	}
	return text.String()
}

func formatVoters(voters []*wire.Voter) (names []string) {
	for _, voter := range voters {
		names = append(names, fmt.Sprintf("s%d/%04x", voter.Server, voter.Incarnation>>48))
	}
	return names
}

func (s *simulation) sumCounters() {
	addCounters := func(p *process) {
		for name, count := range p.node.GetStatus().Counters {
			s.counters[name] += count
		}
	}
	for _, p := range s.deadProcesses {
		addCounters(p)
	}
	for p := range s.allProcesses {
		addCounters(p)
	}
	s.counters["sim_outcomes_expired"] = uint64(len(s.expiredAttempts))
	s.counters["sim_events"], s.counters["sim_milliseconds"] = uint64(s.eventCount), uint64(s.now.Milliseconds())
}
