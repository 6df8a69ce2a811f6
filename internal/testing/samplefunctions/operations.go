package samplefunctions

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/dalmoor-freight/qgraph"
)

// operationRunner calls random methods of a Tx, and records their results.
type operationRunner struct {
	random *rand.Rand
	trace  []byte
}

// runRandomOperations returns the trace of the operations that the seed in argument selects.
func runRandomOperations(tx *qgraph.Tx, argument []byte) ([]byte, error) {
	seed, err := strconv.ParseUint(string(argument), 10, 64)
	runner := operationRunner{random: rand.New(rand.NewPCG(seed, 0))}
	runner.runOperations(tx, 12)
	return runner.trace, err
}

func (r *operationRunner) runOperations(tx *qgraph.Tx, count int) {
	for range count {
		objects, err := r.runOperation(tx)
		r.trace = fmt.Appendln(r.trace, err, errors.Is(err, qgraph.ErrNotFound), errors.Is(err, qgraph.ErrInvalid))
		for _, o := range objects {
			r.trace = fmt.Appendln(r.trace, o.Key, o.Exists, string(o.Value), o.Refs, o.Version(), o.Clock())
		}
	}
}

func (r *operationRunner) drawKey() string {
	if r.random.IntN(100) == 0 {
		return ""
	}
	return fmt.Sprint("{random}/", r.random.IntN(6))
}

func (r *operationRunner) runOperation(tx *qgraph.Tx) ([]qgraph.Object, error) {
	key, number := r.drawKey(), r.random.IntN(4)
	ref := qgraph.Ref{Label: strconv.Itoa(number % 2), Key: r.drawKey()}
	switch r.random.IntN(14) {
	case 0:
		object, err := tx.Get(key)
		return []qgraph.Object{object}, err
	case 1:
		return tx.GetMany(key, ref.Key)
	case 2:
		return tx.Scan("{random}/", qgraph.ScanOptions{After: key, Limit: number})
	case 3:
		return tx.Traverse(qgraph.Traversal{Roots: []string{key}, Labels: []string{ref.Label}, Depth: 2, Limit: number})
	case 4:
		value, err := tx.GetCounter(key, "count")
		r.trace = fmt.Appendln(r.trace, value)
		return nil, err
	case 5:
		return nil, tx.Delete(key)
	case 6:
		return nil, tx.Add(key, "count", int64(number-1), qgraph.Min(0), qgraph.Max(3))
	case 7:
		return nil, errors.Join(tx.AddRef(key, ref), tx.RemoveRef(key, qgraph.Ref{Label: "0", Key: r.drawKey()}))
	case 8:
		return nil, qgraph.ModifyJSON(tx, key, func(value *struct{ Number int }) error {
			value.Number++
			return nil
		})
	case 9:
		return nil, tx.Nest(func(tx *qgraph.Tx) error {
			if r.runOperations(tx, 3); number == 0 {
				_ = qgraph.PutJSON(tx, key, func() {}) // Nest reports it
			}
			return []error{nil, nil, nil, ErrOverCapacity}[number]
		})
	}
	return nil, qgraph.PutJSON(tx, key, map[string]int{"Number": number, "Other": 1}, ref)
}
