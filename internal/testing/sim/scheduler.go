package sim

import (
	"context"
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

const never = time.Duration(math.MaxInt64)

// random is the seeded source of every choice in a run.
type random struct{ *rand.Rand }

func newRandom(seed, stream uint64) random { return random{rand.New(rand.NewPCG(seed, stream))} }

func (r random) drawBool(probability float64) bool {
	return probability > 0 && r.Float64() < probability
}

// drawDuration returns a duration in [low, high] whose logarithm is uniform.
func (r random) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), r.Float64()))
}

// drawAround returns a duration in [mean/2, 3*mean/2].
func (r random) drawAround(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(r.Int64N(int64(mean)+1))
}

func drawElement[T any](r random, elements ...T) T { return elements[r.IntN(len(elements))] }

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

func (e *event) precedes(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// scheduler runs events in order of simulated time, and those of one time in order of scheduling.
// Its binary heap is written out because container/heap allocates for each event.
type scheduler struct {
	now          time.Duration
	heap         []event
	lastSequence uint64
	tasks        []*task
	runningTask  *task
}

func (s *scheduler) getTime() time.Duration { return s.now }

func (s *scheduler) runAfter(delay time.Duration, run func()) { s.runAt(s.now+delay, run) }

func (s *scheduler) runAt(at time.Duration, run func()) {
	s.lastSequence++
	added := event{max(at, s.now), s.lastSequence, run}
	s.heap = append(s.heap, added)
	index := len(s.heap) - 1
	for index > 0 && added.precedes(&s.heap[(index-1)/2]) {
		s.heap[index] = s.heap[(index-1)/2]
		index = (index - 1) / 2
	}
	s.heap[index] = added
}

// runNextEvent runs the first event, or advances to deadline and returns false if that is earlier.
func (s *scheduler) runNextEvent(deadline time.Duration) bool {
	if len(s.heap) == 0 || s.heap[0].time > deadline {
		s.now = deadline
		return false
	}
	first, last := s.heap[0], s.heap[len(s.heap)-1]
	count, index := len(s.heap)-1, 0
	for child := 1; child < count; index, child = child, 2*child+1 {
		if child+1 < count && s.heap[child+1].precedes(&s.heap[child]) {
			child++
		}
		if !s.heap[child].precedes(&last) {
			break
		}
		s.heap[index] = s.heap[child]
	}
	s.heap[index] = last
	s.heap[count] = event{}
	s.heap = s.heap[:count]
	s.now = first.time
	first.run()
	return true
}

// task is a coroutine for code that blocks. It is also the context of that code, with a deadline
// in simulated time.
type task struct {
	context.Context
	scheduler  *scheduler
	resume     func() (struct{}, bool)
	stop       func()
	yield      func(struct{}) bool
	deadline   time.Duration
	waitNumber uint64 // wake-ups for earlier waits are ignored
	isStopped  bool
	isFinished bool
	client     *client         // whose transactions the task has run, or nil
	wake       <-chan struct{} // that the task sleeps on, or nil
	// sentAttempts has the attempts whose commit the task has sent.
	sentAttempts   []mixedload.SentAttempt
	requestCount   int                // that the task has sent to servers
	calledFunction mixedload.Function // of a client's task
	runningCall    *sentCall          // of a server's task
}

func (s *scheduler) startTask(run func(*task)) *task {
	t := &task{Context: context.Background(), scheduler: s, deadline: never}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		run(t)
		t.isFinished = true
	})
	s.tasks = append(s.tasks, t)
	t.wakeAt(s.now)
	return t
}

// stopTasks cancels every task and runs it to its end.
func (s *scheduler) stopTasks() {
	for _, t := range s.tasks {
		t.isStopped, s.runningTask = true, t
		t.stop()
	}
}

// Err implements context.Context.
func (t *task) Err() error {
	switch {
	case t.isStopped:
		return context.Canceled
	case t.scheduler.now >= t.deadline:
		return context.DeadlineExceeded
	}
	return nil
}

// wakeAt ends the task's current wait, if it lasts until then.
func (t *task) wakeAt(at time.Duration) {
	waitNumber := t.waitNumber
	t.scheduler.runAt(at, func() {
		if t.waitNumber == waitNumber {
			t.scheduler.runningTask = t
			t.resume()
			t.scheduler.runningTask = nil
			if t.client != nil {
				t.client.wakeSignalledSleepers()
			}
		}
	})
}

// waitUntil blocks until the given time, the deadline or a call of wakeAt, and returns Err.
func (t *task) waitUntil(end time.Duration) error {
	if err := t.Err(); err != nil {
		return err
	}
	t.waitNumber++
	if end = min(end, t.deadline); end != never {
		t.wakeAt(end)
	}
	t.yield(struct{}{})
	return t.Err()
}

func (t *task) sleep(duration time.Duration) error { return t.waitUntil(t.scheduler.now + duration) }
