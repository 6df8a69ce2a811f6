package archive

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// writeLargeArchive writes a full backup, and files of 40,000 transactions that each change four random objects.
func writeLargeArchive(b *testing.B, objectCount, fileCount int) *Archive {
	store, err := objectstore.Open(b.TempDir())
	a, random, placement := &Archive{Store: store}, rand.New(rand.NewPCG(1, 2)), &wire.Placement{Group: 7, IsDeclared: true}
	drawContent := func() []byte {
		var noise []byte
		for range 8 {
			noise = binary.BigEndian.AppendUint64(noise, random.Uint64())
		}
		return fmt.Appendf(nil, `{"truck":%20d,"notes":%60q}`, random.IntN(objectCount), base64.StdEncoding.EncodeToString(noise))
	}
	if err == nil {
		err = a.putStreamed(b.Context(), file{directory: fullDirectory, cut: getCut(0)}, func(output io.Writer) error {
			full := backup.NewFileWriter(output)
			for number := 0; number < objectCount; {
				var objects []*wire.SnapshotObject
				for ; len(objects) < 1500 && number < objectCount; number++ {
					objects = append(objects, &wire.SnapshotObject{Key: fmt.Sprint("shipment/", number), Content: drawContent(), Placement: placement})
				}
				if err := full.WriteObjects(objects); err != nil {
					return err
				}
			}
			return full.WriteSummary(new(wire.BackupSummary))
		})
	}
	for second := 1; second <= fileCount && err == nil; second++ {
		transactions := make([]*wire.FeedTransaction, 40_000)
		for index := range transactions {
			transactions[index] = &wire.FeedTransaction{Cursor: feedcursor.Cursor{Time: uint64(second), AttemptTime: uint64(index)}.Format(1)}
			for range 4 {
				change := &wire.FeedChange{Key: fmt.Sprint("shipment/", random.IntN(objectCount)), IsWritten: true, Content: drawContent(), Placement: wire.Encode(placement)}
				transactions[index].Changes = append(transactions[index].Changes, change)
			}
		}
		err = a.putChanges(b.Context(), file{directory: changesDirectory, cut: getCut(second), after: getCut(second - 1).cursor}, transactions)
	}
	if err != nil {
		b.Fatal(err)
	}
	return a
}

// With the smaller memory, the changed objects exceed it as a day's do on a large cluster.
func BenchmarkReplay(b *testing.B) {
	for _, fileCount := range []int{0, 30} {
		a := writeLargeArchive(b, 2_000_000, fileCount)
		for _, memoryBytes := range []int{DefaultMemoryBytes, 128 << 20} {
			b.Run(fmt.Sprintf("%d files, %d MiB", fileCount, memoryBytes>>20), func(b *testing.B) {
				for b.Loop() {
					point, err := a.FindPoint(b.Context(), Selector{})
					if err == nil {
						err = (&Replay{Point: point, MemoryBytes: memoryBytes, Progress: backup.SilentProgress{}}).WriteBackup(b.Context(), io.Discard)
					}
					if err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
