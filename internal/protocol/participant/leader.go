package participant

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/advisory"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/locktable"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/versions"
)

// leader is the state of a shard at the end of its leader's log. It passes each request to one of its parts. A part uses only
// the parts that it names, which precede it here.
type leader struct {
	term
	objects   objectTable
	requests  requestQueue
	loader    objectLoader
	indexes   indexChecker
	publisher changePublisher
	log       voteLog
	decider   decider
	locker    advisoryLocker
	reader    itemReader
	views     viewReader
	preparer  preparer
}

// term is one leadership of a shard.
type term struct {
	*Shard
	firstIndex uint64 // of its log entries; no other term has the same
}

func (t term) isCurrent() bool { return t.leader != nil && t.leader.firstIndex == t.firstIndex }

func (s *Shard) newLeader() *leader {
	t, ballot := term{s, s.replica.GetFirstIndex()}, s.replica.GetPromise()
	l := &leader{term: t}
	objects, requests, loader, indexes := &l.objects, &l.requests, &l.loader, &l.indexes
	publisher, log, locker, reader := &l.publisher, &l.log, &l.locker, &l.reader
	l.objects = objectTable{
		term: t, locks: locktable.NewTable(&s.executor.lockEntries), absence: versions.NewAbsence(t.firstIndex),
		ballotTag: (ballot.Incarnation + ballot.Round<<1) | 1, hasPlacedObjects: s.hasRelocated,
	}
	l.requests = requestQueue{term: t, objects: objects, handler: l}
	l.loader = objectLoader{term: t, objects: objects, requests: requests}
	l.indexes = indexChecker{term: t, objects: objects, requests: requests, loader: loader, loggedCatalog: s.catalog}
	l.publisher = changePublisher{
		term: t, objects: objects, trackers: readset.NewTable(&s.executor.trackerBudget, t.firstIndex), inheritedCommitTime: s.times.highestCommitTime,
	}
	l.log = voteLog{term: t, objects: objects, requests: requests, loggedRetention: s.retention}
	l.decider = decider{term: t, objects: objects, requests: requests, loader: loader, publisher: publisher, log: log}
	l.locker = advisoryLocker{term: t, objects: objects, requests: requests, loader: loader, advisoryLocks: advisory.NewTable(requests.wake)}
	l.reader = itemReader{term: t, objects: objects, requests: requests, loader: loader, indexes: indexes, publisher: publisher, locker: locker}
	l.views = viewReader{term: t, objects: objects, requests: requests, loader: loader, indexes: indexes, publisher: publisher, log: log, locker: locker}
	l.preparer = preparer{term: t, objects: objects, requests: requests, loader: loader, indexes: indexes, log: log, locker: locker, reader: reader}
	s.executor.recordEpoch(&publisher.startEpoch)
	log.garbageCollector = newGarbageCollector(s, log)
	return l
}

// StartLeading implements paxos.StateMachine. It rebuilds the locks of the undecided votes (S2).
func (s *Shard) StartLeading() {
	l := s.newLeader()
	s.executor.addLedShard(s.number)
	for _, logged := range s.undecided {
		v := &vote{index: logged.index, isSealed: logged.isSealed}
		wire.MustDecode(slices.Clone(logged.encoded), &v.Vote)
		h := l.objects.locks.NewOwner(v.Priority, 0)
		l.objects.locks.Enqueue(h, v.Part)
		l.log.openVote(v, h, 0)
		v.Time = max(v.Time, s.times.findRaisedTime(v.index))
		v.isSealLogged = v.isSealed
		v.linkDependencies(l.log.votes)
		l.log.addChosenVote(v)
	}
	s.leader = l
	s.host.leaders[s.number] = l
	s.host.leaderViews[s.number].partition.Store(s.partition)
}

// StopLeading implements paxos.StateMachine. It refuses only requests for which it has appended no
// vote (S3); the coordinators of the others learn their outcome from the next leader.
func (s *Shard) StopLeading() {
	l := s.leader
	s.leader = nil
	s.executor.RunExclusively(func() { s.host.Watches.HandleStepDown(s.number) })
	s.host.leaders[s.number] = nil
	s.host.leaderViews[s.number].partition.Store(nil)
	s.executor.removeLedShard(s.number)
	l.publisher.trackers.RemoveAll()
	l.log.removeAllVotedVersions()
	for _, r := range l.requests.waiting {
		if !r.isFinished {
			r.isFinished = true
			l.requests.sendFailure(r, notLeader)
		}
	}
	l.objects.locks.Discard()
}

func (l *leader) evaluate(r *request) {
	switch {
	case !l.replica.IsServing():
		l.requests.refuse(r, notLeader)
	case r.decisionRequest != nil:
		l.decider.evaluateCommit(r)
	case !r.isOpen && !l.openRequest(r):
	case r.prepare != nil:
		l.preparer.evaluatePrepare(r)
	case r.message.Catalog != nil:
		l.evaluateCatalogRequest(r)
	case r.message.Measure != nil:
		l.reader.evaluateMeasurement(r)
	case r.message.Lock != nil:
		l.locker.evaluateLock(r)
	case r.message.View != nil && r.message.Read != nil:
		l.views.evaluateTraversal(r)
	case r.message.View != nil:
		l.views.evaluateChanges(r)
	case r.message.Read != nil:
		l.reader.evaluateRead(r)
	case r.message.Validate != nil:
		l.reader.evaluateValidation(r)
	case l.indexes.checkScannedIndex(r):
		l.reader.evaluateScan(r)
	}
}

// openRequest opens r's objects, unless r has to wait for the work budget or an advisory lock.
func (l *leader) openRequest(r *request) bool {
	r.isOpen = l.requests.chargeItems(r) && (r.prepare == nil || l.locker.admitWriter(r))
	switch {
	case !r.isOpen:
		return false
	case r.prepare != nil:
		l.objects.locks.Enqueue(r.lockOwner, r.prepare.Part)
	default:
		l.openObjects(r)
	}
	l.prefetchFurtherBodies(r.lockOwner.Entries)
	return true
}

func (l *leader) handleShardRequest(from uint32, message *wire.ShardRequest) {
	priority, transaction := message.Read.GetPriority(), message.Read.GetTransaction()
	if message.Lock != nil {
		if l.locker.isLockRequestWaiting(from, message) {
			return
		}
		priority, transaction = message.Lock.Priority, message.Lock.Transaction
	}
	if message.View != nil {
		priority, transaction = message.View.Priority, message.View.Id
	}
	r := l.executor.pool.takeRequest(message)
	if len(message.Read.GetKeys()) == 0 {
		r.message.Read = nil
	}
	r.from, r.lockOwner = from, l.objects.locks.InitializeOwner(&r.ownLockOwner, priority, transaction)
	l.requests.startRequest(r)
	l.executor.pool.releaseRequest(r)
}

// openObjects opens the objects of r's ShardRequest.
func (l *leader) openObjects(r *request) {
	message, read := r.message, r.message.Read
	for _, write := range message.Measure.GetWrites() {
		l.objects.locks.Open(r.lockOwner, write.Key)
	}
	for _, add := range message.Measure.GetAdds() {
		l.objects.locks.Open(r.lockOwner, add.Key)
	}
	for _, key := range read.GetKeys() {
		l.objects.locks.Open(r.lockOwner, key)
	}
	for _, validated := range message.Validate.GetReads() {
		l.objects.locks.Open(r.lockOwner, validated.Key)
	}
	for _, compared := range message.Lock.GetPart().GetReads() {
		l.objects.locks.Open(r.lockOwner, compared.Key)
	}
	for _, added := range message.View.GetAdded().GetReads() {
		l.objects.locks.Open(r.lockOwner, added.Key)
	}
	for _, key := range message.Lock.GetKeys() {
		l.objects.locks.Open(r.lockOwner, key)
	}
}

// leaveQueues implements requestHandler.
func (l *leader) leaveQueues(r *request) { l.locker.leaveAdvisoryQueues(r) }

// expireLeases implements requestHandler.
func (l *leader) expireLeases() {
	l.executor.Process.Counters.ExpiredLocks += uint64(l.locker.advisoryLocks.RemoveExpired(l.executor.Process.Now))
}
