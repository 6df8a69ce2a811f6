package controller

import (
	"errors"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestDelayedDrainUndoesNoUndrain(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		_, controller := startCluster(t, 6)
		names, firstCount := []string{"s6"}, new(uint64)
		requireResult(t, controller, &wire.AdminRequest{Undrain: names, ExpectedChangeCount: firstCount}, "")
		layout, err := controller.HandleRequest(t.Context(), &wire.AdminRequest{Drain: names, ExpectedChangeCount: firstCount})
		if !errors.Is(err, ErrOutdated) || layout.FindServerByName("s6").Draining {
			t.Fatalf("the delayed drain returned %v and %v, expected ErrOutdated and no drain", layout.FindServerByName("s6"), err)
		}
		// The second copy stands for a repetition after a lost response.
		request := &wire.AdminRequest{Drain: names, ExpectedChangeCount: &layout.OperatorChangeCount}
		for range 2 {
			if layout, err := controller.HandleRequest(t.Context(), request); err != nil || !layout.FindServerByName("s6").Draining {
				t.Fatalf("a drain with the current count returned %v and %v", layout.FindServerByName("s6"), err)
			}
		}
	})
}
