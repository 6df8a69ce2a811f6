// Package jsontext finds what decoding a JSON text would silently change.
package jsontext

import (
	"regexp"
	"strconv"
	"strings"
)

// escapePattern matches a surrogate pair, a lone surrogate (the only match of 6 bytes), or another escape's start.
var escapePattern = regexp.MustCompile(`(?i)\\(ud[89ab]..\\ud[c-f]..|ud[89a-f]..|.)`)

// FindLoneSurrogate returns the first escape in encoded that decoding would replace with U+FFFD, or "".
func FindLoneSurrogate(encoded string) string {
	if strings.Contains(encoded, `\`) && (strings.Contains(encoded, `\ud`) || strings.Contains(encoded, `\uD`)) {
		for _, escape := range escapePattern.FindAllString(encoded, -1) {
			if len(escape) == len(`\ud800`) {
				return escape
			}
		}
	}
	return ""
}

// FindRoundedDecimal returns the first number with a fraction or an exponent that is not the shortest form of its
// float64, apart from zeros and notation, or "". encoded must be valid JSON.
func FindRoundedDecimal(encoded []byte) string {
	for index := 0; index < len(encoded); index++ {
		switch character := encoded[index]; {
		case character == '"':
			for index++; encoded[index] != '"'; index++ {
				if encoded[index] == '\\' {
					index++
				}
			}
		case '0' <= character && character <= '9':
			start := index
			for index < len(encoded) && strings.IndexByte("0123456789.eE+-", encoded[index]) >= 0 {
				index++
			}
			if number := string(encoded[start:index]); strings.ContainsAny(number, ".eE") && isRounded(number) {
				return number
			}
		}
	}
	return ""
}

func isRounded(number string) bool {
	value, err := strconv.ParseFloat(number, 64)
	return err != nil || getSignificantDigits(number) != getSignificantDigits(strconv.FormatFloat(value, 'e', -1, 64))
}

func getSignificantDigits(number string) string {
	mantissa, _, _ := strings.Cut(strings.ToLower(number), "e")
	return strings.Trim(strings.Replace(mantissa, ".", "", 1), "0")
}
