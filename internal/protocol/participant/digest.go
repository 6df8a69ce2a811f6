package participant

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

const (
	digestBucketCount  = 256
	maxListedItemBytes = 4 << 20
	// digestStepBytes is read per call of RunAsync, so that a digest does not occupy a worker for long.
	digestStepBytes = 256 << 10
)

// StartDigest logs an entry that makes every replica of the shard digest its state at that entry's
// index. It returns false if this server does not lead the shard.
func (h *Host) StartDigest(request *wire.DigestRequest) bool {
	l := h.findLeader(request.Shard)
	if l != nil {
		l.log.appendEntry(digestEntry, request, nil)
		l.replica.Expedite()
	}
	return l != nil
}

// GetDigest returns the result of the shard's last digest entry, or nil if that has another ID.
func (h *Host) GetDigest(request *wire.DigestRequest) *wire.Digest {
	if s := h.shards[request.Shard]; s != nil && s.digest != nil && s.digest.Id == request.Id {
		return s.digest
	}
	return nil
}

// hashState returns a hash of the state apart from the stored items. It omits the fields in which equal replicas may
// differ, because one that has opened a checkpoint of an older release has only a conservative value.
func (s *Shard) hashState() uint64 {
	state := s.CaptureState()
	state.HasNoCounters, state.ApplicationTime = false, nil
	return xxhash.Sum64(wire.Encode(state))
}

// computeDigest hashes the current state in the background. A later digest entry cancels it.
func (s *Shard) computeDigest(index uint64, request *wire.DigestRequest) {
	if !s.host.isTicking { // the write-ahead log is being replayed, and nobody waits for the result
		return
	}
	started := &wire.Digest{Id: request.Id, Index: index}
	result := &wire.Digest{
		Id: request.Id, Index: index, IsComplete: true,
		StateHash: s.hashState(), BucketHashes: make([]uint64, digestBucketCount),
	}
	s.digest = started
	cursor, isExhausted, listedBytes := s.partition.OpenFullCursor(), false, 0
	var checks []storage.FileCheck // the cursor may read cached blocks, and so miss damage to their files
	readStep := func() (stepItemCount, stepBytes int, err error) {
		if len(checks) > 0 {
			stepBytes, err = checks[0]()
			checks = checks[1:]
			return 0, stepBytes, err
		}
		isExhausted, err = cursor.Read(func(family storage.ColumnFamily, key, value []byte) bool {
			if stepBytes >= digestStepBytes {
				return false
			}
			stepItemCount++
			stepBytes += len(key) + len(value)
			keyHash := xxhash.Sum64(key) + uint64(family)
			var hash xxhash.Digest
			hash.ResetWithSeed(keyHash)
			_, _ = hash.Write(value) // never fails
			bucket := uint32(keyHash % digestBucketCount)
			result.BucketHashes[bucket] += hash.Sum64()
			result.ItemCount++
			if slices.Contains(request.ListedBuckets, bucket) {
				if listedBytes += len(key) + 16; listedBytes > maxListedItemBytes {
					result.AreItemsTruncated = true
				} else {
					result.Items = append(result.Items, &wire.ItemDigest{ColumnFamily: uint32(family), Key: bytes.Clone(key), Hash: hash.Sum64()})
				}
			}
			return true
		})
		if err == nil && isExhausted {
			err = cursor.Close()
		}
		return stepItemCount, stepBytes, err
	}
	var continueDigest func(err error)
	continueDigest = func(err error) {
		isCurrent := s.digest == started
		if err != nil || !isCurrent && !isExhausted {
			s.host.RunAsync(cursor.Close, func() {})
		}
		switch {
		case err != nil && isCurrent:
			s.digest = &wire.Digest{Id: request.Id, Index: index, IsDamaged: true}
		case isExhausted && isCurrent:
			s.digest = result
		case isCurrent:
			s.host.readInBackground(readStep, continueDigest)
		}
	}
	s.host.RunAsync.Read(func() (err error) { // an executor must not use the scheduler
		checks, err = cursor.ListFileChecks()
		return err
	}, continueDigest)
}
