package sim

import (
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// expectSeedFailure runs one seed of the mixed workload, whose error must contain message. A change of the schedule can hide the bug.
func expectSeedFailure(t *testing.T, seed uint64, message string) {
	t.Helper()
	err := Run(seed, nil).Err
	if err != nil && !strings.Contains(err.Error(), message) {
		t.Fatalf("seed %d: got %v, expected an error with %q", seed, err, message)
	}
	knownbug.ExpectFailure(t, err)
}

func TestUpdatesThatQueryUnderALockFinishAfterTheFaults(t *testing.T) {
	t.Parallel()
	expectSeedFailure(t, 1085592, "the last request of every client takes more than")
}

func TestNoChangeExpiresBelowTheMaximumSize(t *testing.T) {
	t.Parallel()
	expectSeedFailure(t, 1080601, "expired the changes through")
}
