package view

import (
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The front end sends the search to every shard of a round.
func TestSearchIsSmallDespiteOversizedLabels(t *testing.T) {
	const maxBytes = 32 << 10
	for _, labels := range [][]string{slices.Repeat([]string{"label"}, 100_000), {strings.Repeat("l", 1<<20)}} {
		_, search := NewTraversal(&wire.TraverseRequest{Keys: []string{"a"}, Labels: labels, Depth: 1}, 1<<20).PlanRound()
		if len(search.Labels) == 0 || search.SizeVT() > maxBytes {
			t.Errorf("the search has %d labels and %d bytes, expected some labels and at most %d bytes",
				len(search.Labels), search.SizeVT(), maxBytes)
		}
	}
}
