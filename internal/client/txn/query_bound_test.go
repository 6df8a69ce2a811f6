package txn

import (
	"encoding/json"
	"testing"
	"time"
)

func TestNilPointerIsNoBound(t *testing.T) {
	for _, test := range []struct {
		bound    any
		expected string
	}{{nil, ""}, {(*time.Time)(nil), ""}, {new(5), "5"}, {"null", `"null"`}, {json.RawMessage("null"), "null"}} {
		encoded, err := EncodeQuery(Query{Start: test.bound, End: test.bound})
		if err != nil || encoded.Start != test.expected || encoded.End != test.expected {
			t.Errorf("the bound %#v is encoded as %v with the error %v, expected %q", test.bound, encoded, err, test.expected)
		}
	}
}
