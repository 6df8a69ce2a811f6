package txn

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// If the servers are split, a shard that is unavailable to the session server may be healthy in another part. The
// transaction then sends its requests to a server of that part: a detour. One that needs shards of several parts
// alternates between them, and fails after maxDetourCount detours.
const maxDetourCount = 3

// handleUnavailable is handleServerFailure for CODE_UNAVAILABLE.
func (r *requester) handleUnavailable(failure *wire.Failure, sentAt time.Duration, forgetLocations func(shard uint32) bool) error {
	runtime, retries := r.engine.runtime, &r.retries
	retries.detour = ""
	if len(failure.UnreachableReplicas) > 0 && !retries.forbidsDetour && retries.detourCount < maxDetourCount {
		retries.detour = runtime.FindDetour(r.ctx, failure.UnreachableReplicas, sentAt)
	}
	if retries.detour != "" {
		retries.detourCount++
	}
	isFirstDetour := retries.detour != "" && retries.detourCount == 1
	switch {
	case !isFirstDetour && failure.UnavailableShard != nil && forgetLocations(*failure.UnavailableShard):
		return errConflict
	case retries.detour != "":
		return nil
	case retries.detourCount == 0 && !retries.changedSessionServer:
		// The session server may be cut off, in a cluster that the client reaches only through proxies.
		_ = r.limitWait(func() error { // at the limit, failure is the better explanation
			retries.changedSessionServer = runtime.ChangeSessionServer(r.ctx, sentAt)
			return nil
		})
		if retries.changedSessionServer {
			return nil
		}
	}
	err := ConvertFailure(failure)
	if failure.IsTotalOutage && retries.detourCount == 0 {
		r.engine.admission.failWaiters(runtime.GetMonotonicTime(), err)
	}
	return err
}
