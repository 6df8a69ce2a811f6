package advisory

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// An advisory lock costs a request, so it is cheaper than an optimistic commit only if that fails often. An object's
// score is a duration that drains in real time. A conflict adds conflictScore, and a write subtracts writeScore. So
// the score grows only with more than 7 conflicts a second plus one per three writes (journal/lock-handoff.md).
const (
	conflictScore  = 150 * time.Millisecond
	writeScore     = conflictScore / 3
	hotScore       = 2 * conflictScore // an object is hot above it
	maxScore       = 3 * hotScore
	maxTrackedKeys = 1024
)

// HotKeys detects the objects whose writers often conflict. The zero value is empty.
type HotKeys struct {
	drainedAt map[string]*time.Duration // when the score of each key reaches 0
	sweepAt   time.Duration
	// filter is a Bloom filter of the keys of drainedAt. It spares nearly every read and write the map's cache misses.
	filter uint64
}

func computeFilterBit(key string) uint64 { return 1 << (keyspace.HashKey(key) >> 58) }

// findDrainTime returns the element of drainedAt for key, or nil.
func (h *HotKeys) findDrainTime(key string) *time.Duration {
	if h.filter == 0 || h.filter&computeFilterBit(key) == 0 {
		return nil
	}
	return h.drainedAt[key]
}

// IsHot reports whether the writers of key should request an advisory lock.
func (h *HotKeys) IsHot(key string, now time.Duration) bool {
	drainedAt := h.findDrainTime(key)
	return drainedAt != nil && *drainedAt-now > hotScore
}

// RecordConflict counts a writer of key that found it changed or locked.
func (h *HotKeys) RecordConflict(key string, now time.Duration) {
	drainedAt := h.findDrainTime(key)
	if drainedAt == nil {
		if len(h.drainedAt) >= maxTrackedKeys {
			return
		}
		if h.drainedAt == nil {
			h.drainedAt = map[string]*time.Duration{}
		}
		drainedAt = new(time.Duration)
		h.drainedAt[strings.Clone(key)] = drainedAt
		h.filter |= computeFilterBit(key)
	}
	*drainedAt = min(max(*drainedAt, now)+conflictScore, now+maxScore)
}

// RecordWrite counts a vote that writes key.
func (h *HotKeys) RecordWrite(key string) {
	if drainedAt := h.findDrainTime(key); drainedAt != nil {
		*drainedAt -= writeScore
	}
}

// ListKeys returns the hot keys in ascending order.
func (h *HotKeys) ListKeys(now time.Duration) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.drainedAt)), func(key string) bool { return !h.IsHot(key, now) })
}

// RemoveExpired frees the memory of the keys without a recent conflict.
func (h *HotKeys) RemoveExpired(now time.Duration) {
	if h.drainedAt == nil || now < h.sweepAt {
		return
	}
	h.sweepAt = now + maxScore
	maps.DeleteFunc(h.drainedAt, func(_ string, drainedAt *time.Duration) bool { return now >= *drainedAt })
	h.filter = 0
	for key := range h.drainedAt {
		h.filter |= computeFilterBit(key)
	}
	if len(h.drainedAt) == 0 {
		h.drainedAt = nil
	}
}
