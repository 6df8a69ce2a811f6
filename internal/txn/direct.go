package txn

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// A hot object is passed from one transaction to the next through its leader, so it commits at most
// once per round trip between the leader and a client. A transaction therefore bypasses its home
// server, which halves that round trip, if the leader has recently reported a backlog for the object.
const (
	// A wider read stays with the home server, so that it fills the cache.
	maxDirectReadKeys  = 16
	leaderHintCount    = 64
	leaderHintLifetime = 10 * time.Second
)

type leaderHint struct {
	hash      uint64
	address   string
	expiresAt time.Duration
}

// leaderHints is a direct-mapped table from key hashes to leaders.
type leaderHints [leaderHintCount]atomic.Pointer[leaderHint]

// findLeaderAddress returns "" if the key with the given hash should be read through the home server.
func (e *Engine) findLeaderAddress(hash uint64) string {
	if hint := e.hints[hash%leaderHintCount].Load(); hint != nil && hint.hash == hash && e.runtime.GetMonotonicTime() < hint.expiresAt {
		return hint.address
	}
	return ""
}

// setLeaderAddress records the Item.LeaderAddress of a read, which may be "".
func (e *Engine) setLeaderAddress(hash uint64, address string) {
	slot := &e.hints[hash%leaderHintCount]
	if address != "" {
		slot.Store(&leaderHint{hash, strings.Clone(address), e.runtime.GetMonotonicTime() + leaderHintLifetime})
	} else if hint := slot.Load(); hint != nil && hint.hash == hash {
		slot.CompareAndSwap(hint, nil)
	}
}

// directRoute is the leader to which a run sends the read of a hot key, and then its commit.
type directRoute struct {
	address string // "": the home server
	hash    uint64
}

// chooseDirectRoute reports whether one of the entries with the given indexes has a leader hint, and
// makes that the run's route.
func (t *Tx) chooseDirectRoute(indexes []int) bool {
	if len(indexes) > maxDirectReadKeys {
		return false
	}
	for _, index := range indexes {
		hash := t.entries[index].hash
		if address := t.engine.findLeaderAddress(hash); address != "" {
			t.direct = directRoute{address, hash}
			return true
		}
	}
	return false
}

// send makes one call, on the run's direct route if isDirect, and updates the cache with its response.
// Any trouble with that server ends the route.
func (t *Tx) send(request *wire.Request, isDirect bool) (response *wire.Response, sent bool, err error) {
	options := CallOptions{ClusterID: t.home.ClusterID, Buffer: t.getResponseBuffer(request)}
	if isDirect {
		options.PreferredAddress = t.direct.address
	}
	entries := t.entries
	if response, sent, err = t.engine.runtime.Call(t.ctx, request, options); err == nil {
		// Other transactions have displaced this one from the processor's cache.
		prefetch.Struct(t)
		prefetch.Head(entries, 1<<10)
		t.updateCache(request, response)
	}
	if options.PreferredAddress != "" && (err != nil || response.Failure != nil && !isCausedByContention(response.Failure.Code)) {
		t.engine.setLeaderAddress(t.direct.hash, "")
		t.direct = directRoute{}
	}
	return response, sent, err
}

func isCausedByContention(code wire.Code) bool {
	return code == wire.Code_CODE_STALE || code == wire.Code_CODE_LOCKED || code == wire.Code_CODE_OVERLOADED
}
