package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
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
	// results replace the responses to the next conditional requests, which are only recorded.
	results []error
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
	if len(r.results) > 0 && request.GetIndexes().ExpectedChangeCount != nil {
		err, r.results = r.results[0], r.results[1:]
		if failure := txn.ConvertError(err); failure != nil {
			return &wire.Response{Failure: failure}, true, nil
		}
		return nil, true, err
	}
	response, err := indexbuilder.HandleRequest(ctx, r.engine, sessionServer.ShardCount, wire.BinaryVersion, request.GetIndexes())
	if undo := r.undo; err == nil && undo != nil && request.GetIndexes().ExpectedChangeCount != nil {
		r.undo = nil
		_, err = indexbuilder.HandleRequest(ctx, r.engine, sessionServer.ShardCount, wire.BinaryVersion, undo)
		return &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_RETRY, "the response was lost")}, true, err
	}
	if err == nil && request.GetIndexes().Drop != nil && !response.IsOutdated {
		response.Indexes = nil // no builder runs, so DropIndex must not wait for one
	}
	return &wire.Response{Indexes: response}, true, err
}

func TestDelayedIndexRequestsUndoNoLaterOne(t *testing.T) {
	t.Parallel()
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
			expected, listErr := indexbuilder.HandleRequest(running, c.engine, 1, wire.BinaryVersion, new(wire.IndexRequest))
			if err != nil || listErr != nil {
				t.Errorf("step %d returned %v, and the list %v", step, err, listErr)
				return
			}
			for _, request := range recorder.requests {
				if actual, err := indexbuilder.HandleRequest(running, c.engine, 1, wire.BinaryVersion, request); err != nil || actual.ChangeCount != expected.ChangeCount {
					t.Errorf("after step %d, a copy of %v returned %v and %v, expected %v", step, request, actual, err, expected)
					return
				}
			}
		}
	})
}

func TestIndexRequestWithALostResponseAppliesOnce(t *testing.T) {
	t.Parallel()
	startSingleLeaderCluster(t).runTask(func(c *client, running *task) {
		recorder := &indexRequestRecorder{client: c}
		engine, definition := txn.NewEngine(recorder), &wire.IndexDefinition{Name: "slot", Fields: []string{"slot"}}
		createIndex := func() error {
			_, err := engine.CreateIndex(running, definition, func(*wire.IndexStatus) bool { return false })
			return err
		}
		checkResult := func(err, expectedErr error, expectedCount uint64) {
			listed, listErr := indexbuilder.HandleRequest(running, c.engine, 1, wire.BinaryVersion, new(wire.IndexRequest))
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

func TestIndexErrorStatesWhetherTheOutcomeIsUnknown(t *testing.T) {
	t.Parallel()
	startSingleLeaderCluster(t).runTask(func(c *client, running *task) {
		recorder := &indexRequestRecorder{client: c}
		engine := txn.NewEngine(recorder)
		for _, test := range []struct {
			results   []error
			isUnknown bool
		}{
			{[]error{context.DeadlineExceeded}, true},
			{[]error{txn.ErrClosed}, true},
			{[]error{txn.ErrConnectionLost, txn.ErrPermissionDenied}, true},
			{[]error{txn.ErrConnectionLost, txn.ErrUnavailable, txn.ErrUnavailable}, true},
			{[]error{txn.ErrConnectionLost, txn.ErrInvalid}, false},
			{[]error{txn.ErrPermissionDenied}, false},
			{[]error{txn.ErrUnavailable, txn.ErrUnavailable}, false},
		} {
			recorder.results = test.results
			_, createErr := engine.CreateIndex(running, &wire.IndexDefinition{Name: "slot", Fields: []string{"slot"}}, nil)
			recorder.results = test.results
			for _, err := range []error{createErr, engine.DropIndex(running, "slot")} {
				if !errors.Is(err, test.results[len(test.results)-1]) || strings.Contains(err.Error(), "the outcome is unknown") != test.isUnknown {
					t.Errorf("after %v, the error is %v, expected the last cause with isUnknown=%v", test.results, err, test.isUnknown)
				}
			}
		}
	})
}

func TestCallWithoutEffectFencesAnAbandonedIndexRequest(t *testing.T) {
	t.Parallel()
	startSingleLeaderCluster(t).runTask(func(c *client, running *task) {
		recorder := &indexRequestRecorder{client: c}
		engine := txn.NewEngine(recorder)
		createIndex := func(field string) func() error {
			return func() error {
				_, err := engine.CreateIndex(running, &wire.IndexDefinition{Name: "slot", Fields: []string{field}}, func(*wire.IndexStatus) bool { return false })
				return err
			}
		}
		dropIndex := func() error { return engine.DropIndex(running, "slot") }
		for step, test := range []struct {
			abandonedCall, laterCall func() error
			expectedErr              error
			expectedIndexCount       int
		}{
			{createIndex("a"), dropIndex, txn.ErrNotFound, 0},
			{createIndex("a"), createIndex("a"), nil, 1},
			{dropIndex, createIndex("a"), nil, 1},
			{dropIndex, createIndex("b"), txn.ErrInvalid, 1},
		} {
			recorder.results = []error{context.DeadlineExceeded}
			abandonedErr := test.abandonedCall()
			abandoned := recorder.requests[len(recorder.requests)-1]
			if err := test.laterCall(); abandonedErr == nil || !errors.Is(err, test.expectedErr) {
				t.Errorf("step %d: the calls returned %v and %v, expected a timeout and %v", step, abandonedErr, err, test.expectedErr)
				return
			}
			response, err := indexbuilder.HandleRequest(running, c.engine, 1, wire.BinaryVersion, abandoned)
			isDropping := func(status *wire.IndexStatus) bool { return status.State == wire.IndexState_INDEX_STATE_DROPPING }
			if err != nil || len(response.Indexes) != test.expectedIndexCount || slices.ContainsFunc(response.Indexes, isDropping) {
				t.Errorf("step %d: the delayed %v returned %v and %v, expected %d declared indexes", step, abandoned, response, err, test.expectedIndexCount)
				return
			}
		}
	})
}

func TestOutdatedCreationOfAnExistingIndexNeedsNoRepetition(t *testing.T) {
	t.Parallel()
	startSingleLeaderCluster(t).runTask(func(c *client, running *task) {
		request := &wire.IndexRequest{Create: &wire.IndexDefinition{Name: "slot", Fields: []string{"slot"}}, ExpectedChangeCount: new(uint64)}
		for range 2 {
			if response, err := indexbuilder.HandleRequest(running, c.engine, 1, wire.BinaryVersion, request); err != nil || response.IsOutdated || response.Id != 1 || response.ChangeCount != 1 {
				t.Errorf("got %v and %v, expected index 1 at change count 1", response, err)
			}
		}
	})
}
