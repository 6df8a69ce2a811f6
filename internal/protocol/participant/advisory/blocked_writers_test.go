package advisory

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
)

// A reader requests the longest lock twice a second, with the oldest priority. A writer tries again as often.
func TestSeriesOfSharedLocksDoesNotStarveAWriter(t *testing.T) {
	const retryInterval = 500 * time.Millisecond
	table, writer := NewTable(func(int) {}), newWriter(2, "k")
	for now := time.Duration(0); now <= overtakingPeriod+MaxLease+retryInterval; now += retryInterval {
		writer.ClusterTime = uint64((time.Hour + now).Microseconds())
		table.RemoveExpired(now)
		lock := &Lock[int]{
			Owner: newOwner(1), Shared: readset.New(&wire.Part{Reads: []*wire.Read{{Key: "k"}}}), Timeout: MaxLease, RequestedAt: writer.ClusterTime,
		}
		table.Add(lock)
		expectStatus(t, "the shared lock", table.TryGrant(lock, now), Granted)
		if status, _ := table.AdmitWriter(writer, now); status == Granted {
			if now < MaxLease {
				t.Errorf("the writer passed the first lock after %s, expected it to wait for %s", now, MaxLease)
			}
			return
		}
		table.RemoveWriter(writer.Waiter, now)
	}
	t.Error("the writer is still blocked")
}
