package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// cloneFile returns a copy of fs, and the content of the file at path in that copy.
func cloneFile(t *testing.T, fs *vfs.MemFS, path string) (*vfs.MemFS, []byte) {
	clone := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	data, err := clone.UnsafeGetFileDataBuffer(path)
	requireSuccess(t, err)
	return clone, data
}

func TestChangedByteAnywhereLosesNoBatch(t *testing.T) {
	t.Parallel()
	const batchCount, promiseCount = 9, 700
	fs, log := newFilledLog(t, batchCount, promiseCount)
	random := rand.New(rand.NewPCG(1, 0))
	for _, current := range log.segments {
		_, original := cloneFile(t, fs, current.path)
		offsets := append(random.Perm(len(original))[:100], 0, 8, 12, 20, 28, 36)
		for offset := range original {
			if bytes.HasPrefix(original[offset:], littleEndian.AppendUint64(nil, current.salt)) {
				offsets = append(offsets, offset, offset+random.IntN(recordHeaderBytes))
			}
		}
		for _, offset := range offsets {
			clone, data := cloneFile(t, fs, current.path)
			data[offset] ^= byte(1 + random.IntN(255))
			_, batches, err := openLog(clone, 0)
			if err != nil || len(batches) != batchCount {
				t.Fatalf("offset %d of %s: replayed %d of %d batches, error %v", offset, current.path, len(batches), batchCount, err)
			}
			for index, batch := range batches {
				if !wire.Equal(batch, newBatch(uint64(index+1), 7, promiseCount)) {
					t.Fatalf("offset %d of %s: batch %d differs", offset, current.path, index+1)
				}
			}
		}
	}
}

func TestLostPageIsCorruptionUnlessTheCheckpointCoversIt(t *testing.T) {
	const batchCount = 20
	fs, log := newFilledLog(t, batchCount, 100) // one page per batch, after the header's
	for _, current := range log.segments {
		for page := range min(1+testSegmentBytes/pageBytes, batchCount+2-int(current.firstSequence)) {
			sequence := current.firstSequence + uint64(max(page, 1)) - 1
			clone, data := cloneFile(t, fs, current.path)
			clear(data[page*pageBytes:][:pageBytes])
			if _, _, err := openLog(clone, sequence-1); !errors.Is(err, storage.ErrCorrupt) {
				t.Errorf("without page %d of %s: error %v, expected %v", page, current.path, err, storage.ErrCorrupt)
			}
			if page == 0 {
				continue
			}
			if _, batches, err := openLog(clone, sequence); err != nil || len(batches) != batchCount-int(sequence) {
				t.Errorf("without the covered batch %d: replayed %d batches, error %v", sequence, len(batches), err)
			}
		}
	}
}
