package sim

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// expectSeedFailure fails t unless seed, or one of variantCount variants of it, fails as isExpected accepts. A change of the
// protocol changes a seed's schedule, and then only makes the test slower. Its log has the seed to try first from then on.
func expectSeedFailure(t *testing.T, seed, variantCount uint64, isExpected func(message string) bool) {
	t.Helper()
	err := Run(seed, nil).Err
	for index := uint64(0); err == nil && index < variantCount; index++ {
		seed = getFirstVariant(seed) + index
		err = Run(seed, nil).Err
	}
	if t.Logf("seed %d", seed); err != nil && !isExpected(err.Error()) {
		t.Fatalf("seed %d has another failure than expected: %v", seed, err)
	}
	knownbug.ExpectFailure(t, err)
}

// The seed has over 20 shards, feed pages of 2 KiB and a feed cache of 8 KiB.
func TestFeedReadsWithSmallPagesEndWithinTheLivenessTimeout(t *testing.T) {
	t.Parallel()
	expectSeedFailure(t, 200922865074176, 200, func(message string) bool {
		return strings.Contains(message, "the end of the change feed takes more than 30s")
	})
}

// A server still receives, but its messages are dropped. It must report its isolation within pathSettlingTime.
func TestServerThatCannotSendReportsItsIsolationInTime(t *testing.T) {
	t.Parallel()
	expectSeedFailure(t, 266094698823697, 2000, func(message string) bool {
		match := regexp.MustCompile(`no progress through server (\d+) with the faults \[([^]]*)`).FindStringSubmatch(message)
		return match != nil && slices.Contains(strings.Fields(match[2]), "s"+match[1]+":isolated")
	})
}
