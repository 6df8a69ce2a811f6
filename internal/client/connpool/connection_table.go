package connpool

import (
	"maps"
	"sync"
	"time"
)

// connectionEntryLifetime is the least time for which a connectionTable keeps an entry.
const connectionEntryLifetime = time.Minute

// connectionTable has the connections on which later messages about some IDs must be sent. Entries expire, because
// such a message may never come: a batch that has left a member pending is not acknowledged (M2).
type connectionTable struct {
	mutex    sync.Mutex
	byID     map[uint64]connectionEntry
	prunedAt time.Duration
}

type connectionEntry struct {
	connection *Connection
	addedAt    time.Duration
}

func (t *connectionTable) addConnection(id uint64, c *Connection, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byID == nil {
		t.byID = map[uint64]connectionEntry{}
	}
	t.byID[id] = connectionEntry{c, now}
	if now-t.prunedAt >= connectionEntryLifetime {
		t.prunedAt = now
		maps.DeleteFunc(t.byID, func(_ uint64, old connectionEntry) bool { return now-old.addedAt >= connectionEntryLifetime })
	}
}

// findConnection returns the connection of id, or nil. It removes the entry if isLastUse.
func (t *connectionTable) findConnection(id uint64, isLastUse bool) *Connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.byID[id]
	if isLastUse {
		delete(t.byID, id)
	}
	return found.connection
}
