package watch

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func listNumberedKeys(prefix string, keyCount int) (keys []string) {
	for index := range keyCount {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

// waitForFailure returns the failure that ends the watch of client, or nil if none does within 3 s.
func (h *harness) waitForFailure(client uint32) *wire.Failure {
	for range 300 {
		h.tick()
		if index := slices.IndexFunc(h.frames, func(f *wire.WatchFrame) bool { return f.Id == uint64(client) && f.Failure != nil }); index >= 0 {
			return h.frames[index].Failure
		}
	}
	return nil
}

func TestLimitsOfALiveQueryRevealNoForbiddenObject(t *testing.T) {
	const administrator, restrictedClient = 1, 2
	for name, test := range map[string]struct{ memoryBytes, keyCount, valueBytes int }{
		"result bytes": {1 << 30, 17, 1 << 20},
		"copy bytes":   {1 << 20, 9, 128 << 10},
		"member count": {1 << 30, wire.MaxWatchTargets + 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(test.memoryBytes)
			h.CanRead = func(client uint32, key string) bool { return client == administrator || key == "{a}" }
			for _, client := range []uint32{administrator, restrictedClient} {
				h.startWatch(client, &wire.WatchRequest{Query: &wire.LiveQuery{Roots: []string{"{a}"}, Depth: 1}})
			}
			h.expectFrames(t, "1:{a}= 1:consistent 2:{a}= 2:consistent")
			var content strings.Builder
			for _, key := range listNumberedKeys("{secret}", test.keyCount) {
				content.WriteString(encodeChildReference(key))
			}
			h.pageValue = string(wire.Encode(&wire.Content{Value: make([]byte, test.valueBytes)}))
			h.publishVersion("{a}", content.String(), 2)
			for client, expected := range map[uint32]wire.Code{administrator: wire.Code_CODE_TOO_LARGE, restrictedClient: wire.Code_CODE_PERMISSION_DENIED} {
				if failure := h.waitForFailure(client); failure.GetCode() != expected {
					t.Errorf("client %d got %v, expected %v", client, failure, expected)
				}
			}
		})
	}
}

func TestHiddenObjectsTakeNoMemoryOfALiveQuery(t *testing.T) {
	const limitBytes = 1 << 20
	h := newHarness(limitBytes)
	isHidden := func(item *wire.Item) bool { return item.Absent || len(item.Content) > len("visible") }
	h.GetMemberFilter = func(uint32) *MemberFilter { return &MemberFilter{Name: "short", IsHidden: isHidden} }
	h.pageValue = strings.Repeat("x", limitBytes/8)
	h.startLiveQuery(1, listNumberedKeys("{a}", 9)...)
	h.expectFrames(t, "1:consistent")
	h.publishVersion("{a}3", "visible", 2)
	h.expectFrames(t, "1:{a}3=visible 1:consistent")
	h.publishVersion("{a}3", h.pageValue, 3)
	h.expectFrames(t, "1:consistent")
}

// The administrator's watch keeps the shared query open while its forbidden member leaves.
func TestFormerMemberDoesNotCountTowardsTheMemoryLimit(t *testing.T) {
	const administrator, restrictedClient, limitBytes = 1, 2, 1 << 20
	for _, secretBytes := range []int{8, limitBytes * 3 / 4} {
		h := newHarness(limitBytes)
		h.CanRead = func(client uint32, key string) bool { return client == administrator || key != "{secret}" }
		startWatch := func(client uint32) {
			h.startWatch(client, &wire.WatchRequest{Query: &wire.LiveQuery{Roots: []string{"{a}"}, Depth: 1}})
		}
		version := uint64(1)
		expectChild := func(key string, valueBytes int, clients ...uint32) {
			t.Helper()
			version++
			h.frames, h.pageValue = nil, string(wire.Encode(&wire.Content{Value: make([]byte, valueBytes)}))
			h.publishVersion("{a}", encodeChildReference(key), version)
			for range 30 {
				h.tick()
			}
			contentBytes := map[uint32]int{}
			for _, frame := range h.frames {
				if frame.Failure != nil {
					t.Fatalf("with a former member of %d bytes, client %d got %v", secretBytes, frame.Id, frame.Failure)
				}
				h.HandleRequest(uint32(frame.Id), &wire.WatchRequest{Id: frame.Id, Position: frame.Position}) // large frames fill the window
				if index := slices.IndexFunc(frame.Items, func(item *wire.Item) bool { return item.Key == key }); index >= 0 {
					contentBytes[uint32(frame.Id)] = len(frame.Items[index].Content)
				}
			}
			for _, client := range clients {
				if contentBytes[client] != len(h.pageValue) {
					t.Fatalf("at version %d, client %d got %d bytes of %s, expected %d", version, client, contentBytes[client], key, len(h.pageValue))
				}
			}
		}
		startWatch(administrator)
		h.expectFrames(t, "1:{a}= 1:consistent")
		expectChild("{secret}", secretBytes, administrator)
		expectChild("{small}", 8, administrator)
		startWatch(restrictedClient)
		expectChild("{large}", limitBytes/2, administrator, restrictedClient)
		h.CloseClient(restrictedClient)
		expectChild("{secret}", secretBytes, administrator) // a released copy is loaded again
		h.CloseClient(administrator)
		if h.expectFrames(t, ""); h.CountQueryBytes() != 0 {
			t.Fatalf("%d bytes remain after the last watch", h.CountQueryBytes())
		}
	}
}
