package index

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	errNoTime = errors.New("expected an RFC 3339 time or a date, such as 2030-01-08T14:00:00Z, 2030-01-08 14:00+01 or 2030-01-08")
	errNoZone = errors.New("the time has no zone; add one, such as Z or +01:00, or declare the field as PATH:utctime if such times are in UTC")
)

// extendedTimePattern matches what PostgreSQL, Python, Java, Ruby and Go print. A zone's name, such as CET or -03, and Go's
// monotonic reading may follow the offset, and add nothing to it.
var extendedTimePattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[Tt ](\d\d:\d\d)(:\d\d(?:[.,]\d+)?)?` +
	`( ?(?:[Zz]|UTC|GMT|([-+])(\d\d)(?::?([0-5]\d)(?::?([0-5]\d))?)?(?: [-+]\d{2,4})?)(?:\[[^\]]+\]| [A-Z]{3,5})?(?: m=[-+][\d.]+)?)?$`)

// encodeTime accepts RFC 3339, and a date, which stands for its midnight in UTC. A strict field also accepts
// extendedTimePattern.
func (f *field) encodeTime(text string) (string, error) {
	seconds, nanoseconds, ok := parseRFC3339(text)
	if !ok && f.isStrict {
		return f.encodeExtendedTime(text)
	} else if !ok {
		return "", errors.New("expected an RFC 3339 time or a date")
	}
	return encodeUnixTime(seconds, nanoseconds), nil
}

func (f *field) encodeExtendedTime(text string) (string, error) {
	match := extendedTimePattern.FindStringSubmatch(text)
	if match == nil {
		return "", errNoTime
	}
	date, minute, second, zone, sign := match[1], match[2], cmp.Or(match[3], ":00"), match[4], cmp.Or(match[5], "+")
	seconds, nanoseconds, ok := parseRFC3339(date + "T" + minute + second + sign + cmp.Or(match[6], "00") + ":" + cmp.Or(match[7], "00"))
	if !ok {
		return "", errNoTime
	} else if zone == "" && !f.assumesUTC {
		return "", errNoZone
	}
	offsetSeconds, _ := strconv.ParseInt(sign+cmp.Or(match[8], "0"), 10, 64) // the pattern admits only digits
	return encodeUnixTime(seconds-offsetSeconds, nanoseconds), nil
}

// parseRFC3339 returns a Unix time. In a leap second, nanoseconds is a second or more.
func parseRFC3339(text string) (seconds int64, nanoseconds int, ok bool) {
	layout := time.RFC3339
	if len(text) == len(time.DateOnly) {
		layout = time.DateOnly
	}
	// time.Parse refuses a lower-case T or Z, and a leap second.
	const secondsStart, secondsEnd = len("2006-01-02T15:04"), len("2006-01-02T15:04:05")
	isLeapSecond := len(text) > secondsEnd && text[secondsStart:secondsEnd] == ":60"
	if isLeapSecond {
		text = text[:secondsStart] + ":59" + text[secondsEnd:]
	}
	parsed, err := time.Parse(layout, strings.ToUpper(text))
	if isLeapSecond {
		return parsed.Unix(), parsed.Nanosecond() + int(time.Second), err == nil && parsed.UTC().Format(time.TimeOnly) == "23:59:59"
	}
	return parsed.Unix(), parsed.Nanosecond(), err == nil
}

func encodeInstant(instant time.Time) string {
	return encodeUnixTime(instant.Unix(), instant.Nanosecond())
}

const encodedTimeBytes = 1 + 10 + 8

func encodeUnixTime(seconds int64, nanoseconds int) string {
	const secondsOffset = 1 << 36 // makes the year 0 positive
	return fmt.Sprintf("%c%010x%08x", timeTag, seconds+secondsOffset, nanoseconds)
}
