package index

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// The values of wire.IndexDefinition.EncodingVersion. Version 0, of the indexes from before cluster version 3, reads only
// RFC 3339 times and takes every value that does not fit as null.
const (
	// strictEncoding adds quoted names and further forms of times, and refuses the values that null would misrepresent.
	strictEncoding = 1
	// foldedCherokeeEncoding differs only in the :nocase values that have Cherokee letters.
	foldedCherokeeEncoding = 2
	lastEncoding           = foldedCherokeeEncoding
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

var (
	errNoScalar       = errors.New("expected a string, a number, a boolean or null")
	errNumberRange    = fmt.Errorf("expected a number with at most %d significant digits and an exponent within ±%d", maxDigitCount, maxExponent)
	errInvalidUnicode = errors.New("the string has invalid UTF-8 or a lone surrogate")
)

// encodeScalar fails if value is an array or an object, or has no exact encoding.
func encodeScalar(value gjson.Result) (string, error) {
	switch value.Type {
	case gjson.Null:
		return encodedNull, nil
	case gjson.False:
		return encodedFalse, nil
	case gjson.True:
		return encodedTrue, nil
	case gjson.Number:
		if encoded, ok := encodeNumber(value.Raw); ok {
			return encoded, nil
		}
		return "", errNumberRange
	case gjson.String:
		if !utf8.ValidString(value.Str) {
			return "", errInvalidUnicode
		}
		return encodeString(value.Str, orderedStringBytes), nil
	default:
		return "", errNoScalar
	}
}

// isFullyOrdered reports whether encodeString replaces no part of text by a hash.
func isFullyOrdered(text string, orderedBytes int) bool {
	return encodeString(text, orderedBytes) == encodeString(text, math.MaxInt)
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

// decodeNumber is the inverse of encodeNumber, and writes no exponent. isNumber is false for any other value.
func decodeNumber(encoded string) (text string, isNumber bool) {
	const digitsStart = len("f499")
	if len(encoded) < digitsStart+2 || encoded[0] != positiveTag && encoded[0] != negativeTag {
		return "0", encoded == encodedZero
	}
	sign, number := "", encoded[:len(encoded)-1]
	if encoded[0] == negativeTag {
		sign, number = "-", strings.Map(func(digit rune) rune { return max('9'-digit, 0) + '0' }, number)
	}
	exponent, err := strconv.Atoi(number[1:digitsStart])
	switch digits, wholeCount := number[digitsStart:], exponent-maxExponent; {
	case wholeCount <= 0:
		text = sign + "0." + strings.Repeat("0", -wholeCount) + digits
	case wholeCount < len(digits):
		text = sign + digits[:wholeCount] + "." + digits[wholeCount:]
	default:
		text = sign + digits + strings.Repeat("0", wholeCount-len(digits))
	}
	return text, err == nil
}

// measureValue returns the length of the first encoded value of sortKey, or 0 if that is incomplete.
func measureValue(sortKey string) int {
	if sortKey == "" {
		return 0
	}
	switch sortKey[0] {
	case stringTag:
		return strings.IndexByte(sortKey, 0) + 1
	case positiveTag:
		return strings.IndexByte(sortKey, '0'-1) + 1
	case negativeTag:
		return strings.IndexByte(sortKey, '9'+1) + 1
	case timeTag:
		if encodedTimeBytes <= len(sortKey) {
			return encodedTimeBytes
		}
	case encodedNull[0], encodedFalse[0], encodedTrue[0], encodedZero[0]:
		return 1
	}
	return 0
}
