package changeset

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"slices"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// bucketCount is a multiple of PartitionCount. Each core holds one bucket in memory: 100,000 of 400 million objects.
const bucketCount = 4096

// ErrTemporaryFile is wrapped by the errors of a Merger's file.
var ErrTemporaryFile = errors.New("a temporary file in $TMPDIR has failed")

// CreateUnnamedFile returns a temporary file without a name, so that no decrypted copy can stay behind.
func CreateUnnamedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "qgraph-restore-")
	if err != nil {
		return nil, wrapFileError(err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, wrapFileError(errors.Join(err, file.Close()))
	}
	return file, nil
}

func wrapFileError(err error) error { return fmt.Errorf("%w: %w", ErrTemporaryFile, err) }

// spillFile has a list of extents for each range of key hashes. An extent is a compressed wire.FeedTransaction with sums.
// Calls for different buckets may run concurrently.
type spillFile struct {
	file    *os.File
	size    atomic.Int64
	buckets [bucketCount][]extent
}

type extent struct{ offset, length int64 }

func createSpillFile() (*spillFile, error) {
	file, err := CreateUnnamedFile()
	if err != nil {
		return nil, err
	}
	return &spillFile{file: file}, nil
}

// close does nothing if f is nil.
func (f *spillFile) close() {
	if f != nil {
		_ = f.file.Close() // its content is no longer needed
	}
}

// appendSums adds one extent to each bucket of sums.
func (f *spillFile) appendSums(sums iter.Seq[*wire.FeedChange]) error {
	encoder, err := getEncoder()
	if err != nil {
		return err
	}
	byBucket := map[uint64][]*wire.FeedChange{}
	for sum := range sums {
		bucket := keyspace.HashKey(sum.Key) / (1 << 64 / bucketCount)
		byBucket[bucket] = append(byBucket[bucket], sum)
	}
	for bucket, changes := range byBucket {
		encoded := encoder.EncodeAll(wire.Encode(&wire.FeedTransaction{Changes: changes}), nil)
		length := int64(len(encoded))
		added := extent{f.size.Add(length) - length, length}
		if _, err := f.file.WriteAt(encoded, added.offset); err != nil {
			return wrapFileError(err)
		}
		f.buckets[bucket] = append(f.buckets[bucket], added)
	}
	return nil
}

// sumBucket returns one sum for each key of a bucket.
func (f *spillFile) sumBucket(bucket int) ([]*wire.FeedChange, error) {
	decoder, err := getDecoder()
	if err != nil {
		return nil, err
	}
	sums := map[string]*wire.FeedChange{}
	for _, stored := range f.buckets[bucket] {
		var decoded wire.FeedTransaction
		encoded := make([]byte, stored.length)
		if _, err = f.file.ReadAt(encoded, stored.offset); err == nil {
			encoded, err = decoder.DecodeAll(encoded, nil)
		}
		if err == nil {
			err = decoded.UnmarshalVTUnsafe(encoded)
		}
		if err != nil {
			return nil, wrapFileError(err)
		}
		for _, change := range decoded.Changes {
			if sum := sums[change.Key]; sum != nil {
				addChange(sum, change)
			} else {
				// addChange must not grow these into the next fields of encoded.
				change.Content, change.Placement = slices.Clip(change.Content), slices.Clip(change.Placement)
				sums[change.Key] = change
			}
		}
	}
	return slices.Collect(maps.Values(sums)), nil
}
