package freelist

import "testing"

func TestTakeReturnsLastReleasedStructZeroed(t *testing.T) {
	var list List[int]
	first, second := list.Take(), list.Take()
	*first, *second = 1, 2
	list.Release(first)
	list.Release(second)
	if taken := list.Take(); taken != second || *taken != 0 {
		t.Errorf("Take returned %p with value %d, expected %p with value 0", taken, *taken, second)
	}
}

func TestListIsBounded(t *testing.T) {
	var list List[int]
	for range 2 * maxLength {
		list.Release(new(int))
	}
	if len(list.unused) != maxLength {
		t.Errorf("the list has %d structs, expected %d", len(list.unused), maxLength)
	}
}
