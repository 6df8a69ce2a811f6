package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestEveryFormOfRFC3339IsATime(t *testing.T) {
	previous := ""
	for _, equalTexts := range [][]string{
		{"2016-12-31T23:59:59.9Z", "2016-12-31t23:59:59.9z"},
		{"2016-12-31T23:59:60Z", "2016-12-31t15:59:60-08:00"},
		{"2016-12-31T23:59:60.5Z"},
		{"2017-01-01T00:00:00Z", "2017-01-01"},
	} {
		expected, _ := encodeTime(equalTexts[0])
		for _, text := range equalTexts {
			if encoded, ok := encodeTime(text); !ok || encoded != expected || encoded <= previous {
				t.Errorf("%s is encoded as %q, expected %q and more than %q", text, encoded, expected, previous)
			}
		}
		previous = expected
	}
	for _, text := range []string{"2016-12-31T12:00:60Z", "2016-12-31T23:59:61Z", "2016-12-31T23:59:60"} {
		if encoded, ok := encodeTime(text); ok {
			t.Errorf("%s is encoded as %q, expected no time", text, encoded)
		}
	}
}

func TestUnsetTimeNeverExpires(t *testing.T) {
	_, x := compileCatalog(&wire.IndexDefinition{Fields: []string{"end:time"}, ExpireAfterSeconds: new(uint32(60))})
	start, end := x.EncodeExpiredRange(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	for instant, isExpected := range map[time.Time]bool{
		{}: false,
		time.Time{}.In(time.FixedZone("", -17762)): false, // the text omits the zone's seconds
		time.Time{}.Add(24 * time.Hour):            false,
		time.Unix(0, 0):                            true,
	} {
		sortKey, err := x.EncodeValues(fmt.Sprintf("%q", instant.Format(time.RFC3339)))
		if isExpired := start <= sortKey && sortKey < end; err != nil || isExpired != isExpected {
			t.Errorf("%v has isExpired=%t and the error %v, expected %t", instant, isExpired, err, isExpected)
		}
	}
}
