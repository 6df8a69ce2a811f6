package txn

import (
	"errors"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// emptySequence has no copies, and takes every run that it is offered.
type emptySequence struct{ Sequence }

func (emptySequence) FindBody(string, uint64, *buffer.Arena, *wire.Item) (found, isStale bool) {
	return false, false
}
func (emptySequence) Yield()                  {}
func (emptySequence) DefersReads() bool       { return false }
func (emptySequence) KeepItems([]*wire.Item)  {}
func (emptySequence) TakeRun([]Access, error) {}

func TestSequenceTakesNoRunThatHasReadAPreparedValue(t *testing.T) {
	for _, isPrepared := range []bool{false, true} {
		engine, runtime := newScriptedEngine(t)
		item := runtime.setObject("a", "value", 9)
		if isPrepared {
			item.SpeculativeBallot = 1
		}
		err := engine.Run(t.Context(), Options{Sequence: emptySequence{}}, func(tx *Tx) error {
			_, err := tx.GetMany("a")
			item.SpeculativeBallot = 0
			return errors.Join(err, tx.Put("b", nil))
		})
		if isSequenced := errors.Is(err, ErrSequenced); isSequenced == isPrepared || !isSequenced && err != nil {
			t.Errorf("with isPrepared %t, got %v, expected ErrSequenced for a committed value and nil for a prepared one", isPrepared, err)
		}
	}
}
