package jsonedit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math"
	"reflect"
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/client/fastjson"
)

// decodeExactly is json.Unmarshal for a target that is the zero T, except that it applies convertNumber to each number in
// an interface value.
func decodeExactly[T any](text []byte, target *T) error {
	// A json.Decoder would accept trailing text.
	if !describeType(reflect.TypeFor[T]()).containsInterface || !hasLongNumber(text) || !json.Valid(text) {
		return fastjson.Unmarshal(text, target)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(target); err != nil {
		return err
	}
	convertNumbers(reflect.ValueOf(target), map[any]bool{})
	return nil
}

// hasLongNumber reports whether text may have a number with more digits than float64 always represents.
func hasLongNumber(text []byte) bool {
	const maxExactDigits = 15
	digitCount := 0
	for _, character := range text {
		switch {
		case character >= '0' && character <= '9':
			digitCount++
		case character != '.':
			digitCount = 0
		}
		if digitCount > maxExactDigits {
			return true
		}
	}
	return false
}

// convertNumbers applies convertNumber to every interface value that is reachable from value.
// visitedPointers ends the cycles that an UnmarshalJSON method may have created.
func convertNumbers(value reflect.Value, visitedPointers map[any]bool) {
	switch value.Kind() {
	case reflect.Interface:
		if !value.CanSet() {
			return
		}
		if number, isNumber := value.Interface().(json.Number); isNumber && value.NumMethod() == 0 {
			value.Set(reflect.ValueOf(convertNumber(number)))
		} else {
			convertNumbers(value.Elem(), visitedPointers)
		}
	case reflect.Pointer:
		if id := [2]any{value.Type(), value.Pointer()}; !visitedPointers[id] {
			visitedPointers[id] = true
			convertNumbers(value.Elem(), visitedPointers)
		}
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() || field.Anonymous {
				convertNumbers(fieldValue, visitedPointers)
			}
		}
	case reflect.Slice, reflect.Array:
		for index := range value.Len() {
			convertNumbers(value.Index(index), visitedPointers)
		}
	case reflect.Map:
		if !value.CanInterface() { // an embedded field of an unexported type, which is not decoded
			return
		}
		settable := reflect.New(value.Type().Elem()).Elem()
		for key, element := range value.Seq2() {
			settable.Set(element)
			convertNumbers(settable, visitedPointers)
			value.SetMapIndex(key, settable)
		}
	}
}

// convertNumber returns number as a float64, unless that would be written as another number, or number is an integer
// outside the range in which float64 represents every integer.
func convertNumber(number json.Number) any {
	converted, err := number.Float64()
	isLargeInteger := !strings.ContainsAny(number.String(), ".eE") && math.Abs(converted) >= 1<<53
	if err != nil || isLargeInteger || !isSameScalar(number.String(), strconv.FormatFloat(converted, 'e', -1, 64)) {
		return number
	}
	return converted
}

func isNumber(text string) bool {
	return text != "" && (text[0] == '-' || text[0] >= '0' && text[0] <= '9')
}

// normalizeNumber returns one text for all spellings of a number.
func normalizeNumber(text string) string {
	unsigned, isNegative := strings.CutPrefix(strings.ToLower(text), "-")
	mantissa, exponentText, _ := strings.Cut(unsigned, "e")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimLeft(whole+fraction, "0")
	significant := strings.TrimRight(digits, "0")
	exponent, err := strconv.ParseInt(cmp.Or(exponentText, "0"), 10, 32)
	switch {
	case digits == "":
		return "0"
	case err != nil:
		return text
	case isNegative:
		significant = "-" + significant
	}
	return significant + "e" + strconv.FormatInt(exponent+int64(len(digits)-len(strings.TrimPrefix(significant, "-"))-len(fraction)), 10)
}
