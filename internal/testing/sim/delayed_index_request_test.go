package sim

import (
	"context"
	"errors"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/indexbuilder"
)

// indexRequestRecorder answers requests about indexes as a server does, and keeps a copy of each.
type indexRequestRecorder struct {
	*client
	requests []*wire.IndexRequest
	// undo, unless it is nil, follows the next change, whose response is then lost.
	undo *wire.IndexRequest
}

func (r *indexRequestRecorder) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	if request.GetIndexes() == nil {
		return r.client.Call(ctx, request, options)
	}
	sessionServer, err := r.GetSessionServer(ctx)
	if err != nil {
		return nil, false, err
	}
	r.requests = append(r.requests, request.GetIndexes().CloneVT())
	response, err := indexbuilder.HandleRequest(ctx, r.engine, sessionServer.ShardCount, request.GetIndexes())
	if undo := r.undo; err == nil && undo != nil && request.GetIndexes().ExpectedChangeCount != nil {
		r.undo = nil
		_, err = indexbuilder.HandleRequest(ctx, r.engine, sessionServer.ShardCount, undo)
		return &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_RETRY, "the response was lost")}, true, err
	}
	if err == nil && request.GetIndexes().Drop != nil && !response.IsOutdated {
		response.Indexes = nil // no builder runs, so DropIndex must not wait for one
	}
	return &wire.Response{Indexes: response}, true, err
}

func TestDelayedIndexRequestsUndoNoLaterOne(t *testing.T) {
	startSingleLeaderCluster(t).runTask(func(c *client, running *task) {
		recorder := &indexRequestRecorder{client: c}
		engine, definition := txn.NewEngine(recorder), &wire.IndexDefinition{Name: "slot", Fields: []string{"slot"}}
		for step, isDrop := range []bool{false, false, true, false} {
			var err error
			if isDrop {
				err = engine.DropIndex(running, definition.Name)
			} else {
				_, err = engine.CreateIndex(running, definition, func(*wire.IndexStatus) bool { return false })
			}
			expected, listErr := indexbuilder.HandleRequest(running, c.engine, 1, new(wire.IndexRequest))
			if err != nil || listErr != nil {
				t.Errorf("step %d returned %v, and the list %v", step, err, listErr)
				return
			}
			for _, request := range recorder.requests {
				if actual, err := indexbuilder.HandleRequest(running, c.engine, 1, request); err != nil || actual.ChangeCount != expected.ChangeCount {
					t.Errorf("after step %d, a copy of %v returned %v and %v, expected %v", step, request, actual, err, expected)
					return
				}
			}
		}
	})
}

func TestIndexRequestWithALostResponseAppliesOnce(t *testing.T) {
	startSingleLeaderCluster(t).runTask(func(c *client, running *task) {
		recorder := &indexRequestRecorder{client: c}
		engine, definition := txn.NewEngine(recorder), &wire.IndexDefinition{Name: "slot", Fields: []string{"slot"}}
		createIndex := func() error {
			_, err := engine.CreateIndex(running, definition, func(*wire.IndexStatus) bool { return false })
			return err
		}
		checkResult := func(err, expectedErr error, expectedCount uint64) {
			listed, listErr := indexbuilder.HandleRequest(running, c.engine, 1, new(wire.IndexRequest))
			if !errors.Is(err, expectedErr) || listErr != nil || listed.ChangeCount != expectedCount {
				t.Errorf("got %v, %v and %d changes, expected %v and %d changes", err, listErr, listed.GetChangeCount(), expectedErr, expectedCount)
			}
		}
		recorder.undo = &wire.IndexRequest{Drop: &definition.Name}
		checkResult(createIndex(), txn.ErrUnavailable, 2)
		checkResult(createIndex(), nil, 3)
		recorder.undo = &wire.IndexRequest{Create: definition}
		checkResult(engine.DropIndex(running, definition.Name), nil, 5)
	})
}
