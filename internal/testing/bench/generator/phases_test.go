package generator

import (
	"encoding/json"
	"errors"
	"testing"
	"time"
)

func TestPhasesOfPercentileRangesAfterMerge(t *testing.T) {
	const commitIndex, lockIndex, queueIndex = 5, 4, 2
	var fast, slow, merged Series
	for range 98 {
		fast.Phases.record(3*time.Millisecond, Outcome{Phases: Phases{commitIndex: 2 * time.Millisecond}})
	}
	slow.Phases.record(time.Second, Outcome{Phases: Phases{lockIndex: time.Second}})
	slow.Phases.record(time.Millisecond, Outcome{Err: errors.New("refused"), Phases: Phases{queueIndex: time.Millisecond}})
	for _, series := range []Series{fast, slow} {
		encoded, err := json.Marshal(series.Phases)
		var decoded Series
		if err = errors.Join(err, json.Unmarshal(encoded, &decoded.Phases)); err != nil {
			t.Fatal(err)
		}
		merged.Merge(&decoded)
	}
	for _, test := range []struct {
		low, high float64
		expected  Phases
	}{
		{40, 60, Phases{0: time.Millisecond, commitIndex: 2 * time.Millisecond}},
		{98, 99, Phases{lockIndex: time.Second}},
		{99, 100, Phases{queueIndex: time.Millisecond}},
		{98, 100, Phases{lockIndex: time.Second / 2, queueIndex: time.Millisecond / 2}},
	} {
		if actual := merged.Phases.ComputeMean(test.low, test.high); actual != test.expected {
			t.Errorf("ComputeMean(%v, %v) = %v, expected %v", test.low, test.high, actual, test.expected)
		}
	}
}
