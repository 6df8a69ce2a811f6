package shard

import (
	"reflect"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

func FuzzDecodeBody(f *testing.F) {
	f.Add(Body{7, []byte{1, 2}, []byte("content")}.encode())
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		body, err := DecodeBody(data)
		if err != nil {
			return
		}
		if again := mustDecodeBody(body.appendTo(nil)); !reflect.DeepEqual(body, again) {
			t.Fatalf("%v became %v", body, again)
		}
	})
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(appendRecord(nil, record{id: wire.AttemptID{Time: 1, Nonce: 2}, run: 3, isCommitted: true, ownClock: []byte{4, 5}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, length, err := decodeRecord(data)
		if err != nil {
			return
		}
		if again, _ := mustDecodeRecord(appendRecord(nil, decoded)); length > len(data) || !reflect.DeepEqual(decoded, again) {
			t.Fatalf("%v of length %d became %v", decoded, length, again)
		}
	})
}
