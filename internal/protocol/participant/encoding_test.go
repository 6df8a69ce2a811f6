package participant

import (
	"fmt"
	"testing"
)

func FuzzDecodeBody(f *testing.F) {
	f.Add(Body{Version: 7, Clock: []byte{1, 2}, Content: []byte("content")}.encode())
	f.Add(Body{Version: 7, Placement: []byte{3}, Content: []byte("content")}.encode())
	f.Add(Body{ForwardedTo: 3}.encode())
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		body, err := DecodeBody(data)
		if err != nil {
			return
		}
		if again := mustDecodeBody(body.appendTo(nil)); fmt.Sprint(body) != fmt.Sprint(again) {
			t.Fatalf("%v became %v", body, again)
		}
	})
}
