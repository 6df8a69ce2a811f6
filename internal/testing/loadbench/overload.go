package loadbench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
)

// MeasureOverload offers factor times the capacity for options.Duration, in the middle of the dispatchers' load.
func MeasureOverload(ctx context.Context, options Options, factor float64, maxQueueDelay time.Duration) error {
	if !(factor >= 1 && factor <= 100) {
		return fmt.Errorf("--factor (%g) must be between 1 and 100", factor)
	}
	if maxQueueDelay < 0 {
		return fmt.Errorf("--max-queue-delay (%v) must not be negative", maxQueueDelay)
	}
	return runBenchmark(ctx, options, func(b *benchmark) error { return b.measureOverload(ctx, factor, maxQueueDelay) })
}

func (b *benchmark) measureOverload(ctx context.Context, factor float64, maxQueueDelay time.Duration) error {
	const preparationTime, normalSeconds, recoverySeconds = 3 * time.Second, 3, 2
	overloadSeconds := int(b.Duration / time.Second)
	steady := b.getDispatcherOptions()
	steady.Client.MaxQueueDelay = maxQueueDelay
	steady.StartAt, steady.WarmUp = time.Now().Add(preparationTime), time.Second
	steady.Duration = time.Duration(2*normalSeconds+overloadSeconds+recoverySeconds) * time.Second
	excess := steady
	excess.Rate, excess.MaxInFlight = (factor-b.Load)*b.Capacity, int(2*factor*b.Capacity)
	excess.StartAt, excess.WarmUp = steady.StartAt.Add(steady.WarmUp+normalSeconds*time.Second), 0
	excess.Duration = time.Duration(overloadSeconds) * time.Second

	var group errgroup.Group
	var reports [2]*bench.Report
	for index, options := range []bench.Options{steady, excess} {
		group.Go(func() (err error) {
			reports[index], err = runStep(ctx, bench.StepRun, options)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	dispatchers, overload, end := reports[0].GetMainSeries(), reports[1].GetMainSeries(), normalSeconds+overloadSeconds
	during := dispatchers.SummarizeRange(normalSeconds, end)
	goodput := during.PerSecond + overload.PerSecond
	b.printf("offered %.0f/s for %d s: goodput %.0f/s, %.0f%% of capacity, at %.2f attempts per commit\n",
		factor*b.Capacity, overloadSeconds, goodput, 100*goodput/b.Capacity, overload.AttemptsPerCommit)
	b.printf("refusals: p99 %v from the scheduled arrival, and %v in the second half; errors %v\n",
		overload.ErrorP99, overload.SummarizeRange(overloadSeconds/2, overloadSeconds).ErrorP99, overload.Errors)
	b.printf("dispatchers' p99: %v before, %v during (p50 %v, %d misses), %v from %d s after\n",
		dispatchers.SummarizeRange(0, normalSeconds-1).P99, during.P99, during.P50, during.Misses,
		dispatchers.SummarizeRange(end+recoverySeconds, len(dispatchers.Timeline)).P99, recoverySeconds)
	b.printf("peak server memory: %d MiB before, %d MiB after\n",
		reports[1].Run.Servers.Samples[0].MaxGauges["peak_resident_bytes"]>>20, reports[0].Run.PeakServerBytes>>20)
	return nil
}
