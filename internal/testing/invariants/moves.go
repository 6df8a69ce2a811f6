package invariants

import (
	"errors"
	"strconv"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
)

const (
	placementGroupCount = 64
	// One in writesPerMove attempts also moves an object that it writes.
	writesPerMove = 16
)

// recentKeys is a sample of the movable keys that requests have just used. Moves are not part of the history,
// because they must change nothing that a client sees.
type recentKeys struct {
	mutex sync.Mutex
	keys  [32]string
}

// EnableMoves makes the workloads move objects between shards. It must precede the first request.
func (s *Suite) EnableMoves() { s.recentKeys = new(recentKeys) }

// drawPlacementGroup returns a name for Tx.SetGroup, which is sometimes empty.
func (w *Worker) drawPlacementGroup() string {
	if w.random.IntN(8) == 0 {
		return ""
	}
	return strconv.Itoa(w.random.IntN(placementGroupCount))
}

// addMoves samples a key of a, whose function has succeeded, and sometimes moves its object within a.
func (w *Worker) addMoves(a *attempt) {
	recent := w.suite.recentKeys
	if recent == nil || len(a.Operations) == 0 {
		return
	}
	index := w.random.IntN(len(a.Operations))
	operation := a.Operations[index]
	if !keyspace.IsMovable(operation.Key) {
		return
	}
	isLast := index == len(a.Operations)-1 // no deletion of the key follows
	if isLast && isWrite(operation) && operation.Kind != history.Delete && w.random.IntN(writesPerMove) < len(a.Operations) {
		_ = a.tx.SetGroup(operation.Key, w.drawPlacementGroup()) // an error prevents the commit
	}
	recent.mutex.Lock()
	defer recent.mutex.Unlock()
	recent.keys[w.random.IntN(len(recent.keys))] = operation.Key
}

// MoveObject moves a recently used object to a random group. It returns the client's error, like Step.
func (w *Worker) MoveObject() (hasMoved bool, err error) {
	recent, group := w.suite.recentKeys, w.drawPlacementGroup()
	if recent == nil {
		return false, nil
	}
	recent.mutex.Lock()
	key := recent.keys[w.random.IntN(len(recent.keys))]
	recent.mutex.Unlock()
	if key == "" {
		return false, nil
	}
	if err = w.client.Run(txn.Options{}, func(tx *txn.Tx) error { return tx.SetGroup(key, group) }); errors.Is(err, txn.ErrNotFound) {
		return false, nil
	}
	return err == nil && group != "", err
}
