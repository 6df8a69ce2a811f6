package changeset

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// A redo log is a wire.RedoLog, compressed with Zstandard, and split into system objects. Both formats allow concatenation.
const (
	// StateKey is the system object of an Applier's state, and starts the keys of its redo log.
	StateKey = keyspace.SystemPrefix + "applier"

	partBytes        = 256 << 10
	frameUpdateCount = 2048
	// maxPartCount lets one transaction delete the parts of two logs.
	maxPartCount = keyspace.MaxWrittenObjects/2 - 1
)

// ErrTakenOver is the error of an Applier after another one has called Recover.
var ErrTakenOver = errors.New("another process has taken over applying the changes")

var (
	getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20))
	})
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) { return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0)) })
)

// applierState is read by every transaction of an Applier, so a delayed one cannot commit after the state has changed.
type applierState struct {
	Owner uint64 `json:"owner"` // random, for each Recover
	// The objects are the cut of Cursor, once the PartCount parts of log number LogNumber are applied.
	Cursor    string `json:"cursor"`
	LogNumber uint64 `json:"log_number"`
	PartCount int    `json:"part_count"`
	// NextPartCount bounds the parts that the next log may have already.
	NextPartCount int `json:"next_part_count"`
}

func formatPartKey(logNumber uint64, partIndex int) string {
	return fmt.Sprintf("%s/%d/%d", StateKey, logNumber%2, partIndex)
}

func readState(tx *txn.Tx) (state applierState, _ error) {
	objects, err := tx.GetMany(StateKey)
	if err != nil || !objects[0].Exists {
		return state, err
	}
	return state, json.Unmarshal(objects[0].Value, &state)
}

// ReadCursor returns the cursor that Recover would, and whether the objects are its cut already.
func ReadCursor(tx *txn.Tx) (cursor string, isComplete bool, _ error) {
	state, err := readState(tx)
	return state.Cursor, state.PartCount == 0, err
}

func (a *Applier) checkState(tx *txn.Tx) error {
	stored, err := readState(tx)
	if err == nil && stored != *a.state {
		return ErrTakenOver
	}
	return err
}

func (a *Applier) runTransaction(ctx context.Context, function func(*txn.Tx) error) error {
	return bulk.Retry(func() error { return a.Session.Engine.Run(ctx, systemOptions, function) })
}

// changeState stores the result of change, and deletes the parts that it no longer names.
func (a *Applier) changeState(ctx context.Context, change func(*applierState) error) error {
	var next applierState
	err := a.runTransaction(ctx, func(tx *txn.Tx) error {
		previous, err := readState(tx)
		if next = previous; err == nil && a.Check != nil {
			err = a.Check(tx)
		}
		if err == nil {
			err = change(&next)
		}
		if err != nil {
			return err
		}
		for _, logNumber := range []uint64{previous.LogNumber, previous.LogNumber + 1} {
			for index := next.countParts(logNumber); index < previous.countParts(logNumber); index++ {
				err = errors.Join(err, tx.Delete(formatPartKey(logNumber, index)))
			}
		}
		value, encodingErr := json.Marshal(next)
		return errors.Join(err, encodingErr, tx.Put(StateKey, value))
	})
	if err == nil {
		a.state = &next
	}
	return err
}

func (s applierState) countParts(logNumber uint64) int {
	return map[uint64]int{s.LogNumber: s.PartCount, s.LogNumber + 1: s.NextPartCount}[logNumber]
}

func (a *Applier) claimState(ctx context.Context) error {
	return a.changeState(ctx, func(state *applierState) error {
		state.Owner, state.NextPartCount = a.Session.DrawRandom(), 0
		return nil
	})
}

// storeState fails unless the stored state is a.state.
func (a *Applier) storeState(ctx context.Context, next applierState) error {
	return a.changeState(ctx, func(state *applierState) error {
		if *state != *a.state {
			return ErrTakenOver
		}
		*state = next
		return nil
	})
}

// replaceLog atomically makes updates the redo log, and cursor the cut that they lead to.
func (a *Applier) replaceLog(ctx context.Context, updates []bulk.Update, cursor string) error {
	if len(updates) == 0 && a.state.PartCount == 0 && cursor == a.state.Cursor {
		return nil
	}
	encoded, err := encodeLog(ctx, updates)
	if err != nil {
		return err
	}
	parts := slices.Collect(slices.Chunk(encoded, partBytes))
	if len(parts) > maxPartCount {
		return fmt.Errorf("%w: the changes between two cuts have %d bytes when compressed; the limit is %d", txn.ErrTooLarge, len(encoded), maxPartCount*partBytes)
	}
	if len(parts) > 0 {
		reserving := *a.state
		reserving.NextPartCount = len(parts)
		if err := a.storeState(ctx, reserving); err != nil {
			return err
		}
	}
	next := applierState{Owner: a.state.Owner, Cursor: cursor, LogNumber: a.state.LogNumber + 1, PartCount: len(parts)}
	objects := make([]bulk.Update, len(parts))
	for index, part := range parts {
		objects[index].SnapshotObject = &wire.SnapshotObject{Key: formatPartKey(next.LogNumber, index), Content: txn.EncodeContent(part, nil)}
	}
	if err := bulk.WriteUpdates(ctx, a.Session, systemOptions, a.checkState, objects); err != nil {
		return fmt.Errorf("store the redo log: %w", err)
	}
	return a.storeState(ctx, next)
}

func encodeLog(ctx context.Context, updates []bulk.Update) ([]byte, error) {
	encoder, err := getEncoder()
	if err != nil {
		return nil, err
	}
	chunks := slices.Collect(slices.Chunk(updates, frameUpdateCount))
	frames := make([][]byte, len(chunks))
	err = runConcurrently(ctx, len(chunks), func(_ context.Context, number int) error {
		var log wire.RedoLog
		for _, update := range chunks[number] {
			switch {
			case update.IsDeleted:
				log.DeletedKeys = append(log.DeletedKeys, update.Key)
			case update.ReplacesCounters:
				log.WholeObjects = append(log.WholeObjects, update.SnapshotObject)
			default:
				log.Bodies = append(log.Bodies, update.SnapshotObject)
			}
		}
		frames[number] = encoder.EncodeAll(wire.Encode(&log), nil)
		return nil
	})
	return slices.Concat(frames...), err
}

// readLog returns the updates of the stored redo log.
func (a *Applier) readLog(ctx context.Context) (updates []bulk.Update, _ error) {
	parts := make([][]byte, a.state.PartCount)
	err := runConcurrently(ctx, len(parts), func(ctx context.Context, index int) error {
		return a.runTransaction(ctx, func(tx *txn.Tx) error {
			if err := a.checkState(tx); err != nil {
				return err
			}
			part, err := tx.Get(formatPartKey(a.state.LogNumber, index))
			parts[index] = slices.Clone(part.Value)
			return err
		})
	})
	decoder, decoderErr := getDecoder()
	if err = errors.Join(err, decoderErr); err != nil {
		return nil, fmt.Errorf("read the redo log: %w", err)
	}
	var log wire.RedoLog
	encoded, err := decoder.DecodeAll(slices.Concat(parts...), nil)
	if err == nil {
		err = log.UnmarshalVTUnsafe(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the redo log: %w", err)
	}
	for _, key := range log.DeletedKeys {
		updates = append(updates, bulk.Update{SnapshotObject: &wire.SnapshotObject{Key: key}, IsDeleted: true})
	}
	for _, object := range log.WholeObjects {
		updates = append(updates, bulk.Update{SnapshotObject: object, ReplacesCounters: true})
	}
	for _, object := range log.Bodies {
		updates = append(updates, bulk.Update{SnapshotObject: object})
	}
	return updates, nil
}
