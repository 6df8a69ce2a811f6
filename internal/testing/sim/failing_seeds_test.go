package sim

import (
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// expectSeedFailure is for a bug that only seed is known to show. A change of the protocol can alter its run, so a
// pass alone proves no fix.
func expectSeedFailure(t *testing.T, seed uint64, expectedMessage string) {
	t.Parallel()
	err := Run(seed, nil).Err
	if err != nil && !strings.Contains(err.Error(), expectedMessage) {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, err)
}

func TestRebalancingEndsAfterTheFaultsOfSeed93817(t *testing.T) {
	expectSeedFailure(t, 93817, "rebalancing takes more than")
}
