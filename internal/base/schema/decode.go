package schema

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/base/wtf8"
)

// The limits of a value. The library computes with exact fractions, so 1e999999999 would take gigabytes.
const (
	maxDepth       = 64
	maxNumberBytes = 128
	maxExponent    = 499
)

// decodeValue returns the form of text that the library takes. The error is a *Violation or ErrTooManySteps.
func decodeValue(text string, remainingSteps *int) (any, error) {
	if *remainingSteps -= len(text) / bytesPerStep; *remainingSteps < 0 {
		return nil, ErrTooManySteps
	}
	if !utf8.ValidString(text) {
		return nil, newViolation("", "it is not valid UTF-8")
	}
	if encoded := []byte(text); !json.Valid(encoded) {
		return nil, &Violation{Message: fmt.Sprint("it is not JSON: ", json.Unmarshal(encoded, new(json.RawMessage))), Summary: "it is not JSON"}
	}
	d := decoder{remainingSteps: remainingSteps}
	decoded := d.decode(gjson.Parse(text))
	return decoded, d.err
}

type decoder struct {
	remainingSteps *int
	path           []string
	err            error
}

func (d *decoder) refuse(format string, arguments ...any) {
	d.err = newViolation(formatPointer(d.path), fmt.Sprintf(format, arguments...))
}

func (d *decoder) decode(value gjson.Result) any {
	// Each level scans its text again, several times as fast as json.Valid.
	switch *d.remainingSteps -= 1 + len(value.Raw)/(4*bytesPerStep); {
	case *d.remainingSteps < 0:
		d.err = ErrTooManySteps
	case len(d.path) > maxDepth:
		d.refuse("it has over %d levels", maxDepth)
	case value.Type == gjson.Number:
		return d.decodeNumber(value.Raw)
	case value.Type == gjson.String:
		return decodeString(value)
	case value.IsArray():
		elements := []any{}
		value.ForEach(func(_, element gjson.Result) bool {
			elements = append(elements, d.decodeChild(strconv.Itoa(len(elements)), element))
			return d.err == nil
		})
		return elements
	case value.IsObject():
		members := map[string]any{}
		value.ForEach(func(quotedName, member gjson.Result) bool {
			name := decodeString(quotedName)
			if _, isRepeated := members[name]; isRepeated { // decoders differ in which one they take
				d.err = &Violation{formatPointer(d.path), fmt.Sprintf("it has the member %.100q twice", name), "it has a member twice"}
			} else {
				members[name] = d.decodeChild(name, member)
			}
			return d.err == nil
		})
		return members
	default:
		return value.Value()
	}
	return nil
}

// decodeString keeps lone surrogates apart, for which value.Str has U+FFFD.
func decodeString(value gjson.Result) string {
	if strings.Contains(value.Str, "\uFFFD") {
		return wtf8.Unquote(value.Raw)
	}
	return value.Str
}

func (d *decoder) decodeChild(name string, child gjson.Result) any {
	d.path = append(d.path, name)
	decoded := d.decode(child)
	d.path = d.path[:len(d.path)-1]
	return decoded
}

func (d *decoder) decodeNumber(text string) json.Number {
	exponent, err := 0, error(nil)
	if position := strings.IndexAny(text, "eE"); position >= 0 {
		exponent, err = strconv.Atoi(text[position+1:])
	}
	if err != nil || len(text) > maxNumberBytes || exponent > maxExponent || exponent < -maxExponent {
		d.refuse("the number has over %d characters, or an exponent beyond ±%d", maxNumberBytes, maxExponent)
	}
	return json.Number(text)
}
