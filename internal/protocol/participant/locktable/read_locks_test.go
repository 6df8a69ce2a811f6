package locktable

import (
	"strconv"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestManyReadsOfOneObjectTakeFewLocksAndStillConflict(t *testing.T) {
	const readCount = 1000
	reader := &wire.Part{}
	for index := range readCount {
		reader.Reads = append(reader.Reads, &wire.Read{Key: "k", Counter: strconv.Itoa(index)})
	}
	reader.Reads = append(reader.Reads, &wire.Read{Key: "k", Version: committedVersion})
	for name, writer := range map[string]*wire.Part{
		"add to the first counter": {Adds: []*wire.Add{{Key: "k", Counter: "0"}}},
		"add to the last counter":  {Adds: []*wire.Add{{Key: "k", Counter: strconv.Itoa(readCount - 1)}}},
		"write of the body":        {Writes: []*wire.Write{{Key: "k"}}},
	} {
		for _, parts := range [][]*wire.Part{{reader, writer}, {writer, reader}} {
			table := newTestTable()
			var owners []*testOwner
			for _, part := range parts {
				owner := table.NewOwner(1, 1)
				owner.Data, owners = part, append(owners, owner)
				table.Enqueue(owner, part)
			}
			if lockCount := len(table.Find("k").Locks); lockCount > maxReadLocks+2 {
				t.Errorf("%s: the object has %d locks, expected at most %d", name, lockCount, maxReadLocks+2)
			}
			if findConflicts(table, owners[0], false).Blocker != nil || findConflicts(table, owners[1], false).Blocker != owners[0] {
				t.Errorf("%s: expected only the second owner to wait", name)
			}
			for _, owner := range owners {
				table.Release(owner)
				table.Close(owner)
			}
		}
	}
}
