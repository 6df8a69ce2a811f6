package transport

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestPartOfAFrameIsReportedAsProgress(t *testing.T) {
	first, second := startPair(t, Options{})
	first.mesh.Load().Send(2, &wire.PeerBatch{Sequence: 1, Messages: make([]byte, 4*maxReadBytesPerEvent)})
	second.expectEvent(t, 1, 1)
	if count := second.progressCount.Load(); count == 0 {
		t.Error("no progress was reported for a frame that takes several reads")
	}
}
