// Package footprint measures the tables of a data structure by reflection, so that a test finds a leak in a table
// that it does not know of.
package footprint

import (
	"reflect"
	"unsafe"
)

// CountElements returns the size of the largest map or slice in each struct field that is reachable from root, which
// points to a struct. The keys have the form "package.Type.field". It counts no bytes and no zero elements of a
// slice, and follows no closure and no pointer to a type for which isExcluded is true.
func CountElements(root any, isExcluded func(reflect.Type) bool) map[string]int {
	w := walker{isExcluded: isExcluded, visited: map[reference]bool{}, sizes: map[field]int{}}
	w.visitValue(reflect.ValueOf(root), field{})
	sizes := map[string]int{}
	for f, size := range w.sizes {
		sizes[f.owner.String()+"."+f.owner.Field(f.index).Name] = size
	}
	return sizes
}

type field struct {
	owner reflect.Type
	index int
}

// reference includes the type, because a struct and its first field have one address.
type reference struct {
	address unsafe.Pointer
	target  reflect.Type
}

type walker struct {
	isExcluded func(reflect.Type) bool
	visited    map[reference]bool
	sizes      map[field]int
}

// markVisited reports whether value, which is a pointer or a map, is neither nil nor visited before.
func (w *walker) markVisited(value reflect.Value) bool {
	key := reference{value.UnsafePointer(), value.Type()}
	if value.IsNil() || w.visited[key] {
		return false
	}
	w.visited[key] = true
	return true
}

func (w *walker) recordSize(f field, size int) {
	if size > w.sizes[f] {
		w.sizes[f] = size
	}
}

// visitValue measures value, whose innermost enclosing struct field is f.
func (w *walker) visitValue(value reflect.Value, f field) {
	switch value.Kind() {
	case reflect.Interface:
		w.visitValue(value.Elem(), f)
	case reflect.Pointer:
		if w.markVisited(value) && !w.isExcluded(value.Type().Elem()) {
			w.visitValue(value.Elem(), f)
		}
	case reflect.Struct:
		for index := range value.NumField() {
			w.visitValue(value.Field(index), field{value.Type(), index})
		}
	case reflect.Map:
		if w.markVisited(value) {
			w.recordSize(f, value.Len())
			for entries := value.MapRange(); entries.Next(); {
				w.visitValue(entries.Value(), f)
			}
		}
	case reflect.Slice:
		w.recordSize(f, w.visitElements(value, f))
	case reflect.Array:
		w.visitElements(value, f)
	}
}

// visitElements returns the number of elements of a slice or array that count.
func (w *walker) visitElements(value reflect.Value, f field) (count int) {
	if value.Type().Elem().Kind() == reflect.Uint8 {
		return 0
	}
	for index := range value.Len() {
		if element := value.Index(index); !element.IsZero() {
			count++
			w.visitValue(element, f)
		}
	}
	return count
}
