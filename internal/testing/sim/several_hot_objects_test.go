package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// Each update writes three of ten objects. In the control, it also writes one that is common to all, so they share batches.
func TestUpdatesOfSeveralHotObjectsAreNotRefused(t *testing.T) {
	t.Parallel()
	const writeCount, objectCount, rate, duration = 3, 10, 1000, 4 * time.Second
	knownbug.ExpectFailure(t, checkAfterControl(t, func(lacksCommonKey bool) error {
		c := startDepotClusterWith(t, 3*time.Millisecond, 5, 64)
		updates := c.startStream("updates", rate, duration, func() func(*txn.Tx) error {
			var keys []string
			if !lacksCommonKey {
				keys = append(keys, "common")
			}
			for _, index := range c.random.Perm(objectCount)[:writeCount] {
				keys = append(keys, fmt.Sprint("hot/", index))
			}
			return rewriteObjects(keys)
		})
		c.advance(duration + hotTimeout)
		return c.checkCommits(updates, hotTimeout)
	}))
}
