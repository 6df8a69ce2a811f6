package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph"
)

const (
	queueEpochCount = 8 // epochs for which one queue is used
	plateCount      = 2 * GroupSize

	// QueueLocation is the Location of a queue's items.
	QueueLocation = "queue"
	// LeaseRenewed is the state of a lease that ends long after the run.
	LeaseRenewed = "renewed"
)

// GetIndexName returns the name of one of ListIndexes, which is unique to the run with prefix.
func GetIndexName(prefix, name string) string { return strings.ReplaceAll(prefix, "/", "-") + name }

// DefinePlateIndex returns a unique index of the vehicles.
func DefinePlateIndex(prefix, name string) qgraph.Index {
	return qgraph.Index{Name: GetIndexName(prefix, name), Prefix: prefix + "vehicle/", Fields: []string{"plate"}, Unique: true}
}

// ListIndexes returns the indexes that the workloads need.
func ListIndexes(prefix string) []qgraph.Index {
	tickets, fields := prefix+"ticket/", []string{"queue", "position"}
	return []qgraph.Index{
		{Name: GetIndexName(prefix, "tickets"), Prefix: tickets, Fields: fields},
		{Name: GetIndexName(prefix, "open"), Prefix: tickets, Fields: fields, Where: []string{"state = open"}, Partitions: 3},
		{Name: GetIndexName(prefix, "referrers"), Prefix: tickets, Fields: []string{"*:ref"}},
		{Name: GetIndexName(prefix, "leases"), Prefix: prefix + "lease/", Fields: []string{"ends:time"}, ExpireAfter: new(time.Duration)},
		DefinePlateIndex(prefix, "plates"),
	}
}

// GetQueue returns the key prefix of a queue's tickets. Those of a later queue of group sort after it.
//
// A queue has two items, whose versions are the numbers of tickets that were appended ("tail") and closed ("head").
// No object holds them: they are the results of queries. Two appends write different keys, so only the conflict
// with a range keeps both from committing. A closed ticket leaves a partial index, and gains a reference.
func GetQueue(prefix string, group, epoch int) string {
	return fmt.Sprintf("%sticket/%d/%05d/", prefix, group, epoch/queueEpochCount)
}

// DescribeQueueItem returns the access of a queue's item that has been incremented count times.
func DescribeQueueItem(item string, count int) Access {
	if count == 0 {
		return Access{Item: item}
	}
	return Access{item, strconv.Itoa(count), QueueLocation}
}

// ParseTicketKey returns the queue of a ticket, and its position from 0.
func ParseTicketKey(key string) (queue string, position int) {
	queue = key[:strings.LastIndex(key, "/")+1]
	digits, _, _ := strings.Cut(key[len(queue):], "-")
	position, _ = strconv.Atoi(digits)
	return queue, position
}

// queryTickets returns the position of query's first result, or -1. The results must have consecutive positions.
func (r *Run) queryTickets(query qgraph.Query) (first int, keys []string, err error) {
	query.KeysOnly, first = rand.N(2) == 0, -1
	for pageCount := 1 + rand.N(2); pageCount > 0; pageCount-- {
		page, err := r.tx.Query(query)
		for index, object := range page.Objects {
			value := decodeDocument(object)
			if queue, position := ParseTicketKey(page.Keys[index]); value.Queue != queue || value.Position != position {
				r.Anomaly = fmt.Sprintf("%+v returned %q with the value %q", query, page.Keys[index], object.Value)
			}
		}
		if keys, query.Cursor = append(keys, page.Keys...), page.Cursor; err != nil {
			return first, keys, err
		} else if page.Cursor == "" {
			break
		}
	}
	if len(keys) > 0 {
		_, first = ParseTicketKey(keys[0])
	}
	if !AreConsecutive(keys, query.Reverse) {
		r.Anomaly = fmt.Sprintf("%+v returned %q, expected consecutive positions", query, keys)
	}
	return first, keys, nil
}

// AreConsecutive reports whether keys are tickets with consecutive positions.
func AreConsecutive(keys []string, isReversed bool) bool {
	if keys = slices.Clone(keys); isReversed {
		slices.Reverse(keys)
	}
	for index := 1; index < len(keys); index++ {
		_, previous := ParseTicketKey(keys[index-1])
		if _, position := ParseTicketKey(keys[index]); position != previous+1 {
			return false
		}
	}
	return true
}

// queryTail counts the tickets of queue, or finds its last one, in an index, by referrers or by key prefix.
func (r *Run) queryTail(queue string) (int, error) {
	query := qgraph.Query{Index: GetIndexName(r.Prefix, "tickets"), Equal: []any{queue}}
	switch variant := rand.N(64); {
	case variant == 0: // asks every shard
		query = qgraph.Query{Prefix: queue}
	case variant < 16:
		query = qgraph.Query{RefersTo: queue + "tail", Prefix: queue}
	}
	if rand.N(3) == 0 {
		return r.tx.Count(query)
	}
	query.Reverse, query.Limit = true, 1+rand.N(3)
	last, _, err := r.queryTickets(query)
	return last + 1, err
}

// ReadQueue reads both items of queue.
func (r *Run) ReadQueue(queue string) error {
	tail, err := r.queryTail(queue)
	if err != nil {
		return err
	}
	head, err := r.tx.Count(qgraph.Query{RefersTo: queue + "head", Prefix: queue})
	r.Reads = append(r.Reads, DescribeQueueItem(queue+"tail", tail), DescribeQueueItem(queue+"head", head))
	return err
}

// runQueues appends a ticket or closes the first open one. Some runs also read another queue, which allows write skew.
func runQueues(r *Run, group int, isWrite bool) error {
	if rand.N(4) == 0 {
		if err := r.ReadQueue(GetQueue(r.Prefix, group^1, r.Epoch)); err != nil {
			return err
		}
	}
	queue := GetQueue(r.Prefix, group, r.Epoch)
	if r.CallID%3 == 0 {
		return r.closeTicket(queue, isWrite)
	}
	tail, err := r.queryTail(queue)
	if r.Reads = append(r.Reads, DescribeQueueItem(queue+"tail", tail)); err != nil || !isWrite {
		return err
	}
	r.Writes = append(r.Writes, DescribeQueueItem(queue+"tail", tail+1))
	key, ticket := fmt.Sprintf("%s%05d-%s", queue, tail, r.Version), document{Queue: queue, Position: tail, State: "open"}
	if err := r.putDocument(key, ticket, qgraph.Ref{Label: "queue", Key: queue + "tail"}); err != nil || rand.N(4) > 0 {
		return err
	}
	newTail, err := r.queryTail(queue)
	if err == nil && newTail != tail+1 {
		r.Anomaly = fmt.Sprintf("%s has %d tickets after this run has appended one to %d", queue, newTail, tail)
	}
	return err
}

func (r *Run) closeTicket(queue string, isWrite bool) error {
	head, keys, err := r.queryTickets(qgraph.Query{Index: GetIndexName(r.Prefix, "open"), Equal: []any{queue}, Limit: 1 + rand.N(2)})
	if err != nil {
		return err
	}
	if len(keys) == 0 { // every ticket is closed
		head, err = r.queryTail(queue)
		r.Reads, isWrite = append(r.Reads, DescribeQueueItem(queue+"tail", head)), false
	}
	if r.Reads = append(r.Reads, DescribeQueueItem(queue+"head", head)); err != nil || !isWrite {
		return err
	}
	r.Writes = append(r.Writes, DescribeQueueItem(queue+"head", head+1))
	return r.putDocument(keys[0], document{Queue: queue, Position: head, State: "closed"},
		qgraph.Ref{Label: "queue", Key: queue + "tail"}, qgraph.Ref{Label: "closed", Key: queue + "head"})
}

// ListVehicles returns the items of group with a unique plate. Each is held by the key with the suffix "a" or "b".
func ListVehicles(prefix string, group int) []string {
	vehicles := ListKeys(GroupSize, "%svehicle/%d/", prefix, group)
	for index := range vehicles {
		vehicles[index] += "/"
	}
	return vehicles
}

// DescribeVehicles returns the accesses that objects show of vehicles. A Location is a suffix and a plate.
func DescribeVehicles(vehicles []string, objects []qgraph.Object) (accesses []Access) {
	for _, vehicle := range vehicles {
		access := Access{Item: vehicle}
		for _, object := range objects {
			if suffix, found := strings.CutPrefix(object.Key, vehicle); found && object.Exists {
				value := decodeDocument(object)
				access.Version, access.Location = value.Version, access.Location+suffix+value.Plate
			}
		}
		accesses = append(accesses, access)
	}
	return accesses
}

// GetPlate returns the plate that an access of a vehicle shows, and "" for any other access.
func GetPlate(access Access) string {
	if !strings.Contains(access.Item, "/vehicle/") || access.Location == "" {
		return ""
	}
	return access.Location[1:]
}

// GetPlateQuery selects the vehicles of group in the index with name.
func GetPlateQuery(prefix, name string, group int) qgraph.Query {
	return qgraph.Query{Index: GetIndexName(prefix, name), Prefix: fmt.Sprint(group, "-")}
}

// ReadVehicles reads all vehicles of group through the index with name.
func (r *Run) ReadVehicles(name string, group int) error {
	page, err := r.tx.Query(GetPlateQuery(r.Prefix, name, group))
	r.Reads = append(r.Reads, DescribeVehicles(ListVehicles(r.Prefix, group), page.Objects)...)
	if !slices.IsSortedFunc(page.Objects, func(a, b qgraph.Object) int {
		return strings.Compare(decodeDocument(a).Plate, decodeDocument(b).Plate)
	}) {
		r.Anomaly = fmt.Sprintf("the index %s returned %q out of order", name, page.Keys)
	}
	return err
}

// runPlates gives a vehicle a random plate without looking whether it is free, or swaps the plates of two.
func runPlates(r *Run, group int, isWrite bool) error {
	if !isWrite {
		return r.ReadVehicles("plates", group)
	}
	vehicles := ChooseSome(ListVehicles(r.Prefix, group), 2)
	var keys []string
	for _, vehicle := range vehicles {
		keys = append(keys, vehicle+"a", vehicle+"b")
	}
	objects, err := r.tx.GetMany(keys...)
	r.Reads = DescribeVehicles(vehicles, objects)
	for index, read := range r.Reads {
		plate, suffix := GetPlate(r.Reads[len(vehicles)-1-index]), ChooseOne([]string{"a", "b"})
		if plate == "" || len(vehicles) == 1 {
			plate = fmt.Sprintf("%d-%02d", group, rand.N(plateCount))
		}
		if read.Location != "" && read.Location[:1] != suffix {
			err = errors.Join(err, r.tx.Delete(read.Item+read.Location[:1]))
		}
		r.Writes = append(r.Writes, Access{read.Item, r.Version, suffix + plate})
		err = errors.Join(err, r.putDocument(read.Item+suffix, document{Plate: plate}))
	}
	return err
}

// runLeases blindly gives a lease an end in the past, or one in the far future, which races with its expiry.
func runLeases(r *Run, group int, isWrite bool) error {
	key := ChooseOne(ListKeys(2, "%slease/%d/", r.Prefix, group))
	if !isWrite {
		_, err := r.tx.GetMany(key)
		return err
	}
	return r.putDocument(key, ChooseOne([]document{{State: "ended", Ends: "2001-01-01"}, {State: LeaseRenewed, Ends: "2999-01-01"}}))
}
