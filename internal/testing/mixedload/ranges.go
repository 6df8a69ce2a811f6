package mixedload

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// RangePrefix, RangeField and a value below RangeValueCount make a range right for Worker.ReadRange.
const RangePrefix, RangeField, RangeValueCount = "m", "rank", rankCount

// ReadRange is Step for a client that may read only the objects with rank. It needs Config.UsesIndexes. Its view lists
// or sums that range, and reads objects and counters that may have left it.
func (w *Worker) ReadRange(rank int) error {
	var endsWithQuery bool // of the last run
	err := w.runRequest(request{seed: w.random.Uint64(), isView: true, function: func(r *run) (err error) {
		for count := 1 + r.random.IntN(3); count > 0 && err == nil; count-- {
			choice := r.random.IntN(4)
			switch endsWithQuery = choice > 1; choice {
			case 0:
				_, err = r.getObject(r.drawKey())
			case 1:
				err = executeCounterRead(r, r.drawKey())
			default:
				err = r.queryRank(rank)
			}
			r.client.Yield()
		}
		r.checkRange(rank)
		return err
	}})
	if errors.Is(err, txn.ErrPermissionDenied) {
		// A query's object may leave before it is read. That denial must end in a rerun.
		if w.load.countEvent("range_denials"); endsWithQuery && w.load.indexes.AreOthersPermanent {
			w.load.codec.failf("the query of rank %d was denied: %v", rank, err)
		}
		return nil
	}
	return err
}

func (r *run) queryRank(rank int) error {
	query := txn.Query{Index: "rank", Equal: []any{rank}}
	keys := r.drawKeyBounds(&query)
	return r.runQuery(query, model.Query{Range: keys, ListPositions: func(body model.Body) []int {
		return listPositionIf(r.load.codec.fields[body.Value].rank == rank, rank)
	}})
}

// checkRange fails the load if the run, validated or not, has seen an object without rank.
func (r *run) checkRange(rank int) {
	for _, step := range r.Steps {
		if query, isQuery := step.Operation.(model.Query); isQuery && query.KeysOnly {
			continue
		}
		for _, seen := range step.Result.Copies {
			if fields, exists := r.load.codec.fields[seen.Value]; !exists || fields.rank != rank {
				r.load.codec.failf("a client with the range of rank %d has read %v", rank, seen)
			}
			r.load.countEvent("range_objects")
		}
	}
}
