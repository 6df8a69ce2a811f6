package model

import (
	"math/big"
	"slices"
)

// Operation is one call on a transaction.
type Operation interface {
	// apply performs the operation on the model, and returns what the store must return.
	apply(e *execution) Result
}

// Result is what an operation returns. It is the zero value for a write.
type Result struct {
	Copies  []Copy
	Counter int64
	// IsReplayed is the result of ClaimIdempotencyKey.
	IsReplayed bool
}

func (r Result) equal(other Result) bool {
	return r.Counter == other.Counter && r.IsReplayed == other.IsReplayed &&
		slices.EqualFunc(r.Copies, other.Copies, Copy.Equal)
}

// Get reads the bodies of Keys, which may be absent.
type Get struct{ Keys []Key }

func (o Get) apply(e *execution) (result Result) {
	for _, key := range o.Keys {
		result.Copies = append(result.Copies, e.readBody(key))
	}
	return result
}

// Scan reads the first Limit objects of Range that exist. A Limit of 0 means all.
type Scan struct {
	Range KeySet
	Limit int
}

func (o Scan) apply(e *execution) (result Result) {
	for key := range o.Range.All() {
		if copied := e.readBody(key); copied.Exists() {
			if result.Copies = append(result.Copies, copied); len(result.Copies) == o.Limit {
				break
			}
		}
	}
	return result
}

// Traverse reads breadth-first from Roots. A Label of 0 follows all references, and a Limit of 0 is no limit.
type Traverse struct {
	Roots        []Key
	Label        uint8
	Depth, Limit int
}

func (o Traverse) apply(e *execution) (result Result) {
	var visited KeySet
	level := o.Roots
	for range o.Depth + 1 {
		var next []Key
		for _, key := range level {
			if visited.Contains(key) || o.Limit > 0 && len(result.Copies) == o.Limit {
				continue
			}
			visited.Add(key)
			result.Copies = append(result.Copies, e.readBody(key))
			for _, ref := range e.objects[key].Refs {
				if o.Label == 0 || ref.Label == o.Label {
					next = append(next, ref.Key)
				}
			}
		}
		level = next
	}
	return result
}

// GetCounter reads one counter. That of an absent object is 0.
type GetCounter struct {
	Key     Key
	Counter int
}

func (o GetCounter) apply(e *execution) Result {
	return Result{Counter: e.readItem(firstCounterItem+o.Counter, o.Key).Counters[o.Counter]}
}

// Put creates an object or replaces its body, and keeps its counters.
type Put struct {
	Key  Key
	Body Body
}

func (o Put) apply(e *execution) Result {
	object := e.modifyObject(o.Key)
	if !object.Exists() {
		e.replaceItem(existenceItem, o.Key)
	}
	e.replaceItem(bodyItem, o.Key)
	object.Body = o.Body
	return Result{}
}

// Delete removes an object and its counters.
type Delete struct{ Key Key }

func (o Delete) apply(e *execution) Result {
	*e.modifyObject(o.Key) = Object{}
	for kind := range e.writes {
		e.replaceItem(kind, o.Key)
	}
	return Result{}
}

// EditRef appends Ref to an existing object unless it is there or, if Removes is set, removes it.
type EditRef struct {
	Key     Key
	Ref     Ref
	Removes bool
}

func (o EditRef) apply(e *execution) Result {
	if !e.requireExistence(o.Key) {
		return Result{}
	}
	e.writes[bodyItem].Add(o.Key)
	if object := e.modifyObject(o.Key); o.Removes {
		object.Refs = slices.DeleteFunc(slices.Clone(object.Refs), func(ref Ref) bool { return ref == o.Ref })
	} else if !slices.Contains(object.Refs, o.Ref) {
		object.Refs = append(slices.Clip(object.Refs), o.Ref)
	}
	return Result{}
}

// Add changes a counter of an existing object by Delta. The sum must be in [Min, Max].
type Add struct {
	Key             Key
	Counter         int
	Delta, Min, Max int64
}

func (o Add) apply(e *execution) Result {
	e.requireExistence(o.Key)
	e.adds[firstCounterItem+o.Counter].Add(o.Key)
	value := &e.modifyObject(o.Key).Counters[o.Counter]
	sum := new(big.Int).Add(big.NewInt(*value), big.NewInt(o.Delta))
	if *value += o.Delta; !sum.IsInt64() || *value < o.Min || *value > o.Max {
		e.refuse(BoundViolated)
	}
	return Result{}
}

// SetGroup moves an existing object, which changes nothing that a transaction can read.
type SetGroup struct {
	Key   Key
	Group string
}

func (o SetGroup) apply(e *execution) Result {
	e.requireExistence(o.Key)
	e.hasWrites = true
	return Result{}
}

// BeginNested starts a nested transaction.
type BeginNested struct{}

func (BeginNested) apply(e *execution) Result {
	e.savepoints = append(e.savepoints, e.effects)
	return Result{}
}

// EndNested ends the innermost nested transaction. RollsBack undoes its writes, but not its reads.
type EndNested struct{ RollsBack bool }

func (o EndNested) apply(e *execution) Result {
	last := len(e.savepoints) - 1
	if o.RollsBack {
		e.effects = e.savepoints[last]
	}
	e.savepoints = e.savepoints[:last]
	return Result{}
}

// ClaimIdempotencyKey reports whether a transaction with the key Number has committed, and records the key if not.
type ClaimIdempotencyKey struct{ Number int }

func (o ClaimIdempotencyKey) apply(e *execution) Result {
	if slices.Contains(e.idempotencyKeys, o.Number) {
		return Result{IsReplayed: true}
	}
	e.idempotencyKeys, e.hasWrites = append(slices.Clip(e.idempotencyKeys), o.Number), true
	return Result{}
}
