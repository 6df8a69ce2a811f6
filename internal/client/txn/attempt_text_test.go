package txn

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestAttemptTextStartsWithTheRetainingShard(t *testing.T) {
	attempt := newAttempt(3, &wire.Commit{
		AttemptTime: 1, AttemptNonce: 2, RetainingShard: new(uint32(2)), Parts: []*wire.Part{{Shard: 0}, {Shard: 2}, {Shard: 7}},
	})
	const expected = "1-0000000000000002.0000000000000003.AgAH" // the shards 2, 0 and 7
	if text := attempt.String(); text != expected {
		t.Errorf("the text is %q, expected %q", text, expected)
	}
	var parsed Attempt
	if err := parsed.UnmarshalText([]byte(expected)); err != nil || parsed != attempt {
		t.Errorf("parsed %#v with the error %v, expected %#v", parsed, err, attempt)
	}
}
