package jsonedit

import (
	"strings"
	"testing"
)

func BenchmarkEditWithAnUnknownMember(b *testing.B) {
	type truck struct {
		Weight  int64 `json:"weight"`
		Updated int64 `json:"updated"`
	}
	text := []byte(`{"weight":1073741824,"updated":1799524800000000,"notes":"` + strings.Repeat("n", 140) + `"}`)
	b.ReportAllocs()
	for b.Loop() {
		document, err := Decode[truck](text)
		if err != nil {
			b.Fatal(err)
		}
		document.Value.Weight++
		if _, err := document.Encode(); err != nil {
			b.Fatal(err)
		}
	}
}
