package txn

import (
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// An advisory lock passes from one client to the next through the object's leader, at most once per round trip.
// So its request, and all requests under it, go straight to that server, which halves the round trip.

const (
	// The counts of keyCounts are halved after every keyCountHalfLife requests.
	keyCountHalfLife = 64
	// A request follows at most maxLockRedirects, because servers can disagree about a leader.
	maxLockRedirects = 4
)

// keyCounts has the number of recent lock requests by written key, as a front end has for its choice of a queue.
type keyCounts struct {
	mutex        sync.Mutex
	byHash       map[uint64]int
	requestCount int
}

func (k *keyCounts) halveCounts() {
	halved := map[uint64]int{}
	for hash, count := range k.byHash {
		if count > 1 {
			halved[hash] = count / 2
		}
	}
	k.byHash = halved
}

// chooseLockLocation counts a request for entries, and returns the location of the most requested one. It returns 0
// for a tie between shards, because the session server sees more requests.
func (k *keyCounts) chooseLockLocation(entries []entry) (location uint32) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.requestCount%keyCountHalfLife == 0 {
		k.halveCounts()
	}
	k.requestCount++
	highestCount := 0
	for i := range entries {
		e := &entries[i]
		if e.change.kind == changeNone || !isContended(e) && len(entries) >= wideLockedReads {
			continue
		}
		k.byHash[e.hash]++
		count := k.byHash[e.hash]
		if !isContended(e) {
			count--
		}
		if count > highestCount {
			location, highestCount = wire.EncodeLocation(e.getShard()), count
		} else if count == highestCount && location != wire.EncodeLocation(e.getShard()) {
			location = 0
		}
	}
	return location
}

// preferKey makes key the most requested one.
func (k *keyCounts) preferKey(key string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.byHash[keyspace.HashKey(key)] += keyCountHalfLife
}

// sendLockRequest sends request, and follows its redirects. sentAt is the time of the last call.
func (t *Tx) sendLockRequest(request *wire.Request) (response *wire.Response, sentAt time.Duration, err error) {
	engine, lock := t.engine, request.GetLock()
	defer func() { t.leaderAddress = "" }()
	for redirectCount := 0; ; redirectCount++ {
		sentAt, lock.FollowsRedirect = engine.runtime.GetMonotonicTime(), redirectCount < maxLockRedirects
		response, _, err = t.send(request, true)
		redirect := response.GetGrant()
		if err != nil || redirect == nil || redirect.Lock != 0 {
			return response, sentAt, err
		}
		engine.keyCounts.preferKey(redirect.Key)
		lock.QueueKey, lock.TimeoutMs = redirect.Key, t.getTimeoutMs()
		t.lockLocation, t.leaderAddress = wire.EncodeLocation(redirect.Shards[0]), redirect.LeaderAddress
	}
}

// send makes one call, to the leader of the advisory lock if isDirect, and updates the cache with its response.
// After any trouble with that server, the run's further calls are routed as usual.
func (t *Tx) send(request *wire.Request, isDirect bool) (response *wire.Response, sent bool, err error) {
	t.recordRequest()
	options := CallOptions{ClusterID: t.sessionServer.ClusterID, Detour: t.retries.detour, Buffer: t.getResponseBuffer(request)}
	if options.Lock = t.getLockID(); isDirect {
		options.LeaderLocation, options.LeaderAddress = t.lockLocation, t.leaderAddress
	} else if t.bulkLocation != 0 && t.retries.failoverCount == 0 && request.GetCommit() != nil {
		options.LeaderLocation = t.bulkLocation
	}
	if request.GetCommit() != nil || request.GetValidate() != nil {
		options.Members = t.listMembers(request.GetCommit() != nil)
	}
	if response, sent, err = t.callServer(request, options); err == nil {
		t.updateCache(request, response)
	}
	t.trace.recordResult(response.GetFailure(), err)
	if options.LeaderLocation != 0 && (err != nil || response.Failure != nil && !isCausedByContention(response.Failure.Code)) {
		t.lockLocation = 0
	}
	return response, sent, err
}

func isCausedByContention(code wire.Code) bool {
	return code == wire.Code_CODE_STALE || code == wire.Code_CODE_LOCKED || code == wire.Code_CODE_OVERLOADED
}
