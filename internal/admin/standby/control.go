package standby

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const controlKey = keyspace.StandbyPrefix + "control"

var (
	errTakenOver = errors.New("another process has taken over the standby")
	errSealed    = errors.New("a promotion of the standby has begun, so it follows no longer; " + cmdline.FormatInline("status") + " has the next step")
)

// phase only advances within a pairing.
type phase string

const (
	phaseStarting  phase = "starting"  // the objects are no cut of the primary's feed, or the cursor is not stored
	phaseFollowing phase = "following" // the objects are the applier's cut, once that has recovered
	phaseSealed    phase = "sealed"    // no further change is applied
)

// control is the state of a standby. Each transaction that changes the standby reads it, directly or through the
// applier's state, so none of an earlier owner commits after a takeover.
type control struct {
	PairingID uint64     `json:"pairing_id"`
	Owner     uint64     `json:"owner"` // random, for each process
	Phase     phase      `json:"phase"`
	Handover  *handover  `json:"handover,omitempty"`
	Promotion *promotion `json:"promotion,omitempty"` // in phaseSealed
}

// handover is what a planned switch has found while the primary was paused.
type handover struct {
	// PauseCount is the primary's ClusterRole.ChangeCount during that pause. Only the last pause can end in a fence.
	PauseCount  uint64 `json:"pause_count"`
	PrimaryTerm uint64 `json:"primary_term"`
	// FenceTerm is the term of the primary's fence. A lossless promotion takes exactly that one, and sends no fence (R3).
	FenceTerm uint64 `json:"fence_term"`
	// CompleteConsumers have acknowledged all their transactions.
	CompleteConsumers []string `json:"complete_consumers"`
}

type promotion struct {
	IsLossless  bool  `json:"is_lossless"`
	CurrentAtMs int64 `json:"current_at_ms"` // see wire.StandbyProgress
	// These are set once only the change of the role remains, and never change: any command may then let the cluster serve.
	// FirstCursor is the start of the standby's own feed.
	LastCursor  string `json:"last_cursor,omitempty"`
	FirstCursor string `json:"first_cursor,omitempty"`
}

func decodeControl(value []byte) (stored control, _ error) {
	if len(value) == 0 {
		return stored, nil
	}
	return stored, json.Unmarshal(value, &stored)
}

func readControl(tx *txn.Tx) (control, error) {
	value, err := readValue(tx, controlKey)
	if err != nil {
		return control{}, err
	}
	return decodeControl(value)
}

func writeControl(tx *txn.Tx, stored control) error {
	value, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return tx.Put(controlKey, value)
}

func readProgress(tx *txn.Tx) (*wire.StandbyProgress, error) {
	value, err := readValue(tx, keyspace.StandbyProgressKey)
	if err != nil {
		return nil, err
	}
	progress := new(wire.StandbyProgress)
	return progress, wire.Decode(value, progress)
}

// controlStore is one process's access to the control of one pairing.
type controlStore struct {
	*Cluster
	pairing *wire.Pairing
	owner   uint64
}

// fetchState returns zero values for objects of an earlier pairing.
func (s controlStore) fetchState(ctx context.Context) (stored control, progress *wire.StandbyProgress, err error) {
	err = s.runTransaction(ctx, func(tx *txn.Tx) (err error) {
		if stored, err = readControl(tx); err == nil {
			progress, err = readProgress(tx)
		}
		return err
	})
	if stored.PairingID < s.pairing.Id {
		stored = control{}
	}
	if progress.GetPairingId() != s.pairing.Id {
		progress = &wire.StandbyProgress{PairingId: s.pairing.Id}
	}
	return stored, progress, err
}

// takeOver makes this process the owner, in a transaction with edit, and returns the result. That reads the layout, so it
// commits only while the cluster is a standby with s.pairing (R2).
func (s controlStore) takeOver(ctx context.Context, edit func(*txn.Tx, *control) error) (stored control, err error) {
	err = s.runWithRole(ctx, func(tx *txn.Tx, role *wire.ClusterRole) (err error) {
		if role.GetPairing().GetId() != s.pairing.Id {
			return errRoleOutdated
		}
		switch stored, err = readControl(tx); {
		case err != nil:
			return err
		case stored.PairingID < s.pairing.Id:
			stored = control{PairingID: s.pairing.Id, Phase: phaseStarting}
		}
		stored.Owner = s.owner
		if err := edit(tx, &stored); err != nil {
			return err
		}
		return writeControl(tx, stored)
	})
	return stored, err
}

// runWithRole runs function in a transaction that commits only while the cluster has role.
func (c *Cluster) runWithRole(ctx context.Context, function func(tx *txn.Tx, role *wire.ClusterRole) error) error {
	return c.runTransaction(ctx, func(tx *txn.Tx) error {
		sessionServer, err := c.GetSessionServer(ctx)
		if err != nil {
			return err
		}
		layout := new(wire.Layout)
		value, err := readValue(tx, keyspace.FindLayoutKey(sessionServer.ShardCount))
		if err == nil {
			err = wire.Decode(value, layout)
		}
		if err != nil {
			return err
		}
		return function(tx, layout.ClusterRole)
	})
}

func (s controlStore) readOwnControl(tx *txn.Tx) (control, error) {
	stored, err := readControl(tx)
	if err == nil && (stored.PairingID != s.pairing.Id || stored.Owner != s.owner) {
		err = errTakenOver
	}
	return stored, err
}

func (s controlStore) checkOwner(tx *txn.Tx) error {
	_, err := s.readOwnControl(tx)
	return err
}

// editControl fails unless this process is the owner.
func (s controlStore) editControl(ctx context.Context, edit func(*txn.Tx, *control) error) error {
	return s.runTransaction(ctx, func(tx *txn.Tx) error {
		stored, err := s.readOwnControl(tx)
		if err == nil {
			err = edit(tx, &stored)
		}
		if err != nil {
			return err
		}
		return writeControl(tx, stored)
	})
}

// runAsOwner runs function in a transaction that fails unless this process is the owner.
func (s controlStore) runAsOwner(ctx context.Context, function func(*txn.Tx) error) error {
	return s.runTransaction(ctx, func(tx *txn.Tx) error {
		if err := s.checkOwner(tx); err != nil {
			return err
		}
		return function(tx)
	})
}
