package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/server/conflictlog"
	"github.com/dalmoor-freight/qgraph/internal/storage/pebblestore"
	"github.com/dalmoor-freight/qgraph/internal/storage/wal"
)

// closeTimeout bounds the wait for goroutines that a failed or stalled disk may block.
const closeTimeout = 10 * time.Second

var (
	errStopping     = errors.New("the server is stopping")
	errStillRunning = errors.New("disk operations are still in progress")
)

// instance is one incarnation of the node (S11), and its node.Environment.
type instance struct {
	server *Server
	ctx    context.Context // ends, with the cause, when the instance has to stop
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup

	store     *pebblestore.Store
	logWriter *logWriter
	workers   *workerPool
	handoffs  handoffMonitor
	helpers   *helperPool
	calls     *callRunner
	announcer announcer
	mesh      *transport.Mesh

	poller       *transport.Poller
	io           ioLock
	peerEvents   *queue[event] // also completions and calls
	clientEvents *queue[event]

	layout                   atomic.Pointer[wire.Layout]
	layoutChanged            chan struct{}
	drained                  chan struct{} // closed when a drain has removed the server from the layout
	clusterTime              sharedClusterTime
	lastClientID             atomic.Uint32
	isDelivering             atomic.Bool // the event loop is reading sockets, and takes clientEvents next
	isUnhealthySessionServer atomic.Bool
	isDraining               atomic.Bool // a graceful stop has begun
	isRefusing               atomic.Bool // it has handed over leadership, and takes no new request

	// Only the event loop uses these.
	node           *node.Node
	parallelism    parallelismMonitor
	replayer       *replayer // nil once the write-ahead log is replayed
	startTime      time.Time
	sessions       map[uint32]*session
	conflicts      conflictlog.Log
	syncedSequence uint64
	pacer          pacer
	isDegraded     bool // because of lag
	healthLog
}

var _ node.Environment = (*instance)(nil)

func newInstance(ctx context.Context, server *Server) (*instance, error) {
	poller, err := transport.NewPoller()
	if err != nil {
		return nil, err
	}
	server.rightsFreshness.Invalidate() // the server takes no change of its rights until this instance runs
	i := &instance{server: server, poller: poller, layoutChanged: make(chan struct{}, 1), drained: make(chan struct{}), sessions: map[uint32]*session{}}
	i.ctx, i.cancel = context.WithCancelCause(ctx)
	i.peerEvents = newQueue[event](min(server.config.MemoryBytes/32, maxPeerQueueBytes), poller.Wake)
	i.clientEvents = newQueue[event](maxRequestQueueBytes, func() {
		if !i.isDelivering.Load() {
			poller.Wake()
		}
	})
	i.workers = &workerPool{tasks: &i.tasks, handoffs: &i.handoffs, limit: workerCount}
	i.helpers = newHelperPool(poller, &i.handoffs, i.pollForLoop, newTaskQueue(i), runtime.GOMAXPROCS(0))
	i.parallelism = parallelismMonitor{helperCount: len(i.helpers.helpers), readIdleTime: readIdleTime, takeHelperTimes: i.helpers.takeTimes}
	i.logWriter = newLogWriter(server.metrics, &i.handoffs, poller.Wake)
	return i, nil
}

// start recovers the node from the disk, and starts its goroutines.
func (i *instance) start() error {
	server, identity := i.server, i.server.directory.getIdentity()
	incarnation, beginning := max(1, rand.Uint64()), time.Now()
	i.layout.Store(identity.layout)
	i.mesh = transport.NewMesh(transport.MeshConfig{
		Server: identity.server, Incarnation: incarnation, Address: server.getPeerAddress(), Layout: identity.layout,
		IsAddressDeclared: server.declaresAddress(),
		SeedAddresses:     server.config.JoinAddresses,
		Options:           server.getPeerOptions(),
		Logger:            server.logger,
		Poller:            i.poller,
		HandlePolledBatch: i.receivePolledBatch,
		HandleBatch:       i.receivePeerBatch,
		HandleReset:       func(peer uint32) { i.peerEvents.pushBlocking(event{source: peer}, eventOverheadBytes) },

		HandlePolledProgress: i.receivePolledProgress,
	})
	if err := checkMembership(identity.layout, identity.server, identity.name); err != nil {
		return err
	}
	if err := i.recoverNode(identity, incarnation); err != nil {
		return err
	}
	isBootstrapDue, err := i.isBootstrapDue(identity.layout)
	if err != nil {
		return err
	}
	i.startTime = time.Now()
	i.calls = startCallRunner(i)
	i.node.Start(i.getMonotonicTime())
	i.node.SetWallTime(time.Now())
	if isBootstrapDue {
		i.node.Bootstrap()
	}
	i.clusterTime.Store(i.node.GetClusterTime())
	i.startTask(i.runEventLoop)
	for index := range i.helpers.helpers {
		i.tasks.Go(func() { i.helpers.serve(i.ctx, index) })
	}
	i.startTask(func() error { return i.logWriter.runJobs(i.ctx) })
	i.startTask(func() error { return i.logWriter.maintainSpares(i.ctx) })
	i.startTask(func() error { return i.saveLayouts(*identity) })
	i.startTask(func() error { return i.store.RunScrubber(i.ctx, i.waitForScrubTurn) })
	i.startTask(i.runErasures)
	i.startTask(i.removeBootstrapFile)
	server.logger.Info("started", "cluster", fmt.Sprintf("%016x", identity.layout.ClusterId), "server", identity.server,
		"incarnation", fmt.Sprintf("%016x", incarnation), "recovery_time", time.Since(beginning).Round(time.Millisecond))
	return nil
}

func (i *instance) recoverNode(identity *identity, incarnation uint64) (err error) {
	config := i.server.config
	if i.store, err = i.server.openStore(); err != nil {
		return err
	}
	limits := node.DefaultLimits(computeDataBytes(config.MemoryBytes))
	limits.CheckpointInterval = cmp.Or(config.CheckpointInterval, limits.CheckpointInterval)
	if i.server.config.DisablesPlacement {
		limits.MovesPerSecond = 0
	}
	i.node, err = node.New(node.Config{
		Server: identity.server, Incarnation: incarnation, Layout: identity.layout,
		Store: pooledStore{i.store, i.workers}, Limits: limits, ExecutorCount: i.helpers.countExecutors(),
		IsDiskNearlyFull: i.server.isDiskNearlyFull,
	}, i)
	if err != nil {
		return err
	}
	// The replay needs no checkpoint if it can hold all changes that the last process had, so the cache gets its full size before PaceGarbageCollector runs.
	i.node.ResizeCache(computeCacheLimit(config.MemoryBytes, 0, 2*limits.LogBytes))
	i.replayer = new(replayer)
	logOptions := i.server.getLogOptions()
	logOptions.HandleDurableReplay = func() error { return i.node.LimitReplayMemory(i.replayer.runAsyncWork) }
	if i.logWriter.log, err = wal.Open(logOptions, i.node.GetLogSequence(), i.node.Replay); err != nil {
		return err
	}
	if err := i.node.DrainReplay(i.replayer.runAsyncWork); err != nil {
		return err
	}
	i.replayer = nil
	i.node.ResizeCache(max(limits.CacheBytes, i.node.GetCacheBytes()))
	if count := i.logWriter.log.CountRestoredSectors(); count > 0 {
		i.server.logger.Warn("restored damaged or torn sectors of the log from parity", "sector_count", count)
		i.server.metrics.restoredLogSectors.Add(uint64(count))
	}
	if err := i.logWriter.log.EnableAsyncSync(i.poller.GetWakeupDescriptor()); err != nil {
		i.server.logger.Info("io_uring is unavailable, so a thread performs the log's syncs", "error", err)
	}
	return i.node.FinishReplay()
}

// startTask runs task on a goroutine. Its error stops the instance.
func (i *instance) startTask(task func() error) {
	i.tasks.Go(func() { i.stopOnError(task()) })
}

func (i *instance) stopOnError(err error) {
	if err != nil {
		i.Stop(err)
	}
}

// saveLayouts keeps the identity file up to date.
func (i *instance) saveLayouts(base identity) error {
	for i.ctx.Err() == nil {
		select {
		case <-i.layoutChanged:
		case <-i.ctx.Done():
		}
		if layout := i.layout.Load(); layout != base.layout {
			base.layout = layout
			if err := i.server.directory.saveIdentity(new(base)); err != nil {
				return err
			}
		}
	}
	return nil
}

// close stops the instance and releases its files. Sessions close their own connections.
func (i *instance) close() error {
	i.Stop(errStopping)
	i.peerEvents.close()
	i.clientEvents.close()
	i.mesh.Close()
	if i.store != nil {
		i.store.StopPacing()
	}
	result := make(chan error, 1)
	go func() {
		i.tasks.Wait()
		i.poller.Close() // in case the event loop never started
		err := i.logWriter.close()
		if i.store != nil {
			err = errors.Join(err, i.store.Close())
		}
		result <- err
	}()
	select {
	case err := <-result:
		if errors.Is(err, pebblestore.ErrCloseTimeout) {
			return errStillRunning
		}
		return err
	case <-time.After(closeTimeout):
		return errStillRunning
	}
}

// SendToServer implements node.Environment.
func (i *instance) SendToServer(server uint32, batch *wire.PeerBatch) {
	if i.ctx.Err() == nil {
		i.mesh.Send(server, batch)
	}
}

// SendToClient implements node.Environment.
func (i *instance) SendToClient(client uint32, batch *wire.ResponseBatch) {
	for _, response := range batch.Responses {
		if conflictlog.IsConflict(response) {
			i.conflicts.RecordResponse(response, time.Since(i.startTime))
			i.server.metrics.observeConflict(response)
		}
	}
	if client == i.calls.session.id {
		i.calls.session.handleResponses(batch)
	} else if session := i.sessions[client]; session != nil && !session.isEvicted && i.ctx.Err() == nil {
		if !session.maySendBatch(batch) {
			session.isEvicted = true
			session.conn.Close()
			return
		}
		session.auditDenials(batch)
		session.requestCount -= len(batch.Responses)
		batch.IsUnhealthySessionServer = i.isUnhealthySessionServer.Load()
		session.acknowledgements.ObserveResponses(batch)
		frameBytes := session.addReadCredit(batch.WatchFrames)
		session.deferLargeReads(batch.Responses, func() int { return session.conn.GetQueuedBytes() + frameBytes })
		// An error has closed the connection, which ends the session.
		session.isEvicted = errors.Is(session.conn.Send(batch), transport.ErrQueueFull)
	}
}

// GetClientQueueBytes implements node.Environment.
func (i *instance) GetClientQueueBytes(client uint32) int {
	if session := i.sessions[client]; session != nil {
		return i.server.output.weighBacklog(session.conn.GetQueuedBytes())
	}
	return 0
}

// AppendLog implements node.Environment.
func (i *instance) AppendLog(batch *wire.LogBatch) {
	// The sync starts after the flush's sends, because the other acceptors' syncs end later than this one.
	if i.ctx.Err() == nil {
		i.logWriter.appended.push(batch)
	}
}

// TruncateLog implements node.Environment.
func (i *instance) TruncateLog(sequence uint64) { i.logWriter.truncatedSequence.Store(sequence) }

// RunAsync implements node.Environment.
func (i *instance) RunAsync(work func() error, done func()) {
	if i.replayer != nil {
		i.replayer.queued = append(i.replayer.queued, asyncWork{work: work, done: done})
		return
	}
	i.workers.submit(func() {
		if i.ctx.Err() != nil {
			return
		}
		if err := work(); err != nil {
			i.Stop(err)
			return
		}
		i.peerEvents.push(event{call: done})
	})
}

// SaveLayout implements node.Environment.
func (i *instance) SaveLayout(layout *wire.Layout) {
	previous := i.layout.Swap(layout)
	i.mesh.SetLayout(layout)
	i.announcer.announceChange(previous, layout)
	signal(i.layoutChanged)
	i.stopIfRemoved(previous, layout)
	if layout.RefusesApplications() {
		for _, session := range i.sessions {
			session.evictIfBlocked()
		}
	}
}

// Stop implements node.Environment. Only the first cause is reported.
func (i *instance) Stop(cause error) { i.cancel(cause) }
