package connpool

import (
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// largeResponseBytes is the size from which the whole wait for a response counts as a download, because its server may have
// needed that time to produce it.
const largeResponseBytes = 1 << 20

// maxDownloadPeriods are at least txn.MaxDownloadGap apart, so they cover more than a transaction waits for servers.
const maxDownloadPeriods = 32

type downloadPeriod struct{ startedAt, endedAt time.Duration }

// downloadHistory has the last periods in which batches kept arriving. It is safe for concurrent use.
type downloadHistory struct {
	mutex   sync.Mutex
	periods []downloadPeriod // in ascending order
}

// addPeriod merges added with the periods that are close to it.
func (h *downloadHistory) addPeriod(added downloadPeriod) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for last := len(h.periods) - 1; last >= 0 && added.startedAt-h.periods[last].endedAt <= txn.MaxDownloadGap; last-- {
		added.startedAt, h.periods = min(added.startedAt, h.periods[last].startedAt), h.periods[:last]
	}
	if h.periods = append(h.periods, added); len(h.periods) > maxDownloadPeriods {
		h.periods = slices.Delete(h.periods, 0, 1)
	}
}

// MeasureDownloadTime implements txn.DownloadClock.
func (p *Pool) MeasureDownloadTime(start time.Duration) (total time.Duration) {
	p.downloads.mutex.Lock()
	defer p.downloads.mutex.Unlock()
	for _, period := range p.downloads.periods {
		total += max(period.endedAt-max(period.startedAt, start), 0)
	}
	return total
}

// recordPartialBatch counts a batch as a download once it has been arriving for a tick.
func (c *Connection) recordPartialBatch() {
	now := c.pool.environment.GetMonotonicTime()
	if c.batchStartedAt == 0 {
		c.batchStartedAt = now
	} else if now-c.batchStartedAt >= tickInterval {
		c.pool.downloads.addPeriod(downloadPeriod{c.batchStartedAt, now})
	}
}

// recordWholeBatch follows the arrival of c.responses.
func (c *Connection) recordWholeBatch() {
	c.batchStartedAt = 0
	if slices.ContainsFunc(c.responses, func(response encodedResponse) bool { return len(response.encoded) >= largeResponseBytes }) {
		c.pool.downloads.addPeriod(downloadPeriod{0, c.pool.environment.GetMonotonicTime()})
	}
}
