package scheduler

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
)

// MaxFanOutDuration bounds the time over which the messages of one request are spread.
const MaxFanOutDuration = time.Second

// FanOut sends the messages of one background request at the scheduler's rate.
type FanOut struct {
	send                    func(index int)
	messageCount, sentCount int
	cost, initialBudget     time.Duration
	startedAt               time.Duration
}

// ShouldSpread reports whether the messages of a background request with the given cost need a FanOut.
func (s *Scheduler) ShouldSpread(cost time.Duration, messageCount int) bool {
	return cost >= s.LargeCost/workcost.UpdateReadDivisor && messageCount > 1 && s.rate.isLimited
}

// StartFanOut makes later calls of Run call send with each index below messageCount, in order. cost is that of all
// messages, and has been charged already.
func (s *Scheduler) StartFanOut(cost time.Duration, messageCount int, send func(index int)) *FanOut {
	f := &FanOut{send: send, messageCount: messageCount, cost: cost, initialBudget: s.rate.budget, startedAt: s.now}
	s.fanOuts = append(s.fanOuts, f)
	return f
}

// IsActive reports whether f, which may be nil, has unsent messages.
func (f *FanOut) IsActive() bool { return f != nil && f.sentCount < f.messageCount }

// Finish sends the remaining messages now.
func (f *FanOut) Finish() { f.sendMessages(f.messageCount) }

// Cancel drops the remaining messages, and returns the index of the first.
func (f *FanOut) Cancel() (sentCount int) {
	f.messageCount = f.sentCount
	return f.sentCount
}

func (f *FanOut) sendMessages(dueCount int) {
	for f.sentCount < min(dueCount, f.messageCount) {
		f.sentCount++
		f.send(f.sentCount - 1)
	}
}

func (s *Scheduler) runFanOuts() {
	for _, f := range s.fanOuts {
		progress := 1.0
		if s.rate.isLimited {
			progress = max(divide(s.rate.budget-f.initialBudget, max(f.cost, 1)), divide(s.now-f.startedAt, MaxFanOutDuration))
		}
		f.sendMessages(1 + int(min(progress, 1)*float64(f.messageCount)))
	}
	s.fanOuts = slices.DeleteFunc(s.fanOuts, func(f *FanOut) bool { return !f.IsActive() })
}

func divide(dividend, divisor time.Duration) float64 { return float64(dividend) / float64(divisor) }
