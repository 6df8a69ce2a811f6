package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// volatileDisk models direct writes to a drive with a volatile cache. A write is durable only after its
// file's next sync. As an asyncWriter, it makes a write's own bytes durable but not a new file size.
type volatileDisk struct {
	vfs.FS
	images map[string]*fileImage // by path
	// garblesPages makes a power cut destroy whole pages that have unflushed writes.
	garblesPages bool
	// afterWrite is called while the last write is not durable yet.
	afterWrite func()

	log          *Log
	pendingWrite cachedWrite
}

type fileImage struct {
	durable   []byte
	unflushed []cachedWrite
}

type cachedWrite struct {
	offset int
	data   []byte
}

func (w cachedWrite) applyTo(content []byte) []byte {
	content = append(content, make([]byte, max(0, w.offset+len(w.data)-len(content)))...)
	copy(content[w.offset:], w.data)
	return content
}

type volatileFile struct {
	vfs.File
	disk  *volatileDisk
	image *fileImage
}

func (d *volatileDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.images[path] = &fileImage{}
	file, err := d.FS.Create(path, category)
	return &volatileFile{file, d, d.images[path]}, err
}

func (d *volatileDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category)
	return &volatileFile{file, d, d.images[path]}, err
}

func (d *volatileDisk) Rename(oldPath, newPath string) error {
	d.images[newPath] = d.images[oldPath]
	return d.FS.Rename(oldPath, newPath)
}

func (f *volatileFile) WriteAt(data []byte, offset int64) (int, error) {
	f.image.unflushed = append(f.image.unflushed, cachedWrite{int(offset), bytes.Clone(data)})
	f.disk.afterWrite()
	return f.File.WriteAt(data, offset)
}

func (f *volatileFile) SyncData() error {
	for _, write := range f.image.unflushed {
		f.image.durable = write.applyTo(f.image.durable)
	}
	f.image.unflushed = nil
	return nil
}

func (d *volatileDisk) startWrite(_ uintptr, data []byte, offset int64) bool {
	d.pendingWrite = cachedWrite{int(offset), data}
	return true
}

func (d *volatileDisk) isFinished() bool { return true }

func (d *volatileDisk) close() error { return nil }

func (d *volatileDisk) finishWrite() (int, error) {
	file, write := d.log.file.(*volatileFile), d.pendingWrite
	writtenBytes, err := file.WriteAt(write.data, int64(write.offset))
	file.image.durable = write.applyTo(file.image.durable)[:len(file.image.durable)]
	file.image.unflushed = slices.DeleteFunc(file.image.unflushed, func(other cachedWrite) bool { return other.offset == write.offset })
	return writtenBytes, err
}

// cutPower returns the durable files, with a random subset of the unflushed sectors.
func (d *volatileDisk) cutPower(t *testing.T, random *rand.Rand) vfs.FS {
	result := vfs.NewMem()
	names, err := d.List("/log")
	requireSuccess(t, errors.Join(err, result.MkdirAll("/log", 0o700)))
	keptFraction := float64(random.IntN(3)) / 2
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		image := d.images["/log/"+name]
		content := bytes.Clone(image.durable)
		for _, write := range image.unflushed {
			for start := 0; start < len(write.data); start += 512 {
				if offset := write.offset + start; d.garblesPages && random.IntN(16) == 0 {
					content = cachedWrite{offset / pageBytes * pageBytes, bytes.Repeat([]byte{0xa5}, pageBytes)}.applyTo(content)
				} else if random.Float64() < keptFraction {
					content = cachedWrite{offset, write.data[start:min(start+512, len(write.data))]}.applyTo(content)
				}
			}
		}
		file, err := result.Create("/log/"+name, vfs.WriteCategoryUnspecified)
		requireSuccess(t, errors.Join(err, writeDurably(file, content, 0), file.Close()))
	}
	return result
}

// testPowerCuts cuts the power during and after every write, also those of recovery.
func testPowerCuts(t *testing.T, seed uint64, garblesPages, retiresFiles, preparesSpares bool) (asyncCount int) {
	random := rand.New(rand.NewPCG(seed, 0))
	disk := &volatileDisk{FS: vfs.NewMem(), images: map[string]*fileImage{}, garblesPages: garblesPages}
	var checkpoint, acknowledged uint64
	disk.afterWrite = func() {
		if _, batches, err := openLog(disk.cutPower(t, random), checkpoint); err != nil || checkpoint+uint64(len(batches)) < acknowledged {
			t.Fatalf("seed %d: recovered %d batches after %d, expected all up to %d; error %v", seed, len(batches), checkpoint, acknowledged, err)
		}
	}
	options := Options{FS: disk, Directory: "/log", SegmentBytes: 2 * testSegmentBytes}
	options.setDirect = func(vfs.File, bool) (bool, error) { return true, nil }
	for range 3 {
		log, err := Open(options, checkpoint, func(*wire.LogBatch) error { return nil })
		requireSuccess(t, err)
		disk.log, log.async = log, disk
		for range 30 {
			remaining, err := log.StartSync([]*wire.LogBatch{newBatch(acknowledged+1, 7, random.IntN(1<<random.IntN(12)))})
			for _, batch := range remaining {
				err = errors.Join(err, log.Append(batch))
			}
			if log.IsSyncPending() {
				asyncCount++
			}
			requireSuccess(t, errors.Join(err, log.Sync()))
			acknowledged = log.GetSyncedSequence()
			disk.afterWrite()
			if preparesSpares {
				requireSuccess(t, log.GetSpares().Maintain(t.Context()))
			}
			switch random.IntN(8) {
			case 0, 1:
				requireSuccess(t, log.MarkSynced())
			case 2:
				checkpoint = acknowledged
				requireSuccess(t, log.Truncate(checkpoint))
			case 3:
				if retiresFiles {
					requireSuccess(t, log.RetireFiles())
				}
			default:
				_, err := log.RemoveRetiredFile()
				requireSuccess(t, err)
			}
		}
	}
	return asyncCount
}

func TestPowerCutWhileFilesAreRetired(t *testing.T) {
	for seed := range uint64(4) {
		testPowerCuts(t, seed, seed%2 == 0, true, false)
	}
}

func TestPowerCutWhileSparesArePrepared(t *testing.T) {
	for seed := range uint64(4) {
		testPowerCuts(t, seed, seed%2 == 0, seed >= 2, true)
	}
}

func TestPowerCutKeepsAcknowledgedDirectWrites(t *testing.T) {
	t.Parallel()
	for name, garblesPages := range map[string]bool{"dropped sectors": false, "garbled pages": true} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				if asyncCount := testPowerCuts(t, seed, garblesPages, false, false); asyncCount < 30 {
					t.Errorf("seed %d: only %d of 90 syncs were asynchronous", seed, asyncCount)
				}
			}
		})
	}
}
