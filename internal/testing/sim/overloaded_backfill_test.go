package sim

import (
	"fmt"
	"testing"
)

// These seeds build an index over moved objects on servers that admit 8 requests, fewer than index.CursorCount. The
// builder's own requests then cause refusals in every round, which must not discard the round's progress.
func TestBackfillOfMovedObjectsCompletesDespiteOverloadRefusals(t *testing.T) {
	for _, seed := range []uint64{63213, 65847, 92689} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := Run(seed, nil).Err; err != nil {
				t.Error(err)
			}
		})
	}
}
