package watch

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

// A stream's changes are pushed early once they reach pushBytes.
const pushBytes = 256 << 10

// Leaders is what a Publisher needs of the shards that its server leads.
type Leaders interface {
	IsServing(shard uint32) bool
	// CloseTime is paxos.Replica.CloseTime of a serving shard.
	CloseTime(shard uint32, proposed committime.Time, mayDefer bool, done func(closed committime.Time))
	// VisitLockedKeys calls visit for each write and add of an undecided vote of a serving shard, with a lower
	// bound of its commit time in microseconds.
	VisitLockedKeys(shard uint32, visit func(key string, time uint64, isAdd bool))
	// GetInheritedTime returns the highest commit time, in microseconds, that earlier leaders of a serving shard have decided.
	GetInheritedTime(shard uint32) uint64
	// MayHaveChanged reports, without a storage read, whether key may have an undecided write on a serving shard, or a
	// committed one from the microsecond since on.
	MayHaveChanged(shard uint32, key string, since uint64) bool
	// ReadWatchedKey returns the state of key on a serving shard: the shard to ask instead, or else what detail
	// selects. It returns nil while an undecided vote may move or delete the object, and
	// if it has started a storage read, after which it calls loaded.
	ReadWatchedKey(shard uint32, key string, detail Detail, loaded func(error)) (state *wire.WatchChange, isLoading bool)
}

// stream is the leader's end of the subscriptions of one session server.
type stream struct {
	id        uint64
	server    uint32
	sequence  uint64
	push      *wire.WatchPush // not yet sent, or nil
	pushBytes int
	isUrgent  bool
	lastMatch *wire.WatchChange
	answers   link.Window
	// shards has the questions of each shard that lists this stream.
	shards  map[uint32]*questionQueue
	backlog []*wire.WatchSubscription // received, and not yet applied

	// The numbers of the last push and of the last direct one, and the time of that.
	lastNumber, directNumber uint64
	directPushAt             time.Duration
}

// publishedShard has the subscriptions of a shard under one leadership.
type publishedShard struct {
	streamTable
	number  uint32
	streams []*stream
	// counters has the subscribed keys whose adds are pushed too.
	counters     streamTable
	resolvedTime uint64
	isClosing    bool
	readCount    int // its part of Publisher.readCount
}

// Publisher pushes the writes of the shards that a server leads to subscribed session servers.
type Publisher struct {
	process *nodestate.State
	links   *link.Table
	leaders Leaders

	shards           []*publishedShard // nil without subscriptions
	subscribedShards []*publishedShard // the others
	streams          []*stream
	urgentStreams    []*stream // includes all those with isUrgent
	// period numbers the pushInterval of cluster time in which times were last closed.
	period uint64
	// Those times are pushed once closingCount shards have closed them, or at pushDeadline, which is 0 afterwards.
	closingCount int
	pushDeadline time.Duration

	subscriptionBacklog
	questionScheduler

	history       *history // usually nil
	historyEndsAt time.Duration
}

// NewPublisher returns a Publisher with no subscriptions.
func NewPublisher(state *nodestate.State, links *link.Table, leaders Leaders) *Publisher {
	return &Publisher{process: state, links: links, leaders: leaders, shards: make([]*publishedShard, len(state.Layout.Shards))}
}

func (p *Publisher) findStream(server uint32) *stream {
	if position := slices.IndexFunc(p.streams, func(s *stream) bool { return s.server == server }); position >= 0 {
		return p.streams[position]
	}
	return nil
}

// HandleBatch processes the subscriptions in batch.
func (p *Publisher) HandleBatch(from uint32, batch *wire.PeerBatch) {
	for _, subscription := range batch.WatchSubscriptions {
		s := p.findStream(from)
		if subscription.OpensStream {
			p.removeStream(s)
			s = &stream{id: subscription.Stream, server: from, answers: link.Window{Server: from}, shards: map[uint32]*questionQueue{}}
			p.streams = append(p.streams, s)
		}
		switch isKnown := s != nil && s.id == subscription.Stream; {
		case subscription.ClosesStream && isKnown:
			p.removeStream(s)
		case isKnown:
			p.admitSubscription(s, subscription)
		case !subscription.ClosesStream:
			p.sendPush(from, &wire.WatchPush{Stream: subscription.Stream, ClosesStream: true})
		}
	}
}

func (p *Publisher) applySubscription(s *stream, subscription *wire.WatchSubscription) {
	targets := listTargets(slices.Concat(subscription.MovedKeys, subscription.Keys), subscription.Prefixes)
	p.indexedTargetCount += max(len(targets), 1)
	shard := p.shards[subscription.Shard]
	switch {
	case subscription.Remove && len(targets) == 0:
		p.unsubscribeShard(subscription.Shard, s)
	case subscription.Remove && shard != nil:
		for _, t := range targets {
			shard.remove(t, s)
			shard.counters.remove(t, s)
		}
	case subscription.Remove:
	case subscription.PageKey != "":
		p.addPageQuestion(s, subscription)
	case !p.leaders.IsServing(subscription.Shard):
		p.endShard(s, subscription.Shard)
	default:
		shard = p.subscribeShard(subscription.Shard, s)
		for _, t := range targets {
			shard.add(t, s)
		}
		if subscription.AsksLocations {
			p.addLocationQuestions(s, subscription, targets)
		}
		p.resumeKeys(s, subscription)
		p.markUrgent(s)
	}
	s.sequence = subscription.Sequence // only now, because an early push may lack announcements
}

func (p *Publisher) subscribeShard(number uint32, s *stream) *publishedShard {
	shard := p.shards[number]
	if shard == nil {
		shard = &publishedShard{number: number}
		p.shards[number], p.subscribedShards = shard, append(p.subscribedShards, shard)
	}
	if s.shards[number] == nil {
		shard.streams, s.shards[number] = append(shard.streams, s), &questionQueue{stream: s, shard: shard}
	}
	return shard
}

// unsubscribeShard does not visit the targets or questions of s.
func (p *Publisher) unsubscribeShard(number uint32, s *stream) {
	if s.shards[number] == nil {
		return
	}
	shard := p.shards[number]
	s.shards[number].close()
	delete(s.shards, number)
	shard.removeStream(s)
	shard.counters.removeStream(s)
	if shard.streams = slices.DeleteFunc(shard.streams, func(other *stream) bool { return other == s }); len(shard.streams) == 0 {
		p.shards[number], p.readCount = nil, p.readCount-shard.readCount // reads of an ended leadership never report
		p.subscribedShards = slices.DeleteFunc(p.subscribedShards, func(other *publishedShard) bool { return other == shard })
	}
}

func (p *Publisher) removeStream(s *stream) {
	if s == nil {
		return
	}
	for number := range s.shards { // the order has no effect
		p.unsubscribeShard(number, s)
	}
	s.backlog, s.isUrgent = nil, false
	p.streams = slices.DeleteFunc(p.streams, func(other *stream) bool { return other == s })
}

// HandleLinkChange ends the stream of server if messages may have been lost.
func (p *Publisher) HandleLinkChange(server uint32, isReset bool) {
	if s := p.findStream(server); s != nil && (isReset || !p.links.IsAlive(server)) {
		p.removeStream(s)
		p.sendPush(server, &wire.WatchPush{Stream: s.id, ClosesStream: true})
	}
}

// HandleStepDown ends the subscriptions of a shard that this server has stopped leading.
func (p *Publisher) HandleStepDown(number uint32) {
	if p.history != nil { // it will miss the shard's next changes
		p.history = p.newHistory()
	}
	if shard := p.shards[number]; shard != nil {
		for _, s := range slices.Clone(shard.streams) {
			p.endShard(s, number)
			p.unsubscribeShard(number, s)
		}
	}
}

// EndSubscriptionsIf ends all those of a shard if isVoid returns true for one of their prefixes. The session servers then
// subscribe and load again.
func (p *Publisher) EndSubscriptionsIf(number uint32, isVoid func(prefix string) bool) {
	if shard := p.shards[number]; shard != nil && shard.containsPrefix(isVoid) {
		p.HandleStepDown(number)
	}
}

// getTable returns the subscriptions to adds or to writes.
func (shard *publishedShard) getTable(isAdd bool) *streamTable {
	if isAdd {
		return &shard.counters
	}
	return &shard.streamTable
}

// PublishChange reports a committed write or add on the shard with number.
func (p *Publisher) PublishChange(number uint32, change *wire.WatchChange) {
	if p.history != nil {
		p.history.recordChange(number, change)
	}
	if shard := p.shards[number]; shard != nil {
		shard.getTable(change.Item.Counter != "").visitMatches(change.Item.Key, func(s *stream) {
			if change.NextShard != nil { // so that the object's next shard can cover it in this period
				p.markUrgent(s)
			}
			if s.lastMatch != change {
				p.appendChange(s, change)
			}
		})
	}
}

func (p *Publisher) appendChange(s *stream, change *wire.WatchChange) {
	push := s.openPush()
	push.Changes, s.lastMatch = append(push.Changes, change), change
	if s.pushBytes += measureChange(change); s.pushBytes >= pushBytes {
		p.flushStream(s)
	}
}

func measureChange(change *wire.WatchChange) int {
	const overheadBytes, counterBytes = 256, 128
	size := overheadBytes + len(change.Item.GetKey()) + len(change.Item.GetContent()) + counterBytes*len(change.Counters)
	for _, later := range change.Page.GetLaterChanges() {
		size += measureChange(later)
	}
	return size
}

func (s *stream) openPush() *wire.WatchPush {
	if s.push == nil {
		s.push = &wire.WatchPush{Stream: s.id}
	}
	return s.push
}

func (p *Publisher) endShard(s *stream, number uint32) {
	push := s.openPush()
	push.EndedShards = append(push.EndedShards, number)
	p.markUrgent(s)
}

// markUrgent makes the next Flush push s.
func (p *Publisher) markUrgent(s *stream) {
	if !s.isUrgent {
		s.isUrgent, p.urgentStreams = true, append(p.urgentStreams, s)
	}
}

func (p *Publisher) sendPush(server uint32, push *wire.WatchPush) {
	batch := p.links.Send(server)
	batch.WatchPushes = append(batch.WatchPushes, push)
}

func (p *Publisher) flushStream(s *stream) {
	s.openPush().ResumesKeys = true
	p.sendPush(s.server, s.takePush())
	s.directNumber, s.directPushAt = s.lastNumber, p.process.Now
}

func (s *stream) takePush() *wire.WatchPush {
	push := s.openPush()
	s.lastNumber++
	push.Sequence, push.Number = s.sequence, s.lastNumber
	s.push, s.pushBytes, s.isUrgent, s.lastMatch = nil, 0, false, nil
	return push
}

// Tick applies waiting subscriptions, renews the budget for answers, and closes times.
func (p *Publisher) Tick() {
	if p.process.Now > p.historyEndsAt {
		p.history = nil
	}
	p.applyBacklogs()
	p.purgeTargets()
	if p.tickQuestions(); len(p.streams) > 0 {
		p.tickResolvedTimes()
	}
}

// Flush answers questions, and pushes what is due. The executors must have been joined, so that every change that they have
// decided is published.
func (p *Publisher) Flush() {
	p.answerQuestions()
	if p.pushDeadline != 0 && (p.closingCount == 0 || p.process.Now >= p.pushDeadline) {
		p.pushDeadline = 0
		p.addResolvedTimes()
		p.flushAllStreams()
	}
	for _, s := range p.urgentStreams {
		if s.isUrgent {
			p.flushStream(s)
		}
	}
	clear(p.urgentStreams)
	p.urgentStreams = p.urgentStreams[:0]
}
