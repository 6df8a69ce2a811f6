package conflictlog

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func newStaleResponse(key string) *wire.Response {
	return &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_STALE, StaleKeys: []string{key}}}
}

func TestLongestWaitComesFirstAndExpires(t *testing.T) {
	var log Log
	for second := range 15 {
		now := time.Duration(second) * time.Second
		for range 10 {
			log.RecordResponse(newStaleResponse("truck/1"), now)
		}
		log.RecordResponse(&wire.Response{Grant: &wire.LockGrant{Key: "depot/7", Members: []uint64{1, 2}, WaitUs: uint32(1000 * second)}}, now)
		log.RecordResponse(&wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_NOT_FOUND, Key: "absent"}}, now)
	}
	conflicts := log.ListConflicts(15 * time.Second)
	queued := &wire.KeyConflict{Key: "depot/7", Reason: "queued", PerSecond: 2, WaitCount: 15, WaitSumUs: 105_000, MaxWaitUs: 14_000}
	if len(conflicts) != 2 || !wire.Equal(conflicts[0], queued) || conflicts[1].Key != "truck/1" || conflicts[1].PerSecond != 10 {
		t.Errorf("got %v, expected %v and truck/1 at 10 per second", conflicts, queued)
	}
	if conflicts := log.ListConflicts(35 * time.Second); len(conflicts) != 0 {
		t.Errorf("got %v after two idle windows", conflicts)
	}
}

func TestFrequentKeyIsFoundAmongManyRareOnes(t *testing.T) {
	var log Log
	for index := range 100 * maxEntryCount {
		if log.RecordResponse(newStaleResponse(fmt.Sprint("truck/", index)), 0); index%100 == 99 {
			log.RecordResponse(newStaleResponse("depot/7"), 0)
		}
	}
	if conflicts := log.ListConflicts(0); len(log.current) > maxEntryCount || len(conflicts) != maxReportCount || conflicts[0].Key != "depot/7" {
		t.Errorf("got %d entries and the report %v", len(log.current), conflicts)
	}
}

func TestOnlySlowCallsAreListed(t *testing.T) {
	var log Log
	log.RecordCall("truck/1", 0, minSlowCallDuration-1)
	log.RecordCall("depot/7", time.Second, 2*time.Second)
	expected := &wire.KeyConflict{Key: "depot/7", Reason: ReasonSlowCall, PerSecond: 0.5, WaitCount: 1, WaitSumUs: 1e6, MaxWaitUs: 1e6}
	if conflicts := log.ListConflicts(2 * time.Second); len(conflicts) != 1 || !wire.Equal(conflicts[0], expected) {
		t.Errorf("got %v, expected %v", conflicts, expected)
	}
}
