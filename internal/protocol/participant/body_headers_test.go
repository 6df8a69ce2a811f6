package participant

import (
	"bytes"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

func TestRequestThatNeedsOnlyHeadersKeepsBoundedContent(t *testing.T) {
	stored := Body{Version: 7, Content: make([]byte, maxUnneededBytes/4), Placement: []byte("group")}
	var r request
	states, keptBytes := make([]objectState, 100), 0
	for index := range states {
		s, value := &states[index], stored.encode()
		s.setLoadedHeader(&r, value)
		if keptBytes += len(s.body.Content); !s.isBodyKnown {
			clear(value) // the header must not share it
		}
		if s.body.Version != stored.Version || !bytes.Equal(s.body.Placement, stored.Placement) || s.isBodyKnown != (s.body.Content != nil) {
			t.Fatalf("object %d has version %d, placement %q and isBodyKnown=%v", index, s.body.Version, s.body.Placement, s.isBodyKnown)
		}
		if s.setLoaded(storage.Bodies, stored.encode()); !s.isBodyKnown || len(s.body.Content) != len(stored.Content) {
			t.Fatalf("object %d has %d bytes after a load of its body, expected %d", index, len(s.body.Content), len(stored.Content))
		}
	}
	if keptBytes != maxUnneededBytes {
		t.Errorf("the request kept %d bytes, expected %d", keptBytes, maxUnneededBytes)
	}
}
