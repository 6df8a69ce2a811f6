package mixedload

import (
	"math"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

type statementClass uint8

const (
	readClass   statementClass = iota // allowed in a view
	createClass                       // can create an object; every run enables one
	writeClass
	moveClass // needs Config.MovesObjects
	bulkClass // needs Config.UsesSizeLimits
)

// feature is a set of statements that work on the same state.
type feature uint8

const (
	existenceFeature feature = 1 << iota
	counterFeature
	refFeature
)

// statementKind is one or a few operations on key, with random arguments. A transaction function is a random
// sequence of statements.
type statementKind struct {
	name     string
	class    statementClass
	features feature
	execute  func(r *run, key model.Key) error
}

func (k statementKind) String() string { return k.name }

func listStatementKinds() []statementKind {
	return []statementKind{
		{"get", readClass, existenceFeature | counterFeature, executeGet},
		{"get_many", readClass, existenceFeature, executeGetMany},
		{"scan", readClass, existenceFeature, executeScan},
		{"query_keys", readClass, existenceFeature, executeKeyQuery},
		{"query_index", readClass, existenceFeature | refFeature, executeIndexQuery},
		{"traverse", readClass, refFeature, executeTraversal},
		{"get_counter", readClass, counterFeature, executeCounterRead},
		{"update", createClass, counterFeature | refFeature, executeUpdate},
		{"patch", writeClass, counterFeature | refFeature, executePatch},
		{"blind_put", createClass, refFeature, executePut},
		{"create", createClass, existenceFeature, executeCreation},
		{"toggle", createClass, existenceFeature, executeToggle},
		{"recreate", createClass, 0, executeRecreation},
		{"delete", writeClass, existenceFeature, executeDeletion},
		{"edit_ref", writeClass, refFeature, executeRefEdit},
		{"add", writeClass, counterFeature, executeUnboundedAdd},
		{"bounded_add", writeClass, counterFeature, executeBoundedAdd},
		{"nest", writeClass, 0, executeNested},
		{"set_group", moveClass, existenceFeature | counterFeature | refFeature, executeGroupChange},
		{"bulk_add", bulkClass, counterFeature, executeBulkAdd},
	}
}

func (r *run) executeStatement(kind statementKind, key model.Key) error {
	r.load.countEvent(kind.name)
	err := kind.execute(r, key)
	if err == nil {
		r.client.Yield()
	}
	return err
}

// executeStatements executes count random statements of the given kinds.
func (r *run) executeStatements(count int, kinds []statementKind) error {
	for range count {
		if err := r.executeStatement(drawElement(r.random, kinds...), r.drawKey()); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) drawKey() model.Key {
	if r.random.drawBool(r.load.profile.HotKeyProbability) {
		return hotKey
	}
	return model.Key(r.random.IntN(len(r.load.codec.names)))
}

// drawKeysFrom returns all keys, or first and a few others, which may repeat.
func (r *run) drawKeysFrom(first model.Key) []model.Key {
	if r.random.drawBool(r.load.profile.AllKeysProbability) {
		return r.load.codec.listKeys()
	}
	keys := []model.Key{first}
	for range r.random.IntN(4) {
		keys = append(keys, r.drawKey())
	}
	return keys
}

func (r *run) drawCounter() int { return r.random.IntN(r.load.profile.CounterCount) }

func (r *run) drawRef() model.Ref {
	return model.Ref{Label: uint8(1 + r.random.IntN(len(labels)-1)), Key: r.drawKey()}
}

// hasOperation reports whether the run has recorded an operation of type T that matches.
func hasOperation[T model.Operation](r *run, matches func(T) bool) bool {
	return slices.ContainsFunc(r.Steps, func(step model.Step) bool {
		operation, isT := step.Operation.(T)
		return isT && matches(operation)
	})
}

// hasDeferredCheck reports whether the run has an operation on key that the server checks at the commit. A Put or
// Delete may discard such a check, which a sequential model cannot, so none follows it.
func (r *run) hasDeferredCheck(key model.Key) bool {
	return hasOperation(r, func(o model.Add) bool { return o.Key == key }) ||
		hasOperation(r, func(o model.SetGroup) bool { return o.Key == key }) ||
		hasOperation(r, func(o model.EditRef) bool { return o.Key == key })
}

func executeGet(r *run, key model.Key) error {
	_, err := r.getObject(key)
	return err
}

func executeGetMany(r *run, key model.Key) error { return r.getObjects(r.drawKeysFrom(key)) }

func executeScan(r *run, key model.Key) error {
	if keyspace.IsMovable(r.load.codec.names[key]) {
		return executeGet(r, key)
	}
	options := txn.ScanOptions{Limit: drawElement(r.random, 0, 0, 1, 2)}
	if r.random.drawBool(0.2) {
		options.After = r.load.codec.names[key]
	}
	return r.scanPrefix(r.load.codec.prefixes[key], options)
}

func executeTraversal(r *run, key model.Key) error {
	return r.traverseRefs(model.Traverse{
		Roots: r.drawKeysFrom(key), Label: uint8(r.random.IntN(len(labels))),
		Depth: r.random.IntN(4), Limit: drawElement(r.random, 0, 0, 0, 2, 5),
	})
}

func executeCounterRead(r *run, key model.Key) error {
	return r.getCounter(model.GetCounter{Key: key, Counter: r.drawCounter()})
}

func executePut(r *run, key model.Key) error {
	const maxRefCount, maxRefBytes = 2, keyspace.MaxKeyBytes + 16
	if r.hasDeferredCheck(key) {
		return nil
	}
	size := 0
	if r.random.drawBool(r.load.profile.LargeValueProbability) {
		size = min(r.load.config.MaxValueBytes, keyspace.MaxObjectBytes-maxRefCount*maxRefBytes)
	}
	body := model.Body{Value: r.load.codec.addValue(size)}
	for range r.random.IntN(maxRefCount + 1) {
		body.Refs = append(body.Refs, r.drawRef())
	}
	r.setIndexedFields(key, &body)
	return r.putObject(model.Put{Key: key, Body: body})
}

func executeDeletion(r *run, key model.Key) error {
	if r.hasDeferredCheck(key) {
		return nil
	}
	return r.deleteObject(key)
}

func executeUpdate(r *run, key model.Key) error {
	if err := executeGet(r, key); err != nil {
		return err
	}
	return executePut(r, key)
}

func executeCreation(r *run, key model.Key) error {
	if exists, err := r.getObject(key); err != nil || exists {
		return err
	}
	return executePut(r, key)
}

// executeToggle deletes the object if it exists, and otherwise creates it.
func executeToggle(r *run, key model.Key) error {
	switch exists, err := r.getObject(key); {
	case err != nil:
		return err
	case exists:
		return executeDeletion(r, key)
	}
	return executePut(r, key)
}

// executeRecreation deletes and creates the object, which resets its counters.
func executeRecreation(r *run, key model.Key) error {
	if err := executeDeletion(r, key); err != nil {
		return err
	}
	return executePut(r, key)
}

func executeRefEdit(r *run, key model.Key) error {
	edit := model.EditRef{Key: key, Ref: r.drawRef(), Removes: r.random.drawBool(0.4)}
	// At the size limit, the server would refuse a further reference, and the model has no sizes.
	edit.Removes = edit.Removes || r.load.config.MaxValueBytes > keyspace.MaxObjectBytes/2
	return r.editRef(edit)
}

func executeUnboundedAdd(r *run, key model.Key) error {
	return executeAdd(r, key, r.drawCounter(), false)
}

func executeBoundedAdd(r *run, key model.Key) error { return executeAdd(r, key, r.drawCounter(), true) }

func executeBulkAdd(r *run, key model.Key) error { return executeAdd(r, key, bulkCounter, false) }

func executeAdd(r *run, key model.Key, counter int, isBounded bool) error {
	unit := r.load.profile.CounterUnit
	// The client merges the adds to one counter, and refuses a sum of deltas that overflows.
	if unit > 1 && hasOperation(r, func(o model.Add) bool { return o.Key == key && o.Counter == counter }) {
		return nil
	}
	add := model.Add{Key: key, Counter: counter, Min: math.MinInt64, Max: math.MaxInt64}
	add.Delta = unit * drawElement[int64](r.random, -2, -1, -1, 1, 1, 2)
	if isBounded {
		add.Min = drawElement(r.random, 0, 0, -unit, math.MinInt64)
		add.Max = drawElement(r.random, 3*unit, 3*unit, 2*unit, math.MaxInt64)
	}
	return r.addToCounter(add)
}

func executeGroupChange(r *run, key model.Key) error {
	if !keyspace.IsMovable(r.load.codec.names[key]) {
		return nil
	}
	return r.setGroup(model.SetGroup{Key: key, Group: drawElement(r.random, "", "a", "b", "c", "d", "e", "f")})
}

func executeNested(r *run, _ model.Key) error {
	const maxStepCount = 12 // bounds the recursion
	if len(r.Steps) > maxStepCount {
		return nil
	}
	return r.runNested(r.random.drawBool(0.5), func() error {
		return r.executeStatements(1+r.random.IntN(2), r.load.profile.Writes)
	})
}
