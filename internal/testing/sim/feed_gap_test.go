package sim

import (
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// Only this seed is known to show the bug. A change of the protocol can alter its run, so a pass alone proves no fix.
func TestChangeSurvivesOneDamagedCopyAmongRestarts(t *testing.T) {
	err := Run(29444, nil).Err
	if err != nil && !strings.Contains(err.Error(), txn.ErrCursorExpired.Error()) {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, err)
}
