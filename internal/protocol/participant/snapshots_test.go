package participant

import (
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

func TestRepeatedSnapshotPagesAreThrottled(t *testing.T) {
	const pageBytes = 1 << 20
	page := &wire.SnapshotResponse{Keys: []string{strings.Repeat("k", pageBytes)}}
	s := &snapshot{id: 1}
	p := &pin{id: 1, snapshot: s, bodies: pageReader{lastPage: page, pageCount: 1}}
	p.changes.changes = []*wire.ShardChange{{Index: 1, Part: make([]byte, pageBytes)}}
	s.pins = []*pin{p}
	h := &Host{process: new(nodestate.State)}
	h.snapshots = []*snapshot{s}
	for _, step := range []wire.SnapshotStep{wire.SnapshotStep_SNAPSHOT_STEP_READ_BODIES, wire.SnapshotStep_SNAPSHOT_STEP_READ_CHANGES} {
		h.process.Now += time.Second
		pageCount := 0
		for range 2000 {
			h.handleSnapshotRequest(&wire.SnapshotRequest{Snapshot: 1, Pin: 1, Step: step}, func(_ *wire.SnapshotResponse, failure *wire.Failure) {
				if failure == nil {
					pageCount++
				} else if failure.Code != wire.Code_CODE_RETRY {
					t.Fatal(failure)
				}
			})
		}
		if pageCount != maxImmediateBytes/pageBytes {
			t.Errorf("%s returned %d pages at once, expected %d", step, pageCount, maxImmediateBytes/pageBytes)
		}
	}
}

func TestLargestSnapshotEndsAtTheMemoryLimit(t *testing.T) {
	h := &Host{process: new(nodestate.State), Config: Config{SnapshotBytes: 1 << 20, RunAsync: func(func() error, func()) {}}}
	shard := &Shard{host: h}
	var pins []*pin
	for range 2 {
		s := &snapshot{start: "a", pinCount: 1}
		s.pins = []*pin{{snapshot: s, shard: shard}}
		h.snapshots, pins = append(h.snapshots, s), append(pins, s.pins[0])
	}
	pins[0].addRecordedBytes(h.SnapshotBytes)
	pins[1].addRecordedBytes(1)
	if len(h.snapshots) != 1 || h.snapshots[0] != pins[1].snapshot || h.exportUsage.recordedBytes != 1 {
		t.Errorf("%d snapshots with %d bytes remain, expected the second with 1", len(h.snapshots), h.exportUsage.recordedBytes)
	}
}
