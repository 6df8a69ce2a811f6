package watch

import (
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A hub subscribes to a shard's targets again at each new leader, a batch at a time. It uses the shard only once
// the leader has acknowledged the last batch.
//
// Few keys change during a failover. So a key that was current is resumed: the hub names the time below which it has
// all changes of the shard, and the leader answers only for the keys that may have changed since. It announces those
// answers before it acknowledges the batch. Every replica can tell that from memory (H11).

// resumedKeysPerTarget resumed keys cost a hub as much as one target that is answered.
const resumedKeysPerTarget = 4

// resumptionBackoff follows a push of a leader that has cluster version 4, but cannot resume keys.
const resumptionBackoff = time.Minute

// resumePoint is a resolved time, lowered to the locks that came with it.
type resumePoint struct {
	time uint64
	push uint64 // its Hub.pushCount; the locks of keys that were answered later may be missing
}

// saveResumePoint precedes the loss of the shard's resolved time. Without one, the earlier point stays valid.
func (s *subscribedShard) saveResumePoint() {
	if s.resolvedTime == 0 {
		return
	}
	s.resumePoint = resumePoint{s.resolvedTime, s.resolvedPush}
	for _, lock := range s.locks {
		s.resumePoint.time = min(s.resumePoint.time, lock.Time)
	}
}

func (h *Hub) canResume(k *watchedKey) bool {
	point := h.shards[k.shard].resumePoint
	return k.state == keyLocated && point.time != 0 && k.answerPush <= point.push &&
		h.Process.Layout.HasVersion(wire.Version4) && h.Process.Now >= h.resumesAt
}

// resubscribeBatch subscribes to the next targets of a shard, and reports the gap to their subscribers. A departed key
// has no gap, because the leader sends its body.
func (h *Hub) resubscribeBatch(number uint32) {
	shard := &h.shards[number]
	subscription := h.startSubscription(number, false)
	for _, t := range shard.targets.takeBatch(targetsPerTick) {
		k := h.findKey(t)
		if k == nil || k.state != keyDeparted {
			h.reportGap(number, t)
		}
		if k != nil && h.canResume(k) {
			k.sequence, subscription.ResumeTime = subscription.Sequence, shard.resumePoint.time
			subscription.ResumedKeys, shard.upstream.hasResumedKeys = append(subscription.ResumedKeys, t.text), true
			continue
		}
		if k != nil && k.state != keyDeparted {
			h.setState(k, keyUnlocated)
		}
		addSubscribedTarget(subscription, t, k)
		h.spentTargetCount++
	}
	h.spentTargetCount += len(subscription.ResumedKeys) / resumedKeysPerTarget
	shard.generation, shard.lastSequence = subscription.Sequence, subscription.Sequence
}

func (h *Hub) reportGap(number uint32, t target) {
	for _, s := range h.shards[number].subscribers[t] {
		s.missChanges(h, t)
	}
}

// resumeKeys is the leader's part.
func (p *Publisher) resumeKeys(s *stream, subscription *wire.WatchSubscription) {
	queue := s.shards[subscription.Shard]
	p.indexedTargetCount += len(subscription.ResumedKeys)
	for _, key := range subscription.ResumedKeys {
		key = strings.Clone(key) // does not pin the network buffer
		if queue.shard.add(target{text: key}, s); p.leaders.MayHaveChanged(subscription.Shard, key, subscription.ResumeTime) {
			p.addQuestion(queue, question{key: key, sequence: subscription.Sequence})
			p.appendChange(s, &wire.WatchChange{Item: &wire.Item{Key: key}, AnsweredSequence: subscription.Sequence, AnnouncesAnswer: true})
		}
	}
}
