package scheduler

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
)

const step = time.Millisecond

// testServer flushes once per step. Each step commits one foreground transaction, unless getLatency is nil.
type testServer struct {
	*Scheduler
	clock      time.Duration
	getLatency func(backgroundCores float64) time.Duration
	cores      float64 // the recent rate of background work
}

func (s *testServer) runFor(duration time.Duration) {
	for end := s.clock + duration; s.clock < end; {
		s.clock += step
		initialCost := s.totalCost
		s.Run(s.clock, uint64(s.clock.Microseconds()))
		s.cores += (divide(s.totalCost-initialCost, step) - s.cores) / 4
		if s.getLatency != nil {
			s.RecordCommit(s.getLatency(s.cores), nil)
		}
		if s.clock%(10*step) == 0 {
			s.Tick(0)
		}
	}
}

func startTestServer(getLatency func(float64) time.Duration) *testServer {
	s := &testServer{Scheduler: New(), getLatency: getLatency}
	s.runFor(2 * quietPeriod)
	return s
}

// submitForever keeps flow busy with tasks of the given cost, and returns the sum of those that have started.
func submitForever(flow *Flow, cost time.Duration) *time.Duration {
	total, task := new(time.Duration), Task{Cost: cost}
	task.Start = func() {
		*total += cost
		flow.Submit(task)
	}
	flow.Submit(task)
	return total
}

func TestBackgroundRateFollowsItsEffectOnTheForeground(t *testing.T) {
	for name, test := range map[string]struct{ slowdownPerCore, minCores, maxCores float64 }{
		"harmless": {0, maxCores * 0.9, maxCores},
		"moderate": {0.3, 0.7, 1.4},
		"harmful":  {50, minCores * 0.9, minCores * 1.5},
	} {
		baseLatency := 4 * time.Millisecond
		s := startTestServer(func(cores float64) time.Duration {
			return time.Duration(float64(baseLatency) * (1 + cores*test.slowdownPerCore))
		})
		total := submitForever(&s.Repair, 200*time.Microsecond)
		for _, baseLatency = range []time.Duration{baseLatency, 5 * baseLatency, baseLatency} {
			s.runFor(15 * time.Second)
			*total = 0
			s.runFor(5 * time.Second)
			if cores := total.Seconds() / 5; cores < test.minCores || cores > test.maxCores {
				t.Errorf("%s, at %v: the job gets %.2f cores, expected %+v", name, baseLatency, cores, test)
			}
		}
	}
}

func TestFlowsGetEqualCostWhateverTheSizeOfTheirTasks(t *testing.T) {
	s := startTestServer(func(cores float64) time.Duration { return time.Duration(4e6 * (1 + cores)) })
	small, large := submitForever(&s.Repair, step/10), submitForever(&s.NewClient("", "").Flow, 20*step)
	s.runFor(10 * time.Second)
	if ratio := divide(*small, *large); math.Abs(ratio-1) > 0.05 {
		t.Errorf("small tasks got %v and large ones %v, expected the same", *small, *large)
	}
}

func TestWaitingTaskIsDroppedAtItsDeadlineOrWithItsClient(t *testing.T) {
	s := startTestServer(nil)
	s.AddRunningCost(time.Hour)
	var events []string
	submit := func(client *Client, name string, task Task) {
		task.Start = func() { events = append(events, "start "+name) }
		task.Drop = func() { events = append(events, "drop "+name) }
		client.Submit(task)
	}
	open, closed := s.NewClient("", ""), s.NewClient("", "")
	submit(open, "read", Task{})
	submit(open, "late", Task{Deadline: s.clock + 50*step})
	submit(open, "commit", Task{EndsTransaction: true})
	submit(closed, "orphan", Task{})
	closed.Close()
	s.runFor(100 * step)
	s.AddRunningCost(-time.Hour)
	s.runFor(step)
	if expected := []string{"drop orphan", "drop late", "start commit", "start read"}; !slices.Equal(events, expected) {
		t.Errorf("got %q, expected %q", events, expected)
	}
}

func TestFanOutIsGradualAndEndsWithinItsLimit(t *testing.T) {
	s := startTestServer(func(float64) time.Duration { return step })
	sentCount := 0
	s.StartFanOut(time.Hour, 1000, func(index int) {
		if sentCount++; index != sentCount-1 {
			t.Errorf("message %d has index %d", sentCount, index)
		}
	})
	if s.runFor(MaxFanOutDuration / 2); sentCount < 490 || sentCount > 510 {
		t.Errorf("%d messages were sent in half of the time, expected about 500", sentCount)
	}
	if s.runFor(MaxFanOutDuration / 2); sentCount != 1000 || s.HasWork() {
		t.Errorf("%d messages were sent, expected 1000 and no further work", sentCount)
	}
}

func TestLimitFallsOnlyWithLastingQueueingOrConflictsAmongManyTransactions(t *testing.T) {
	for name, test := range map[string]struct {
		iteration, stall               time.Duration
		runningCount, conflictInterval uint32
		isExpected                     bool
	}{
		"long iterations":            {iteration: 30 * step, runningCount: 1000, isExpected: true},
		"a slow machine":             {iteration: 30 * step, runningCount: minDemand},
		"one stall":                  {iteration: step, stall: time.Second, runningCount: 1000},
		"conflicts with queueing":    {iteration: 3 * step, runningCount: 1000, conflictInterval: 3, isExpected: true},
		"conflicts without queueing": {iteration: step / 10, runningCount: 1000, conflictInterval: 3},
		"conflicts among few":        {iteration: 3 * step, runningCount: 64, conflictInterval: 2},
	} {
		s, now, isSaturated := New(), time.Duration(0), false
		client := s.NewClient("", "")
		for index := range uint32(5000) {
			if now += test.iteration; index == 1000 {
				now += test.stall
			}
			for range 4 {
				s.CountInput()
				if test.conflictInterval != 0 && index%test.conflictInterval == 0 {
					s.RecordCommit(step, &wire.Failure{Code: wire.Code_CODE_STALE})
				} else {
					s.RecordCommit(step, nil)
				}
			}
			s.Run(now, 0)
			client.RecordRequest(&wire.Request{RunningCount: test.runningCount, Sequence: index}, 0)
			s.Tick(0)
			var response wire.Response
			client.WriteLimit(&response)
			isSaturated = isSaturated || response.TransactionLimit < test.runningCount
		}
		if isSaturated != test.isExpected {
			t.Errorf("%s: the limit fell below the demand: %t, expected %t", name, isSaturated, test.isExpected)
		}
	}
}

// The server has no core for stall, catches up, and then runs iterations of 0.2 ms until it has run for as long.
func TestStallsBetweenShortIterationsAreNoCongestion(t *testing.T) {
	for _, stall := range []time.Duration{20 * time.Millisecond, 50 * time.Millisecond, 90 * time.Millisecond} {
		s := New()
		client := s.NewClient("", "")
		for index, now, runTime := uint32(0), time.Duration(0), time.Duration(0); now < 5*time.Second; index++ {
			iteration := 200 * time.Microsecond
			if runTime == 0 {
				iteration, now = stall/3, now+stall
			}
			if now, runTime = now+iteration, runTime+iteration; runTime >= stall {
				runTime = 0
			}
			for range 4 {
				s.CountInput()
			}
			s.Run(now, 0)
			client.RecordRequest(&wire.Request{RunningCount: 1000, Sequence: index % workcost.SequenceModulus}, 0)
			if s.Tick(0); s.limiter.isSaturated {
				t.Fatalf("stalls of %v have saturated the server after %v, expected no saturation", stall, now)
			}
		}
	}
}

// saturateServer returns the response to a client with 1,000 running transactions that sends every sequenceStep-th request
// to a server with long iterations.
func saturateServer(sequenceStep uint32) (response *wire.Response) {
	s := New()
	client, other := s.NewClient("", ""), s.NewClient("", "")
	for index := range uint32(500) {
		for range 4 {
			s.CountInput()
		}
		s.Run(time.Duration(index)*30*step, 0)
		client.RecordRequest(&wire.Request{RunningCount: 1000, Sequence: index * sequenceStep % workcost.SequenceModulus}, 0)
		other.RecordRequest(&wire.Request{}, 100) // it obeys no limit
		s.Tick(0)
	}
	response = &wire.Response{}
	client.WriteLimit(response)
	return response
}

func TestSaturatedServerGrantsTheSameShareAtAnyFractionOfTheRequests(t *testing.T) {
	for _, serverCount := range []uint32{5, 100} {
		if response := saturateServer(serverCount); !response.IsSaturated || response.TransactionLimit > 2*serverCount {
			t.Errorf("one of %d servers has sent %v, expected saturation and a limit of at most %d", serverCount, response, 2*serverCount)
		}
	}
}

func TestWaitsForLocksAreNoDemand(t *testing.T) {
	s := New()
	client := s.NewClient("", "")
	client.RecordRequest(&wire.Request{RunningCount: 3, Sequence: 1}, 0)
	client.RecordRequest(&wire.Request{Operation: &wire.Request_Lock{}}, 500)
	if demand := s.limiter.window.demand; demand != 3 {
		t.Errorf("the demand is %v, expected the 3 running transactions", demand)
	}
}

func TestGateQueuesABurstAndRefusesOnlyALastingOverload(t *testing.T) {
	s, now := New(), time.Duration(0)
	for _, phase := range []struct {
		name                         string
		flushCount, requestsPerFlush int
		expectsRefusals              bool
	}{
		{"high load", 200, maxRequestsPerFlush, false},
		{"burst", 1, 20 * maxRequestsPerFlush, false},
		{"after the burst", 100, maxRequestsPerFlush / 2, false},
		{"overload", 200, 3 * maxRequestsPerFlush, true},
		{"idle", 200, 0, false},
		{"next burst", 10, 3 * maxRequestsPerFlush, false},
	} {
		refusedCount := 0
		for range phase.flushCount {
			now += 10 * step
			s.Run(now, 0)
			for range phase.requestsPerFlush {
				if !s.TryStart() {
					s.Enqueue(false, 0, func(isAdmitted bool) {
						if !isAdmitted {
							refusedCount++
						}
					})
				}
			}
		}
		if refusedCount > 0 != phase.expectsRefusals {
			t.Errorf("%s: %d requests were refused, expected any: %t", phase.name, refusedCount, phase.expectsRefusals)
		}
	}
}
