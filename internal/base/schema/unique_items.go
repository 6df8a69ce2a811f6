package schema

import (
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"strconv"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"
)

// uniqueItems replaces the library's check of that keyword. The library's hash omits signs and the ends of containers, so
// it takes quadratic time for elements such as [1, -1] and [-1, 1].
type uniqueItems struct{}

func (uniqueItems) Validate(context *jsonschema.ValidatorContext, value any) {
	elements, _ := value.([]any)
	indexByEncoding := make(map[string]int, len(elements))
	var encoded []byte
	for index, element := range elements {
		encoded = appendCanonicalValue(encoded[:0], element)
		if earlierIndex, found := indexByEncoding[string(encoded)]; found {
			context.AddError(&kind.UniqueItems{Duplicates: [2]int{earlierIndex, index}})
			return
		}
		indexByEncoding[string(encoded)] = index
	}
}

func hasUniqueItems(s *jsonschema.Schema) bool {
	return slices.Contains(s.Extensions, jsonschema.SchemaExt(uniqueItems{}))
}

// appendCanonicalValue appends equal bytes exactly for the results of decodeValue that JSON Schema takes as equal.
func appendCanonicalValue(encoded []byte, value any) []byte {
	switch value := value.(type) {
	case map[string]any:
		encoded = append(encoded, '{')
		for _, name := range slices.Sorted(maps.Keys(value)) {
			encoded = appendCanonicalValue(appendCanonicalValue(encoded, name), value[name])
		}
	case []any:
		encoded = append(encoded, '[')
		for _, element := range value {
			encoded = appendCanonicalValue(encoded, element)
		}
	case string:
		encoded = append(strconv.AppendInt(append(encoded, '"'), int64(len(value)), 10), ':')
		encoded = append(encoded, value...)
	case json.Number:
		fraction, _ := new(big.Rat).SetString(string(value)) // decodeNumber has checked it
		encoded = append(encoded, fraction.RatString()...)
	case bool:
		encoded = strconv.AppendBool(encoded, value)
	default:
		encoded = append(encoded, "null"...)
	}
	return append(encoded, ';')
}
