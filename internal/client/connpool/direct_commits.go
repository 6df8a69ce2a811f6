package connpool

import (
	"maps"
	"sync"
	"time"
)

// directCommitLifetime is the least time for which a directCommitTable keeps an entry.
const directCommitLifetime = time.Minute

// directCommitTable has the connection of each commit that the session server has not reported. A server accepts an
// acknowledgement only from the committing session. Entries expire, because a batch that has left a member pending
// is never acknowledged (M2).
type directCommitTable struct {
	mutex    sync.Mutex
	byNonce  map[uint64]directCommit
	prunedAt time.Duration
}

type directCommit struct {
	connection *Connection
	addedAt    time.Duration
}

func (t *directCommitTable) addCommit(nonce uint64, c *Connection, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byNonce == nil {
		t.byNonce = map[uint64]directCommit{}
	}
	t.byNonce[nonce] = directCommit{c, now}
	if now-t.prunedAt >= directCommitLifetime {
		t.prunedAt = now
		maps.DeleteFunc(t.byNonce, func(_ uint64, old directCommit) bool { return now-old.addedAt >= directCommitLifetime })
	}
}

// takeConnection removes the entry of nonce, and returns its connection or nil.
func (t *directCommitTable) takeConnection(nonce uint64) *Connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.byNonce[nonce]
	delete(t.byNonce, nonce)
	return found.connection
}
