package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// offerCalls makes calls that each increment a depot and write valueBytes to one of its trucks, on another shard. One in twenty
// uses one of five hot depots. It returns the number of calls that end with an unknown outcome.
func (c *saturableCluster) offerCalls(load float64, duration time.Duration, valueBytes int) (pendingCount *int) {
	const depotCount, hotDepotCount = 2000, 5
	c.sentCalls, pendingCount = map[uint64]*sentCall{}, new(int)
	clients, probe := c.addClients(30, nil), c.recorder.NewProbe("calls")
	c.offerLoad(load, 0, duration, func(t *task) {
		start, depot, truck := c.now, c.random.IntN(depotCount), c.random.IntN(trucksPerDepot)
		if c.random.drawBool(0.05) {
			depot = c.random.IntN(hotDepotCount)
		}
		depotKey, options := formatDepotKey(depot), txn.Options{Stats: new(txn.Stats), MaxQueueDelay: c.maxQueueDelay}
		_, err := (&caller{drawElement(c.random, clients...), t, 3 * time.Second}).Call(options, depotKey,
			func(tx *txn.Tx, _ mixedload.Client, _ wire.AttemptID) ([]byte, error) {
				result, err := incrementKeys(tx, depotKey)
				return result, errors.Join(err, tx.Put(formatTruckKey(depotKey, truck), make([]byte, valueBytes)))
			})
		if _, isPending := errors.AsType[*txn.PendingError](err); isPending {
			*pendingCount++
		}
		probe.Record(convertToTime(start), convertToTime(c.now), generator.Outcome{Err: err, Attempts: options.Stats.Attempts})
	})
	return pendingCount
}

// The cluster completes about 1,300 calls a second, and is offered 2,400.
func TestOverloadedCallsKeepTheirGoodputAndAreRefusedEarly(t *testing.T) {
	t.Parallel()
	if err := checkOverloadedCalls(t, interactiveQueueDelay); err != nil {
		t.Error(err)
	}
}

func TestOverloadedCallsAreRefusedEarlyByDefault(t *testing.T) {
	t.Parallel()
	if err := checkOverloadedCalls(t, 0); err != nil {
		t.Error(err)
	}
}

// checkOverloadedCalls returns an error if refusals are late. Any other violation fails t.
func checkOverloadedCalls(t *testing.T, maxQueueDelay time.Duration) error {
	const seconds, minGoodput, maxRefusalMs = 4, 1000, 100
	var pendingCount *int
	results := runSaturable(t, seconds, func(c *saturableCluster) {
		c.maxQueueDelay = maxQueueDelay
		pendingCount = c.offerCalls(0.6, seconds*time.Second, 16<<10)
	})
	logTimeline(t, results, "calls")
	calls := results["calls"]
	if *pendingCount > 0 || calls.PerSecond < minGoodput {
		t.Errorf("got %d unknown outcomes and %.0f commits a second, expected 0 and at least %d", *pendingCount, calls.PerSecond, minGoodput)
	}
	if calls.ErrorP99 > maxRefusalMs {
		return fmt.Errorf("the p99 of the refusals is %v ms, expected at most %d", calls.ErrorP99, maxRefusalMs)
	}
	return nil
}

// Small calls at this rate slightly exceed the capacity. Large ones are 7.5 times that.
func TestTenThousandCallsPerSecondCommitOrAreRefusedEarly(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		valueBytes    int
		minGoodput    float64
		maxQueueDelay time.Duration
	}{"small": {0, 6000, interactiveQueueDelay}, "small by default": {0, 6000, 0}, "large": {16 << 10, 1000, interactiveQueueDelay}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := checkTenThousandCalls(t, test.valueBytes, test.minGoodput, test.maxQueueDelay); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestTenThousandLargeCallsPerSecondAreRefusedEarlyByDefault(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkTenThousandCalls(t, 16<<10, 1000, 0))
}

// checkTenThousandCalls returns an error if refusals are late. Any other violation fails t.
func checkTenThousandCalls(t *testing.T, valueBytes int, minGoodput float64, maxQueueDelay time.Duration) error {
	const seconds, load, maxRefusalMs = 3, 10_000.0 / saturableCapacity, 100
	var pendingCount *int
	calls := runSaturable(t, seconds, func(c *saturableCluster) {
		c.maxQueueDelay = maxQueueDelay
		pendingCount = c.offerCalls(load, seconds*time.Second, valueBytes)
	})["calls"]
	if t.Logf("%.0f commits a second", calls.PerSecond); *pendingCount > 0 || calls.PerSecond < minGoodput {
		t.Errorf("got %d unknown outcomes, expected 0 and at least %v commits a second", *pendingCount, minGoodput)
	}
	if calls.ErrorP99 > maxRefusalMs {
		return fmt.Errorf("the p99 of the refusals is %v ms, expected at most %d", calls.ErrorP99, maxRefusalMs)
	}
	return nil
}

// No limit slows a client that runs one transaction, so the calls' workers would otherwise bear the whole reduction.
func TestSmallClientsThatCongestAServerDoNotStarveCalls(t *testing.T) {
	t.Parallel()
	const seconds = 4
	results := runSaturable(t, seconds, func(c *saturableCluster) {
		c.offerTransfers("transfers", c.addClients(600, nil), 1, 0, seconds*time.Second)
		c.offerCalls(0.25, seconds*time.Second, 0)
	})
	for name, series := range results {
		if len(series.Errors) > 0 {
			t.Errorf("the %s have the errors %v, expected none", name, series.Errors)
		}
	}
}
