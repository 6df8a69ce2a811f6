package txn

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func FuzzResponseBufferDecodesLikeGeneratedCode(f *testing.F) {
	item := &wire.Item{Key: "a", Version: 3, Content: []byte("content"), Hot: true}
	for _, response := range []*wire.Response{
		{Id: 1, Items: []*wire.Item{item, {Key: "b"}, item, item, item, {Absent: true}}},
		{Id: 1 << 40, Versions: []uint64{1, 300, 3, 4, 1 << 50}, Clock: []byte{1, 2}},
		{Id: 2, Failure: &wire.Failure{Code: wire.Code_CODE_STALE, Items: []*wire.Item{item}}},
		{Id: 3, Items: []*wire.Item{item}, Truncated: true},
	} {
		encoded := wire.Encode(response)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)-1])
	}
	var buffer ResponseBuffer // shared, so that a field of an earlier response would show
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected := new(wire.Response)
		expectedErr := wire.Decode(encoded, expected)
		actual, err := buffer.Decode(buffer.Copy(encoded))
		if (err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(actual, expected) {
			t.Fatalf("got %v and error %v, expected %v and error %v", actual, err, expected, expectedErr)
		}
	})
}
