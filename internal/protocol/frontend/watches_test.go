package frontend

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

// Package server defers reads from 8 MiB, and ends a connection at 32 MiB. One frame may have 16 MiB.
func TestReadsAloneDoNotCongestAClientsWatches(t *testing.T) {
	for queueBytes, isCongested := range map[int]bool{10 << 20: false, 16 << 20: true} {
		state := nodestate.NewState(1, 1, &wire.Layout{Shards: []*wire.ReplicaSet{{}}})
		links := link.NewTable(state, nil)
		h := New(state, links, route.NewTable(state, links), nil, func(uint32) int { return queueBytes }, Limits{})
		if h.OpenSession(1, Identity{}); h.Watches.IsCongested(1) != isCongested {
			t.Errorf("with %d queued bytes, expected IsCongested to be %t", queueBytes, isCongested)
		}
	}
}
