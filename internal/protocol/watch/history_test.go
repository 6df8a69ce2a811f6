package watch

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func newWrite(time uint64, value string) *wire.WatchChange {
	return &wire.WatchChange{Time: time, Item: &wire.Item{Key: "k", Content: []byte(value)}}
}

func newAdd(time uint64, delta int64) *wire.WatchChange {
	return &wire.WatchChange{Time: time, Item: &wire.Item{Key: "k", Counter: "n", CounterValue: delta}}
}

func TestRewindPage(t *testing.T) {
	const cut, notRewound = 10, "now 100, 0 later, time 20"
	departure := &wire.WatchChange{Time: 6, Item: &wire.Item{Key: "k"}, NextShard: new(uint32)}
	deletion := &wire.WatchChange{Time: 11, Item: &wire.Item{Key: "k", Absent: true}, ReplacesCounters: true}
	for name, test := range map[string]struct {
		changes       []*wire.WatchChange
		inheritedTime uint64
		expected      string
	}{
		"unchanged":              {expected: "now 100, 0 later, time 9"},
		"writes and adds":        {changes: []*wire.WatchChange{newWrite(5, "old"), newAdd(6, 1), newAdd(10, 2), newAdd(7, 4), newWrite(12, "now")}, expected: "old 94, 3 later, time 9"},
		"no earlier write":       {changes: []*wire.WatchChange{newAdd(6, 1), newWrite(12, "now")}, expected: notRewound},
		"elsewhere at the cut":   {changes: []*wire.WatchChange{newWrite(5, "old"), departure, newWrite(12, "now")}, expected: notRewound},
		"counters cleared since": {changes: []*wire.WatchChange{newWrite(5, "old"), deletion, newWrite(12, "now")}, expected: notRewound},
		"later change evicted":   {changes: []*wire.WatchChange{newAdd(10, 2), newWrite(5, strings.Repeat("x", maxHistoryBytes))}, expected: notRewound},
		"leader newer than cut":  {inheritedTime: cut, expected: notRewound},
	} {
		h := &history{byKey: map[shardKey][]*wire.WatchChange{}}
		for _, c := range test.changes {
			h.recordChange(1, c)
		}
		page := newWrite(0, "now")
		page.LatestTime, page.Page, page.Counters = 20, &wire.WatchPage{HasCounters: true}, []*wire.Counter{{Name: "n", Value: 100}}
		page = h.rewindPage(1, page, cut, test.inheritedTime)
		actual := fmt.Sprintf("%s %d, %d later, time %d", page.Item.Content, page.Counters[0].Value, len(page.Page.LaterChanges), page.LatestTime)
		if actual != test.expected {
			t.Errorf("%s: the page is %q, expected %q", name, actual, test.expected)
		}
	}
}
