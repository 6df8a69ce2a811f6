package txn

import (
	"errors"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestForbiddenScanGetsNoPageOfAGrant(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	runtime.setObject("hot", "", 1).Hot = true
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		lock := request.GetLock()
		if lock == nil {
			return nil, nil
		}
		if len(lock.Scans) > 0 {
			t.Errorf("the lock request has the forbidden scans %v", lock.Scans)
		}
		page := &wire.ScannedPage{
			Shard: keyspace.FindShard("{secret}", testShardCount), Range: &wire.RangeRead{Start: "{secret}", End: "{secret~"},
			Items: []*wire.Item{runtime.setObject("{secret}1", "value", 1)},
		}
		return &wire.Response{
			Grant: &wire.LockGrant{Lock: testLockID, Members: []uint64{lock.Member}, Shards: []uint32{lock.Parts[0].Shard}},
			Items: []*wire.Item{runtime.setObject("hot", "", 2)}, Pages: []*wire.ScannedPage{page},
		}, nil
	}
	var scanned []Object
	err := engine.Run(t.Context(), Options{Rights: deniedKey("{secret}1")}, func(tx *Tx) (err error) {
		if err := rewriteKeys("hot")(tx); err != nil || !HoldsLock(tx) {
			return err
		}
		scanned, err = tx.Scan("{secret}", ScanOptions{})
		return err
	})
	if !errors.Is(err, ErrPermissionDenied) || len(scanned) > 0 {
		t.Fatalf("got %v and the objects %v, expected ErrPermissionDenied", err, scanned)
	}
}

// Whether a request is needed would depend on the cached copies of other callers.
func TestTraversalFromAForbiddenKeySendsNoRequest(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	err := engine.Run(t.Context(), Options{Rights: deniedKey("secret")}, func(tx *Tx) error {
		_, err := tx.Traverse(Traversal{Roots: []string{"secret"}, Depth: 1})
		return err
	})
	if !errors.Is(err, ErrPermissionDenied) || len(runtime.requests) > 0 {
		t.Fatalf("got %v and the requests %v, expected ErrPermissionDenied and none", err, runtime.requests)
	}
}
