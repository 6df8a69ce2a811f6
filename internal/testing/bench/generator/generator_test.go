package generator

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// runStream runs in virtual time. newStream is called at the start.
func runStream(t *testing.T, duration time.Duration, newStream func() Stream) (series *Series) {
	waitForArrival = SleepUntil
	defer func() { waitForArrival = sleepPrecisely }()
	bubble.Run(t, func(t *testing.T) {
		stream, recorder := newStream(), NewRecorder(Schedule{Start: time.Now(), Duration: duration, DrainTimeout: 2 * time.Second})
		Run(t.Context(), recorder, stream)
		series = recorder.Finish()[stream.Name]
	})
	return series
}

func TestOpenLoopIncludesQueueingTime(t *testing.T) {
	series := runStream(t, 500*time.Millisecond, func() Stream {
		stallEnd := time.Now().Add(400 * time.Millisecond)
		return Stream{Name: "test", Rate: 2000, MaxInFlight: 10_000, Execute: func(context.Context, Request) Outcome {
			time.Sleep(time.Until(stallEnd))
			return Outcome{Attempts: 2}
		}}
	})
	if series.Acknowledged < 800 || series.Acknowledged > 1200 {
		t.Errorf("Acknowledged = %d, expected about 1000", series.Acknowledged)
	}
	if series.P50 < 50 || series.LongestStall < 300 || series.AttemptsPerCommit != 2 {
		t.Errorf("a 400 ms stall gave %+v and LongestStall = %v", series.Summary, series.LongestStall)
	}
}

func TestUnfinishedAndDroppedOperationsAreMisses(t *testing.T) {
	series := runStream(t, 200*time.Millisecond, func() Stream {
		return Stream{Name: "test", Rate: 1000, MaxInFlight: 5, Execute: func(ctx context.Context, _ Request) Outcome {
			<-ctx.Done()
			return Outcome{Err: ctx.Err()}
		}}
	})
	if !series.P50.IsMiss() || series.Misses < 100 || series.Errors[context.Canceled.Error()] != 5 || series.Errors[ErrDropped.Error()] != series.Misses-5 {
		t.Errorf("got %+v with errors %v, expected 5 cancelled operations and the others dropped", series.Summary, series.Errors)
	}
}

func TestMergeAfterJSONRoundTrip(t *testing.T) {
	start := time.Now()
	var merged Series
	for _, latency := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		recorder := NewRecorder(Schedule{Start: start.Add(-time.Second), WarmUp: time.Second, Duration: time.Second})
		probe := recorder.NewProbe("test")
		probe.Record(start.Add(-time.Second), start.Add(-time.Millisecond), Outcome{})
		for range 200 {
			probe.Record(start, start.Add(latency), Outcome{})
		}
		probe.Record(start, start, Outcome{Err: errors.New("refused")})
		encoded, err := json.Marshal(recorder.Finish()["test"])
		if err != nil {
			t.Fatal(err)
		}
		var decoded Series
		if err := json.Unmarshal(encoded, &decoded); err != nil || !decoded.Max.IsMiss() {
			t.Fatalf("decoded Max = %v with error %v, expected a miss", decoded.Max, err)
		}
		merged.Merge(&decoded)
	}
	if merged.Acknowledged != 402 || merged.PerSecond != 400 || merged.Misses != 2 || merged.P99 < 100 || merged.P99 > 101 || !merged.P999.IsMiss() {
		t.Errorf("merged summary is %+v with %d acknowledged", merged.Summary, merged.Acknowledged)
	}
}
