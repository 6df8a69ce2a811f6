package standby

import (
	"errors"
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph"
)

func TestSwitchExpiresAnOwnCursorInsteadOfSkippingChanges(t *testing.T) {
	north, south, _ := startPair(t)
	client := connectClient(t, north, south)
	cursor, err := client.GetLatestCursor(newStepContext(t))
	requireNoError(t, err)
	north.expectSuccess("put", "key", "unread")
	for _, sites := range [][2]site{{south, north}, {north, south}} {
		sites[0].expectSuccess("cluster", "promote")
		sites[1].waitUntilCurrent()
		waitUntil(t, func() error {
			page, err := client.ReadChanges(newStepContext(t), qgraph.ChangesOptions{After: cursor})
			if err == nil {
				t.Fatalf("got the page %+v, expected an error", page)
			} else if !errors.Is(err, qgraph.ErrCursorExpired) {
				return fmt.Errorf("expected an expired cursor: %w", err)
			}
			return nil
		})
	}
}
