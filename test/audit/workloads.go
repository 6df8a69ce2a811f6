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
	groupCount    = 4  // independent sets of keys per workload
	groupSize     = 6  // items, slots or trucks per group
	registerCount = 48 // the first two are hot
	counterLimit  = 12 // each counter stays within [-counterLimit, counterLimit]
	counterName   = "free"
	epochLength   = time.Second // the inserts use new keys in each epoch
)

// functionRun is one run of a transaction function. It notes its accesses in Transaction.
type functionRun struct {
	*Transaction
	tx     *qgraph.Tx
	prefix string
}

type transactionFunction func(*functionRun) error

// workload reads one group of keys, and changes it if isWrite.
type workload struct {
	name   string
	weight int
	run    func(r *functionRun, group int, isWrite bool) error
}

var workloads = []workload{
	{"registers", 4, runRegisters}, {"hot", 2, runHotRegisters}, {"tokens", 2, runTokens},
	{"inserts", 2, runInserts}, {"references", 2, runReferences}, {"counters", 2, runCounters},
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

func (r *functionRun) readItems(keys ...string) error {
	objects, err := r.tx.GetMany(keys...)
	for _, object := range objects {
		r.Reads = append(r.Reads, Access{Item: object.Key, Version: string(object.Value)})
	}
	return err
}

func (r *functionRun) writeItem(key string) error {
	r.Writes = append(r.Writes, Access{Item: key, Version: r.Version})
	return r.tx.Put(key, []byte(r.Version))
}

// accessItems reads keys one by one or together, and writes some of them, which allows write skew.
func (r *functionRun) accessItems(keys []string, isWrite bool) (err error) {
	for batch := range slices.Chunk(keys, 1+rand.N(len(keys))) {
		if err := r.readItems(batch...); err != nil {
			return err
		}
	}
	if isWrite {
		for _, key := range chooseSome(keys, 3) {
			err = errors.Join(err, r.writeItem(key))
		}
	}
	return err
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

// describeToken returns the access that objects show of a token, which exactly one of them should hold.
func describeToken(item string, objects []qgraph.Object) Access {
	var keys []string
	access := Access{Item: item}
	for _, object := range objects {
		if object.Exists {
			keys, access.Version = append(keys, object.Key), string(object.Value)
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
		objects, err = r.tx.Scan(item, qgraph.ScanOptions{})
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
	return errors.Join(err, r.tx.Put(slot, []byte(r.Version)))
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
		objects, err := r.tx.Scan(prefix, qgraph.ScanOptions{})
		if err != nil {
			return err
		}
		versions := map[string]string{}
		for _, object := range objects {
			versions[object.Key] = string(object.Value)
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

// runReferences reassigns a shipment by AddRef and RemoveRef, or finds each shipment's trucks by Traverse.
func runReferences(r *functionRun, group int, isWrite bool) error {
	trucks, shipments := listTrucks(r.prefix, group), listKeys(groupSize, "%sshipment/%d/", r.prefix, group)
	if isWrite {
		return r.reassignShipment(chooseOne(shipments), chooseOne(trucks))
	}
	objects, err := r.tx.Traverse(qgraph.Traversal{Roots: trucks, Labels: []string{"load"}, Depth: 1})
	versions, locations := map[string]string{}, map[string][]string{}
	for _, object := range objects {
		versions[object.Key] = string(object.Value)
		for _, ref := range object.Refs {
			locations[ref.Key] = append(locations[ref.Key], object.Key)
		}
	}
	for _, shipment := range shipments {
		r.Reads = append(r.Reads, Access{shipment, versions[shipment], strings.Join(locations[shipment], ",")})
	}
	return err
}

func (r *functionRun) reassignShipment(shipment, truck string) error {
	objects, err := r.tx.GetMany(shipment)
	if err != nil {
		return err
	}
	read, load := Access{Item: shipment, Version: string(objects[0].Value)}, qgraph.Ref{Label: "load", Key: shipment}
	for _, ref := range objects[0].Refs {
		read.Location += ref.Key
		err = errors.Join(err, r.tx.RemoveRef(ref.Key, load))
	}
	r.Reads, r.Writes = append(r.Reads, read), append(r.Writes, Access{shipment, r.Version, truck})
	return errors.Join(err, r.tx.AddRef(truck, load),
		r.tx.Put(shipment, []byte(r.Version), qgraph.Ref{Label: "truck", Key: truck}))
}

// runCounters adds to a bounded counter and writes one of its receipts, or reads the counter with all
// its receipts. The receipts' versions determine which adds the counter must include.
func runCounters(r *functionRun, group int, isWrite bool) error {
	depot := getDepotKey(r.prefix, group)
	receipts := listKeys(groupSize, "%s/receipt/", depot)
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
