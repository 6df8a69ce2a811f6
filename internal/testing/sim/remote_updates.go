package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// PROTOTYPE (journal/sequencer-for-updates.md). With SEQUENCED_UPDATES=1, a contended update is a call whose function runs
// in its client. The sequencer grants the turn to one connection at a time, and each grant costs that client's round trip.
//
// It is an upper bound for that design. An oracle finds the contended key, and a grant has every object that the overlay
// or the leader's memory has, so no run reads under it. A run that follows a fetch needs no further grant.
var sequencesUpdates = os.Getenv("SEQUENCED_UPDATES") != ""

// firstRun is a txn.Sequence that only takes the accesses of a run.
type firstRun struct{ accesses []txn.Access }

func (*firstRun) FindBody(string, uint64, *wire.Item) (bool, bool) { return false, false }
func (*firstRun) Yield()                                           {}
func (*firstRun) DefersReads() bool                                { return false }
func (*firstRun) TakeRead(func(context.Context) bool)              {}
func (*firstRun) KeepItems([]*wire.Item)                           {}
func (r *firstRun) TakeRun(accesses []txn.Access, _ error)         { r.accesses = accesses }

// writeRate is a count of writes that halves every 100 ms.
type writeRate struct {
	count  float64
	period time.Duration
}

func (c *caller) runSequenced(options txn.Options, function func(*txn.Tx) error) error {
	s, first, firstOptions := c.client.simulation, new(firstRun), options
	if s.writeRates == nil {
		s.writeRates, s.sentCalls = map[string]*writeRate{}, map[uint64]*sentCall{}
	}
	firstOptions.Sequence = first
	startedAt := s.now
	if err := c.client.engine.Run(c.task, firstOptions, function); !errors.Is(err, txn.ErrSequenced) {
		return err // it has scans, counters or many keys, and has used advisory locks
	}
	key, highestCount := "", 0.0
	for _, access := range first.accesses {
		if !access.HasChange() {
			continue
		}
		rate, period := s.writeRates[access.Key], s.now/(100*time.Millisecond)
		if rate == nil {
			rate = &writeRate{period: period}
			s.writeRates[access.Key] = rate
		}
		rate.count, rate.period = rate.count/float64(uint64(1)<<min(period-rate.period, 60))+1, period
		if rate.count > highestCount {
			key, highestCount = access.Key, rate.count
		}
	}
	if highestCount < 4 {
		return c.client.engine.Run(c.task, options, function)
	}
	argument := binary.LittleEndian.AppendUint64(nil, uint64(c.client.number))
	argument = binary.LittleEndian.AppendUint64(argument, uint64(2*s.config.clientLatency))
	argument = binary.LittleEndian.AppendUint64(argument, uint64(s.now-startedAt))
	c.task.calledFunction = func(tx *txn.Tx, _ mixedload.Client, _ wire.AttemptID) ([]byte, error) { return nil, function(tx) }
	_, err := c.client.engine.Call(c.task, txn.Options{}, "remote", key, argument)
	return err
}
