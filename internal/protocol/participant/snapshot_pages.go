package participant

import (
	"bytes"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// snapshotPageBytes bounds a response, apart from its last item. Pages share links with replication.
const snapshotPageBytes = 256 << 10

var pinDamaged = &wire.Failure{Code: wire.Code_CODE_NOT_FOUND, Message: wire.PinDamagedMessage}

// pageReader reads one space of a pin, off the event loop. Its cursor only moves forward, so it keeps
// the last page for a request that is repeated.
type pageReader struct {
	cursor              *storage.Cursor
	lastPage            *wire.SnapshotResponse
	pageCount           uint64
	isReading, isClosed bool
	isDamaged           bool // the cursor has reached an unreadable item
}

func (r *pageReader) readPage(h *Host, s *snapshot, request *wire.SnapshotRequest, reply snapshotReply) {
	switch position := request.Position; {
	case r.isDamaged:
		reply(nil, pinDamaged)
	case r.isReading:
		reply(nil, wire.NewFailure(wire.Code_CODE_RETRY, "page %d of the snapshot is being read", r.pageCount))
	case r.lastPage != nil && position == r.pageCount-1:
		reply(s.chargeImmediatePage(r.lastPage, h.process.Now))
	case position != r.pageCount:
		reply(nil, wire.NewFailure(wire.Code_CODE_INVALID, "snapshot position is %d, expected %d", position, r.pageCount))
	default:
		r.isReading = true
		page, request := &wire.SnapshotResponse{}, request.CloneVT()
		read := func() (int, int, error) { return fillSnapshotPage(r.cursor, request.ListsLocations, page) }
		h.readInBackground(read, func(err error) {
			r.isReading, r.isDamaged, r.lastPage, r.pageCount = false, err != nil, page, r.pageCount+1
			if r.isDamaged {
				reply(nil, pinDamaged)
			} else {
				reply(page, nil)
			}
			if r.isClosed {
				r.close(h.RunAsync)
			}
		})
	}
}

func fillSnapshotPage(
	cursor *storage.Cursor, listsLocations bool, page *wire.SnapshotResponse,
) (itemCount, pageBytes int, err error) {
	const itemOverheadBytes = 16
	isExhausted, err := cursor.Read(func(family storage.ColumnFamily, key, value []byte) bool {
		if pageBytes >= snapshotPageBytes {
			return false
		}
		itemCount++
		pageBytes += len(key) + len(value) + itemOverheadBytes // skipped items count too, which bounds the work
		if family == storage.Bodies {
			body := mustDecodeBody(value)
			switch {
			case listsLocations && (body.ForwardedTo != 0 || len(body.Placement) > 0):
				value, page.ForwardedTo = nil, append(page.ForwardedTo, body.ForwardedTo)
			case listsLocations || body.ForwardedTo != 0:
				return true
			default:
				value = body.Content
			}
			page.Placements = append(page.Placements, bytes.Clone(body.Placement))
		}
		page.Keys, page.Values = append(page.Keys, string(key)), append(page.Values, bytes.Clone(value))
		return true
	})
	page.HasMore = !isExhausted
	return itemCount, pageBytes, err
}

// close releases the cursor, once no read is using it.
func (r *pageReader) close(runAsync storage.RunAsync) {
	if r.isClosed = true; !r.isReading {
		runAsync(r.cursor.Close, func() {})
	}
}
