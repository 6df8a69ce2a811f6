package main

import (
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

const firstVehicle, secondVehicle = "/vehicle/1/", "/vehicle/2/"

// indexedRun extends validRun by vehicles, a lease, a queue, a live query and feeds.
type indexedRun struct {
	*validRun
	firstPlate, secondPlate, refusedPlate, renewal, firstTicket, secondTicket *Transaction
	live                                                                      *Snapshots
	feed, consumer                                                            *Feed
}

func newPlateWrite(version string, start int, vehicle, plate string) *Transaction {
	t := newCall(version, start, start+1, vehicle, vehicle, "")
	t.Writes[0].Location, t.Changes = "a"+plate, map[string]string{vehicle[1:] + "a": version + " " + plate}
	return t
}

func newAppend(version string, start, ticketCount int) *Transaction {
	t := newCall(version, start, 9, "")
	t.Reads, t.Writes = []Access{workload.DescribeQueueItem("tail", ticketCount)}, []Access{workload.DescribeQueueItem("tail", ticketCount+1)}
	return t
}

func newIndexedRun() *indexedRun {
	r := &indexedRun{
		validRun: newValidRun(), renewal: newCall("q", 6, 7, ""), firstTicket: newAppend("r", 0, 0), secondTicket: newAppend("s", 1, 1),
		firstPlate: newPlateWrite("n", 0, firstVehicle, "7"), secondPlate: newPlateWrite("o", 4, secondVehicle, "8"),
		refusedPlate: newPlateWrite("p", 2, secondVehicle, "7"), feed: &Feed{}, consumer: &Feed{IsConsumer: true, Prefix: "x"},
		live: &Snapshots{Source: liveQuerySource, Client: 2, Start: 4 * time.Second, End: time.Minute, States: [][]Access{newState("", ""), newState("a", "b")}},
	}
	r.refusedPlate.Outcome, r.firstPlate.Client, r.secondPlate.Client = outcomeUnique, 1, 1
	r.writeX.Changes, r.writeY.Changes = map[string]string{"x": "a", "z": workload.ChangeDeleted}, map[string]string{"y": "b"}
	r.renewal.Changes = map[string]string{"lease/1": "q " + workload.LeaseRenewed}
	for _, t := range []*Transaction{r.writeX, r.writeY, r.firstPlate, r.secondPlate, r.renewal} {
		r.addEntry(t.Version, t.Changes)
	}
	r.feed.Cuts = []FeedCut{{3500 * time.Millisecond, 3}, {time.Minute, 5}}
	r.consumer.Entries = slices.Repeat([]FeedEntry{{r.feed.Entries[0].Cursor, "a", map[string]string{"x": "a"}}}, 2)
	r.Transactions = append(r.Transactions, r.firstPlate, r.secondPlate, r.refusedPlate, r.renewal, r.firstTicket, r.secondTicket)
	r.Feeds, r.Snapshots, r.IndexBuilds = []*Feed{r.feed, r.consumer}, append(r.Snapshots, r.live), []string{""}
	return r
}

func (r *indexedRun) addEntry(version string, changes map[string]string) {
	r.feed.Entries = append(r.feed.Entries, FeedEntry{string(rune('a' + len(r.feed.Entries))), version, changes})
}

// swapEntries exchanges the transactions at index and index+1, but not their cursors.
func (r *indexedRun) swapEntries(index int) {
	first, second := &r.feed.Entries[index], &r.feed.Entries[index+1]
	first.Version, first.Changes, second.Version, second.Changes = second.Version, second.Changes, first.Version, first.Changes
	r.feed.Cuts, r.consumer.Entries = nil, nil
}

func TestValidRecordWithIndexesAndFeedsPasses(t *testing.T) {
	if violations := checkRecord(newIndexedRun().Record, testStallLimit).violations; len(violations) > 0 {
		t.Errorf("violations = %v, expected none", violations)
	}
}

func TestPlantedViolationsOfIndexesAndFeedsAreRejected(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected promise
		plant    func(*indexedRun)
	}{
		{"phantom", promiseFresh, func(r *indexedRun) { r.secondTicket.Accesses = r.firstTicket.Accesses }},
		{"uncommitted entry in a count", promiseOneOutcome, func(r *indexedRun) { r.firstTicket.Outcome = outcomeRefused }},
		{"plate read twice", promiseUnique, func(r *indexedRun) { r.view.Reads = slices.Concat(r.firstPlate.Writes, r.refusedPlate.Writes) }},
		{"plate twice in a frame", promiseUnique, func(r *indexedRun) { r.live.States[1] = slices.Concat(r.firstPlate.Writes, r.refusedPlate.Writes) }},
		{"plate twice, never read", promiseUnique, func(r *indexedRun) { r.secondPlate.Changes["vehicle/2/a"] = "o 7" }},
		{"refusal of a free plate", promiseUnique, func(r *indexedRun) { r.refusedPlate.Writes[0].Location = "a8" }},
		{"failed build", promiseUnique, func(r *indexedRun) { r.IndexBuilds[0] = "duplicate" }},
		{"renewed lease expires", promiseExpiry, func(r *indexedRun) { r.addEntry("", map[string]string{"lease/1": workload.ChangeDeleted}) }},
		{"live frame without a dependency", promiseLive, func(r *indexedRun) { r.live.States[1] = newState("", "b") }},
		{"live frame without its client's commit", promiseLive, func(r *indexedRun) { r.writeX.Client = r.live.Client }},
		{"live query never catches up", promiseLive, func(r *indexedRun) { r.live.CurrentAt = time.Minute }},
		{"live range with a gap", promiseLive, func(r *indexedRun) {
			r.live.States[1] = describeNewestTickets(watchState{members: []string{"00001-s", "00001-r"}})
		}},
		{"archive without an earlier commit", promiseArchive, func(r *indexedRun) { r.live.Source = archiveSource }},
		{"archive with a later commit", promiseArchive, func(r *indexedRun) { r.live.Source, r.live.Start, r.live.End = archiveSource, 0, 1 }},
		{"missing transaction", promiseFeed, func(r *indexedRun) { r.feed.Entries = r.feed.Entries[:4] }},
		{"transaction after its cut", promiseFeed, func(r *indexedRun) { r.feed.Cuts[0].EntryCount = 2 }},
		{"partial transaction", promiseFeed, func(r *indexedRun) { r.feed.Entries[0].Changes = map[string]string{"x": "a"} }},
		{"uncommitted transaction", promiseFeed, func(r *indexedRun) { r.addEntry("p", r.refusedPlate.Changes) }},
		{"repeated transaction", promiseFeed, func(r *indexedRun) { r.addEntry("b", r.writeY.Changes) }},
		{"cursor goes back", promiseFeed, func(r *indexedRun) { r.feed.Entries[4].Cursor = "0" }},
		{"reader before writer", promiseFeed, func(r *indexedRun) { r.swapEntries(0) }},
		{"one client out of order", promiseFeed, func(r *indexedRun) { r.swapEntries(2) }},
		{"consumer skips", promiseFeed, func(r *indexedRun) { r.consumer.Entries, r.consumer.Cuts = nil, []FeedCut{{Time: time.Minute}} }},
		{"expired cursor", promiseFeed, func(r *indexedRun) { r.feed.Error = "cursor expired" }},
		{"unreadable key in a feed", promiseRights, func(r *indexedRun) { r.feed.Prefix = "x" }},
	} {
		t.Run(test.name, func(t *testing.T) {
			run := newIndexedRun()
			test.plant(run)
			if violations := checkRecord(run.Record, testStallLimit).violations; len(violations[test.expected]) == 0 {
				t.Errorf("violations = %v, expected one of %q", violations, test.expected)
			}
		})
	}
}
