package readset

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// readProcessorTime returns the CPU time of this process, which other processes do not raise.
func readProcessorTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A quadratic AddItem needs over 10 s for this set, during which a leader would answer nobody.
func TestSetTakesManyCountersOfOneKeyInLinearTime(t *testing.T) {
	const timeLimit = 3 * time.Second
	set, startedAt := new(Set), readProcessorTime(t)
	for index := range keyspace.MaxReadObjects {
		counter := Name{"key", strconv.Itoa(index)}
		if !set.AddItem(counter) || set.AddItem(counter) || set.HasBody("key") {
			t.Fatalf("counter %d was not added exactly once, or counts as the body", index)
		}
	}
	if !set.AddItem(Name{Key: "key"}) || set.AddItem(Name{Key: "key"}) || !set.HasBody("key") {
		t.Error("the body was not added exactly once")
	}
	if elapsed := readProcessorTime(t) - startedAt; elapsed > timeLimit {
		t.Errorf("adding %d counters took %v of CPU time, expected at most %v", keyspace.MaxReadObjects, elapsed, timeLimit)
	}
}
