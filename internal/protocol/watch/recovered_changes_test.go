package watch

import "testing"

// A change with a LatestTime, such as the body of a moved object, has only a lower bound as its time.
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
