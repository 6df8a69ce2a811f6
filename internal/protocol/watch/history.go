package watch

import (
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// A publisher keeps its history for historyTimeout after the last request for a page of an earlier cut.
	historyTimeout  = 5 * time.Second
	maxHistoryBytes = 8 << 20
	// maxRewoundBytes bounds the later changes of one page.
	maxRewoundBytes = 2 << 20
)

// history has the latest changes of all keys on the shards that a server leads. It exists only while a live query
// starves: if new members keep changing before their pages are read, every cut is older than one of its pages.
type history struct {
	byKey     map[shardKey][]*wire.WatchChange // in order of publication
	queue     []shardKey                       // has a key once per change
	usedBytes int
	// low watermark is the highest commit time of the changes that it lacks, apart from those of earlier leaders.
	lowWatermark uint64
}

type shardKey struct {
	shard uint32
	key   string
}

func (p *Publisher) newHistory() *history {
	return &history{byKey: map[shardKey][]*wire.WatchChange{}, lowWatermark: committime.ToMicroseconds(p.process.CommitClock.GetHighestTime())}
}

func (p *Publisher) keepHistory() {
	if p.historyEndsAt = p.process.Now + historyTimeout; p.history == nil {
		p.history = p.newHistory()
	}
}

func (h *history) recordChange(shard uint32, published *wire.WatchChange) {
	detached := published.CloneVT() // does not pin a log entry
	detached.Item.Key, detached.Item.Counter = strings.Clone(published.Item.Key), strings.Clone(published.Item.Counter)
	name := shardKey{shard, detached.Item.Key}
	h.byKey[name], h.queue = append(h.byKey[name], detached), append(h.queue, name)
	for h.usedBytes += measureChange(detached); h.usedBytes > maxHistoryBytes; h.queue = fifo.RemoveAt(h.queue, 0) {
		oldest := h.byKey[h.queue[0]]
		h.usedBytes, h.lowWatermark = h.usedBytes-measureChange(oldest[0]), max(h.lowWatermark, oldest[0].Time)
		if h.byKey[h.queue[0]] = fifo.RemoveAt(oldest, 0); len(oldest) == 1 {
			delete(h.byKey, h.queue[0])
		}
	}
}

// rewindPage returns the state of page's key below cut, with the changes that lead from there to page. It returns page
// itself if the history does not have that state. inheritedTime bounds the changes of the shard's earlier leaders.
func (h *history) rewindPage(shard uint32, page *wire.WatchChange, cut, inheritedTime uint64) *wire.WatchChange {
	if page.LatestTime < cut || page.NextShard != nil || max(h.lowWatermark, inheritedTime) >= cut {
		return page
	}
	changes := h.byKey[shardKey{shard, page.Item.Key}]
	laterIndex := slices.IndexFunc(changes, func(c *wire.WatchChange) bool { return c.Time >= cut })
	if laterIndex < 0 {
		laterIndex = len(changes)
	}
	earlier, later := changes[:laterIndex], changes[laterIndex:]
	rewound := page.CloneVT()
	rewound.LatestTime, rewound.Page.LaterChanges = cut-1, slices.Clone(later)
	if slices.ContainsFunc(later, isWrite) {
		if rewound.Item = findLastBody(earlier); rewound.Item == nil {
			return page
		}
	}
	for _, c := range later {
		if c.NextShard != nil || c.ReplacesCounters && page.Page.HasCounters {
			return page
		}
		if index := slices.IndexFunc(rewound.Counters, func(counter *wire.Counter) bool { return counter.Name == c.Item.Counter }); index >= 0 {
			rewound.Counters[index].Value -= c.Item.CounterValue
		}
	}
	if measureChange(rewound) > maxRewoundBytes {
		return page
	}
	return rewound
}

func isWrite(c *wire.WatchChange) bool { return c.Item.Counter == "" }

// findLastBody returns nil unless changes has a write, and the last one has left the object on this shard.
func findLastBody(changes []*wire.WatchChange) *wire.Item {
	for _, c := range slices.Backward(changes) {
		if c.NextShard != nil {
			break
		}
		if isWrite(c) {
			return c.Item
		}
	}
	return nil
}
