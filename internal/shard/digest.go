package shard

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	digestBucketCount  = 256
	maxListedItemBytes = 4 << 20
	// digestStepBytes is read per call of RunAsync, so that a digest does not occupy a worker for long.
	digestStepBytes = 1 << 20
)

// StartDigest logs an entry that makes every replica of the shard digest its state at that entry's
// index. It returns false if this server does not lead the shard.
func (h *Host) StartDigest(request *wire.DigestRequest) bool {
	l := h.findLeader(request.Shard)
	if l != nil {
		l.appendEntry(digestEntry, request, nil)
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

// computeDigest hashes the current state in the background. A later digest entry cancels it.
func (s *Shard) computeDigest(request *wire.DigestRequest) {
	if !s.host.isTicking { // the write-ahead log is being replayed, and nobody waits for the result
		return
	}
	index := s.replica.GetAppliedIndex()
	started := &wire.Digest{Id: request.Id, Index: index}
	result := &wire.Digest{
		Id: request.Id, Index: index, IsComplete: true,
		StateHash: xxhash.Sum64(wire.Encode(s.CaptureState())), BucketHashes: make([]uint64, digestBucketCount),
	}
	s.digest = started
	cursor, isExhausted, listedBytes := s.partition.OpenFullCursor(), false, 0
	readStep := func() (err error) {
		stepBytes := 0
		isExhausted, err = cursor.Read(func(space storage.Space, key, value []byte) bool {
			if stepBytes >= digestStepBytes {
				return false
			}
			stepBytes += len(key) + len(value)
			keyHash := xxhash.Sum64(key) + uint64(space)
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
					result.Items = append(result.Items, &wire.ItemDigest{Space: uint32(space), Key: bytes.Clone(key), Hash: hash.Sum64()})
				}
			}
			return true
		})
		if err != nil || isExhausted {
			return errors.Join(err, cursor.Close())
		}
		return nil
	}
	var continueDigest func()
	continueDigest = func() {
		switch isCurrent := s.digest == started; {
		case isExhausted && isCurrent:
			s.digest = result
		case isCurrent:
			s.host.RunAsync(readStep, continueDigest)
		case !isExhausted:
			s.host.RunAsync(cursor.Close, func() {})
		}
	}
	continueDigest()
}
