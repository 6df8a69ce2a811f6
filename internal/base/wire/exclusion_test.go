package wire

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestOmissionsAreBoundedAndCoverEveryPrefix(t *testing.T) {
	const count = 3 * maxOmissionCount
	var omissions, added []*Omission
	for index := range count {
		for _, prefix := range []string{"gps/", fmt.Sprintf("%d/", index)} {
			next := &Omission{Prefix: prefix, WallTimeUs: int64(count - index), CommitTime: uint64(index + 1)}
			omissions, added = MergeOmissions(omissions, next), append(added, next)
		}
	}
	if len(omissions) > maxOmissionCount {
		t.Errorf("the result has %d omissions, expected at most %d", len(omissions), maxOmissionCount)
	}
	for _, expected := range added {
		if !slices.ContainsFunc(omissions, func(actual *Omission) bool {
			return strings.HasPrefix(expected.Prefix, actual.Prefix) && actual.WallTimeUs >= expected.WallTimeUs && actual.CommitTime >= expected.CommitTime
		}) {
			t.Errorf("no omission covers %v", expected)
		}
	}
}
