package node

import (
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/coordinator"
	"github.com/dalmoor-freight/qgraph/internal/protocol/executor"
	"github.com/dalmoor-freight/qgraph/internal/protocol/feed"
	"github.com/dalmoor-freight/qgraph/internal/protocol/frontend"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant"
	"github.com/dalmoor-freight/qgraph/internal/protocol/paxos"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/storage/changelog"
)

// Node is the protocol state of one server process. It is not safe for concurrent use.
type Node struct {
	env     Environment
	store   storage.Store
	limits  Limits
	process *nodestate.State

	links     *link.Table
	executors *executor.Set
	routes    *route.Table
	paxos     *paxos.Host
	shards    *participant.Host
	commits   *coordinator.Table
	frontend  *frontend.Frontend
	cache     *storage.Cache
	changes   *changelog.Log
	feed      *feed.Service

	replicas  []*replicaData // by shard
	startTime time.Duration  // of the environment's clock
	functions FunctionCatalog
	metadata  MetadataCache // nil in the simulator

	inboxes
	executorTasks
	checkpointer
	transferTable
	layoutGossip
	recentPlacement recentPlacement
	idle            idleDetector
	fitness
	drainedReplayBytes int // paxos.Host.GetLoggedBytes at the last DrainReplay
}

// replicaData is one replica's log, state machine and stored items.
type replicaData struct {
	replica    *paxos.Replica
	shard      *participant.Shard
	generation uint64
}

// New returns a Node with the state of the last checkpoint in config.Store. The caller replays the
// write-ahead log, then calls Start.
func New(config Config, env Environment) (*Node, error) {
	if config.Layout.FindServer(config.Server) == nil {
		return nil, fmt.Errorf("server %d is not in layout version %d", config.Server, config.Layout.Version)
	}
	limits, shardCount := config.Limits, len(config.Layout.Shards)
	state := nodestate.NewState(config.Server, config.Incarnation, config.Layout)
	n := &Node{store: config.Store, limits: limits, process: state, replicas: make([]*replicaData, shardCount)}
	state.Scheduler.LargeCost, state.Scheduler.CommitBytes = limits.LargeRequestCost, limits.CommitBytes
	state.Scheduler.UnsyncedLogBytes = limits.UnsyncedLogBytes
	watermarks := make([]uint64, shardCount)
	n.links = link.NewTable(state, (*linkObserver)(n))
	n.links.LocalLeaders = (*localLeaders)(n)
	n.executors = executor.NewSet(state, n.links, max(1, config.ExecutorCount))
	n.executorInboxes = make([]executorInbox, len(n.executors.Executors))
	n.bindExecutorTasks()
	n.env = &joiningEnvironment{env, n.executors}
	n.cache = storage.NewCache(config.Store, limits.CacheBytes, n.env.RunAsync)
	if err := n.openChangeLog(); err != nil {
		return nil, err
	}
	n.routes = route.NewTable(state, n.links)
	n.routes.MaxParkedCount, n.routes.MaxParkedBytes = limits.Requests/2, limits.RequestBytes/2
	n.paxos = paxos.NewHost(n.executors, (*replicaOwner)(n), paxos.Limits{
		LogBytes: limits.LogBytes, UnsyncedLogBytes: limits.UnsyncedLogBytes, UnchosenLogBytes: limits.UnchosenLogBytes,
	})
	n.commits = coordinator.NewTable(state, n.links, n.routes, watermarks)
	n.commits.MaxListedParticipants = limits.MaxListedParticipants
	n.shards = participant.NewHost(participant.Config{
		ExecutorSet: n.executors, Routes: n.routes, RunAsync: n.env.RunAsync, Watermarks: watermarks, Recover: n.commits.Recover,
		SubscriptionEntries: limits.SubscriptionEntries, LowWatermarkLag: limits.LowWatermarkLag, OutcomeRetention: limits.OutcomeRetention,
		ChangeLog:       n.changes,
		ChangedKeyBytes: limits.ChangedKeyBytes,
		CallResultBytes: limits.CallResultBytes,
		SnapshotBytes:   limits.SnapshotBytes,
		BarrierInterval: limits.BarrierInterval,
		UsageEntries:    limits.UsageEntries,
	})
	n.frontend = frontend.New(state, n.links, n.routes, n.commits, env.GetClientQueueBytes, frontend.Limits{
		Requests: limits.Requests, RequestBytes: limits.RequestBytes, RequestsPerClient: limits.RequestsPerClient, SubscriptionEntries: limits.SubscriptionEntries,
		WatchBytes: limits.WatchBytes, LiveQueryBytes: limits.LiveQueryBytes, LiveSpareEntries: limits.LiveSpareEntries,
		LiveStarvationTimeout: limits.LiveStarvationTimeout, MovesPerSecond: limits.MovesPerSecond,
	})
	n.frontend.SetAsyncRunner(n.env.RunAsync)
	n.frontend.SetLocalReplicas(n.shards)
	n.startFeed(config.IsDiskNearlyFull)
	n.layoutDigest = computeLayoutDigest(config.Layout)
	return n, n.loadCheckpoint()
}

// GetLogSequence returns the sequence of the last LogBatch that the node has covered.
func (n *Node) GetLogSequence() uint64 {
	issued, _ := n.paxos.GetLogSequences()
	return issued
}

// Start begins normal operation. now is the environment's monotonic clock.
func (n *Node) Start(now time.Duration) {
	n.startTime = now - n.process.Now
	n.pingAllServers()
	n.paxos.Start()
	n.routes.CountRoutable()
}

// SetTime advances the clock.
func (n *Node) SetTime(now time.Duration) { n.process.SetTime(now - n.startTime) }

// Tick runs the timers.
func (n *Node) Tick() {
	n.drainInboxes()
	n.links.Tick()
	n.checkHealth()
	n.paxos.Tick()
	n.routes.Tick()
	n.shards.Tick()
	n.shards.RenewWorkBudgets()
	n.commits.Advance(false)
	n.frontend.Advance()
	n.frontend.Watches.Tick()
	n.process.Scheduler.SetRoundTrips(n.links.FindLongestRoundTrips())
	n.process.Scheduler.Tick(n.process.RecentSyncLatency)
	n.feed.Tick()
	n.tickTransfers()
	n.tickLayout()
	n.tickRecentPlacement()
}

func (n *Node) sendToServer(server uint32, batch *wire.PeerBatch) {
	if batch.Ping {
		batch.LayoutDigest, batch.ChangeExpiryTime = n.layoutDigest, n.changes.GetExpiredTime()
	}
	n.attachRestoreLayout(server, batch)
	n.process.Scheduler.WriteSignals(batch)
	n.writeCatalogGeneration(batch)
	n.writeMetadataVersion(batch)
	n.env.SendToServer(server, batch)
}

// HandleLinkReset reports that the connection to server broke or was refused.
func (n *Node) HandleLinkReset(server uint32) {
	n.drainInboxes()
	n.links.HandleReset(server)
}

// HandleLinkProgress reports that a part of a frame from server has arrived.
func (n *Node) HandleLinkProgress(server uint32) { n.links.HandleProgress(server) }

// HandleLogSynced reports that the write-ahead log is durable up to sequence.
func (n *Node) HandleLogSynced(sequence uint64) {
	n.executors.RunExclusively(func() {
		n.paxos.HandleLogSynced(sequence)
		n.writeCheckpointOnceSynced()
	})
}

// OpenSession adds a client.
func (n *Node) OpenSession(client uint32, identity frontend.Identity) {
	n.frontend.OpenSession(client, identity)
}

// HandleRequestFrame takes over a client's frame, whose requests have passed wire.CheckRequest.
func (n *Node) HandleRequestFrame(client uint32, frame *wire.RequestFrame) {
	n.process.Scheduler.CountInput()
	n.queueForFrontend(client, 0).requests = frame
}

// HandleRequests is HandleRequestFrame for a batch on the heap. Its strings and bytes must never change.
func (n *Node) HandleRequests(client uint32, batch *wire.RequestBatch) {
	n.HandleRequestFrame(client, wire.NewRequestFrame(batch))
}

// SetCallRunner sets what runs function calls. It precedes Start.
func (n *Node) SetCallRunner(runner frontend.CallRunner) { n.frontend.RunCall = runner }

// CloseSession removes a client.
func (n *Node) CloseSession(client uint32) {
	n.drainFrontendInbox()
	n.frontend.CloseSession(client)
}

// DeferRefresh is frontend.Frontend.DeferRefresh. Only Environment.SendToClient may call it.
func (n *Node) DeferRefresh(client uint32, response *wire.Response) *wire.Response {
	return n.frontend.DeferRefresh(client, response)
}

// Bootstrap creates the first log of each shard that the layout gives this server. Only the creation
// of a cluster may call it.
func (n *Node) Bootstrap() {
	n.joinExecutors()
	n.paxos.Bootstrap()
}

// GetClusterTime returns the microseconds that the cluster has run.
func (n *Node) GetClusterTime() uint64 { return n.process.GetClusterTime() }

// CountLedShards returns the number of shards that this server leads.
func (n *Node) CountLedShards() int {
	n.joinExecutors()
	return n.shards.CountLeaders()
}

// IsLeader reports whether this server leads and serves shard.
func (n *Node) IsLeader(shard uint32) bool {
	n.joinExecutors()
	return n.replicas[shard] != nil && n.replicas[shard].replica.IsServing()
}

// linkObserver implements link.Observer.
type linkObserver Node

func (n *linkObserver) HandleLinkChange(server uint32, isReset bool) {
	n.routes.HandleLinkChange(server, isReset)
	n.paxos.HandleLinkChange(server, isReset)
	n.shards.HandleLinkChange(server)
	n.shards.Watches.HandleLinkChange(server, isReset)
	n.frontend.HandleLinkChange(server, isReset)
	if isReset {
		(*Node)(n).cancelTransfers(server)
	}
}

// replicaOwner implements paxos.Owner.
type replicaOwner Node

func (n *replicaOwner) OpenStateMachine(replica *paxos.Replica) paxos.StateMachine {
	number := replica.GetShard()
	n.replicas[number] = &replicaData{replica: replica, shard: n.shards.OpenShard(replica, n.cache.OpenPartition(number, 0))}
	return n.replicas[number].shard
}

func (n *replicaOwner) SendCheckpoint(replica *paxos.Replica, server uint32) {
	(*Node)(n).queueTransfer(replica, server)
}

func (n *replicaOwner) DeleteData(replica *paxos.Replica) {
	(*Node)(n).replaceData(n.replicas[replica.GetShard()], nil, n.process.DrawID())
}

// IsStorageFull makes writers wait for the checkpoint in progress, even if that has frozen no item: it delays the next.
// A replay waits for a checkpoint that has yet to begin too.
func (n *replicaOwner) IsStorageFull() bool {
	return (n.isCheckpointing || !n.shards.IsTicking()) && n.cache.IsFull() || n.changes.IsFull()
}

func (n *replicaOwner) FindLeader(shard uint32) uint32 { return n.routes.FindLeader(shard) }

func (n *Node) sendToClient(client uint32, batch *wire.ResponseBatch) {
	batch.UnresponsiveServers = n.links.GetUnresponsiveServers()
	n.env.SendToClient(client, batch)
}
