package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// The keys of the records in the Store, beside the partitions of package storage. A record has promises and
// log entries that no peer can restore, so it has a copy under storage.CopyKeyPrefix and the same key.
const (
	nodeKey          = "n" // wire.NodeCheckpoint
	replicaKeyPrefix = 'r' // and the shard: wire.ReplicaCheckpoint
)

var (
	recordKeys = storage.KeyRange{Start: []byte(nodeKey), End: []byte{replicaKeyPrefix + 1}}
	copyKeys   = storage.KeyRange{Start: []byte{storage.CopyKeyPrefix}, End: []byte{storage.CopyKeyPrefix + 1}}
)

func encodeReplicaKey(shard uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{replicaKeyPrefix}, shard)
}

func encodeCopyKey(key []byte) []byte { return slices.Concat(copyKeys.Start, key) }

// storeRecord is a key of the Store and a value that is still to be encoded.
type storeRecord struct {
	key     []byte
	message interface{ MarshalVT() ([]byte, error) }
}

// addRecords adds records and their copies to batch.
func addRecords(batch *storage.Batch, records []storeRecord) error {
	for index, r := range records {
		value, err := r.message.MarshalVT()
		records[index] = storeRecord{} // it has copies of undecided commits, and the write may take seconds
		if err != nil {
			return err
		}
		batch.Mutations = append(batch.Mutations,
			storage.Mutation{Key: r.key, Value: value}, storage.Mutation{Key: encodeCopyKey(r.key), Value: value})
	}
	return nil
}

// readRecord returns the record with key, or nil if there is none. It uses the copy of a damaged record.
func readRecord(store storage.Store, key []byte) ([]byte, error) {
	value, err := store.Get(key)
	if !errors.Is(err, storage.ErrUnreadable) {
		return value, err
	}
	// Only a full checkpoint writes the node's record, so its copy shows that every record has one.
	if nodeCopy, copyErr := store.Get(encodeCopyKey([]byte(nodeKey))); nodeCopy == nil {
		return nil, errors.Join(err, copyErr)
	}
	return store.Get(encodeCopyKey(key))
}

// ReadCheckpoint returns the node's record of the last checkpoint in store, which is empty if there is none.
func ReadCheckpoint(store storage.Store) (*wire.NodeCheckpoint, error) {
	data, err := readRecord(store, []byte(nodeKey))
	if err != nil {
		return nil, err
	}
	saved := &wire.NodeCheckpoint{}
	if err := wire.Decode(data, saved); err != nil {
		return nil, fmt.Errorf("%w: node checkpoint: %w", storage.ErrCorrupt, err)
	}
	if data != nil && saved.FormatVersion != formatVersion {
		return nil, fmt.Errorf("the store has format version %d, and this release reads version %d", saved.FormatVersion, formatVersion)
	}
	return saved, nil
}

func (n *Node) hasUnreadableRecords() bool {
	unreadable := n.store.GetUnreadableRanges()
	return unreadable.Overlaps(recordKeys) || unreadable.Overlaps(copyKeys)
}
