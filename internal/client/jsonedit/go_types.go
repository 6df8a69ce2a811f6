package jsonedit

import (
	"cmp"
	"encoding/json"
	"reflect"
	"strings"
)

// dereferenceType returns the type that goType points to, or else goType. The kind of nil is reflect.Invalid.
func dereferenceType(goType reflect.Type) (reflect.Type, reflect.Kind) {
	if goType == nil {
		return nil, reflect.Invalid
	}
	for goType.Kind() == reflect.Pointer {
		goType = goType.Elem()
	}
	return goType, goType.Kind()
}

// findElementType returns nil unless goType is a slice or an array, or points to one.
func findElementType(goType reflect.Type) reflect.Type {
	if goType, kind := dereferenceType(goType); kind == reflect.Slice || kind == reflect.Array {
		return goType.Elem()
	}
	return nil
}

// findMemberType returns the type of the map value or struct field that the member name decodes to, or nil.
func findMemberType(parentType reflect.Type, name string) (memberType reflect.Type, isField bool) {
	parentType, kind := dereferenceType(parentType)
	if kind == reflect.Map {
		return parentType.Elem(), false
	}
	if kind != reflect.Struct {
		return nil, false
	}
	var exactMatch, foldedMatch reflect.StructField
	for _, field := range reflect.VisibleFields(parentType) {
		tagName, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch fieldName := cmp.Or(tagName, field.Name); {
		case !field.IsExported() && !field.Anonymous:
		case fieldName == name && (exactMatch.Type == nil || len(field.Index) < len(exactMatch.Index)):
			exactMatch = field
		case foldedMatch.Type == nil && strings.EqualFold(fieldName, name):
			foldedMatch = field
		}
	}
	memberType = cmp.Or(exactMatch.Type, foldedMatch.Type)
	return memberType, memberType != nil
}

// encodeZeroStruct returns a JSON object that decodes to the zero value of the struct goType, or nil if there is none.
func encodeZeroStruct(goType reflect.Type) []byte {
	if goType.Kind() != reflect.Struct {
		return nil
	}
	target := reflect.New(goType)
	text, err := []byte("{}"), error(nil)
	if _, hasMarshaler := target.Interface().(json.Marshaler); !hasMarshaler { // MarshalJSON need not accept a value that is omitted
		text, err = json.Marshal(target.Interface())
	}
	if err != nil || !isObject(text) || json.Unmarshal(text, target.Interface()) != nil || !target.Elem().IsZero() {
		return nil
	}
	return text
}
