package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph"
)

// Sizes of the workloads.
const (
	GroupCount    = 4     // independent sets of keys per workload
	GroupSize     = 6     // items, slots or trucks per group
	registerCount = 48    // the first two are hot
	sparseCount   = 20000 // registers that rarely conflict
	CounterLimit  = 12    // each counter stays within [-CounterLimit, CounterLimit]
	CounterName   = "free"
)

// Kind is a workload. It reads one group of keys, and changes it if isWrite.
type Kind struct {
	Name   string
	Weight int
	run    func(r *Run, group int, isWrite bool) error
}

// Kinds lists all workloads.
var Kinds = []Kind{
	{"registers", 16, runRegisters}, {"hot", 10, runHotRegisters}, {"tokens", 8, runTokens},
	{"inserts", 8, runInserts}, {"references", 8, runReferences}, {"counters", 8, runCounters},
	{"copies", 8, runCopies}, {"sparse", 12, runSparseRegisters}, {"skew", 10, runSkew},
	{"presence", 8, runPresence}, {"wide", 1, runWide}, {"long", 1, runLong}, {"moves", 2, runMoves},
	{"queues", 12, runQueues}, {"plates", 8, runPlates}, {"leases", 2, runLeases},
}

// ListKeys returns the formatted prefix with each index below count.
func ListKeys(count int, format string, arguments ...any) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf(format, arguments...) + fmt.Sprint(index)
	}
	return keys
}

// ListRegisters returns the keys of the shared registers.
func ListRegisters(prefix string) []string { return ListKeys(registerCount, "%sregister/", prefix) }

// ListTrucks returns the keys that refer to the shipments of group.
func ListTrucks(prefix string, group int) []string {
	return ListKeys(GroupSize, "%struck/%d/", prefix, group)
}

// GetDepotKey returns the key with the bounded counter of group.
func GetDepotKey(prefix string, group int) string { return fmt.Sprintf("%sdepot/%d", prefix, group) }

// ListReceipts returns the items of which each add to depot writes one.
func ListReceipts(depot string) []string { return ListKeys(GroupSize, "%s/receipt/", depot) }

// GetTokenPrefix returns the range of a token that is read by Scan.
func GetTokenPrefix(prefix string, group int) string {
	return fmt.Sprintf("%stoken/{%d}/", prefix, group)
}

// ChooseOne returns a random element.
func ChooseOne[T any](values []T) T { return values[rand.N(len(values))] }

// ChooseSome returns 1 to limit distinct keys in random order.
func ChooseSome(keys []string, limit int) []string {
	keys = slices.Clone(keys)
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys[:1+rand.N(min(limit, len(keys)))]
}

func runRegisters(r *Run, _ int, isWrite bool) error {
	return r.AccessItems(ChooseSome(ListRegisters(r.Prefix)[2:], 4), isWrite)
}

func runHotRegisters(r *Run, group int, isWrite bool) error {
	registers := ListRegisters(r.Prefix)
	keys := []string{registers[group%2], ChooseOne(registers[2:])}
	if err := r.ReadItems(keys...); err != nil || !isWrite {
		return err
	}
	return errors.Join(r.WriteItem(keys[0]), r.WriteItem(keys[1]))
}

func runSparseRegisters(r *Run, _ int, isWrite bool) error {
	keys := make([]string, 1+rand.N(4))
	first := rand.N(sparseCount)
	for index := range keys {
		keys[index] = fmt.Sprint(r.Prefix, "sparse/", first+index)
	}
	return r.AccessItems(keys, isWrite)
}

// ListCopies returns the keys that all hold one item, which is named by the first.
func ListCopies(prefix string, group int) []string { return ListKeys(3, "%scopy/%d/", prefix, group) }

// DescribeCopy returns the read of the item of which object is a copy.
func DescribeCopy(object qgraph.Object) Access {
	return Access{Item: object.Key[:len(object.Key)-1] + "0", Version: DecodeVersion(object.Key, object.Value)}
}

func (r *Run) readCopies(keys []string) error {
	objects, err := r.getObjects(keys)
	for _, object := range objects {
		r.Reads = append(r.Reads, DescribeCopy(object))
	}
	return err
}

// runCopies reads some copies of an item, and writes all, so the others are blind writes.
func runCopies(r *Run, group int, isWrite bool) error {
	keys := ListCopies(r.Prefix, group)
	if err := r.readCopies(ChooseSome(keys, len(keys))); err != nil || !isWrite {
		return err
	}
	return errors.Join(r.WriteItem(keys[0]), r.putVersion(keys[1]), r.putVersion(keys[2]))
}

// DescribeToken returns the access that objects show of a token, which exactly one of them should hold.
func DescribeToken(item string, objects []qgraph.Object) Access {
	var keys []string
	access := Access{Item: item}
	for _, object := range objects {
		if object.Exists {
			keys, access.Version = append(keys, object.Key), DescribeObject(object).Version
		}
	}
	access.Location = strings.Join(keys, ",")
	return access
}

// runTokens moves an item between keys by Delete and Put: within a scanned range in even groups, and
// between shards in odd ones.
func runTokens(r *Run, group int, isWrite bool) (err error) {
	var objects []qgraph.Object
	item := GetTokenPrefix(r.Prefix, group)
	slots := ListKeys(GroupSize, "%s", item)
	if group%2 == 0 {
		objects, err = r.scanRange(item)
	} else {
		slots = ListKeys(GroupSize, "%sslot/%d/", r.Prefix, group)
		objects, err = r.tx.GetMany(slots...)
	}
	read := DescribeToken(item, objects)
	r.Reads = append(r.Reads, read)
	if err != nil || !isWrite {
		return err
	}
	if read.Location != "" {
		err = r.tx.Delete(read.Location)
	}
	slot := ChooseOne(slots)
	r.Writes = append(r.Writes, Access{item, r.Version, slot})
	return errors.Join(err, r.putVersion(slot))
}

// runInserts reads two ranges that start empty, by Scan or key by key, and writes one key. A missed
// phantom or absence is a dependency cycle.
func runInserts(r *Run, group int, isWrite bool) error {
	var keys []string
	for side := range 2 {
		prefix := fmt.Sprintf("%sinsert/{%d-%d-%d}/", r.Prefix, r.Epoch, group, side)
		rangeKeys := ListKeys(GroupSize, "%s", prefix)
		keys = append(keys, rangeKeys...)
		if rand.N(2) == 0 {
			if err := r.ReadItems(rangeKeys...); err != nil {
				return err
			}
			continue
		}
		objects, err := r.scanRange(prefix)
		if err != nil {
			return err
		}
		versions := map[string]string{}
		for _, object := range objects {
			versions[object.Key] = DescribeObject(object).Version
		}
		for _, key := range rangeKeys {
			r.Reads = append(r.Reads, Access{Item: key, Version: versions[key]})
		}
	}
	if !isWrite {
		return nil
	}
	return r.WriteItem(ChooseOne(keys))
}

// ListShipments returns the items that move between the trucks of group.
func ListShipments(prefix string, group int) []string {
	return ListKeys(GroupSize, "%sshipment/%d/", prefix, group)
}

// runReferences reassigns a shipment by AddRef and RemoveRef, or finds shipments' trucks by Traverse.
func runReferences(r *Run, group int, isWrite bool) error {
	shipment := ChooseOne(ListShipments(r.Prefix, group))
	if isWrite {
		return r.reassignShipment(shipment, ChooseOne(ListTrucks(r.Prefix, group)))
	}
	if rand.N(2) == 0 {
		return r.traverseTrucks(group)
	}
	// From a shipment to its truck, and on to all shipments of that truck.
	objects, err := r.tx.Traverse(qgraph.Traversal{Roots: []string{shipment}, Depth: 2})
	shipments := []string{shipment}
	for _, object := range objects {
		if object.Key != shipment && strings.Contains(object.Key, "shipment/") {
			shipments = append(shipments, object.Key)
		}
	}
	r.Reads = append(r.Reads, DescribeShipments(shipments, objects)...)
	return err
}

func (r *Run) traverseTrucks(group int) error {
	objects, err := r.tx.Traverse(qgraph.Traversal{Roots: ListTrucks(r.Prefix, group), Labels: []string{"load"}, Depth: 1})
	r.Reads = append(r.Reads, DescribeShipments(ListShipments(r.Prefix, group), objects)...)
	return err
}

// DescribeShipments returns each shipment's version in objects, and the trucks in objects that refer to it.
func DescribeShipments(shipments []string, objects []qgraph.Object) (accesses []Access) {
	versions, locations := map[string]string{}, map[string][]string{}
	for _, object := range objects {
		versions[object.Key] = DescribeObject(object).Version
		for _, ref := range object.Refs {
			locations[ref.Key] = append(locations[ref.Key], object.Key)
		}
	}
	for _, shipment := range shipments {
		accesses = append(accesses, Access{shipment, versions[shipment], strings.Join(locations[shipment], ",")})
	}
	return accesses
}

func (r *Run) reassignShipment(shipment, truck string) error {
	objects, err := r.tx.GetMany(shipment)
	if err != nil {
		return err
	}
	read, load := DescribeObject(objects[0]), qgraph.Ref{Label: "load", Key: shipment}
	for _, ref := range objects[0].Refs {
		read.Location += ref.Key
		err = errors.Join(err, r.tx.RemoveRef(ref.Key, load))
	}
	r.Reads, r.Writes = append(r.Reads, read), append(r.Writes, Access{shipment, r.Version, truck})
	return errors.Join(err, r.tx.AddRef(truck, load), r.putVersion(shipment, qgraph.Ref{Label: "truck", Key: truck}))
}

// runCounters adds to a bounded counter and writes one of its receipts, or reads the counter with all
// its receipts. The receipts' versions determine which adds the counter must include.
func runCounters(r *Run, group int, isWrite bool) error {
	depot := GetDepotKey(r.Prefix, group)
	receipts := ListReceipts(depot)
	if !isWrite {
		value, err := r.tx.GetCounter(depot, CounterName)
		r.Counters = map[string]int64{depot: value}
		return errors.Join(err, r.ReadItems(receipts...))
	}
	delta := ChooseOne([]int64{-7, -3, -1, 1, 3, 7})
	r.Adds = map[string]int64{depot: delta}
	return errors.Join(r.AccessItems([]string{ChooseOne(receipts)}, true),
		r.tx.Add(depot, CounterName, delta, qgraph.Min(-CounterLimit), qgraph.Max(CounterLimit)))
}

// ListFinalReads returns functions that together read all items of group that are not plain registers.
func ListFinalReads(group int) []func(*Run) error {
	functions := []func(*Run) error{func(r *Run) error {
		return errors.Join(r.traverseTrucks(group), r.readCopies(ListCopies(r.Prefix, group)))
	}}
	for _, run := range []func(*Run, int, bool) error{runTokens, runCounters, runSkew, runPresence} {
		functions = append(functions, func(r *Run) error { return run(r, group, false) })
	}
	return functions
}
