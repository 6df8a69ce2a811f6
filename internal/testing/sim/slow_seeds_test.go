package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// expectSeedFailure runs seed, and fails t unless the run fails with expectedMessage. A change of the protocol changes a
// seed's schedule, so a pass does not prove a fix: run the seed's variants (getFirstVariant) too.
func expectSeedFailure(t *testing.T, seed uint64, expectedMessage string) {
	t.Helper()
	err := Run(seed, nil).Err
	if err != nil && !strings.Contains(err.Error(), expectedMessage) {
		t.Fatalf("seed %d: got %v, expected %q", seed, err, expectedMessage)
	}
	knownbug.ExpectFailure(t, err)
}

// Both seeds have over 20 shards, feed pages of 2 KiB and a feed cache of 8 KiB.
func TestFeedReadsWithSmallPagesEndWithinTheLivenessTimeout(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1344, 46781} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectSeedFailure(t, seed, "the end of the change feed takes more than 30s: reader 2 has not finished")
		})
	}
}

// Server 5 still receives, but its messages are dropped. It must report its isolation within pathSettlingTime.
func TestServerThatCannotSendReportsItsIsolationInTime(t *testing.T) {
	t.Parallel()
	expectSeedFailure(t, 61955, "no progress through server 5 with the faults [s6:reaches_one_peer s5:isolated]")
}
