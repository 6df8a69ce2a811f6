package model

import "slices"

// Uniqueness is a unique index on all objects.
type Uniqueness struct {
	// ListValues returns the values that an existing body has in the index.
	ListValues func(Body) []int
	// IsTransient means that the index exists only at times, so the store may also accept a duplicate.
	IsTransient bool
}

func (u *Uniqueness) listValues(body Body) []int {
	if !body.Exists() {
		return nil
	}
	return u.ListValues(body)
}

// addsDuplicate reports whether an object gains a value in after that another one has there. u may be nil.
func (u *Uniqueness) addsDuplicate(before, after []Object) bool {
	for key := 0; u != nil && key < len(after); key++ {
		for _, value := range u.listValues(after[key].Body) {
			if slices.Contains(u.listValues(before[key].Body), value) {
				continue
			}
			for otherKey, other := range after {
				if otherKey != key && slices.Contains(u.listValues(other.Body), value) {
					return true
				}
			}
		}
	}
	return false
}
