package viewload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Function is a read-write transaction function.
type Function = func(*txn.Tx) error

// Scenario is a view and its writers.
type Scenario struct {
	Name           string
	View           View
	MinObjectCount int
	// Index, unless it is nil, must exist before the first view.
	Index *wire.IndexDefinition
	// The transactions per second.
	ViewRate, WriteRate float64
	DrawWrite           func(*rand.Rand) Function

	objects []initialObject
}

type initialObject struct {
	key, value, group string
	refs              []txn.Ref
}

// ListScenarios returns scenarios that have no key in common.
func ListScenarios() []*Scenario {
	return []*Scenario{
		newIndexScenario(),
		newTransferScenario("get_100", 100, 0, 5),
		newTransferScenario("get_20000", 20_000, 0, 0.5),
		newTransferScenario("compute_1500ms", 60, 1500, 1),
		newPointerScenario("keys_in_values", 0, 5),
		newPointerScenario("compute_2s_keys_in_values", 2000, 1),
		newScanScenario(),
		newListScenario("query_page", false),
		newListScenario("query_page_and_counts", true),
		newAbsenceScenario("absent_one_shard", "{absent}/"),
		newAbsenceScenario("absent_scattered", "absent/"),
		newDepotScenario("depot_one_shard", 0),
		newDepotScenario("depot_3_elsewhere", 3),
		newDepotScenario("depot_scattered", depotObjectCount),
	}
}

// ListSetUps returns the transactions that create the objects.
func (s *Scenario) ListSetUps() (functions []Function) {
	const objectsPerTransaction = 1000
	for objects := range slices.Chunk(s.objects, objectsPerTransaction) {
		functions = append(functions, func(tx *txn.Tx) (err error) {
			for _, object := range objects {
				if err = errors.Join(err, tx.Put(object.key, []byte(object.value), object.refs...)); object.group != "" {
					err = errors.Join(err, tx.SetGroup(object.key, object.group))
				}
			}
			return err
		})
	}
	return functions
}

func (s *Scenario) addObjects(keys ...string) {
	for _, key := range keys {
		s.objects = append(s.objects, initialObject{key: key, value: "0"})
	}
}

func listKeys(prefix string, count int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("%s%05d", prefix, index)
	}
	return keys
}

func drawPair(random *rand.Rand, keys []string) (first, second string) {
	index := random.IntN(len(keys))
	return keys[index], keys[(index+1+random.IntN(len(keys)-1))%len(keys)]
}

func transferUnit(tx *txn.Tx, source, target string) error {
	objects, err := tx.GetMany(source, target)
	if err != nil {
		return err
	}
	return errors.Join(
		tx.Put(source, formatBalance(parseBalance(objects[0])-1), objects[0].Refs...),
		tx.Put(target, formatBalance(parseBalance(objects[1])+1), objects[1].Refs...))
}

func newTransferScenario(name string, objectCount, computeMs int, viewRate float64) *Scenario {
	keys := listKeys(name+"/", objectCount)
	s := &Scenario{
		Name: name, View: View{Keys: keys, ComputeMs: computeMs}, MinObjectCount: objectCount,
		ViewRate: viewRate, WriteRate: 500,
	}
	s.addObjects(keys...)
	s.DrawWrite = func(random *rand.Rand) Function {
		source, target := drawPair(random, keys)
		return func(tx *txn.Tx) error { return transferUnit(tx, source, target) }
	}
	return s
}

// newIndexScenario reads the first pages of an index, and then their objects. One write in ten adds or removes an entry.
func newIndexScenario() *Scenario {
	const partitionCount, entryCount, pageSize = 16, 120, 50
	s := &Scenario{
		Name: "index_pages", View: View{ScanLimit: pageSize, FollowsLinks: true},
		MinObjectCount: 2 * partitionCount * pageSize, ViewRate: 5, WriteRate: 500,
	}
	formatKeys := func(partition, number int) (entry string, target txn.Ref) {
		return fmt.Sprintf("{index/%d}/%03d", partition, number), txn.Ref{Key: fmt.Sprint("indexed/", partition, "/", number)}
	}
	for partition := range partitionCount {
		s.View.Prefixes = append(s.View.Prefixes, fmt.Sprintf("{index/%d}/", partition))
		for number := range entryCount {
			entry, target := formatKeys(partition, number)
			s.objects = append(s.objects, initialObject{key: entry, value: "0", refs: []txn.Ref{target}})
			s.addObjects(target.Key)
		}
	}
	s.DrawWrite = func(random *rand.Rand) Function {
		entry, target := formatKeys(random.IntN(partitionCount), random.IntN(pageSize))
		isDeletion := random.IntN(20) == 0
		return func(tx *txn.Tx) error {
			switch objects, err := tx.GetMany(entry, target.Key); {
			case err != nil:
				return err
			case !objects[0].Exists:
				return errors.Join(tx.Put(entry, formatBalance(1), target), tx.Put(target.Key, formatBalance(-1)))
			case isDeletion:
				return errors.Join(tx.Delete(entry), tx.Delete(target.Key))
			}
			return transferUnit(tx, entry, target.Key)
		}
	}
	return s
}

// newPointerScenario has links that no server can follow, and that change 20 times a second.
func newPointerScenario(name string, computeMs int, viewRate float64) *Scenario {
	const pointerCount = 30
	pointers, targets := listKeys(name+"/pointer/", pointerCount), listKeys(name+"/target/", pointerCount)
	s := &Scenario{
		Name: name, View: View{Keys: pointers, FollowsLinks: true, ComputeMs: computeMs},
		MinObjectCount: 2 * pointerCount, ViewRate: viewRate, WriteRate: 200,
	}
	s.addObjects(targets...)
	for index, key := range pointers {
		s.objects = append(s.objects, initialObject{key: key, value: targets[index]})
	}
	s.DrawWrite = func(random *rand.Rand) Function {
		first, second := drawPair(random, pointers)
		isRenaming, newKey := random.IntN(10) == 0, fmt.Sprint(name, "/target/", random.Uint64())
		return func(tx *txn.Tx) error {
			objects, err := tx.GetMany(first, second)
			if err != nil {
				return err
			}
			if !isRenaming {
				return transferUnit(tx, string(objects[0].Value), string(objects[1].Value))
			}
			target, err := tx.Get(string(objects[0].Value))
			return errors.Join(err, tx.Delete(target.Key), tx.Put(newKey, target.Value), tx.Put(first, []byte(newKey)))
		}
	}
	return s
}

func newScanScenario() *Scenario {
	const objectCount, prefix = 20_000, "{scanned}/"
	keys := listKeys(prefix, objectCount)
	s := &Scenario{
		Name: "scan_20000", View: View{Prefixes: []string{prefix}}, MinObjectCount: objectCount, ViewRate: 1, WriteRate: 100,
	}
	s.addObjects(keys...)
	s.DrawWrite = func(random *rand.Rand) Function {
		first, second := drawPair(random, keys)
		suffix := fmt.Sprint("/", random.Uint64())
		return func(tx *txn.Tx) error { return transferUnit(tx, first+suffix, second+suffix) }
	}
	return s
}

// newAbsenceScenario reads absent keys, while other keys of their shards are deleted.
func newAbsenceScenario(name, prefix string) *Scenario {
	const keyCount = 10_000
	drawDeletion := func(random *rand.Rand) Function {
		key := fmt.Sprint(prefix, "other/", random.Uint64())
		return func(tx *txn.Tx) error { return tx.Delete(key) }
	}
	return &Scenario{
		Name: name, View: View{Keys: listKeys(prefix, keyCount)}, MinObjectCount: keyCount,
		ViewRate: 1, WriteRate: 500, DrawWrite: drawDeletion,
	}
}

const (
	truckCount, shipmentsPerTruck = 12, 8
	depotObjectCount              = 1 + truckCount + truckCount*shipmentsPerTruck
)

// newDepotScenario traverses the hottest depot of a fleet. Its first elsewhereCount objects have groups of their own.
func newDepotScenario(depot string, elsewhereCount int) *Scenario {
	s := &Scenario{Name: depot, View: View{Root: depot}, MinObjectCount: depotObjectCount, ViewRate: 20, WriteRate: 444}
	listRefs := func(keys []string) (refs []txn.Ref) {
		for _, key := range keys {
			refs = append(refs, txn.Ref{Key: key})
		}
		return refs
	}
	trucks := listKeys(depot+"/truck/", truckCount)
	for _, truck := range trucks {
		shipments := listKeys(truck+"/shipment/", shipmentsPerTruck)
		s.addObjects(shipments...)
		s.objects = append(s.objects, initialObject{key: truck, value: "0", refs: listRefs(shipments)})
	}
	s.objects = append(s.objects, initialObject{key: depot, value: "0", refs: listRefs(trucks)})
	for index := range s.objects {
		if s.objects[index].group = depot; index < elsewhereCount {
			s.objects[index].group = s.objects[index].key
		}
	}
	s.DrawWrite = func(random *rand.Rand) Function {
		first, second := drawPair(random, trucks)
		return func(tx *txn.Tx) error {
			objects, err := tx.GetMany(first, second, depot)
			if err != nil {
				return err
			}
			source, target := objects[0], objects[1]
			if len(source.Refs) < len(target.Refs) {
				source, target = target, source
			}
			return errors.Join(
				transferUnit(tx, depot, source.Refs[0].Key),
				tx.Put(source.Key, source.Value, source.Refs[1:]...),
				tx.Put(target.Key, target.Value, append(target.Refs, source.Refs[0])...))
		}
	}
	return s
}
