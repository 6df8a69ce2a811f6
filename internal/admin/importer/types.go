package importer

import (
	"encoding/json"
	"errors"
	"math/big"
	"regexp"
	"strconv"
	"strings"
)

// converter returns the canonical form of text for a type. It is JSON unless isString is set.
type converter func(text string) (converted string, isString bool, err error)

var converters = map[string]converter{
	"string": func(text string) (string, bool, error) { return text, true, nil },
	"integer": newJSONConverter(func(text string) (string, error) {
		value, err := parseInteger(text)
		return strconv.FormatInt(value, 10), err
	}),
	"boolean": newJSONConverter(func(text string) (string, error) {
		value, err := parseBoolean(text)
		return strconv.FormatBool(value), err
	}),
	"number": newJSONConverter(func(text string) (string, error) {
		if !isJSONNumber(text) {
			return "", errors.New("expected a number such as -1234.5, without separators or units; the type decimal-comma reads -1234,5")
		}
		return text, nil
	}),
	"decimal-comma": newJSONConverter(func(text string) (string, error) {
		if converted := strings.Replace(text, ",", ".", 1); !strings.Contains(text, ".") && isJSONNumber(converted) {
			return converted, nil
		}
		return "", errors.New("expected a number such as -1234,5, without thousands separators or units")
	}),
	"objectid": func(text string) (string, bool, error) {
		if text == "" || objectIDPattern.MatchString(text) {
			return strings.TrimSuffix(strings.TrimPrefix(text, "ObjectId("), ")"), text != "", nil
		}
		return "", false, errors.New("expected 24 hexadecimal digits, or ObjectId(DIGITS)")
	},
	"json": newJSONConverter(func(text string) (string, error) {
		_, err := parseJSON(text)
		return text, err
	}),
}

// objectIDPattern matches an ID of MongoDB, also as mongoexport writes it in CSV.
var objectIDPattern = regexp.MustCompile(`^([0-9a-f]{24}|ObjectId\([0-9a-f]{24}\))$`)

func isJSONNumber(text string) bool {
	return strings.ContainsAny(text[:1], "-0123456789") && json.Valid([]byte(text))
}

// newJSONConverter returns a converter that trims its text, and passes it to convert unless it is empty.
func newJSONConverter(convert func(string) (string, error)) converter {
	return func(text string) (converted string, isString bool, err error) {
		if text = strings.TrimSpace(text); text != "" {
			converted, err = convert(text)
		}
		return converted, false, err
	}
}

var (
	zeroFraction   = regexp.MustCompile(`^[-+]?\d+[.,]0+$`)
	thousandsGroup = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}[.,]000$`)
	exponentForm   = regexp.MustCompile(`^-?\d(?:\.(\d+))?([eE])\+?(0?\d|1[0-4])$`)
	// positiveExponent requires the sign, because 1e05 may be hexadecimal.
	positiveExponent = regexp.MustCompile(`^-?\d([.,]\d+)?[eE]\+\d+$`)
)

// parseInteger accepts 12, 12.0000 and 1e+05, but not 1.000 or 1,000, whose meaning depends on the locale.
func parseInteger(text string) (int64, error) {
	value, err := strconv.ParseInt(text, 10, 64)
	if err == nil {
		return value, nil
	}
	if zeroFraction.MatchString(text) && !thousandsGroup.MatchString(text) {
		return parseInteger(text[:strings.IndexAny(text, ".,")])
	}
	if match := exponentForm.FindStringSubmatch(text); match != nil {
		// R writes 1e+05 only for that integer, but Excel writes 1.23457E+11 for any near it.
		if exponent, _ := strconv.Atoi(match[3]); match[2] == "E" && len(match[1]) < exponent {
			return 0, errors.New("a spreadsheet may have rounded it; expected a 64-bit integer with all its digits")
		}
		if exact, isValid := new(big.Rat).SetString(text); isValid && exact.IsInt() {
			return exact.Num().Int64(), nil
		}
	}
	return 0, errors.New("expected a 64-bit integer without separators or units")
}

func parseBoolean(text string) (bool, error) {
	switch strings.ToLower(text) {
	case "true", "t", "yes", "y", "1":
		return true, nil
	case "false", "f", "no", "n", "0":
		return false, nil
	}
	return false, errors.New("expected true or false")
}
