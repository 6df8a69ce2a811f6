package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/health"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/server/callworker"
	"github.com/dalmoor-freight/qgraph/internal/storage/wal"
)

// process is one incarnation of a server. It implements node.Environment.
type process struct {
	simulation  *simulation
	server      *server
	disk        *disk
	node        *node.Node
	log         *wal.Log
	incarnation uint64
	isDead      bool

	worker       *callworker.Worker // nil until the first function call
	workerClient *client

	clockBase, clockBaseTime time.Duration // the clock's value at a simulated time
	clockRate                float64

	pausedUntil        time.Duration
	busyUntil          time.Duration    // see cpuModel
	loopTimes          health.LoopTimes // since the last tick: pauses are stolen time, and waits for busyUntil are work
	tickedAt           time.Duration
	storeStalledUntil  time.Duration // the write-ahead log keeps working
	pausedInputs       []input
	isFlushPending     bool
	isFetchingMetadata bool
	isTickDue          bool   // and waits for busyUntil
	flush              func() // built once

	isReplaying bool
	replayWork  []asyncWork

	unwritten        []*wire.LogBatch
	syncing          []*wire.LogBatch // not nil while a sync is in progress
	appendedSequence uint64
	syncedSequence   uint64

	connections   []*connection // by client ID - 1; nil once the session is closed
	proposals     []proposals   // by shard
	executorCount int
	parallelTasks []func() // of the executors, not yet run
	isClone       bool     // another process has run as this server at the same time
}

// input is a call of the node. Inputs of one source keep their order.
type input struct {
	source int
	run    func()
}

// The sources of input other than peers, whose source is their server ID.
const (
	localSource = -iota
	clientSource
)

// openProcess recovers the state on d.
func (s *simulation) openProcess(owner *server, d *disk) (*process, error) {
	p := &process{simulation: s, server: owner, disk: d, incarnation: s.random.Uint64() | 1, clockRate: 1}
	p.clockBase, p.clockBaseTime = s.random.drawDuration(time.Millisecond, 1000*time.Hour), s.now
	p.proposals = make([]proposals, s.config.shardCount)
	p.flush = func() {
		p.isFlushPending = false
		if p.isDead || p.isPaused() {
			return
		}
		p.node.SetTime(p.readClock())
		if p.isTickDue {
			p.isTickDue = false
			p.loopTimes.Work = s.now - p.tickedAt
			p.tickNode()
		}
		if p.node.Flush() {
			p.scheduleFlush()
		}
		s.checkChangeExpiry(p)
		p.fetchMetadata()
	}
	var err error
	config := node.Config{Server: owner.id, Incarnation: p.incarnation, Layout: d.layout, Store: d.store, Limits: s.config.limits}
	config.ExecutorCount, config.Limits.MinParallelInputs = 1+int(p.incarnation>>8%3), 1+int(p.incarnation>>16%4)
	p.executorCount = config.ExecutorCount
	if capacity := s.config.changeCapacityBytes; capacity > 0 {
		config.IsDiskNearlyFull = func() bool { return countChangeBytes(d.store, 0, math.MaxUint64) > capacity }
	}
	if p.node, err = node.New(config, p); err != nil {
		return nil, err
	}
	options := wal.Options{FS: d.files, Directory: "wal", SegmentBytes: s.config.segmentBytes}
	options.HandleDurableReplay = func() error { return p.node.LimitReplayMemory(p.runReplayWork) }
	p.isReplaying = true
	if p.log, err = wal.Open(options, p.node.GetLogSequence(), p.node.Replay); err == nil {
		err = errors.Join(p.node.DrainReplay(p.runReplayWork), p.node.FinishReplay())
	}
	p.isReplaying = false
	if err != nil {
		p.isDead = true
		return nil, err
	}
	p.appendedSequence, p.syncedSequence = p.log.GetLastSequence(), p.log.GetLastSequence()
	return p, nil
}

func (p *process) start() {
	p.node.SetCallRunner(p.startCall)
	p.node.SetMetadataCache(metadataCache{p.disk})
	p.node.Start(p.readClock())
	p.scheduleFlush()
	var tick func()
	tickNode := p.tickNode
	tick = func() {
		if p.isDead {
			return
		}
		if p.isTickDue = p.simulation.now < p.busyUntil; p.isTickDue {
			p.scheduleFlush()
		} else if !p.isPaused() && p.readClock() >= p.node.GetEarliestTickTime() {
			p.handleInput(localSource, tickNode)
		}
		p.simulation.runAfter(node.TickInterval, tick)
	}
	p.simulation.runAfter(p.simulation.random.drawAround(node.TickInterval), tick)
}

func (p *process) tickNode() {
	p.node.SetLoopTimes(p.loopTimes)
	p.loopTimes, p.tickedAt = health.LoopTimes{}, p.simulation.now
	p.node.Tick()
}

func (p *process) String() string { return fmt.Sprintf("s%d/%04x", p.server.id, p.incarnation>>48) }

func (p *process) readClock() time.Duration {
	return p.clockBase + time.Duration(float64(p.simulation.now-p.clockBaseTime)*p.clockRate)
}

func (p *process) adjustClock(jump time.Duration, rate float64) {
	p.clockBase, p.clockBaseTime, p.clockRate = p.readClock()+jump, p.simulation.now, rate
}

// getStatus counts as an input, because it makes the node look for missing routes.
func (p *process) getStatus() *wire.NodeStatus {
	p.handleInput(localSource, func() {})
	return p.node.GetStatus()
}

func (p *process) isPaused() bool { return p.pausedUntil != 0 }

// handleInput calls the node, now or when the process resumes.
func (p *process) handleInput(source int, run func()) {
	switch {
	case p.isDead:
	case p.isPaused():
		p.pausedInputs = append(p.pausedInputs, input{source, run})
	default:
		p.node.SetTime(p.readClock())
		run()
		p.scheduleFlush()
	}
}

func (p *process) scheduleFlush() {
	if !p.isFlushPending {
		p.isFlushPending = true
		s := p.simulation
		s.runAt(max(s.now+s.random.drawAround(s.config.flushDelay), p.busyUntil), p.flush)
	}
}

func (p *process) pause(duration time.Duration) {
	s := p.simulation
	s.tracef("%v pauses for %v", p, duration)
	p.loopTimes.Stolen += max(s.now+duration-max(p.pausedUntil, s.now), 0)
	p.pausedUntil = max(p.pausedUntil, s.now+duration)
	s.runAfter(duration, func() {
		if p.pausedUntil == s.now {
			p.resume()
		}
	})
}

// resume reads the sources in a random order, so that a request can precede the news that a leader
// was deposed.
func (p *process) resume() {
	inputs, salt := p.pausedInputs, p.simulation.random.Uint64()|1
	p.pausedUntil, p.pausedInputs = 0, nil
	slices.SortStableFunc(inputs, func(a, b input) int { return cmp.Compare(uint64(a.source+2)*salt, uint64(b.source+2)*salt) })
	for i, next := range inputs {
		p.handleInput(next.source, next.run)
		if !p.isDead && (i+1 == len(inputs) || inputs[i+1].source != next.source) {
			p.flush()
		}
	}
	p.scheduleFlush()
}

// SendToServer implements node.Environment.
func (p *process) SendToServer(server uint32, batch *wire.PeerBatch) {
	p.chargeCPU(batch)
	p.simulation.sendPeerBatch(p, server, batch)
}

// SendToClient implements node.Environment.
func (p *process) SendToClient(client uint32, batch *wire.ResponseBatch) {
	if c := p.connections[client-1]; c != nil && !p.isDead {
		batch.IsUnhealthySessionServer = c.client.ownProcess == nil && p.node.IsUnhealthySessionServer()
		c.sendResponses(batch)
	}
}

// GetClientQueueBytes implements node.Environment. The simulated connections have no queue.
func (*process) GetClientQueueBytes(uint32) int { return 0 }

// AppendLog implements node.Environment.
func (p *process) AppendLog(batch *wire.LogBatch) {
	for _, encoded := range batch.Accepts {
		accept := &wire.Accept{}
		p.simulation.decodeMessage(slices.Clone(encoded), accept)
		p.simulation.logs[accept.Shard].addEntries(accept, p.simulation.takeLockPoint)
	}
	p.unwritten, p.appendedSequence = append(p.unwritten, batch), batch.Sequence
	p.startSync()
}

func (p *process) startSync() {
	if p.isDead || p.syncing != nil || len(p.unwritten) == 0 {
		return
	}
	p.syncing, p.unwritten = p.unwritten, nil
	p.runOnDisk(func() {
		if err := p.writeBatches(); err != nil {
			p.Stop(err)
			return
		}
		sequence := p.log.GetLastSequence()
		p.syncedSequence = sequence
		p.handleInput(localSource, func() { p.node.HandleLogSynced(sequence) })
		if p.startSync(); p.syncing == nil && !p.isDead && p.simulation.random.drawBool(0.1) {
			p.stopOnError(p.log.MarkSynced())
		}
	})
}

func (p *process) writeBatches() error {
	batches := p.syncing
	p.syncing = nil
	for _, batch := range batches {
		if err := p.log.Append(batch); err != nil {
			return err
		}
	}
	return p.log.Sync()
}

// runOnDisk runs operation after the disk's latency and any stall, unless the process dies first.
func (p *process) runOnDisk(operation func()) {
	s := p.simulation
	latency := s.random.drawAround(s.config.diskLatency + p.server.extraDiskLatency)
	if s.isInjectingFaults && s.random.drawBool(0.02) {
		latency *= 20
	}
	s.runAt(max(s.now, p.server.diskStalledUntil)+latency, func() {
		if !p.isDead {
			operation()
		}
	})
}

// TruncateLog implements node.Environment.
func (p *process) TruncateLog(sequence uint64) {
	p.runOnDisk(func() {
		p.stopOnError(errors.Join(p.log.Truncate(sequence), p.log.GetSpares().Maintain(context.Background())))
	})
}

// RunAsync implements node.Environment. Calls overtake each other, both to work and to done.
func (p *process) RunAsync(work func() error, done func()) {
	if p.isReplaying {
		p.replayWork = append(p.replayWork, asyncWork{work, done})
		return
	}
	if p.storeStalledUntil > p.simulation.now {
		p.simulation.runAt(p.storeStalledUntil, func() { p.RunAsync(work, done) })
		return
	}
	p.runOnDisk(func() {
		p.stopOnError(work())
		p.runOnDisk(func() { p.handleInput(localSource, done) })
	})
}

// asyncWork is the arguments of RunAsync.
type asyncWork struct {
	work func() error
	done func()
}

// runReplayWork is a node.AsyncWorkRunner. It takes no simulated time.
func (p *process) runReplayWork(afterCompletion func()) error {
	for len(p.replayWork) > 0 {
		next := p.replayWork[0]
		p.replayWork = p.replayWork[1:]
		if err := next.work(); err != nil {
			return err
		}
		next.done()
		afterCompletion()
	}
	return nil
}

// SaveLayout implements node.Environment.
func (p *process) SaveLayout(layout *wire.Layout) {
	if !p.isDead {
		p.disk.layout = layout
		p.simulation.observeLayout(p, layout)
	}
}

func (p *process) stopOnError(err error) {
	if err != nil {
		p.Stop(err)
	}
}

// Stop implements node.Environment. Only a disk error, a clone or being forgotten is a reason to stop.
func (p *process) Stop(cause error) {
	if p.isDead {
		return
	}
	s := p.simulation
	s.tracef("%v stops: %v", p, cause)
	switch {
	case errors.Is(cause, errInjected):
		s.counters["sim_disk_error_stops"]++
	case p.isClone:
		s.counters["sim_clone_stops"]++
	case s.layout.IsRemoved(p.server.id):
	default:
		s.failf("%v stopped without an injected fault: %v", p, cause)
	}
	s.killProcess(p, s.random.drawBool(0.5), s.drawFaultDuration())
}
