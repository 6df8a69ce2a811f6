package connpool

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// routingPause sends requests through the session server after another server has reported a shard unavailable, because
// that server may be cut off. If the session server reports the same shard, it is lost, and other requests need no pause.
// All times are monotonic.
type routingPause struct {
	allUntil     atomic.Int64 // the latest of suspectedUntil
	retriesUntil atomic.Int64 // a repeated commit goes to the session server, whose refusal is final

	mutex                     sync.Mutex
	suspectedUntil, lostUntil map[uint32]int64 // by shard
}

func (p *routingPause) includes(request *wire.Request, now int64) bool {
	return now < p.allUntil.Load() || now < p.retriesUntil.Load() && request.GetCommit().GetRetryCount() > 0
}

// recordRefusal takes a failure with CODE_UNAVAILABLE.
func (p *routingPause) recordRefusal(failure *wire.Failure, isFromSessionServer bool, now int64) {
	shard, until := *cmp.Or(failure.UnavailableShard, new(uint32(math.MaxUint32))), now+int64(timeouts.Outage)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lostUntil == nil {
		p.suspectedUntil, p.lostUntil = map[uint32]int64{}, map[uint32]int64{}
	}
	switch {
	case !isFromSessionServer:
		if p.retriesUntil.Store(until); now >= p.lostUntil[shard] {
			p.suspectedUntil[shard] = until
			p.allUntil.Store(until)
		}
	case failure.UnavailableShard != nil:
		p.lostUntil[shard] = until
		if _, isSuspected := p.suspectedUntil[shard]; isSuspected {
			delete(p.suspectedUntil, shard)
			latest := int64(0)
			for _, other := range p.suspectedUntil {
				latest = max(latest, other)
			}
			p.allUntil.Store(latest)
		}
	}
}
