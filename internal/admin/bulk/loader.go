package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	maxUnfinishedBatches = 96
	objectOverheadBytes  = 64
	// counterOverheadBytes counts for each counter of an object after its first, and limits a batch to about 4,000 adds.
	// An add has few bytes, but servers lock and apply each one.
	counterOverheadBytes = 256
)

// Object is what a Loader writes. Writing it twice has the same result as writing it once.
type Object struct {
	Key   string
	Value []byte
	Refs  []txn.Ref
	// If ReplacesCounters is set, Counters are all the object's counters. Otherwise it keeps those it has.
	ReplacesCounters bool
	Counters         []*wire.SnapshotCounter
	// Group is declared for the object. If it is empty, an existing object keeps its group.
	Group string
	// IsDeleted deletes the object, with its counters and its group. Only Key applies.
	IsDeleted bool
	// LineNumber is passed to Loader.HandleRefusal.
	LineNumber int
}

func (o Object) encode() *wire.SnapshotObject {
	encoded := &wire.SnapshotObject{Key: o.Key, Content: txn.EncodeContent(o.Value, o.Refs), Counters: o.Counters}
	if o.Group != "" {
		encoded.Placement = &wire.Placement{Group: keyspace.HashGroup(o.Group), IsDeclared: true}
	}
	return encoded
}

// rowKind is what happens to the object of a row.
type rowKind byte

const (
	rowPut rowKind = iota
	rowPutWithCounters
	rowDelete
	rowGroupOnly // the object gets a group, if it exists and has none
	rowLinksOnly // another loader writes it
)

// rowHeader is what a row has beside its object.
type rowHeader struct {
	kind       rowKind
	lineNumber int
}

func (o Object) getHeader() rowHeader { return rowHeader{o.getKind(), o.LineNumber} }

func (o Object) getKind() rowKind {
	switch {
	case o.IsDeleted:
		return rowDelete
	case o.ReplacesCounters:
		return rowPutWithCounters
	}
	return rowPut
}

// queuedObject has one buffer for an object, so that it keeps none of its input alive.
type queuedObject struct {
	encoded    []byte // a wire.SnapshotObject
	rowNumber  uint64 // ascends in the order of the input
	lineNumber int
	sizeBytes  int32  // with the overheads
	shard      uint32 // whose leader gets a batch that starts with the object
	kind       rowKind
	// update, unless it is nil, replaces encoded. Its object is expected on shard, and gets exactly its placement.
	update *Update
}

func sumObjectSizes(objects []queuedObject) (sizeBytes int) {
	for _, object := range objects {
		sizeBytes += int(object.sizeBytes)
	}
	return sizeBytes
}

// write gets the group that the earlier objects of tx have set for each key in groupChanges, and updates it.
func (o queuedObject) write(tx *txn.Tx, groupChanges map[string]*wire.GroupChange, setsAutomaticGroup bool) error {
	var err error
	object := new(wire.SnapshotObject)
	if o.update != nil {
		object = o.update.SnapshotObject
	} else {
		err = object.UnmarshalVTUnsafe(o.encoded)
	}
	if o.kind == rowDelete {
		if keyspace.IsMovable(object.Key) { // a later Put of tx would keep the stored group
			groupChanges[object.Key] = &wire.GroupChange{Key: object.Key, IsDeclared: true}
		}
		return cmp.Or(err, tx.Delete(object.Key))
	}
	if o.kind == rowPutWithCounters {
		err = cmp.Or(err, tx.Delete(object.Key))
	}
	if o.kind != rowGroupOnly {
		err = cmp.Or(err, tx.PutEncoded(object.Key, object.Content))
	}
	for _, counter := range object.Counters {
		err = cmp.Or(err, tx.Add(object.Key, counter.Name, counter.Value))
	}
	// An automatic group replaces none that the object has, or that an earlier row has set or removed.
	if placement := object.Placement; o.update != nil && placement != nil {
		if txn.ExpectLocation(tx, object.Key, o.shard); !o.update.HasPlacement {
			groupChanges[object.Key] = &wire.GroupChange{Key: object.Key, Group: placement.Group, IsDeclared: placement.IsDeclared, IsExact: true}
		}
	} else if placement.GetGroup() != 0 && (placement.IsDeclared || setsAutomaticGroup && groupChanges[object.Key] == nil) {
		groupChanges[object.Key] = &wire.GroupChange{
			Key: object.Key, Group: placement.Group, IsDeclared: placement.IsDeclared, IsInitial: !placement.IsDeclared,
		}
	}
	if change := groupChanges[object.Key]; change != nil { // tx.Delete discards an earlier call
		err = cmp.Or(err, tx.ChangeGroup(change))
	}
	return err
}

// Loader writes objects concurrently. Of two objects with the same key the later one wins. Objects that a unique
// index refuses are written again in the order of the input, so they may take values that earlier ones free.
// The methods that add an object may be called concurrently, but not during Flush.
type Loader struct {
	// CheckBatch may be set before the first object is added. It runs first in the transaction of each batch.
	CheckBatch func(*txn.Tx) error
	// HandleRefusal may be set then too. It is called concurrently for each object that a schema or an index refuses by
	// itself, which is then skipped. Otherwise such an object fails the Loader.
	HandleRefusal func(lineNumber int, err error)

	ctx            context.Context
	fail           context.CancelCauseFunc
	engine         *txn.Engine
	shardCount     uint32
	clusterVersion wire.ClusterVersion
	options        txn.Options
	reportProgress func(objectCount int)
	unfinished     errgroup.Group // a goroutine per batch
	deferred       deferredObjects
	// If hasOptionalGroups is set, a batch that meets an unavailable shard is repeated without its automatic groups.
	hasOptionalGroups bool

	lastCommitTime atomic.Pointer[time.Time]

	mutex    sync.Mutex
	batcher  *Batcher[queuedObject]
	rowCount uint64
}

// NewLoader returns a Loader, which the caller closes. reportProgress is called concurrently, with the
// size of each committed batch.
func NewLoader(ctx context.Context, connected *session.Session, options txn.Options, reportProgress func(objectCount int)) (*Loader, error) {
	sessionServer, err := connected.GetSessionServer(ctx)
	if err != nil {
		return nil, err
	}
	options.IsBackground = true
	l := newLoader(ctx, connected.Engine, sessionServer.ShardCount, options, reportProgress)
	l.clusterVersion = sessionServer.ClusterVersion
	return l, nil
}

// newSibling returns a Loader whose objects are not reported, and whose failure does not end l.
func (l *Loader) newSibling() *Loader {
	sibling := newLoader(l.ctx, l.engine, l.shardCount, l.options, func(int) {})
	sibling.hasOptionalGroups = l.hasOptionalGroups
	return sibling
}

func newLoader(ctx context.Context, engine *txn.Engine, shardCount uint32, options txn.Options, reportProgress func(objectCount int)) *Loader {
	l := &Loader{engine: engine, shardCount: shardCount, options: options, reportProgress: reportProgress}
	l.ctx, l.fail = context.WithCancelCause(ctx)
	l.unfinished.SetLimit(maxUnfinishedBatches)
	window := newCongestionWindow()
	var lastEmitted [BlockCount]*sync.WaitGroup // the batches that each block has emitted last
	l.batcher = NewBatcher(shardCount, func(blockIndex int, batches [][]queuedObject) bool {
		previous, emitted := lastEmitted[blockIndex], new(sync.WaitGroup)
		lastEmitted[blockIndex] = emitted
		emitted.Add(len(batches))
		for _, objects := range batches {
			l.unfinished.Go(func() error {
				defer emitted.Done()
				if previous != nil && objects[0].update == nil { // updates repeat no key
					previous.Wait()
				}
				// A batch follows the deferred ones of its block, because it may repeat their keys.
				if objects[0].update == nil && l.deferred.hasBlock(blockIndex) {
					l.deferred.add(blockIndex, objects, nil)
					return nil
				}
				err := window.runBatch(sumObjectSizes(objects), func() (err error) {
					objects, err = l.writeBatch(objects)
					return err
				})
				if errors.Is(err, txn.ErrUniqueViolation) || errors.Is(err, txn.ErrTooLarge) && objects[0].update != nil {
					l.deferred.add(blockIndex, objects, err)
				} else if err != nil {
					l.fail(err)
				}
				return nil
			})
		}
		return l.ctx.Err() == nil
	})
	return l
}

// writeBatch returns the last objects, which are not known to be committed, with an error.
func (l *Loader) writeBatch(objects []queuedObject) (unwritten []queuedObject, _ error) {
	setsAutomaticGroups := true
	runTransaction := func(ctx context.Context) error {
		return l.engine.Run(ctx, l.options, func(tx *txn.Tx) error {
			if l.CheckBatch != nil {
				if err := l.CheckBatch(tx); err != nil {
					return err
				}
			}
			txn.SendCommitToLeader(tx, objects[0].shard)
			groupChanges := map[string]*wire.GroupChange{}
			for i := range objects {
				if err := objects[i].write(tx, groupChanges, setsAutomaticGroups); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := l.writeUnlessStalled(func(ctx context.Context) error {
		return Retry(func() error {
			err := runTransaction(ctx)
			if pending, isPending := errors.AsType[*txn.PendingError](err); isPending {
				if moved, hasMoved := errors.AsType[*txn.OtherClusterError](pending.Cause); hasMoved {
					return moved // the attempt cannot follow its repetition in this cluster
				}
			}
			if l.hasOptionalGroups && errors.Is(err, txn.ErrUnavailable) {
				setsAutomaticGroups = false
			}
			return err
		})
	})
	// Index entries and moved objects count towards a transaction's limits, and only the servers know their sizes.
	isRefused := errors.Is(err, txn.ErrTooLarge) || l.HandleRefusal != nil && errors.Is(err, txn.ErrInvalid)
	if middle := len(objects) / 2; isRefused && middle > 0 {
		if unwritten, err := l.writeBatch(objects[:middle]); err != nil {
			return objects[middle-len(unwritten):], err
		}
		return l.writeBatch(objects[middle:])
	} else if isRefused && l.HandleRefusal != nil {
		l.HandleRefusal(objects[0].lineNumber, err)
		return nil, nil
	}
	if err != nil {
		return objects, fmt.Errorf("write a batch of %d objects: %w", len(objects), err)
	}
	l.reportProgress(len(objects))
	return nil, nil
}

// Add queues a copy of object. It returns the error of any earlier batch.
func (l *Loader) Add(object Object) error { return l.queueObject(object.encode(), object.getHeader()) }

// AddBackedUp is Add for the objects of a backup.
func (l *Loader) AddBackedUp(objects []*wire.SnapshotObject) error {
	rows := make([]queuedObject, len(objects))
	for i, object := range objects {
		rows[i] = l.encodeRow(object, Object{ReplacesCounters: len(object.Counters) > 0}.getKind())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i, object := range objects {
		if err := l.queueRowLocked(object, rows[i]); err != nil {
			return err
		}
	}
	return nil
}

// GetError returns the error of any batch so far.
func (l *Loader) GetError() error { return context.Cause(l.ctx) }

func (l *Loader) encodeRow(object *wire.SnapshotObject, kind rowKind) queuedObject {
	row := l.describeRow(object, kind)
	row.encoded = wire.Encode(object)
	return row
}

// describeRow expects object on the shard of its group, or else on its directory shard.
func (l *Loader) describeRow(object *wire.SnapshotObject, kind rowKind) queuedObject {
	row := queuedObject{kind: kind, shard: keyspace.FindShard(object.Key, l.shardCount)}
	if group := object.Placement.GetGroup(); group != 0 {
		row.shard = keyspace.FindGroupShard(group, l.shardCount)
	}
	// A transaction's size counts the key once per counter.
	row.sizeBytes = int32(objectOverheadBytes + object.SizeVT() + len(object.Counters)*len(object.Key) + max(len(object.Counters)-1, 0)*counterOverheadBytes)
	return row
}

func (l *Loader) queueObject(object *wire.SnapshotObject, header rowHeader) error {
	row := l.encodeRow(object, header.kind)
	row.lineNumber = header.lineNumber
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queueRowLocked(object, row)
}

func (l *Loader) queueRowLocked(object *wire.SnapshotObject, row queuedObject) error {
	l.rowCount++
	row.rowNumber = l.rowCount
	l.batcher.Add(object.Key, object.Placement.GetGroup(), row, int(row.sizeBytes))
	if l.deferred.isFull() {
		return l.Flush()
	}
	return context.Cause(l.ctx)
}

// Flush returns nil once every object so far is committed. A unique violation is found only while no other batch is in
// flight, so the reported progress is then exact.
func (l *Loader) Flush() error {
	if l.waitForBatches() == nil {
		if err := l.writeInOrder(l.deferred.takeAll()); err != nil {
			l.fail(err)
		}
	}
	return context.Cause(l.ctx)
}

// waitForBatches returns nil once every object so far is committed or deferred.
func (l *Loader) waitForBatches() error {
	l.batcher.Flush()
	_ = l.unfinished.Wait() // failures go to l.fail
	return context.Cause(l.ctx)
}

// Close discards the objects that are not committed.
func (l *Loader) Close() {
	l.fail(nil)
	_ = l.unfinished.Wait() // failures go to l.fail
}
