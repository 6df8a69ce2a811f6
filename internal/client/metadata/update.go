// Package metadata stores a cluster's roles, revocations and other settings as system objects.
//
// Each entity is one object. One more object has the version of them all, and every change raises it in the same
// transaction. So a version identifies one state, which servers cache, and a request that names the version that its
// sender has seen cannot take effect after a later request.
package metadata

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Limits on all entities together, which one transaction reads and one frame carries.
const (
	MaxEntityCount = 50_000
	MaxBytes       = 8 << 20
)

// maxRequestIDCount is the number of versions after which the repetition of a request is no longer recognized.
const maxRequestIDCount = 256

// ErrOutdated reports a request of which no copy has taken effect or ever will, because another change came first.
var ErrOutdated = errors.New("the metadata has changed since the request was made")

// ErrOutcomeUnknown accompanies the cause of a failed request that may have taken effect.
var ErrOutcomeUnknown = errors.New("the outcome is unknown: the request may take effect until another change of the cluster's metadata succeeds")

var transactionOptions = txn.Options{AllowSystemKeys: true}

// Edit changes draft, a copy of the stored entities. It may run several times, and may use tx for other objects.
// An error that wraps txn.ErrInvalid refuses the request.
type Edit func(tx *txn.Tx, draft *wire.Metadata) error

// Read returns the metadata as of an instant during the call.
func Read(ctx context.Context, engine *txn.Engine) (stored *wire.Metadata, err error) {
	err = engine.Run(ctx, transactionOptions, func(tx *txn.Tx) (err error) {
		stored, _, err = readObjects(tx)
		return err
	})
	return stored, err
}

// ReadVersion is Read without the entities.
func ReadVersion(ctx context.Context, engine *txn.Engine) (version uint64, err error) {
	err = engine.Run(ctx, transactionOptions, func(tx *txn.Tx) error {
		record, err := readVersionRecord(tx)
		version = record.GetVersion()
		return err
	})
	return version, err
}

// Update runs edit in a transaction, and returns the resulting metadata, also with ErrOutdated.
//
// If condition has the current version, the version rises even if edit changes nothing or refuses the request, so no
// earlier request can take effect afterwards. If the request of condition has been applied, Update succeeds without
// running edit. condition is nil if the caller acts on no request: then only a change raises the version.
func Update(ctx context.Context, engine *txn.Engine, condition *wire.MetadataCondition, edit Edit) (*wire.Metadata, error) {
	var result *wire.Metadata
	var refusal error
	err := engine.Run(ctx, transactionOptions, func(tx *txn.Tx) error {
		stored, record, err := readObjects(tx)
		if err != nil {
			return err
		}
		if condition != nil && condition.ExpectedVersion != record.Version {
			result, refusal = stored, findOutcome(record, condition)
			return nil
		}
		result, refusal = applyEdit(tx, stored, edit)
		requestID := condition.GetRequestId()
		switch {
		case refusal == nil && condition == nil && maps.EqualFunc(result.Entities, stored.Entities, bytes.Equal):
			return nil
		case refusal == nil:
		case condition != nil && errors.Is(refusal, txn.ErrInvalid):
			result, requestID = stored, 0
		default:
			return refusal
		}
		result.Version = record.Version + 1
		return raiseVersion(tx, record, requestID)
	})
	if err != nil {
		return nil, err
	}
	return result, refusal
}

// findOutcome returns nil if record shows that the request of condition, whose version is not current, was applied.
func findOutcome(record *wire.MetadataVersion, condition *wire.MetadataCondition) error {
	switch {
	case condition.RequestId == 0 || condition.ExpectedVersion > record.Version:
		return ErrOutdated
	case slices.Contains(record.RequestIds, condition.RequestId):
		return nil
	case record.Version-condition.ExpectedVersion > uint64(len(record.RequestIds)):
		return fmt.Errorf("%w: the request expects version %d of the metadata, which has reached %d, so an earlier copy may have been applied",
			txn.ErrUnavailable, condition.ExpectedVersion, record.Version)
	}
	return ErrOutdated
}

// applyEdit writes nothing if it fails.
func applyEdit(tx *txn.Tx, stored *wire.Metadata, edit Edit) (*wire.Metadata, error) {
	draft := stored.CloneVT()
	return draft, tx.Nest(func(tx *txn.Tx) error {
		if err := edit(tx, draft); err != nil {
			return err
		}
		if err := CheckLimits(draft); err != nil {
			return err
		}
		return writeEntities(tx, draft, listChangedKeys(stored, draft))
	})
}

// CheckLimits fails if draft exceeds MaxEntityCount or MaxBytes.
func CheckLimits(draft *wire.Metadata) error {
	if count, size := len(draft.Entities), draft.SizeVT(); count > MaxEntityCount || size > MaxBytes {
		return fmt.Errorf("%w: the cluster's metadata would have %d entries and %d bytes, over the limits of %d and %d",
			txn.ErrInvalid, count, size, MaxEntityCount, MaxBytes)
	}
	return nil
}

func readVersionRecord(tx *txn.Tx) (*wire.MetadataVersion, error) {
	objects, err := tx.GetMany(keyspace.MetadataVersionKey)
	if err != nil {
		return nil, err
	}
	record := new(wire.MetadataVersion)
	return record, record.UnmarshalVTUnsafe(objects[0].Value)
}

func raiseVersion(tx *txn.Tx, record *wire.MetadataVersion, requestID uint64) error {
	requestIDs := append(slices.Clone(record.RequestIds), requestID)
	raised := &wire.MetadataVersion{Version: record.Version + 1, RequestIds: requestIDs[max(len(requestIDs)-maxRequestIDCount, 0):]}
	return tx.Put(keyspace.MetadataVersionKey, wire.Encode(raised))
}

func readObjects(tx *txn.Tx) (*wire.Metadata, *wire.MetadataVersion, error) {
	record, err := readVersionRecord(tx)
	if err != nil {
		return nil, nil, err
	}
	objects, err := tx.Scan(keyspace.MetadataPrefix, txn.ScanOptions{})
	if err != nil {
		return nil, nil, err
	}
	stored := &wire.Metadata{Version: record.Version, Entities: make(map[string][]byte, len(objects))}
	for _, object := range objects {
		stored.Entities[strings.Clone(strings.TrimPrefix(object.Key, keyspace.MetadataPrefix))] = object.Value
	}
	return stored, record, nil
}

// listChangedKeys returns the keys of Metadata.Entities at which stored and draft differ, ascending.
func listChangedKeys(stored, draft *wire.Metadata) (keys []string) {
	for key, value := range draft.Entities {
		if storedValue, found := stored.Entities[key]; !found || !bytes.Equal(storedValue, value) {
			keys = append(keys, key)
		}
	}
	for key := range stored.Entities {
		if _, found := draft.Entities[key]; !found {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func writeEntities(tx *txn.Tx, draft *wire.Metadata, keys []string) (err error) {
	for _, key := range keys {
		if value, found := draft.Entities[key]; found {
			err = cmp.Or(err, tx.Put(keyspace.MetadataPrefix+key, value))
		} else {
			err = cmp.Or(err, tx.Delete(keyspace.MetadataPrefix+key))
		}
	}
	return err
}
