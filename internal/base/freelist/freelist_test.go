package freelist

import "testing"

func TestTrimKeepsOnlyTheStructsInUse(t *testing.T) {
	var list List[int]
	for value := range 10 {
		list.Put(&value)
	}
	for range 2 * trimPeriod {
		first, second := list.Get(), list.Get()
		list.Put(second)
		list.Put(first)
		list.Trim()
	}
	for _, expected := range []int{9, 8, 0} {
		if actual := *list.Get(); actual != expected || expected == 8 && len(list.free) != 0 {
			t.Errorf("Get returned %d and left %d structs, expected %d and only the last two", actual, len(list.free), expected)
		}
	}
}
