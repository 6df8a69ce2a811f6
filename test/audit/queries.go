package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

const liveQuerySource = "live query"

// retryWhileUnavailable repeats an idempotent operation until it succeeds, fails for good, or ctx ends.
func retryWhileUnavailable(ctx context.Context, operation func(context.Context) error) error {
	for {
		err := operation(ctx)
		if !errors.Is(err, qgraph.ErrUnavailable) && !errors.Is(err, qgraph.ErrOverloaded) || !sleepFor(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

func (a *auditor) createIndex(index qgraph.Index) error {
	return retryWhileUnavailable(a.lifetime, func(ctx context.Context) error { return a.chooseClient().CreateIndex(ctx, index) })
}

func (a *auditor) dropIndex(index qgraph.Index) error {
	return retryWhileUnavailable(a.lifetime, func(ctx context.Context) error { return a.chooseClient().DropIndex(ctx, index.Name) })
}

// runIndexBuilds builds a second unique index of the vehicles while they change, reads through it and drops it,
// until ctx ends. The first index keeps the plates unique, so no build may fail.
func (a *auditor) runIndexBuilds(ctx context.Context) {
	for number := 0; sleepFor(ctx, time.Second); number++ {
		name := fmt.Sprint("rebuilt", number)
		index := workload.DefinePlateIndex(a.prefix, name)
		a.record.IndexBuilds = append(a.record.IndexBuilds, formatError(a.createIndex(index)))
		for group := 0; group < 8*workload.GroupCount && sleepFor(ctx, rand.N(200*time.Millisecond)); group++ {
			t := &Transaction{Workload: "rebuilt index", Method: methodView, Timeout: callTimeout}
			a.callTransaction(a.chooseClient(), t, func(r *workload.Run) error { return r.ReadVehicles(name, group%workload.GroupCount) })
		}
		_ = a.dropIndex(index) // a repeated drop may find no index
	}
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// listLiveQueries returns a live query of each kind on the keys of group.
func (a *auditor) listLiveQueries(group int) []watchPlan {
	plates, tickets := workload.GetPlateQuery(a.prefix, "plates", group), fmt.Sprintf("%sticket/%d/", a.prefix, group)
	newest := qgraph.Query{Index: workload.GetIndexName(a.prefix, "tickets"), Prefix: tickets, Reverse: true, Limit: 3}
	trucks := qgraph.Traversal{Roots: workload.ListTrucks(a.prefix, group), Labels: []string{"load"}, Depth: 1}
	counted := qgraph.WatchOptions{Keys: workload.ListSkewKeys(a.prefix, group), Counters: []string{workload.GetSkewCounter(group)}}
	return []watchPlan{
		{qgraph.WatchOptions{Query: &plates}, func(state watchState) []Access {
			return workload.DescribeVehicles(workload.ListVehicles(a.prefix, group), state.listObjects())
		}},
		{qgraph.WatchOptions{Query: &newest, Interval: time.Millisecond}, describeNewestTickets},
		{qgraph.WatchOptions{Traversal: &trucks}, func(state watchState) []Access {
			return workload.DescribeShipments(workload.ListShipments(a.prefix, group), state.listObjects())
		}},
		{counted, func(state watchState) []Access {
			reads := []Access{workload.DescribeSkewCounter(a.prefix, group, state.counters[counted.Keys[0]])}
			for _, key := range counted.Keys {
				reads = append(reads, workload.DescribeObject(qgraph.Object{Key: key, Value: state.objects[key].Value}))
			}
			return reads
		}},
	}
}

// describeNewestTickets returns the tail of each queue among the members, which are in reverse order.
func describeNewestTickets(state watchState) (reads []Access) {
	keysByQueue := map[string][]string{}
	for _, key := range state.members {
		queue, _ := workload.ParseTicketKey(key)
		keysByQueue[queue] = append(keysByQueue[queue], key)
	}
	for queue, keys := range keysByQueue {
		_, last := workload.ParseTicketKey(keys[0])
		read := workload.DescribeQueueItem(queue+"tail", last+1)
		if !workload.AreConsecutive(keys, true) || !slices.Equal(slices.Sorted(slices.Values(state.members)), slices.Sorted(maps.Keys(state.objects))) {
			read.Location = fmt.Sprintf("members %q, with %d objects", state.members, len(state.objects))
		}
		reads = append(reads, read)
	}
	return reads
}

// checkUniqueIndex checks that no read shows a plate twice, that each refusal has a cause, and that no build fails.
// checkFeedStates checks the states that nobody has read.
func (c *checker) checkUniqueIndex() {
	holders := map[string][]itemVersion{}
	checkState := func(reader any, reads []Access) {
		isTaken := map[string]bool{}
		for _, read := range reads {
			if plate := workload.GetPlate(read); plate != "" {
				if c.checkCount[promiseUnique]++; isTaken[plate] {
					c.addViolation(promiseUnique, "%v read the plate %s twice: %v", reader, plate, reads)
				}
				isTaken[plate] = true
			}
		}
	}
	for version, t := range c.writers {
		if plate := workload.GetPlate(workload.FindAccess(t.Writes, version.item)); plate != "" {
			holders[plate] = append(holders[plate], version)
		}
	}
	for _, s := range c.record.Snapshots {
		for _, state := range s.States {
			checkState(s.formatName(), state)
		}
	}
	for _, t := range c.record.Transactions {
		if t.hasCurrentReads() {
			checkState(t, t.Reads)
		}
		if t.Outcome != outcomeUnique || len(t.Writes) == 0 { // a refused Call does not return its writes
			continue
		}
		hasCause := len(t.Writes) == 2 && workload.GetPlate(t.Writes[0]) == workload.GetPlate(t.Writes[1])
		for _, write := range t.Writes {
			hasCause = hasCause || slices.ContainsFunc(holders[workload.GetPlate(write)], func(holder itemVersion) bool {
				successor := c.successors[holder]
				return workload.FindAccess(t.Writes, holder.item).Item == "" && c.writers[holder].Start <= t.End &&
					(successor == nil || successor.getOutcomeTime() >= t.Start)
			})
		}
		if c.checkCount[promiseUnique]++; !hasCause {
			c.addViolation(promiseUnique, "%v wrote %v, but no other vehicle had such a plate", t, t.Writes)
		}
	}
	for number, failure := range c.record.IndexBuilds {
		if c.checkCount[promiseUnique]++; failure != "" {
			c.addViolation(promiseUnique, "build %d failed: %s", number, failure)
		}
	}
}
