package txn

import (
	"fmt"
	"hash/maphash"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// objectSizes sums the keys and contents of a watch's existing objects. A nil one counts nothing.
type objectSizes struct {
	limitBytes, totalBytes int
	seed                   maphash.Seed
	byKeyHash              map[uint64]int // has no pointers for the garbage collector to mark
}

// LimitObjectBytes ends a watch that is no live query once its objects exceed limitBytes. It must precede Next.
func (w *Watcher) LimitObjectBytes(limitBytes int) {
	w.copies.sizes = &objectSizes{limitBytes: limitBytes, seed: maphash.MakeSeed(), byKeyHash: map[uint64]int{}}
}

func (s *objectSizes) recordItem(item *wire.Item) {
	if s == nil {
		return
	}
	hash := maphash.String(s.seed, item.Key)
	if s.totalBytes -= s.byKeyHash[hash]; item.Absent {
		delete(s.byKeyHash, hash)
	} else {
		s.byKeyHash[hash] = len(item.Key) + len(item.Content)
		s.totalBytes += len(item.Key) + len(item.Content)
	}
}

// checkSize returns the error with which the next load of the delivered objects would fail, at any later time.
func (c *watchedCopies) checkSize() error {
	if len(c.keys)+len(c.delivered) > keyspace.MaxReadObjects {
		return errWatchTooLarge
	}
	if s := c.sizes; s != nil && s.totalBytes > s.limitBytes {
		return fmt.Errorf("%w: the watch covers more than %d MiB of objects", ErrTooLarge, s.limitBytes>>20)
	}
	return nil
}
