// Package generator issues operations in an open or closed loop and records their latency. It is
// independent of any store, so that the drivers of other databases share it.
package generator

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// ErrDropped is the error of an arrival that found Stream.MaxInFlight operations unfinished.
var ErrDropped = errors.New("dropped by the driver: too many operations in flight")

// Schedule is the timing of a run.
type Schedule struct {
	Start    time.Time     // of the warm-up
	WarmUp   time.Duration // operations scheduled in the warm-up are counted but not timed
	Duration time.Duration // of the measurement that follows the warm-up
	// DrainTimeout is how long operations may continue after the measurement before their
	// context is cancelled.
	DrainTimeout time.Duration
}

// GetMeasurementStart returns the end of the warm-up.
func (s Schedule) GetMeasurementStart() time.Time { return s.Start.Add(s.WarmUp) }

// GetEnd returns the time after which no operation is issued.
func (s Schedule) GetEnd() time.Time { return s.Start.Add(s.WarmUp + s.Duration) }

// Request describes one operation to its Stream.
type Request struct {
	// Worker identifies the calling goroutine; it is below Stream.Concurrency in a closed loop.
	Worker int
	// Elapsed is the time from Schedule.Start to the scheduled arrival.
	Elapsed time.Duration
	// Random belongs to the calling goroutine.
	Random *rand.Rand
}

// Outcome is the result of one operation, all its attempts included.
type Outcome struct {
	Err error
	// Subsets has bit i set if the operation also belongs to the series Stream.SubsetNames[i].
	Subsets                                  uint
	Attempts, Reads, CacheHits, ClockEntries int
	// Phases is optional. The recorder computes its first element.
	Phases Phases
}

// Stream is one kind of operation and its load.
type Stream struct {
	Name        string
	SubsetNames []string
	// Rate is the mean number of Poisson arrivals per second. Zero selects a closed loop of
	// Concurrency workers.
	Rate        float64
	Concurrency int
	// MaxInFlight bounds the unfinished operations of an open loop.
	MaxInFlight int
	Execute     func(context.Context, Request) Outcome
}

// Run issues the operations of streams until the schedule ends or ctx is cancelled, and then waits
// for the unfinished ones.
func Run(ctx context.Context, recorder *Recorder, streams ...Stream) {
	schedule := recorder.schedule
	issuing, stopIssuing := context.WithDeadline(ctx, schedule.GetEnd())
	defer stopIssuing()
	executing, stopExecuting := context.WithCancel(context.WithoutCancel(ctx))
	defer stopExecuting()
	SleepUntil(issuing, schedule.Start)

	var workers sync.WaitGroup
	for _, stream := range streams {
		loop := &streamLoop{Stream: stream, schedule: schedule, workers: &workers, probe: recorder.NewProbe(stream.Name, stream.SubsetNames...)}
		if stream.Rate > 0 {
			workers.Go(func() { loop.runOpen(issuing, executing) })
			continue
		}
		for worker := range stream.Concurrency {
			workers.Go(func() { loop.runClosed(issuing, executing, worker) })
		}
	}
	<-issuing.Done()
	recorder.truncate(time.Now())
	defer time.AfterFunc(schedule.DrainTimeout, stopExecuting).Stop()
	workers.Wait()
}

// SleepUntil waits for deadline and reports whether ctx is still active.
func SleepUntil(ctx context.Context, deadline time.Time) bool {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

type streamLoop struct {
	Stream
	schedule Schedule
	workers  *sync.WaitGroup
	probe    *Probe

	workerCount, idleCount atomic.Int64 // of an open loop
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

func (l *streamLoop) executeAndRecord(ctx context.Context, request Request, scheduled time.Time) error {
	request.Elapsed = scheduled.Sub(l.schedule.Start)
	outcome := l.Execute(ctx, request)
	l.probe.Record(scheduled, time.Now(), outcome)
	return outcome.Err
}

func (l *streamLoop) runClosed(issuing, executing context.Context, worker int) {
	const delayAfterError = time.Millisecond
	request := Request{Worker: worker, Random: newRandom()}
	executing, cancel := context.WithCancel(executing) // see runWorker
	defer cancel()
	for issuing.Err() == nil {
		if l.executeAndRecord(executing, request, time.Now()) != nil {
			time.Sleep(delayAfterError)
		}
	}
}

// runOpen hands each arrival to an idle worker, or to a new one. Workers are reused because
// growing a new goroutine's stack costs more than the rest of the generator.
func (l *streamLoop) runOpen(issuing, executing context.Context) {
	arrivals := make(chan time.Time)
	defer close(arrivals)
	random, startedCount, end := newRandom(), 0, l.schedule.GetEnd()
	for scheduled := l.schedule.Start; ; {
		scheduled = scheduled.Add(time.Duration(random.ExpFloat64() / l.Rate * float64(time.Second)))
		if !scheduled.Before(end) {
			return
		}
		// An arrival that was due before the end is issued even if the generator is late.
		if !waitForArrival(issuing, scheduled) && time.Now().Before(end) {
			return
		}
		select {
		case arrivals <- scheduled:
			continue
		default:
		}
		if l.workerCount.Load() == int64(l.MaxInFlight) {
			l.probe.Record(scheduled, time.Now(), Outcome{Err: ErrDropped})
			continue
		}
		request, first := Request{Worker: startedCount, Random: newRandom()}, scheduled
		startedCount++
		l.workerCount.Add(1)
		l.workers.Go(func() { l.runWorker(executing, request, first, arrivals) })
	}
}

// runWorker ends once enough others are idle. The garbage collector would otherwise scan the
// stacks of a burst for the rest of the run, and delay the arrivals.
func (l *streamLoop) runWorker(ctx context.Context, request Request, scheduled time.Time, arrivals <-chan time.Time) {
	const minIdleCount, idleSeconds = 64, 0.025
	defer l.workerCount.Add(-1)
	// Each operation with a timeout locks its parent context. Thousands of waiters for one mutex stall the collector.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for isOpen := true; isOpen; l.idleCount.Add(-1) {
		_ = l.executeAndRecord(ctx, request, scheduled) // the recorder counts the error
		if isOpen = l.idleCount.Add(1) <= minIdleCount+int64(l.Rate*idleSeconds); isOpen {
			scheduled, isOpen = <-arrivals
		}
	}
}

// waitForArrival is SleepUntil in a test in virtual time, which no system call advances.
var waitForArrival = sleepPrecisely

// sleepPrecisely is SleepUntil with a system call for the last part. An idle Go runtime rounds its
// timers up to whole milliseconds, which would be added to every latency.
func sleepPrecisely(ctx context.Context, deadline time.Time) bool {
	const timerError = 2 * time.Millisecond
	if time.Until(deadline) > timerError && !SleepUntil(ctx, deadline.Add(-timerError)) {
		return false
	}
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		timeout := unix.NsecToTimeval(remaining.Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // the only possible error is EINTR
	}
	return ctx.Err() == nil
}
