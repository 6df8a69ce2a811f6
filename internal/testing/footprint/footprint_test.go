package footprint

import (
	"maps"
	"reflect"
	"testing"
)

type excluded struct{ numbers []int }

type table struct {
	rows    map[string]any
	slots   []*table
	buffer  []byte
	outside *excluded
}

func TestCountElementsFindsTheLargestNestedTable(t *testing.T) {
	root := &table{buffer: []byte("data"), outside: &excluded{numbers: []int{1}}}
	root.slots = []*table{root}
	root.rows = map[string]any{"nested": &table{slots: []*table{root, nil, root, root}}, "number": 1}
	actual := CountElements(root, func(target reflect.Type) bool { return target == reflect.TypeFor[excluded]() })
	expected := map[string]int{"footprint.table.rows": 2, "footprint.table.slots": 3}
	if !maps.Equal(actual, expected) {
		t.Errorf("got %v, expected %v", actual, expected)
	}
}
