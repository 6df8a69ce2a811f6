package index

import (
	"fmt"
	"slices"
)

// FindSummedField returns the position, from 1, of the field with text.
func (x *Index) FindSummedField(text string) (position uint32, err error) {
	found := slices.Index(x.Definition.Fields, text)
	switch {
	case found < 0:
		return 0, fmt.Errorf("the sum is of %.100q, expected one of the fields of index %q: %q", text, x.Definition.Name, x.Definition.Fields)
	case x.fields[found].kind != scalarField:
		return 0, fmt.Errorf("field %q of index %q has times or keys, which have no sum", text, x.Definition.Name)
	}
	return uint32(found + 1), nil
}

// FindNumber returns the decimal text of the value at position in sortKey, if that is a number. The first has position 1.
func FindNumber(sortKey string, position uint32) (text string, isNumber bool) {
	for range min(position-1, MaxFieldCount) {
		sortKey = sortKey[measureValue(sortKey):]
	}
	return decodeNumber(sortKey[:measureValue(sortKey)])
}
