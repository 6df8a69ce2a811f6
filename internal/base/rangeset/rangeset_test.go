package rangeset

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSetAgreesWithListOfRanges(t *testing.T) {
	random, keys := rand.New(rand.NewPCG(1, 2)), []string{"", "a", "a\x00", "b", "c", "d", "e", "f", "g", "h"}
	for range 5000 {
		set := New()
		var added []keyRange
		for range random.IntN(6) {
			next := keyRange{keys[random.IntN(len(keys))], keys[random.IntN(len(keys))]}
			set.Add(next.start, next.end)
			added = append(added, next)
		}
		for _, key := range keys {
			expected := slices.ContainsFunc(added, func(r keyRange) bool { return r.start <= key && (r.end == "" || key < r.end) })
			if set.Contains(key) != expected {
				t.Fatalf("Contains(%q) is %t after adding %q", key, !expected, added)
			}
		}
	}
}
