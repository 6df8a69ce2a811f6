package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// Long iterations saturate the server for a while. Each client may have a backlog, so no limit may jump afterwards.
func TestLimitsOfManyClientsRiseGraduallyAfterSaturation(t *testing.T) {
	const clientCount, saturatedDuration = 64, 2 * time.Second
	s, clients, limits := New(), make([]*Client, clientCount), make([]uint32, clientCount)
	for index := range clients {
		clients[index], limits[index] = s.NewClient("", ""), workcost.MinLimit
	}
	for sequence, now := uint32(1), time.Duration(0); now < 3*saturatedDuration; sequence++ {
		if now += 2 * time.Millisecond; now < saturatedDuration {
			now += 2 * targetQueueingDelay
		}
		for _, client := range clients {
			s.CountInput()
			client.RecordRequest(&wire.Request{RunningCount: workcost.MinLimit, Sequence: sequence}, 0)
		}
		s.Run(now, 0)
		s.Tick(0)
		for index, client := range clients {
			var response wire.Response
			if client.WriteLimit(&response); now > saturatedDuration && response.TransactionLimit > limits[index]*5/4+workcost.MinLimit {
				t.Fatalf("after %v a limit rises from %d to %d, expected a quarter at most", now, limits[index], response.TransactionLimit)
			}
			limits[index] = response.TransactionLimit
		}
	}
	if limits[0] < workcost.InitialLimit {
		t.Errorf("the limit has recovered to %d, expected %d", limits[0], workcost.InitialLimit)
	}
}

func TestRoundTripsBetweenDistantServersAreNoCongestion(t *testing.T) {
	const roundTrip, runningCount = 200 * time.Millisecond, 500
	for latency, isSaturated := range map[time.Duration]bool{2 * roundTrip: false, 5 * roundTrip: true} {
		s := New()
		client := s.NewClient("", "")
		for sequence := range uint32(100) {
			client.RecordRequest(&wire.Request{RunningCount: runningCount, Sequence: sequence}, 0)
			s.RecordViewRequest(latency)
			s.RecordCommit(latency, nil)
			s.Run(time.Duration(sequence)*10*time.Millisecond, 0)
			recent := roundTrip
			if s.limiter.lastDemand > 0 {
				recent = latency / 2 // load raises it
			}
			s.SetRoundTrips(roundTrip, recent)
			s.Tick(0)
		}
		if s.limiter.isSaturated != isSaturated {
			t.Errorf("with requests of %v isSaturated is %t, expected %t", latency, s.limiter.isSaturated, isSaturated)
		}
	}
}

func TestRoundTripThatRisesUnderLoadIsNoCongestion(t *testing.T) {
	const roundTrip, runningCount = 200 * time.Millisecond, 500
	checkSaturation := func(initialRoundTrip time.Duration) error {
		s := New()
		client := s.NewClient("", "")
		for sequence := range uint32(100) {
			recent := initialRoundTrip
			if sequence >= 50 {
				recent = roundTrip
			}
			client.RecordRequest(&wire.Request{RunningCount: runningCount, Sequence: sequence}, 0)
			s.RecordViewRequest(2 * recent)
			s.Run(time.Duration(sequence)*10*time.Millisecond, 0)
			s.SetRoundTrips(initialRoundTrip, recent)
			s.Tick(0)
		}
		if s.limiter.isSaturated {
			return fmt.Errorf("an idle server is saturated after its round trip has gone from %v to %v", initialRoundTrip, roundTrip)
		}
		return nil
	}
	if err := checkSaturation(roundTrip); err != nil {
		t.Fatalf("the control failed: %v", err)
	}
	knownbug.ExpectFailure(t, checkSaturation(time.Millisecond))
}
