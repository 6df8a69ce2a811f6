package watch

import (
	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxIndexedTargets bounds the targets that a publisher adds or removes per tick, however many session servers subscribe
// at once. Its last subscription may exceed that, and then delays the next.
const maxIndexedTargets = 2048

// subscriptionBacklog is a part of a Publisher.
type subscriptionBacklog struct {
	indexedTargetCount int       // falls by maxIndexedTargets per tick
	waitingStreams     []*stream // includes all those with a backlog, in the order of their next turns
}

// admitSubscription applies subscription now, or after the earlier ones of s.
func (p *Publisher) admitSubscription(s *stream, subscription *wire.WatchSubscription) {
	if len(s.backlog) == 0 && p.indexedTargetCount < maxIndexedTargets {
		p.applySubscription(s, subscription)
	} else if s.backlog = append(s.backlog, subscription.CloneVT()); len(s.backlog) == 1 {
		p.waitingStreams = append(p.waitingStreams, s)
	}
}

// applyBacklogs takes one subscription of each stream in turn.
func (p *Publisher) applyBacklogs() {
	p.indexedTargetCount = max(p.indexedTargetCount-maxIndexedTargets, 0)
	for len(p.waitingStreams) > 0 && p.indexedTargetCount < maxIndexedTargets {
		s := p.waitingStreams[0]
		if p.waitingStreams = fifo.RemoveAt(p.waitingStreams, 0); len(s.backlog) == 0 {
			continue
		}
		p.applySubscription(s, s.backlog[0])
		if s.backlog = fifo.RemoveAt(s.backlog, 0); len(s.backlog) > 0 {
			p.waitingStreams = append(p.waitingStreams, s)
		}
	}
}

// purgeTargets frees the entries of streams that have left their shards, as fast as subscriptions can add any.
func (p *Publisher) purgeTargets() {
	remainingCount := maxIndexedTargets
	for _, shard := range p.subscribedShards {
		remainingCount -= shard.purgeTargets(remainingCount)
		remainingCount -= shard.counters.purgeTargets(remainingCount)
	}
}
