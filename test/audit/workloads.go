package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph"
)

const (
	groupCount    = 4     // independent sets of keys per workload
	groupSize     = 6     // items, slots or trucks per group
	registerCount = 48    // the first two are hot
	sparseCount   = 20000 // registers that rarely conflict
	counterLimit  = 12    // each counter stays within [-counterLimit, counterLimit]
	counterName   = "free"
	epochLength   = time.Second // the inserts use new keys in each epoch
)

// workload reads one group of keys, and changes it if isWrite.
type workload struct {
	name   string
	weight int
	run    func(r *functionRun, group int, isWrite bool) error
}

var workloads = []workload{
	{"registers", 4, runRegisters}, {"hot", 2, runHotRegisters}, {"tokens", 2, runTokens},
	{"inserts", 2, runInserts}, {"references", 2, runReferences}, {"counters", 2, runCounters},
	{"copies", 2, runCopies}, {"sparse", 3, runSparseRegisters}, {"wide", 1, runWideView},
}

func listKeys(count int, format string, arguments ...any) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf(format, arguments...) + fmt.Sprint(index)
	}
	return keys
}

func listRegisters(prefix string) []string { return listKeys(registerCount, "%sregister/", prefix) }

func listTrucks(prefix string, group int) []string {
	return listKeys(groupSize, "%struck/%d/", prefix, group)
}

func getDepotKey(prefix string, group int) string { return fmt.Sprintf("%sdepot/%d", prefix, group) }

func listReceipts(depot string) []string { return listKeys(groupSize, "%s/receipt/", depot) }

// getTokenPrefix returns the range of a token that is read by Scan.
func getTokenPrefix(prefix string, group int) string {
	return fmt.Sprintf("%stoken/{%d}/", prefix, group)
}

func chooseOne[T any](values []T) T { return values[rand.N(len(values))] }

// chooseSome returns 1 to limit distinct keys in random order.
func chooseSome(keys []string, limit int) []string {
	keys = slices.Clone(keys)
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys[:1+rand.N(min(limit, len(keys)))]
}

func runRegisters(r *functionRun, _ int, isWrite bool) error {
	return r.accessItems(chooseSome(listRegisters(r.prefix)[2:], 4), isWrite)
}

func runHotRegisters(r *functionRun, group int, isWrite bool) error {
	registers := listRegisters(r.prefix)
	keys := []string{registers[group%2], chooseOne(registers[2:])}
	if err := r.readItems(keys...); err != nil || !isWrite {
		return err
	}
	return errors.Join(r.writeItem(keys[0]), r.writeItem(keys[1]))
}

func runSparseRegisters(r *functionRun, _ int, isWrite bool) error {
	keys := make([]string, 1+rand.N(4))
	first := rand.N(sparseCount)
	for index := range keys {
		keys[index] = fmt.Sprint(r.prefix, "sparse/", first+index)
	}
	return r.accessItems(keys, isWrite)
}

// runWideView reads most registers in one call of eight, which tends to need a hold, and otherwise a few at once.
func runWideView(r *functionRun, _ int, _ bool) error {
	registers := listRegisters(r.prefix)
	if rand.N(8) == 0 {
		return r.readItems(registers[rand.N(12):]...)
	}
	return r.readItems(chooseSome(registers, 12)...)
}

// listCopies returns the keys that all hold one item, which is named by the first.
func listCopies(prefix string, group int) []string { return listKeys(3, "%scopy/%d/", prefix, group) }

func describeCopy(object qgraph.Object) Access {
	return Access{Item: object.Key[:len(object.Key)-1] + "0", Version: decodeVersion(object.Key, object.Value)}
}

func (r *functionRun) readCopies(keys []string) error {
	objects, err := r.getObjects(keys)
	for _, object := range objects {
		r.Reads = append(r.Reads, describeCopy(object))
	}
	return err
}

// runCopies reads some copies of an item, and writes all, so the others are blind writes.
func runCopies(r *functionRun, group int, isWrite bool) error {
	keys := listCopies(r.prefix, group)
	if err := r.readCopies(chooseSome(keys, len(keys))); err != nil || !isWrite {
		return err
	}
	return errors.Join(r.writeItem(keys[0]), r.putVersion(keys[1]), r.putVersion(keys[2]))
}

// describeToken returns the access that objects show of a token, which exactly one of them should hold.
func describeToken(item string, objects []qgraph.Object) Access {
	var keys []string
	access := Access{Item: item}
	for _, object := range objects {
		if object.Exists {
			keys, access.Version = append(keys, object.Key), describeObject(object).Version
		}
	}
	access.Location = strings.Join(keys, ",")
	return access
}

// runTokens moves an item between keys by Delete and Put: within a scanned range in even groups, and
// between shards in odd ones.
func runTokens(r *functionRun, group int, isWrite bool) (err error) {
	var objects []qgraph.Object
	item := getTokenPrefix(r.prefix, group)
	slots := listKeys(groupSize, "%s", item)
	if group%2 == 0 {
		objects, err = r.scanRange(item)
	} else {
		slots = listKeys(groupSize, "%sslot/%d/", r.prefix, group)
		objects, err = r.tx.GetMany(slots...)
	}
	read := describeToken(item, objects)
	r.Reads = append(r.Reads, read)
	if err != nil || !isWrite {
		return err
	}
	if read.Location != "" {
		err = r.tx.Delete(read.Location)
	}
	slot := chooseOne(slots)
	r.Writes = append(r.Writes, Access{item, r.Version, slot})
	return errors.Join(err, r.putVersion(slot))
}

// runInserts reads two ranges that start empty, by Scan or key by key, and writes one key. A missed
// phantom or absence is a dependency cycle.
func runInserts(r *functionRun, group int, isWrite bool) error {
	var keys []string
	for side := range 2 {
		prefix := fmt.Sprintf("%sinsert/{%d-%d-%d}/", r.prefix, r.Start/epochLength, group, side)
		rangeKeys := listKeys(groupSize, "%s", prefix)
		keys = append(keys, rangeKeys...)
		if rand.N(2) == 0 {
			if err := r.readItems(rangeKeys...); err != nil {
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
			versions[object.Key] = describeObject(object).Version
		}
		for _, key := range rangeKeys {
			r.Reads = append(r.Reads, Access{Item: key, Version: versions[key]})
		}
	}
	if !isWrite {
		return nil
	}
	return r.writeItem(chooseOne(keys))
}

func listShipments(prefix string, group int) []string {
	return listKeys(groupSize, "%sshipment/%d/", prefix, group)
}

// runReferences reassigns a shipment by AddRef and RemoveRef, or finds shipments' trucks by Traverse.
func runReferences(r *functionRun, group int, isWrite bool) error {
	shipment := chooseOne(listShipments(r.prefix, group))
	if isWrite {
		return r.reassignShipment(shipment, chooseOne(listTrucks(r.prefix, group)))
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
	r.Reads = append(r.Reads, describeShipments(shipments, objects)...)
	return err
}

func (r *functionRun) traverseTrucks(group int) error {
	objects, err := r.tx.Traverse(qgraph.Traversal{Roots: listTrucks(r.prefix, group), Labels: []string{"load"}, Depth: 1})
	r.Reads = append(r.Reads, describeShipments(listShipments(r.prefix, group), objects)...)
	return err
}

// describeShipments returns each shipment's version in objects, and the trucks in objects that refer to it.
func describeShipments(shipments []string, objects []qgraph.Object) (accesses []Access) {
	versions, locations := map[string]string{}, map[string][]string{}
	for _, object := range objects {
		versions[object.Key] = describeObject(object).Version
		for _, ref := range object.Refs {
			locations[ref.Key] = append(locations[ref.Key], object.Key)
		}
	}
	for _, shipment := range shipments {
		accesses = append(accesses, Access{shipment, versions[shipment], strings.Join(locations[shipment], ",")})
	}
	return accesses
}

func (r *functionRun) reassignShipment(shipment, truck string) error {
	objects, err := r.tx.GetMany(shipment)
	if err != nil {
		return err
	}
	read, load := describeObject(objects[0]), qgraph.Ref{Label: "load", Key: shipment}
	for _, ref := range objects[0].Refs {
		read.Location += ref.Key
		err = errors.Join(err, r.tx.RemoveRef(ref.Key, load))
	}
	r.Reads, r.Writes = append(r.Reads, read), append(r.Writes, Access{shipment, r.Version, truck})
	return errors.Join(err, r.tx.AddRef(truck, load), r.putVersion(shipment, qgraph.Ref{Label: "truck", Key: truck}))
}

// runCounters adds to a bounded counter and writes one of its receipts, or reads the counter with all
// its receipts. The receipts' versions determine which adds the counter must include.
func runCounters(r *functionRun, group int, isWrite bool) error {
	depot := getDepotKey(r.prefix, group)
	receipts := listReceipts(depot)
	if !isWrite {
		value, err := r.tx.GetCounter(depot, counterName)
		r.Counters = map[string]int64{depot: value}
		return errors.Join(err, r.readItems(receipts...))
	}
	delta := chooseOne([]int64{-7, -3, -1, 1, 3, 7})
	r.Adds = map[string]int64{depot: delta}
	return errors.Join(r.accessItems([]string{chooseOne(receipts)}, true),
		r.tx.Add(depot, counterName, delta, qgraph.Min(-counterLimit), qgraph.Max(counterLimit)))
}
