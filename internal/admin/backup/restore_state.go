package backup

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// restoreKey holds a restoreState while a restore is unfinished.
const restoreKey = keyspace.SystemPrefix + "restore"

// RestoreStateKey is the key of the object for IsPartlyRestored.
const RestoreStateKey = restoreKey

var (
	systemOptions       = txn.Options{AllowSystemKeys: true}
	errRestoreTakenOver = errors.New("another restore of the same backup has taken over")
)

// restoreState is the progress of a restore.
type restoreState struct {
	Snapshot      uint64 `json:"snapshot"`
	AsOfCursor    string `json:"as_of_cursor,omitempty"` // as in wire.BackupSummary
	StateID       uint64 `json:"state_id,omitempty"`     // as in wire.BackupSummary
	ID            uint64 `json:"id"`                     // as in wire.Restore; the same in all runs
	Owner         uint64 `json:"owner"`                  // the latest run, and the only one that may write
	IsUnchecked   bool   `json:"is_unchecked"`           // the cluster may have objects of applications
	RestoredCount uint64 `json:"restored_count"`         // the objects at the start of the file that are committed
	IsComplete    bool   `json:"is_complete"`            // all objects and the metadata are committed, and all indexes built
}

// IsPartlyRestored reports whether a cluster whose RestoreStateKey has content may lack some objects of its backup.
func IsPartlyRestored(content []byte) bool {
	var state restoreState
	object, err := decodeObject(&wire.SnapshotObject{Key: restoreKey, Content: content})
	return err != nil || json.Unmarshal(object.Value, &state) != nil || !state.IsUnchecked && !state.IsComplete
}

// fetchAnyState returns the state of any backup, or a zero one.
func (s restoreStateStore) fetchAnyState(ctx context.Context) (state restoreState, err error) {
	err = s.runTransaction(ctx, func(tx *txn.Tx) error {
		objects, err := tx.GetMany(restoreKey)
		if state = (restoreState{}); err != nil || !objects[0].Exists {
			return err
		}
		return json.Unmarshal(objects[0].Value, &state)
	})
	return state, err
}

// restoreStateStore is one run's access to the restoreState.
type restoreStateStore struct {
	engine     *txn.Engine
	snapshot   uint64 // of the backup
	asOfCursor string // of the backup
	stateID    uint64 // of the backup
	owner      uint64 // a random ID of this run
}

func (s restoreStateStore) runTransaction(ctx context.Context, function func(*txn.Tx) error) error {
	return bulk.Retry(func() error { return s.engine.Run(ctx, systemOptions, function) })
}

// readState returns nil if there is no state, and an error if it is that of another backup.
func (s restoreStateStore) readState(tx *txn.Tx) (*restoreState, error) {
	object, err := tx.Get(restoreKey)
	if errors.Is(err, txn.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	state := new(restoreState)
	if err := json.Unmarshal(object.Value, state); err != nil || state.Snapshot != s.snapshot && (s.stateID == 0 || state.StateID != s.stateID) {
		return nil, errors.New("the cluster has an unfinished restore of another backup; " +
			"finish that, or create a new cluster")
	}
	return state, nil
}

// readOwnState fails unless this run owns the state.
func (s restoreStateStore) readOwnState(tx *txn.Tx) (*restoreState, error) {
	state, err := s.readState(tx)
	if err == nil && (state == nil || state.Owner != s.owner) {
		return nil, errRestoreTakenOver
	}
	return state, err
}

func writeState(tx *txn.Tx, state *restoreState) error {
	value, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return tx.Put(restoreKey, value)
}

func (s restoreStateStore) hasState(ctx context.Context) (exists bool, err error) {
	err = s.runTransaction(ctx, func(tx *txn.Tx) error {
		state, err := s.readState(tx)
		exists = state != nil
		return err
	})
	return exists, err
}

// claimState makes this run the owner of the state, which it creates if there is none.
func (s restoreStateStore) claimState(ctx context.Context) (claimed restoreState, err error) {
	err = s.runTransaction(ctx, func(tx *txn.Tx) error {
		stored, err := s.readState(tx)
		if err != nil {
			return err
		}
		claimed = restoreState{Snapshot: s.snapshot, AsOfCursor: s.asOfCursor, StateID: s.stateID, ID: s.owner, IsUnchecked: true}
		if stored != nil {
			claimed = *stored
		}
		if claimed.Owner = s.owner; claimed.Snapshot != s.snapshot { // the same objects in another order
			claimed.Snapshot, claimed.RestoredCount = s.snapshot, 0
		}
		return writeState(tx, &claimed)
	})
	return claimed, err
}

func (s restoreStateStore) editState(ctx context.Context, edit func(*restoreState)) error {
	return s.runTransaction(ctx, func(tx *txn.Tx) error {
		state, err := s.readOwnState(tx)
		if err != nil {
			return err
		}
		edit(state)
		return writeState(tx, state)
	})
}

func (s restoreStateStore) deleteState(ctx context.Context) error {
	return s.runTransaction(ctx, func(tx *txn.Tx) error {
		if _, err := s.readOwnState(tx); err != nil {
			return err
		}
		return tx.Delete(restoreKey)
	})
}
