package txn

import (
	"strings"
	"sync/atomic"
	"time"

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

// send makes one call, and updates the cache with its response.
func (t *Tx) send(request *wire.Request, isDirect bool) (response *wire.Response, sent bool, err error) {
	if response, sent, err = t.route(request, isDirect); err == nil {
		t.updateCache(request, response)
	}
	return response, sent, err
}

// route is Runtime.Call, or Runtime.CallServer if isDirect and the run has a direct route. Any trouble
// with that server ends the route, and is left for the home server to judge.
func (t *Tx) route(request *wire.Request, isDirect bool) (response *wire.Response, sent bool, err error) {
	runtime := t.engine.runtime
	if !isDirect || t.direct.address == "" {
		return runtime.Call(t.ctx, t.home.ClusterID, request)
	}
	response, sent, err = runtime.CallServer(t.ctx, t.direct.address, t.home.ClusterID, request)
	failure := response.GetFailure()
	if err != nil || failure != nil && !isCausedByContention(failure.Code) {
		t.engine.setLeaderAddress(t.direct.hash, "")
		t.direct = directRoute{}
	}
	switch {
	case err != nil && !sent:
		return runtime.Call(t.ctx, t.home.ClusterID, request)
	case failure.GetCode() == wire.Code_CODE_UNAVAILABLE:
		response = &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_NOT_LEADER, Message: failure.Message}}
	}
	return response, sent, err
}

func isCausedByContention(code wire.Code) bool {
	return code == wire.Code_CODE_STALE || code == wire.Code_CODE_LOCKED || code == wire.Code_CODE_OVERLOADED
}
