package paxos

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/executor"
	"github.com/dalmoor-freight/qgraph/internal/protocol/inheritance"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

// StateMachine is what a replica's log drives.
type StateMachine interface {
	// Apply executes a chosen entry. Every index is passed, the log's own entries with nil data. If it returns
	// false, it has had no effect, and gets the same entry again after Replica.ResumeApplying or in the next tick.
	Apply(index uint64, data []byte) (isApplied bool)
	// PrefetchApply loads what applying the entries up to chosenIndex is about to need.
	PrefetchApply(chosenIndex uint64, depth prefetch.Depth)
	// DetachEntries copies whatever the machine keeps of the data of the entries in (after, through], whose memory
	// is about to be reused. Until then the data is valid, even if the log has dropped the entry.
	DetachEntries(after, through uint64)
	// StartLeading is called once the leader's first entry is applied.
	StartLeading()
	// StopLeading follows StartLeading. Entries that were appended may still be chosen.
	StopLeading()
}

// Owner is the part of a server that keeps the replicas' data. Only IsStorageFull is called while
// executors run in parallel.
type Owner interface {
	// OpenStateMachine returns the state machine of a new replica with an empty log.
	OpenStateMachine(replica *Replica) StateMachine
	// SendCheckpoint asks for a transfer to server. It is repeated for as long as one is needed.
	SendCheckpoint(replica *Replica, server uint32)
	// DeleteData empties the state machine of a replica that has become a tombstone.
	DeleteData(replica *Replica)
	// IsStorageFull reports whether the state machines cannot take more writes for now.
	IsStorageFull() bool
	// FindLeader returns the server that is believed to lead shard, or 0.
	FindLeader(shard uint32) uint32
}

// Limits bounds a Host's memory.
type Limits struct {
	LogBytes         int
	UnsyncedLogBytes int
	UnchosenLogBytes int // see unchosen_bytes.go
}

// Host has the replicas of one server.
type Host struct {
	process  *nodestate.State
	links    *link.Table
	owner    Owner
	limits   Limits
	replicas []*Replica // by shard; nil where the server has never had one

	// Executors has the part of the state that each executor changes.
	Executors   []*Executor
	executorSet *executor.Set

	inheritance *inheritance.Table

	logWriter
	rejoinTable
	behindUntil        atomic.Int64 // a time.Duration; see catch_up.go
	voterLagsUntil     atomic.Int64 // likewise
	unchosenBytes      atomic.Int64 // the sum of leadership.excessBytes
	unchosenShareBytes int
	catchUps           [][]catchUp // by server
	periodNumber       uint64
	inflightBytes      serverCounters // of entries sent and not acknowledged
	havePeersChanged   bool
	logBytesCheckedAt  time.Duration
	sweepTick          int // see log_memory.go
	retainedLogBytes   int
	blockedBytes       int // CountBlockedBytes at the last check
}

// NewHost returns a Host with no replica.
func NewHost(executors *executor.Set, owner Owner, limits Limits) *Host {
	h := &Host{
		process: executors.Process, links: executors.Links, executorSet: executors, owner: owner, limits: limits,
		replicas:    make([]*Replica, len(executors.Process.Layout.Shards)),
		inheritance: inheritance.NewTable(executors.Process, executors.Links),
	}
	h.rejoins, h.unchosenShareBytes = make([]shardRejoin, len(h.replicas)), limits.UnchosenLogBytes/len(h.replicas)
	for _, l := range executors.Executors {
		h.Executors = append(h.Executors, &Executor{Executor: l, host: h})
	}
	return h
}

// FindReplica returns the server's replica of shard, or nil.
func (h *Host) FindReplica(shard uint32) *Replica { return h.replicas[shard] }

// OpenReplica returns the server's replica of shard, and creates an empty one if there is none.
func (h *Host) OpenReplica(shard uint32) *Replica {
	if h.replicas[shard] == nil {
		r := &Replica{host: h, executor: h.Executors[h.executorSet.GetIndex(shard)], shard: shard}
		h.replicas[shard] = r
		r.machine = h.owner.OpenStateMachine(r)
	}
	return h.replicas[shard]
}

// AllReplicas iterates over the replicas in shard order.
func (h *Host) AllReplicas(yield func(*Replica) bool) {
	for _, r := range h.replicas {
		if r != nil && !yield(r) {
			return
		}
	}
}

// Bootstrap creates the first log of each shard that the layout gives this server. Its configuration
// names no real incarnation, so the first election needs a unanimous restart quorum, like a restart (S12).
func (h *Host) Bootstrap() {
	for shard, replicaSet := range h.process.Layout.Shards {
		if !slices.Contains(replicaSet.Servers, h.process.Server) {
			continue
		}
		r := h.OpenReplica(uint32(shard))
		if r.log.getLastIndex() > 0 {
			continue
		}
		configuration := &wire.Configuration{}
		for _, server := range replicaSet.Servers {
			configuration.Voters = append(configuration.Voters, &wire.Voter{Server: server})
		}
		accept := &wire.Accept{
			Shard: r.shard, Round: initialBallot.Round, PreviousBallot: &wire.Ballot{}, ChosenIndex: 1,
			Entries: [][]byte{r.EncodeEntry(configurationEntry, configuration)},
		}
		h.rejoins[shard].hasStartedEmpty = false
		r.replayAccept(accept)
		r.executor.logAccept(r, wire.Encode(accept))
		r.executor.requestSync(r)
		r.loseLeader(0)
	}
}

// Start begins elections after the write-ahead log is replayed.
func (h *Host) Start() {
	h.claimStopRecord()
	h.startRejoining()
	for r := range h.AllReplicas {
		r.applyBacklog()
		r.loseLeader(0)
	}
	h.havePeersChanged = true
}

// HandleLayoutChange lets the replicas move towards the new layout.
func (h *Host) HandleLayoutChange() {
	for r := range h.AllReplicas {
		r.activate()
	}
	h.havePeersChanged = true
}

// HandleLinkChange starts failovers and resumes replication.
func (h *Host) HandleLinkChange(server uint32, isReset bool) {
	h.inheritance.HandleLinkChange(server)
	for r := range h.AllReplicas {
		r.handleLinkChange(server, isReset)
	}
}

// HandleBatch processes the elections and the inheritance of votes in batch.
func (h *Host) HandleBatch(from uint32, batch *wire.PeerBatch) {
	if batch.Inheritance != nil {
		h.handleInheritance(from, batch)
	}
	for _, election := range batch.Elections {
		switch election.Kind {
		case wire.ElectionKind_ELECTION_KIND_POSITION_REPLY:
			h.handlePositionReply(election) // needs no replica
		case wire.ElectionKind_ELECTION_KIND_RETIRE:
			if r := h.replicas[election.Shard]; r != nil {
				r.handleElection(from, election)
			}
		default:
			h.OpenReplica(election.Shard).handleElection(from, election)
		}
	}
}

// Tick runs the timers of the active replicas.
func (h *Host) Tick() {
	number := h.process.GetClusterTime() / uint64(deferralPeriod.Microseconds())
	isNewPeriod := number != h.periodNumber
	h.periodNumber = number
	for _, l := range h.Executors {
		l.tick(isNewPeriod)
		h.havePeersChanged, l.havePeersChanged = h.havePeersChanged || l.havePeersChanged, false
	}
	if h.havePeersChanged {
		h.updateReplicationPeers()
	}
	h.requestPositions()
	h.AdvanceCatchUps()
	h.limitLogBytes()
	h.advanceSweep()
}

func (h *Host) updateReplicationPeers() {
	h.havePeersChanged = false
	var peers []uint32
	addPeer := func(server uint32) {
		if server != 0 && !slices.Contains(peers, server) {
			peers = append(peers, server)
		}
	}
	for r := range h.AllReplicas {
		if !r.hasData() {
			continue
		}
		last := r.log.getLastConfiguration()
		for _, voters := range [...][]*wire.Voter{last.GetVoters(), last.GetOutgoing()} {
			for _, voter := range voters {
				addPeer(voter.Server)
			}
		}
		for _, server := range r.getDesiredServers() {
			addPeer(server)
		}
		addPeer(r.leader)
	}
	if len(peers) == 0 { // a server without replicas must also notice that it is cut off
		peers = h.process.Layout.Shards[0].Servers
	}
	h.links.SetReplicationPeers(peers)
}

// limitLogBytes drops applied entries that only a lagging replica needs. That replica then catches
// up by checkpoint, so logs that a transfer in progress relies on go last.
func (h *Host) limitLogBytes() {
	const checkInterval = 100 * time.Millisecond
	if h.process.Now-h.logBytesCheckedAt < checkInterval {
		return
	}
	h.logBytesCheckedAt, h.blockedBytes = h.process.Now, h.CountBlockedBytes()
	h.TrimLogs()
}

// TrimLogs brings the applied entries in memory under their limit. A follower's entries help an absent server only
// after a further failover, so leaders get all but a tenth of the limit if they need it.
func (h *Host) TrimLogs() {
	var leaderBytes, followerBytes int
	for r := range h.AllReplicas {
		if r.isLeader() {
			leaderBytes += r.log.countBytes(0, r.appliedIndex)
		} else {
			followerBytes += r.log.countBytes(0, r.appliedIndex)
		}
	}
	h.retainedLogBytes = leaderBytes + followerBytes
	if h.retainedLogBytes <= h.limits.LogBytes {
		return
	}
	keptBytes := h.limits.LogBytes * 9 / 10
	keptFollowerBytes := min(followerBytes, max(keptBytes-leaderBytes, keptBytes/10))
	spareBytes := max(h.limits.LogBytes/4, 2*maxAcceptBytes) // at least a discarded Accept, and the entries that follow it
	for r := range h.AllReplicas {
		keptFraction := float64(keptFollowerBytes) / float64(max(followerBytes, 1))
		if r.isLeader() {
			keptFraction = min(float64(keptBytes-keptFollowerBytes)/float64(max(leaderBytes, 1)), 1)
		}
		if !r.isLogNeededByTransfer() || r.log.countBytes(0, r.appliedIndex) > max(h.limits.LogBytes, maxInflightBytes) {
			keptCount := uint64(keptFraction * float64(r.appliedIndex-r.log.baseIndex))
			lastDropped := r.excludeRecentEntries(r.excludeDeferredEntries(r.appliedIndex - keptCount))
			r.log.dropPrefix(r.excludeUnacknowledgedEntries(lastDropped, &spareBytes))
		}
	}
}

// GetRetainedLogBytes returns the size of the applied entries in memory at the last check.
func (h *Host) GetRetainedLogBytes() int { return h.retainedLogBytes }
