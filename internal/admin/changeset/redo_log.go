package changeset

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The redo log is a sequence of segments. Each is a wire.RedoLog, compressed with Zstandard, and split into system objects.
// Both formats allow concatenation.
const (
	// StateKey is the system object of an Applier's state, and starts the keys of its redo log.
	StateKey = keyspace.SystemPrefix + "applier"
	// fenceKey has applierState.Fence, so that appending a segment conflicts with no write of objects.
	fenceKey = StateKey + "-fence"

	partBytes        = 256 << 10
	frameUpdateCount = 2048
	// maxPartCount bounds a segment. One transaction can delete the parts of all segments, because the backlog is bounded.
	maxPartCount = keyspace.MaxWrittenObjects / 4
)

// ErrTakenOver is the error of an Applier after another one has called Recover.
var ErrTakenOver = errors.New("another process has taken over applying the changes")

var (
	getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20))
	})
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) { return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0)) })
)

// applierState is read by every transaction that changes the redo log.
type applierState struct {
	Owner       uint64 `json:"owner"` // random, for each Recover
	ChangeCount uint64 `json:"change_count"`
	// Fence changes whenever segments are removed. Each write of objects reads it, so a delayed one cannot commit afterwards.
	Fence uint64 `json:"fence"`
	// The objects are the cut of Cursor, once Segments are applied in order.
	Cursor   string    `json:"cursor"`
	Segments []segment `json:"segments,omitempty"`
	// Reserved may have some of its parts already.
	Reserved segment `json:"reserved,omitzero"`
}

type segment struct {
	Number    uint64 `json:"number"` // from 2 on
	PartCount int    `json:"part_count"`
}

func (s segment) formatPartKey(partIndex int) string {
	return fmt.Sprintf("%s/%d/%d", StateKey, s.Number, partIndex)
}

// storedState has the members of an earlier format too. That has at most one segment and one reservation, with the numbers 0 and 1.
type storedState struct {
	applierState
	LogNumber     uint64 `json:"log_number,omitempty"`
	PartCount     any    `json:"part_count,omitempty"`
	NextPartCount int    `json:"next_part_count,omitempty"`
}

func encodeState(state applierState) ([]byte, error) {
	stored := storedState{applierState: state}
	if len(state.Segments) > 0 { // a command of version 3 would skip them, and fails unless this member is a number
		stored.PartCount = "see segments"
	}
	return json.Marshal(stored)
}

func readState(tx *txn.Tx) (applierState, error) {
	var stored storedState
	objects, err := tx.GetMany(StateKey)
	if err == nil && objects[0].Exists {
		err = json.Unmarshal(objects[0].Value, &stored)
	}
	if partCount, _ := stored.PartCount.(float64); partCount > 0 {
		stored.Segments = []segment{{stored.LogNumber % 2, int(partCount)}}
	}
	if stored.NextPartCount > 0 {
		stored.Reserved = segment{(stored.LogNumber + 1) % 2, stored.NextPartCount}
	}
	return stored.applierState, err
}

// ReadCursor returns the cursor that Recover would, and whether the objects are its cut already.
func ReadCursor(tx *txn.Tx) (cursor string, isComplete bool, _ error) {
	state, err := readState(tx)
	return state.Cursor, len(state.Segments) == 0, err
}

func (s *applierState) checkEqual(stored *applierState) error {
	if stored.Owner != s.Owner || stored.ChangeCount != s.ChangeCount {
		return ErrTakenOver
	}
	return nil
}

// checkCurrent fails unless s is the stored state.
func (s *applierState) checkCurrent(tx *txn.Tx) error {
	stored, err := readState(tx)
	if err != nil {
		return err
	}
	return s.checkEqual(&stored)
}

// checkFence fails unless the stored state has s.Fence.
func (s *applierState) checkFence(tx *txn.Tx) error {
	objects, err := tx.GetMany(fenceKey)
	if err == nil && string(objects[0].Value) != strconv.FormatUint(s.Fence, 10) {
		return ErrTakenOver
	}
	return err
}

func (a *Applier) runTransaction(ctx context.Context, function func(*txn.Tx) error) error {
	return bulk.Retry(func() error { return a.Session.Engine.Run(ctx, systemOptions, function) })
}

// changeStateLocked stores the result of change, and deletes the parts that it no longer names.
func (a *Applier) changeStateLocked(ctx context.Context, change func(*applierState) error) error {
	var next applierState
	err := a.runTransaction(ctx, func(tx *txn.Tx) error {
		previous, err := readState(tx)
		if next = previous; err == nil && a.Check != nil {
			err = a.Check(tx)
		}
		if next.Segments = slices.Clone(next.Segments); err == nil {
			err = change(&next)
		}
		if err != nil {
			return err
		}
		for _, named := range append(previous.Segments, previous.Reserved) {
			if named == next.Reserved || slices.Contains(next.Segments, named) {
				continue
			}
			for index := range named.PartCount {
				err = errors.Join(err, tx.Delete(named.formatPartKey(index)))
			}
		}
		if next.ChangeCount++; next.Fence != previous.Fence {
			err = errors.Join(err, tx.Put(fenceKey, strconv.AppendUint(nil, next.Fence, 10)))
		}
		value, encodingErr := encodeState(next)
		return errors.Join(err, encodingErr, tx.Put(StateKey, value))
	})
	if err == nil {
		a.state = &next
	}
	return err
}

func (a *Applier) claimStateLocked(ctx context.Context) error {
	return a.changeStateLocked(ctx, func(state *applierState) error {
		state.Owner, state.Fence, state.Reserved = a.Session.DrawRandom(), state.Fence+1, segment{}
		return nil
	})
}

// editStateLocked fails unless the stored state is a.state.
func (a *Applier) editStateLocked(ctx context.Context, edit func(*applierState)) error {
	return a.changeStateLocked(ctx, func(state *applierState) error {
		err := a.state.checkEqual(state)
		edit(state)
		return err
	})
}

// storeSegmentLocked returns a reserved segment with updates, or none if those are empty. The next change of the state must name it.
func (a *Applier) storeSegmentLocked(ctx context.Context, updates []bulk.Update) ([]segment, error) {
	encoded, err := encodeLog(ctx, updates)
	if err != nil || len(encoded) == 0 {
		return nil, err
	}
	parts := slices.Collect(slices.Chunk(encoded, partBytes))
	if len(parts) > maxPartCount {
		return nil, fmt.Errorf("%w: the changes between two cuts have %d bytes when compressed; the limit is %d", txn.ErrTooLarge, len(encoded), maxPartCount*partBytes)
	}
	reserved := segment{Number: a.state.ChangeCount + 1, PartCount: len(parts)}
	if err := a.editStateLocked(ctx, func(state *applierState) { state.Reserved = reserved }); err != nil {
		return nil, err
	}
	objects := make([]bulk.Update, len(parts))
	for index, part := range parts {
		objects[index].SnapshotObject = &wire.SnapshotObject{Key: reserved.formatPartKey(index), Content: txn.EncodeContent(part, nil)}
	}
	if err := bulk.WriteUpdates(ctx, a.Session, systemOptions, a.state.checkCurrent, objects); err != nil {
		return nil, fmt.Errorf("store the redo log: %w", err)
	}
	return []segment{reserved}, nil
}

// appendSegmentLocked atomically adds updates to the redo log, and makes cursor the cut that it leads to.
func (a *Applier) appendSegmentLocked(ctx context.Context, updates []bulk.Update, cursor string) error {
	stored, err := a.storeSegmentLocked(ctx, updates)
	if err != nil || stored == nil && cursor == a.state.Cursor {
		return err
	}
	return a.editStateLocked(ctx, func(state *applierState) {
		state.Cursor, state.Segments, state.Reserved = cursor, append(state.Segments, stored...), segment{}
	})
}

// replaceSegmentsLocked atomically replaces the first segmentCount segments by one with updates, or by none if those are empty.
func (a *Applier) replaceSegmentsLocked(ctx context.Context, segmentCount int, updates []bulk.Update) error {
	stored, err := a.storeSegmentLocked(ctx, updates)
	if err != nil {
		return err
	}
	return a.editStateLocked(ctx, func(state *applierState) {
		state.Fence, state.Segments, state.Reserved = state.Fence+1, slices.Concat(stored, a.state.Segments[segmentCount:]), segment{}
	})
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

func (a *Applier) readSegmentLocked(ctx context.Context, stored segment) (updates []bulk.Update, _ error) {
	parts := make([][]byte, stored.PartCount)
	err := runConcurrently(ctx, len(parts), func(ctx context.Context, index int) error {
		return a.runTransaction(ctx, func(tx *txn.Tx) error {
			if err := a.state.checkCurrent(tx); err != nil {
				return err
			}
			part, err := tx.Get(stored.formatPartKey(index))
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
		updates = append(updates, newDeletion(key))
	}
	for _, object := range log.WholeObjects {
		updates = append(updates, bulk.Update{SnapshotObject: object, ReplacesCounters: true})
	}
	for _, object := range log.Bodies {
		updates = append(updates, bulk.Update{SnapshotObject: object})
	}
	return updates, nil
}
