package wire

import (
	"fmt"
	"testing"
	"time"
)

func TestEndedExclusionsAreBoundedAndCoverEveryFormerPrefix(t *testing.T) {
	const count = 3 * MaxFeedPrefixes
	var retention *ChangeRetention
	for index := range count + 1 {
		next := &ChangeRetention{ExcludedPrefixes: []string{"gps/", fmt.Sprintf("%d/", index)}}
		next.RecordEndedExclusions(retention, time.Unix(int64(index), 0))
		retention = next
	}
	if len(retention.EndedExclusions) != MaxFeedPrefixes {
		t.Errorf("the retention has %d ended exclusions, expected %d", len(retention.EndedExclusions), MaxFeedPrefixes)
	}
	for index := range count {
		key, expected := fmt.Sprintf("%d/key", index), time.Unix(int64(max(index, count-MaxFeedPrefixes)+1), 0).Add(exclusionEndDelay).UnixMicro()
		if actual := retention.FindExclusionEnd(key); actual != expected {
			t.Errorf("FindExclusionEnd(%q) returned %d, expected %d", key, actual, expected)
		}
	}
}
