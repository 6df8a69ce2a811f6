package bulk

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/session"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	maxUnfinishedBatches = 96
	objectOverheadBytes  = 64
)

// Object is what a Loader writes. Writing it twice has the same result as writing it once.
type Object struct {
	Key   string
	Value []byte
	Refs  []txn.Ref
	// If ReplacesCounters is set, Counters are all the object's counters. Otherwise it keeps those it has.
	ReplacesCounters bool
	Counters         []*wire.SnapshotCounter
}

// queuedObject has one buffer for an object, so that it keeps none of its input alive.
type queuedObject struct {
	encoded          []byte // a wire.SnapshotObject
	replacesCounters bool
}

func (o queuedObject) write(tx *txn.Tx) error {
	var object wire.SnapshotObject
	err := object.UnmarshalVTUnsafe(o.encoded)
	if o.replacesCounters {
		err = cmp.Or(err, tx.Delete(object.Key))
	}
	err = cmp.Or(err, tx.PutEncoded(object.Key, object.Content))
	for _, counter := range object.Counters {
		err = cmp.Or(err, tx.Add(object.Key, counter.Name, counter.Value))
	}
	return err
}

// Loader writes objects concurrently. A shard's batches commit in order, so of two objects with the same
// key the later one wins. A Loader is not safe for concurrent use.
type Loader struct {
	ctx        context.Context
	fail       context.CancelCauseFunc
	shardCount uint32
	batcher    *Batcher[queuedObject]
	unfinished errgroup.Group // a goroutine per batch
}

// NewLoader returns a Loader, which the caller closes. reportProgress is called concurrently, with the
// size of each committed batch.
func NewLoader(ctx context.Context, connected *session.Session, options txn.Options, reportProgress func(objectCount int)) (*Loader, error) {
	home, err := connected.GetHome(ctx)
	if err != nil {
		return nil, err
	}
	l := &Loader{shardCount: home.ShardCount}
	l.ctx, l.fail = context.WithCancelCause(ctx)
	l.unfinished.SetLimit(maxUnfinishedBatches)
	lastDone := make([]chan struct{}, home.ShardCount) // by shard; closed when its last batch has ended
	l.batcher = NewBatcher(home.ShardCount, func(shard uint32, objects []queuedObject) bool {
		previousDone, done := lastDone[shard], make(chan struct{})
		lastDone[shard] = done
		l.unfinished.Go(func() error {
			defer close(done)
			if previousDone != nil {
				<-previousDone
			}
			if err := writeBatch(l.ctx, connected.Engine, options, objects); err != nil {
				l.fail(err)
			} else {
				reportProgress(len(objects))
			}
			return nil
		})
		return l.ctx.Err() == nil
	})
	return l, nil
}

func writeBatch(ctx context.Context, engine *txn.Engine, options txn.Options, objects []queuedObject) error {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	err := Retry(func() error {
		return engine.Run(ctx, options, func(tx *txn.Tx) error {
			for i := range objects {
				if err := objects[i].write(tx); err != nil {
					return err
				}
			}
			return nil
		})
	})
	if err != nil {
		return fmt.Errorf("write a batch of %d objects: %w", len(objects), err)
	}
	return nil
}

// Add queues a copy of object. It returns the error of any earlier batch.
func (l *Loader) Add(object Object) error {
	return l.AddEncoded(&wire.SnapshotObject{Key: object.Key, Content: txn.EncodeContent(object.Value, object.Refs), Counters: object.Counters}, object.ReplacesCounters)
}

// AddEncoded is Add for an object with encoded content.
func (l *Loader) AddEncoded(object *wire.SnapshotObject, replacesCounters bool) error {
	encoded := wire.Encode(object)
	// A transaction's size counts the key once per counter.
	size := objectOverheadBytes + len(encoded) + len(object.Counters)*len(object.Key)
	l.batcher.Add(keyspace.FindShard(object.Key, l.shardCount), queuedObject{encoded, replacesCounters}, size)
	return context.Cause(l.ctx)
}

// Flush returns nil once every object so far is committed.
func (l *Loader) Flush() error {
	l.batcher.Flush()
	_ = l.unfinished.Wait() // failures go to l.fail
	return context.Cause(l.ctx)
}

// Close discards the objects that are not committed.
func (l *Loader) Close() {
	l.fail(nil)
	_ = l.unfinished.Wait() // failures go to l.fail
}
