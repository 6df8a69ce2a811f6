package script

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// message is one protocol message, or a sync of a write-ahead log.
type message struct {
	kind, text string
	from, to   uint32
	shard      uint32
	// part has only this message. Without it, deliver must be set.
	part    *wire.PeerBatch
	deliver func()
}

// filter selects messages. An empty list matches all.
type filter struct {
	kinds            []string
	from, to, shards []uint32
}

func (f *filter) matchesMessage(m *message) bool {
	return matchesList(f.kinds, m.kind) && matchesList(f.from, m.from) && matchesList(f.to, m.to) && matchesList(f.shards, m.shard)
}

func matchesList[T comparable](list []T, value T) bool {
	return len(list) == 0 || slices.Contains(list, value)
}

// network can hold back single messages. The rest of their batches passes, so no server suspects another.
type network struct {
	shown *filter // nil shows nothing
	holds []filter
	held  []*message
	links map[[2]uint32]*linkState
}

// linkState numbers the batches of one direction, which include those that the script has added.
type linkState struct {
	header     *wire.PeerBatch // of the last batch
	addedCount uint64
}

func (c *cluster) sendBatch(from, to *server, original *wire.PeerBatch) {
	if from.isIsolated || to.isIsolated {
		return
	}
	if to.node == nil {
		from.queueInput(func() { from.node.HandleLinkReset(to.id) })
		return
	}
	batch := new(wire.PeerBatch)
	wire.MustDecode(wire.Encode(original), batch)
	link := c.links[[2]uint32{from.id, to.id}]
	if link == nil || link.header.Incarnation != batch.Incarnation {
		link = new(linkState)
		c.links[[2]uint32{from.id, to.id}] = link
	}
	messages := c.splitBatch(batch)
	batch.Messages, batch.Elections = nil, nil
	for _, m := range messages {
		if m.from, m.to = from.id, to.id; !c.holdMessage(m) {
			batch.Messages, batch.Elections = append(batch.Messages, m.part.Messages...), append(batch.Elections, m.part.Elections...)
		}
	}
	if !batch.PathProbe {
		batch.Sequence += link.addedCount
		link.header = batch
	}
	to.queueInput(func() { to.node.HandlePeerBatch(from.id, batch) })
}

// holdMessage prints m, and reports whether it must wait.
func (c *cluster) holdMessage(m *message) (isHeld bool) {
	suffix := ""
	if isHeld = slices.ContainsFunc(c.holds, func(f filter) bool { return f.matchesMessage(m) }); isHeld {
		c.held, suffix = append(c.held, m), " (held)"
	}
	if m.text != "" && c.shown != nil && c.shown.matchesMessage(m) {
		c.printf("s%d->s%d %s shard=%d %s%s", m.from, m.to, m.kind, m.shard, m.text, suffix)
	}
	return isHeld
}

// sendMessage sends m in a batch of its own.
func (c *cluster) sendMessage(m *message) {
	switch {
	case c.holdMessage(m):
	case m.part == nil:
		m.deliver()
	default:
		link, batch, to := c.links[[2]uint32{m.from, m.to}], m.part, c.servers[m.to-1]
		last := link.header
		batch.Incarnation, batch.TargetIncarnation, batch.Sequence = last.Incarnation, last.TargetIncarnation, last.Sequence+1
		batch.Round, batch.EchoedRound, batch.Epoch, batch.ConnectedSinceMs = last.Round, last.EchoedRound, last.Epoch, last.ConnectedSinceMs
		batch.HighestTime, batch.HighestCommitTime, batch.SyncedTimeLimit = last.HighestTime, last.HighestCommitTime, last.SyncedTimeLimit
		link.header = batch
		link.addedCount++
		to.queueInput(func() { to.node.HandlePeerBatch(m.from, batch) })
	}
}

// releaseMessages ends the holds that have a kind of selected, or all, and sends their messages in order.
func (c *cluster) releaseMessages(selected filter) {
	c.holds = slices.DeleteFunc(c.holds, func(f filter) bool {
		return len(selected.kinds) == 0 || slices.ContainsFunc(f.kinds, func(kind string) bool { return slices.Contains(selected.kinds, kind) })
	})
	held := c.held
	c.held = nil
	for _, m := range held {
		if selected.matchesMessage(m) {
			c.sendMessage(m)
		} else {
			c.held = append(c.held, m)
		}
	}
}
