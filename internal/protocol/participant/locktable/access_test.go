package locktable

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// objectModel is a body and the counters "a" and "b".
type objectModel map[string]int

// apply performs access with operand, and returns what it reads.
func (m objectModel) apply(access Access, operand int) (result int) {
	switch access.Mode {
	case ReadBody, ReadCounter:
		return m[access.Counter]
	case ReadObject:
		return m[""] + 100*m["a"] + 10_000*m["b"]
	case DeleteObject:
		clear(m)
		m[""] = operand // it may write a new body
	case WriteBody:
		m[""] = operand
	case AddToCounter:
		m[access.Counter] += operand
	}
	return 0
}

// isCommutative is the oracle of ConflictsWith: both orders give the same results and the same state.
func isCommutative(first, second Access) bool {
	forward, backward := objectModel{"": 1, "a": 2, "b": 3}, objectModel{"": 1, "a": 2, "b": 3}
	firstResult, secondResult := forward.apply(first, 10), forward.apply(second, 20)
	return secondResult == backward.apply(second, 20) && firstResult == backward.apply(first, 10) &&
		forward[""] == backward[""] && forward["a"] == backward["a"] && forward["b"] == backward["b"]
}

func TestAccessesConflictExactlyIfTheyDoNotCommute(t *testing.T) {
	accesses := []Access{
		{ReadBody, ""}, {WriteBody, ""}, {DeleteObject, ""}, NewReadAccess(wire.WholeObject),
		{ReadCounter, "a"}, {ReadCounter, "b"}, {AddToCounter, "a"}, {AddToCounter, "b"},
	}
	for _, first := range accesses {
		for _, second := range accesses {
			if expected := !isCommutative(first, second); first.ConflictsWith(second) != expected {
				t.Errorf("%v.ConflictsWith(%v) is %t, expected %t", first, second, !expected, expected)
			}
		}
	}
}
