package versions

import "math"

// epochBucketCount makes a key share the epoch of another key's change in under 1% of the cases, at 10,000 writes a
// second and 10 ms between a refresh and its rerun's validation.
const epochBucketCount = 1 << 14

// Epochs has an upper bound of the server's epoch (see wire.Marker) at the last change of each key of an executor (V4).
// The zero value is empty.
type Epochs struct {
	buckets [epochBucketCount]uint64
	pending []*uint64
}

// GetEpoch returns the epoch of the keys that share a bucket with keyHash.
func (e *Epochs) GetEpoch(keyHash uint64) *uint64 {
	return &e.buckets[keyHash>>32%epochBucketCount] // the lower bits choose the shard
}

// MarkPending makes epoch exceed every marker until the next call of AssignPending. An executor that runs in parallel
// cannot read the server's epoch. isFirst is set if no other epoch is pending.
func (e *Epochs) MarkPending(epoch *uint64) (isFirst bool) {
	*epoch, e.pending = math.MaxUint64, append(e.pending, epoch)
	return len(e.pending) == 1
}

// AssignPending sets the pending epochs to serverEpoch.
func (e *Epochs) AssignPending(serverEpoch uint64) {
	for _, epoch := range e.pending {
		*epoch = serverEpoch
	}
	clear(e.pending)
	e.pending = e.pending[:0]
}
