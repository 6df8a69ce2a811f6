package sandbox

import (
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestPackageLevelCounterRepeatsNoID(t *testing.T) {
	f := newFixture(t)
	first, err := f.callFunction("next-id", "")
	requireNoError(t, err)
	var violation error
	if second, err := f.callFunction("next-id", ""); err == nil && second == first {
		violation = fmt.Errorf("two calls return the ID %s, expected distinct IDs or an error", first)
	}
	knownbug.ExpectFailure(t, violation)
}
