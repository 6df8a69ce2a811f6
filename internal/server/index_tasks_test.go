package server

import "testing"

func TestMinorityOfWallClocksCannotAdvanceExpiry(t *testing.T) {
	for _, test := range []struct {
		readings []int64
		expected int64 // 0: an error
	}{
		{[]int64{100}, 100},
		{[]int64{9000, 100, 8000, 102, 101}, 102},
		{[]int64{9000, 0, 8000, 0, 101}, 101},
		{[]int64{9000, 0, 8000, 0, 0}, 0},
	} {
		actual, err := selectMajorityTime(test.readings)
		if (err != nil) != (test.expected == 0) || err == nil && actual.UnixMilli() != test.expected {
			t.Errorf("the readings %v give %d and %v, expected %d", test.readings, actual.UnixMilli(), err, test.expected)
		}
	}
}
