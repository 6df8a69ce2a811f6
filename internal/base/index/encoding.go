package index

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// The first bytes of encoded values. No encoded value is a prefix of another. They are part of the disk format.
const (
	encodedNull  = "a"
	encodedFalse = "b"
	encodedTrue  = "c"
	negativeTag  = 'd'
	encodedZero  = "e"
	positiveTag  = 'f'
	stringTag    = 's'
	timeTag      = 't'
)

// These limits keep an entry's key within keyspace.MaxEntryKeyBytes.
const (
	orderedStringBytes = 128
	orderedKeyBytes    = 2 * keyspace.MaxKeyBytes // any key, with each byte escaped
	maxDigitCount      = 128
	maxExponent        = 499
)

// maxEncodedStringBytes bounds an encoded value: its tag, ordered bytes, last rune, hash and terminator.
const maxEncodedStringBytes = 1 + orderedStringBytes + utf8.UTFMax + 32 + 1

// encodeScalar returns false if value is an array, an object or out of range.
func encodeScalar(value gjson.Result) (encoded string, ok bool) {
	switch value.Type {
	case gjson.Null:
		return encodedNull, true
	case gjson.False:
		return encodedFalse, true
	case gjson.True:
		return encodedTrue, true
	case gjson.Number:
		return encodeNumber(value.Raw)
	case gjson.String:
		return encodeString(value.Str, orderedStringBytes), utf8.ValidString(value.Str)
	default:
		return "", false
	}
}

// encodeString replaces what follows the first orderedBytes by a hash, which keeps equality but not order.
func encodeString(text string, orderedBytes int) string {
	encoded := append(make([]byte, 0, 64), stringTag)
	for i := range len(text) {
		if len(encoded) > orderedBytes && utf8.RuneStart(text[i]) {
			hash := sha256.Sum256([]byte(text[i:]))
			encoded = hex.AppendEncode(encoded, hash[:16])
			break
		}
		if text[i] <= 1 {
			encoded = append(encoded, 1, text[i]+1)
		} else {
			encoded = append(encoded, text[i])
		}
	}
	return string(append(encoded, 0))
}

// encodeNumber encodes a JSON number exactly, as the exponent and the digits of 0.digits × 10^exponent.
func encodeNumber(text string) (encoded string, ok bool) {
	text, isNegative := strings.CutPrefix(text, "-")
	exponentText := "0"
	if position := strings.IndexAny(text, "eE"); position >= 0 {
		text, exponentText = text[:position], text[position+1:]
	}
	whole, fraction, _ := strings.Cut(text, ".")
	digits := strings.TrimLeft(whole+fraction, "0")
	if digits == "" {
		return encodedZero, true
	}
	exponent, err := strconv.ParseInt(exponentText, 10, 32)
	exponent += int64(len(digits) - len(fraction))
	if digits = strings.TrimRight(digits, "0"); err != nil || len(digits) > maxDigitCount || max(exponent, -exponent) > maxExponent {
		return "", false
	}
	// The tag overwrites the leading 1 that pads the exponent to three digits.
	number := append(strconv.AppendInt(make([]byte, 0, 32), 1000+maxExponent+exponent, 10), digits...)
	if !isNegative {
		number[0] = positiveTag
		return string(append(number, '0'-1)), true
	}
	for i, digit := range number {
		number[i] = '9' - digit + '0'
	}
	number[0] = negativeTag
	return string(append(number, '9'+1)), true
}

// encodeTime accepts RFC 3339, and a date, which stands for its midnight in UTC.
func encodeTime(text string) (encoded string, ok bool) {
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
	switch {
	case err != nil:
		return "", false
	case isLeapSecond:
		return encodeUnixTime(parsed.Unix(), parsed.Nanosecond()+int(time.Second)), parsed.UTC().Format(time.TimeOnly) == "23:59:59"
	}
	return encodeInstant(parsed), true
}

func encodeInstant(instant time.Time) string {
	return encodeUnixTime(instant.Unix(), instant.Nanosecond())
}

func encodeUnixTime(seconds int64, nanoseconds int) string {
	const secondsOffset = 1 << 36 // makes the year 0 positive
	return fmt.Sprintf("%c%010x%08x", timeTag, seconds+secondsOffset, nanoseconds)
}
