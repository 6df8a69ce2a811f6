package txn

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A client of release 141b739 refuses a text whose shards do not ascend, and the first shard must be the retaining one.
func TestAttemptTextAscendsFromTheRetainingShard(t *testing.T) {
	attempt := newAttempt(3, &wire.Commit{
		AttemptTime: 1, AttemptNonce: 2, RetainingShard: new(uint32(2)), Parts: []*wire.Part{{Shard: 0}, {Shard: 2}, {Shard: 7}},
	})
	const expected = "1-0000000000000002.0000000000000003.Agc" // the shards 2 and 7
	if text := attempt.String(); text != expected {
		t.Errorf("the text is %q, expected %q", text, expected)
	}
	var parsed Attempt
	if err := parsed.UnmarshalText([]byte(expected)); err != nil || parsed != TrimAttempt(attempt) {
		t.Errorf("parsed %#v with the error %v, expected %#v", parsed, err, TrimAttempt(attempt))
	}
}
