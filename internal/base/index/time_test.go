package index

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var looseTime, strictTime = &field{kind: timeField}, &field{kind: timeField, isStrict: true}

func TestTimesOfOtherProgramsEqualTheirRFC3339Form(t *testing.T) {
	for text, expectedText := range map[string]string{
		"2027-01-08 10:00:00+00":                  "2027-01-08T10:00:00Z", // PostgreSQL
		"2027-01-08 15:30:00.25+05:30":            "2027-01-08T10:00:00.25Z",
		"1900-01-08 10:19:32+00:19:32":            "1900-01-08T10:00:00Z",
		"1900-01-08 09:40:28-00:19:32":            "1900-01-08T10:00:00Z",
		"2027-01-08 02:00:00.000001-08:00":        "2027-01-08T10:00:00.000001Z", // Python
		"2027-01-08T10:00Z":                       "2027-01-08T10:00:00Z",        // Java
		"2027-01-08T11:00+01:00[Europe/Paris]":    "2027-01-08T10:00:00Z",
		"2027-01-08T10:00:00.000+0000":            "2027-01-08T10:00:00Z",
		"2027-01-08 11:00:00.123456789 +0100 CET": "2027-01-08T10:00:00.123456789Z", // Go
		"2027-01-08 07:00:00 -0300 -03":           "2027-01-08T10:00:00Z",
		"2027-01-08 15:45:00 +0545 +0545":         "2027-01-08T10:00:00Z",
		"2027-01-08 10:00:00 +0000 UTC m=+0.0012": "2027-01-08T10:00:00Z",
		"2027-01-08 10:00:00 UTC":                 "2027-01-08T10:00:00Z", // Ruby
		"2016-12-31 23:59:60+00":                  "2016-12-31T23:59:60Z",
	} {
		expected, _ := looseTime.encodeTime(expectedText)
		if encoded, err := strictTime.encodeTime(text); err != nil || encoded != expected {
			t.Errorf("%s is encoded as %q with the error %v, expected %q", text, encoded, err, expected)
		}
		if _, err := looseTime.encodeTime(text); err == nil {
			t.Errorf("%s is a time in encoding version 0, whose stored entries have null for it", text)
		}
	}
}

func TestStrictIndexRefusesValuesThatNullWouldMisrepresent(t *testing.T) {
	for _, test := range []struct{ field, value, expected string }{ // expected is a value, or a part of the error
		{"a:time", `"2027-01-08 10:00:00"`, "has no zone"},
		{"a:time", `"2027-01-08T10:00"`, "has no zone"},
		{"a:utctime", `"2027-01-08 10:00:00.0"`, `"2027-01-08T10:00:00Z"`},
		{"a:utctime", `"2027-01-08 11:00+01"`, `"2027-01-08T10:00:00Z"`},
		{"a:time", `"2027-01-08 10:00:00 EST"`, "expected an RFC 3339 time"},
		{"a:time", `"2027-01-08 10:00:00 GMT +0100"`, "expected an RFC 3339 time"},
		{"a:time", `"08/01/2027"`, "expected an RFC 3339 time"},
		{"a:time", `"2027-02-30"`, "expected an RFC 3339 time"},
		{"a:time", `1799402400`, "expected an RFC 3339 time"},
		{"a:time", `{"$date":"2027-01-08T10:00:00Z"}`, "expected an RFC 3339 time"},
		{"a:time", `0`, "null"},
		{"a:time", `""`, "null"},
		{"a:time", `"0000-00-00 00:00:00"`, "null"},
		{"a:time", `"infinity"`, "null"},
		{"a", `[1]`, "null"},
		{"a", `1e500`, "expected a number with at most"},
		{"a", `"\ud83d"`, "lone surrogate"},
		{"a", `"\ud83d\ude9a\ufffd"`, "\"🚚\ufffd\""},
		{"a", "\"\xff\"", "invalid UTF-8"},
	} {
		catalog, x := compileCatalog(&wire.IndexDefinition{Fields: []string{test.field}, EncodingVersion: strictEncoding})
		body := wire.Body{Content: encodeContent("\ufeff" + `{"a":` + test.value + "}"), Exists: true}
		changes, err := catalog.DeriveChanges("key", wire.Body{}, body)
		if expected, literalErr := x.EncodeValues(test.expected); literalErr != nil {
			if !errors.Is(err, ErrUnfitValue) || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("%+v: the error is %v", test, err)
			}
			if changes, err := catalog.DeriveChanges("key", body, wire.Body{}); err != nil || len(changes.Removed) > 0 {
				t.Errorf("%+v: its deletion has the changes %q and the error %v, expected neither", test, changes, err)
			}
		} else if err != nil || !strings.HasSuffix(changes.Added[0], "/"+expected+"skey\x00") {
			t.Errorf("%+v: the entries are %q, with the error %v", test, changes.Added, err)
		} else if isDescribed := x.DescribeUnfitValue("key", body.Content) != ""; isDescribed != (test.expected == "null") {
			t.Errorf("%+v: isDescribed is %t", test, isDescribed)
		}
	}
}

func TestUnfitValueOutsideAPartialIndexIsAccepted(t *testing.T) {
	_, x := compileCatalog(&wire.IndexDefinition{
		Fields: []string{"a:time"}, Conditions: []string{"b:time < 2030-01-01", "status = open"}, EncodingVersion: strictEncoding,
	})
	for value, isRefused := range map[string]bool{
		`{"a":1,"b":1,"status":"done"}`: false, `{"b":1,"status":"open"}`: true, `{"a":1,"b":"2020-01-01","status":"open"}`: true,
	} {
		if entryKeys, err := x.ListEntryKeys("key", encodeContent(value)); len(entryKeys) > 0 || errors.Is(err, ErrUnfitValue) != isRefused {
			t.Errorf("%s has the entries %q and the error %v, expected isRefused=%t", value, entryKeys, err, isRefused)
		}
	}
}

func TestEveryFormOfRFC3339IsATime(t *testing.T) {
	previous := ""
	for _, equalTexts := range [][]string{
		{"2016-12-31T23:59:59.9Z", "2016-12-31t23:59:59.9z"},
		{"2016-12-31T23:59:60Z", "2016-12-31t15:59:60-08:00"},
		{"2016-12-31T23:59:60.5Z"},
		{"2017-01-01T00:00:00Z", "2017-01-01"},
	} {
		expected, _ := looseTime.encodeTime(equalTexts[0])
		for _, text := range equalTexts {
			if encoded, err := looseTime.encodeTime(text); err != nil || encoded != expected || encoded <= previous {
				t.Errorf("%s is encoded as %q, expected %q and more than %q", text, encoded, expected, previous)
			}
		}
		previous = expected
	}
	for _, text := range []string{"2016-12-31T12:00:60Z", "2016-12-31T23:59:61Z", "2016-12-31T23:59:60"} {
		if encoded, err := strictTime.encodeTime(text); err == nil {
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
