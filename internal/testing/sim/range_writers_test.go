package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Each update counts a range and adds an object to it, under a key that no other run has.
func TestUpdatesThatAddToTheirOwnRangeTakeTurns(t *testing.T) {
	t.Parallel()
	const writerCount, timeout, roundTrip = 16, 20 * time.Second, 10 * time.Millisecond
	for name, queries := range map[string][]txn.Query{
		"index": {{Index: "state"}}, "two indexes": {{Index: "state"}, {Index: "owner"}},
		"prefix": {{Prefix: "ticket/"}}, "tag": {{Prefix: "ticket/{a}/"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startDepotClusterWith(t, roundTrip, 5, 50)
			for _, field := range []string{"state", "owner"} {
				index := &wire.IndexDefinition{Name: field, Prefix: "ticket/", Fields: []string{field}}
				(&indexAdministration{simulation: c.simulation}).runToCompletion("building an index", &wire.IndexRequest{Create: index})
			}
			var counts []int
			start, runCount, finishedCount := c.now, 0, 0
			for number := range writerCount {
				owner, query := drawElement(c.random, c.loadClients...), queries[number%len(queries)]
				c.startTask(func(running *task) {
					count := 0
					err := (&caller{owner, running, timeout}).Run(txn.Options{}, func(tx *txn.Tx) (err error) {
						if count, err = tx.Count(query); err != nil {
							return err
						}
						runCount++
						return tx.Put(fmt.Sprint("ticket/{a}/", runCount), []byte(`{"state": "open"}`))
					})
					if finishedCount++; err == nil {
						counts = append(counts, count)
					}
				})
			}
			for ; finishedCount < writerCount; c.eventCount = 0 {
				c.runFor(pollInterval)
			}
			t.Logf("%d commits took %v and %d runs", len(counts), c.now-start, runCount)
			if slices.Sort(counts); len(slices.Compact(counts)) != writerCount || c.now-start > writerCount*20*roundTrip {
				t.Errorf("the updates counted %v, expected %d distinct counts within 20 round trips each", counts, writerCount)
			}
		})
	}
}
