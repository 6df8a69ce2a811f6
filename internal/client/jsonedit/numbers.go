package jsonedit

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"strings"
)

// decodeExactly is json.Unmarshal, except that an interface value gets a json.Number for an integer whose
// magnitude is 2^53 or more.
func decodeExactly(text []byte, target any) error {
	if !hasLongInteger(text) || !json.Valid(text) { // a json.Decoder would accept trailing text
		return json.Unmarshal(text, target)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(target); err != nil {
		return err
	}
	convertNumbers(reflect.ValueOf(target), map[any]bool{})
	return nil
}

// hasLongInteger reports whether text has more consecutive digits than float64 always represents.
func hasLongInteger(text []byte) bool {
	const maxExactDigits = 15
	digitCount := 0
	for _, character := range text {
		if character < '0' || character > '9' {
			digitCount = 0
		} else if digitCount++; digitCount > maxExactDigits {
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

// convertNumber returns number as a float64, unless it is an integer outside the range in which float64
// represents every integer.
func convertNumber(number json.Number) any {
	converted, err := number.Float64()
	if isInteger := !strings.ContainsAny(number.String(), ".eE"); err != nil || isInteger && math.Abs(converted) >= 1<<53 {
		return number
	}
	return converted
}
