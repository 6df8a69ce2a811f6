package readset

import (
	"strconv"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// A quadratic AddItem needs over 10 s for this set, during which a leader would answer nobody.
func TestSetTakesManyCountersOfOneKeyInLinearTime(t *testing.T) {
	const timeLimit = 3 * time.Second
	set, startedAt := new(Set), time.Now()
	for index := range keyspace.MaxReadObjects {
		counter := Name{"key", strconv.Itoa(index)}
		if !set.AddItem(counter) || set.AddItem(counter) || set.HasBody("key") {
			t.Fatalf("counter %d was not added exactly once, or counts as the body", index)
		}
	}
	if !set.AddItem(Name{Key: "key"}) || set.AddItem(Name{Key: "key"}) || !set.HasBody("key") {
		t.Error("the body was not added exactly once")
	}
	if elapsed := time.Since(startedAt); elapsed > timeLimit {
		t.Errorf("adding %d counters took %v, expected at most %v", keyspace.MaxReadObjects, elapsed, timeLimit)
	}
}
