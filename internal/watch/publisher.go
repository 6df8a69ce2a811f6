package watch

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/link"
	"github.com/dalmoor-freight/qgraph/internal/process"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// pushInterval is the time between the resolved times of a leader.
	pushInterval = 50 * time.Millisecond
	// A stream's changes are pushed early once they reach pushBytes.
	pushBytes = 256 << 10
	// streamPingInterval makes the failure detector notice a paused home server.
	streamPingInterval = time.Second
)

// Leaders is what a Publisher needs of the shards that its server leads.
type Leaders interface {
	IsServing(shard uint32) bool
	// ConfirmBallot is paxos.Replica.ConfirmBallot of a serving shard.
	ConfirmBallot(shard uint32, done func(isConfirmed bool))
	// VisitLockedKeys calls visit for each write of a chosen, undecided vote of a serving shard, with
	// a lower bound of its commit time.
	VisitLockedKeys(shard uint32, visit func(key string, time uint64))
}

// stream is the leader's end of the subscriptions of one home server.
type stream struct {
	id        uint64
	server    uint32
	sequence  uint64
	push      *wire.WatchPush // not yet sent, or nil
	pushBytes int
	isUrgent  bool
	lastMatch *wire.WatchChange
}

// publishedShard has the subscriptions of a shard under one leadership.
type publishedShard struct {
	index[*stream]
	streams      []*stream
	resolvedTime uint64
	isConfirming bool
}

// Publisher pushes the writes of the shards that a server leads to subscribed home servers.
type Publisher struct {
	process *process.State
	links   *link.Table
	leaders Leaders

	shards    []*publishedShard // nil without subscriptions
	streams   []*stream
	confirmAt time.Duration
	isPushDue bool
	pingAt    time.Duration
}

// NewPublisher returns a Publisher with no subscriptions.
func NewPublisher(state *process.State, links *link.Table, leaders Leaders) *Publisher {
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
			s = &stream{id: subscription.Stream, server: from}
			p.streams = append(p.streams, s)
		}
		switch isKnown := s != nil && s.id == subscription.Stream; {
		case subscription.ClosesStream && isKnown:
			p.removeStream(s)
		case isKnown:
			p.applySubscription(s, subscription)
		case !subscription.ClosesStream:
			p.sendPush(from, &wire.WatchPush{Stream: subscription.Stream, ClosesStream: true})
		}
	}
}

func (p *Publisher) applySubscription(s *stream, subscription *wire.WatchSubscription) {
	s.sequence = subscription.Sequence
	targets, shard := listTargets(subscription.Keys, subscription.Prefixes), p.shards[subscription.Shard]
	switch {
	case subscription.Remove && len(targets) == 0:
		p.unsubscribeShard(subscription.Shard, s)
	case subscription.Remove && shard != nil:
		for _, t := range targets {
			shard.remove(t, s)
		}
	case subscription.Remove:
	case !p.leaders.IsServing(subscription.Shard):
		s.endShard(subscription.Shard)
	default:
		if shard == nil {
			shard = &publishedShard{}
			p.shards[subscription.Shard] = shard
		}
		if !slices.Contains(shard.streams, s) {
			shard.streams = append(shard.streams, s)
		}
		for _, t := range targets {
			shard.add(t, s)
		}
		s.isUrgent = true
	}
}

func (p *Publisher) unsubscribeShard(number uint32, s *stream) {
	shard := p.shards[number]
	if shard == nil || !slices.Contains(shard.streams, s) {
		return
	}
	if len(shard.streams) == 1 {
		p.shards[number] = nil
		return
	}
	shard.streams = slices.DeleteFunc(shard.streams, func(other *stream) bool { return other == s })
	shard.removeSubscriber(s)
}

func (p *Publisher) removeStream(s *stream) {
	if s == nil {
		return
	}
	for number := range p.shards {
		p.unsubscribeShard(uint32(number), s)
	}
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
	if shard := p.shards[number]; shard != nil {
		for _, s := range shard.streams {
			s.endShard(number)
		}
		p.shards[number] = nil
	}
}

// PublishWrite reports a committed write. Its commit time is in [time, latestTime], or exactly time
// if latestTime is 0.
func (p *Publisher) PublishWrite(number uint32, write *wire.Write, version uint64, clock []byte, time, latestTime uint64) {
	shard := p.shards[number]
	if shard == nil {
		return
	}
	var change *wire.WatchChange
	shard.visitMatches(write.Key, func(s *stream) {
		if change == nil {
			item := &wire.Item{Key: write.Key, Version: version, Absent: write.Delete, Content: write.Content, Clock: clock}
			change = &wire.WatchChange{Item: item, Time: time, LatestTime: latestTime}
		}
		if s.lastMatch == change {
			return
		}
		push := s.openPush()
		push.Changes, s.lastMatch = append(push.Changes, change), change
		if s.pushBytes += measureChange(change); s.pushBytes >= pushBytes {
			p.flushStream(s)
		}
	})
}

func measureChange(change *wire.WatchChange) int {
	const overheadBytes = 256
	return overheadBytes + len(change.Item.GetKey()) + len(change.Item.GetContent())
}

func (s *stream) openPush() *wire.WatchPush {
	if s.push == nil {
		s.push = &wire.WatchPush{Stream: s.id}
	}
	return s.push
}

func (s *stream) endShard(number uint32) {
	push := s.openPush()
	push.EndedShards, s.isUrgent = append(push.EndedShards, number), true
}

func (p *Publisher) sendPush(server uint32, push *wire.WatchPush) {
	batch := p.links.Send(server)
	batch.WatchPushes = append(batch.WatchPushes, push)
}

// flushStream lets a periodic push wait for the link's next batch, except between replication peers.
// In a large cluster nearly every link carries one, and few carry a batch per flush.
func (p *Publisher) flushStream(s *stream) {
	push := s.openPush()
	push.Sequence = s.sequence
	if s.isUrgent || s.pushBytes >= pushBytes || p.links.IsReplicationPeer(s.server) {
		p.sendPush(s.server, push)
	} else {
		p.links.SendDeferredWatchPush(s.server, push)
	}
	s.push, s.pushBytes, s.isUrgent, s.lastMatch = nil, 0, false, nil
}

// Tick starts confirming a resolved time once per pushInterval, and pushes it on the next tick.
func (p *Publisher) Tick() {
	if len(p.streams) == 0 {
		return
	}
	now, isPushDue := p.process.Now, p.isPushDue
	if isPushDue {
		p.addResolvedTimes()
	}
	for _, s := range p.streams {
		if isPushDue || s.isUrgent {
			p.flushStream(s)
		}
		if isPushDue && now >= p.pingAt {
			p.links.ExpectReply(s.server)
		}
	}
	if isPushDue && now >= p.pingAt {
		p.pingAt = now + streamPingInterval
	}
	if p.isPushDue = now >= p.confirmAt; p.isPushDue {
		p.confirmAt = max(p.confirmAt+pushInterval, now+pushInterval/2)
		p.confirmResolvedTimes()
	}
}

// confirmResolvedTimes makes the current time resolved once a quorum has heard it in this ballot.
// Any later leader hears from one of that quorum, so its votes have times that are no lower.
func (p *Publisher) confirmResolvedTimes() {
	proposed := p.process.GetClusterTime()
	for number, shard := range p.shards {
		if shard == nil || shard.isConfirming || !p.leaders.IsServing(uint32(number)) {
			continue
		}
		shard.isConfirming = true
		p.leaders.ConfirmBallot(uint32(number), func(isConfirmed bool) {
			if shard.isConfirming = false; isConfirmed {
				shard.resolvedTime = proposed
			}
		})
	}
}

// addResolvedTimes lists undecided writes by key instead of lowering the resolved time, so that a
// pending attempt delays only the watchers of its own keys.
func (p *Publisher) addResolvedTimes() {
	for i, shard := range p.shards {
		number := uint32(i)
		if shard == nil || !p.leaders.IsServing(number) {
			continue
		}
		for _, s := range shard.streams {
			push := s.openPush()
			push.Shards, push.ResolvedTimes = append(push.Shards, number), append(push.ResolvedTimes, shard.resolvedTime)
		}
		p.leaders.VisitLockedKeys(number, func(key string, time uint64) {
			if time < shard.resolvedTime {
				shard.visitMatches(key, func(s *stream) { s.push.Locks = append(s.push.Locks, &wire.WatchLock{Key: key, Time: time}) })
			}
		})
	}
}
