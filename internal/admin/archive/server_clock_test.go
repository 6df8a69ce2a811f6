package archive

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestServerClockThatIsBehindAddsNoCommitsInALongInterruption(t *testing.T) {
	const clockLag, asOfSecond = 20 * time.Second, 30
	h := newHistory(t)
	for _, transaction := range h.transactions {
		transaction.WallTimeUs -= clockLag.Microseconds()
	}
	h.putFull(0)
	h.putRanges(0, 10, 55, 56, 57)
	state, err := h.readState(getTime(asOfSecond), DefaultMemoryBytes)
	var violation error
	if err == nil && !maps.EqualFunc(state, h.states[asOfSecond], (*wire.SnapshotObject).EqualVT) {
		violation = fmt.Errorf("with a server clock that is %v behind, the state is not that of second %d, and there is no error", clockLag, asOfSecond)
	} else if err != nil && !strings.Contains(err.Error(), "is ambiguous") {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, violation)
}
