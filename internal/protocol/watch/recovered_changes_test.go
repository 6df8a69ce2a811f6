package watch

import "testing"

// At cluster version 1, a new leader publishes a commit of an inherited vote with the lower bound 0.
func TestRecoveredChangeIsNotOverwrittenByItsPredecessor(t *testing.T) {
	h := startWatches(t)
	predecessorTime := h.getTime() + 10
	h.locks = map[string]uint64{"b": predecessorTime - 5}
	h.publish("a", "old", predecessorTime, 0)
	h.publish("a", "new", 0, predecessorTime+10)
	h.expectFrames(t, "1:a=new")
	h.locks = nil
	h.expectFrames(t, "1:consistent")
}
