package shard

import (
	"bytes"

	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// snapshotPageBytes bounds a response, apart from its last item. Pages share links with replication.
const snapshotPageBytes = 256 << 10

// pageReader reads one space of a pin, off the event loop. Its cursor only moves forward, so it keeps
// the last page for a request that is repeated.
type pageReader struct {
	cursor              *storage.Cursor
	lastPage            *wire.SnapshotResponse
	pageCount           uint64
	isReading, isClosed bool
}

func (r *pageReader) readPage(runAsync storage.RunAsync, position uint64, reply snapshotReply) {
	switch {
	case r.isReading:
		reply(nil, wire.NewFailure(wire.Code_CODE_RETRY, "page %d of the snapshot is being read", r.pageCount))
	case r.lastPage != nil && position == r.pageCount-1:
		reply(r.lastPage, nil)
	case position != r.pageCount:
		reply(nil, wire.NewFailure(wire.Code_CODE_INVALID, "snapshot position is %d, expected %d", position, r.pageCount))
	default:
		r.isReading = true
		page := &wire.SnapshotResponse{}
		runAsync(func() error { return fillSnapshotPage(r.cursor, page) }, func() {
			r.isReading, r.lastPage, r.pageCount = false, page, r.pageCount+1
			if reply(page, nil); r.isClosed {
				r.close(runAsync)
			}
		})
	}
}

func fillSnapshotPage(cursor *storage.Cursor, page *wire.SnapshotResponse) error {
	const itemOverheadBytes = 16
	pageBytes := 0
	isExhausted, err := cursor.Read(func(space storage.Space, key, value []byte) bool {
		if pageBytes >= snapshotPageBytes {
			return false
		}
		if space == storage.Bodies {
			value = mustDecodeBody(value).Content
		}
		page.Keys, page.Values = append(page.Keys, string(key)), append(page.Values, bytes.Clone(value))
		pageBytes += len(key) + len(value) + itemOverheadBytes
		return true
	})
	page.HasMore = !isExhausted
	return err
}

// close releases the cursor, once no read is using it.
func (r *pageReader) close(runAsync storage.RunAsync) {
	if r.isClosed = true; !r.isReading {
		runAsync(r.cursor.Close, func() {})
	}
}
