package txn

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

const (
	slowServerLimit = 8
	slowLatency     = 5 * timeouts.Settling
)

// slowServer grants slowServerLimit in each response, which takes latency.
type slowServer struct {
	Runtime
	latency     time.Duration
	isSaturated bool
	failure     *wire.Failure
}

func (s *slowServer) Call(context.Context, *wire.Request, CallOptions) (*wire.Response, bool, error) {
	time.Sleep(s.latency)
	return &wire.Response{TransactionLimit: slowServerLimit, IsSaturated: s.isSaturated, Failure: s.failure}, true, nil
}

func (c *modelCluster) sendRequest() {
	_, _, _ = c.client.Call(context.Background(), &wire.Request{}, CallOptions{})
}

// measurePeakRunningCount runs a backlog of transactions with function for 4 s. Meanwhile server answers earlierCount
// earlier requests, one per timeouts.Poll.
func measurePeakRunningCount(t *testing.T, server slowServer, earlierCount int, function func(*modelCluster)) (peakCount int64) {
	const backlogCount = 100
	runModel(t, func(t *testing.T, c *modelCluster) {
		server.Runtime, c.client.Runtime = c, &server
		for index := range earlierCount {
			c.transactions.Go(func() {
				time.Sleep(time.Duration(index) * timeouts.Poll)
				c.sendRequest()
			})
		}
		time.Sleep(server.latency + timeouts.Tick)
		var runningCount atomic.Int64
		for range backlogCount {
			c.transactions.Go(func() {
				slot, _ := c.admission.admit(t.Context(), c, 0) // it has no deadline
				defer c.admission.release(c, slot)
				runningCount.Add(1)
				function(c)
				runningCount.Add(-1)
			})
		}
		for range 4 * timeouts.Settling / timeouts.Poll {
			time.Sleep(timeouts.Poll)
			peakCount = max(peakCount, runningCount.Load())
		}
	})
	return peakCount
}

func TestClientKeepsTheLimitOfASaturatedServerWithSlowResponses(t *testing.T) {
	for _, latency := range []time.Duration{timeouts.Settling / 2, slowLatency} {
		server := slowServer{latency: latency, isSaturated: true}
		if count := measurePeakRunningCount(t, server, int(latency/timeouts.Poll), (*modelCluster).sendRequest); count > slowServerLimit {
			t.Errorf("%d transactions of %v ran at once, expected at most %d", count, latency, slowServerLimit)
		}
	}
}

func TestSlotsOfTransactionsThatDoNotWaitForCapacityExpire(t *testing.T) {
	const earlierCount = int(slowLatency / timeouts.Poll)
	servers := map[string]slowServer{
		"lost shard":         {latency: slowLatency, isSaturated: true, failure: &wire.Failure{Code: wire.Code_CODE_UNAVAILABLE}},
		"unsaturated server": {latency: slowLatency},
	}
	for name, server := range servers {
		if count := measurePeakRunningCount(t, server, earlierCount, (*modelCluster).sendRequest); count < 3*slowServerLimit {
			t.Errorf("%s: %d transactions ran at once, expected about %d more per second", name, count, slowServerLimit)
		}
	}
}

func TestSlotsOfSlowFunctionsExpireAlthoughASaturatedServerIsSlow(t *testing.T) {
	var leases slotLeases
	for range slowServerLimit {
		leases.acquire(0)
	}
	const requestCount = 3
	leases.requestCount.Store(requestCount)
	if leases.expire(timeouts.Settling, slowLatency); leases.count.Load() != requestCount {
		t.Errorf("%d slots are held, expected one for each of the %d requests", leases.count.Load(), requestCount)
	}
	if leases.expire(maxLease, slowLatency); leases.count.Load() != 0 {
		t.Errorf("%d slots are held after %v, expected none", leases.count.Load(), maxLease)
	}
}

func TestOnlyOvertakenSlotsWithoutResponsesExpireEarly(t *testing.T) {
	const sentAt = timeouts.Tick
	for servedCount, expectedCount := range map[int]int64{0: 2 * slowServerLimit, 1: slowServerLimit, slowServerLimit: 2 * slowServerLimit} {
		leases := slotLeases{checkedAt: 2 * sentAt}
		for _, startedAt := range []time.Duration{0, sentAt} {
			for range slowServerLimit {
				leases.acquire(startedAt)
			}
		}
		for range servedCount {
			leases.recordServedRequest(sentAt, 3*sentAt)
		}
		if leases.expireOvertaken(2*sentAt + silenceTimeout); leases.count.Load() != expectedCount {
			t.Errorf("after %d responses %d slots are held, expected %d", servedCount, leases.count.Load(), expectedCount)
		}
	}
}

func TestLimitDoublesOncePerLatencyAfterASaturation(t *testing.T) {
	const highLimit, latency = 1000, timeouts.Settling
	for isSaturated, expectedLimit := range map[bool]int64{false: highLimit, true: 4 * slowServerLimit} {
		a := newAdmission(0)
		a.slots.meanLatency.Store(int64(latency))
		a.obeyLimit(latency, slowServerLimit, isSaturated)
		for now := latency + limitLifetime; now < 3*latency; now += limitLifetime {
			a.obeyLimit(now, highLimit, false)
		}
		if limit := a.limit.Load(); limit != expectedLimit {
			t.Errorf("with isSaturated %t, the limit is %d after twice the latency, expected %d", isSaturated, limit, expectedLimit)
		}
	}
}

// The client has had one prompt response, so it does not know yet that the others are slow.
func TestClientKeepsTheLimitOfASaturatedServerThatSuddenlySlowsDown(t *testing.T) {
	checkRunningCount := func(latency time.Duration) error {
		count := measurePeakRunningCount(t, slowServer{isSaturated: true}, 1, func(c *modelCluster) {
			client := &admissionRuntime{Runtime: &slowServer{Runtime: c, latency: latency, isSaturated: true}, admission: c.admission}
			_, _, _ = client.Call(context.Background(), &wire.Request{}, CallOptions{})
		})
		if count > 2*slowServerLimit {
			return fmt.Errorf("%d transactions of %v ran at once, expected about %d", count, latency, slowServerLimit)
		}
		return nil
	}
	if err := checkRunningCount(timeouts.Settling / 2); err != nil {
		t.Fatalf("the control failed: %v", err)
	}
	knownbug.ExpectFailure(t, checkRunningCount(slowLatency))
}
