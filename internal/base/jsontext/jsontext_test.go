package jsontext

import "testing"

func TestFindRoundedDecimal(t *testing.T) {
	for encoded, expected := range map[string]string{
		`[0.1, -1.50, 0.0, 1E+3, 12e-7, 0.30000000000000004, 9007199254740993]`: "",
		`{"1.000000000000000001": "\"1.000000000000000001\\"}`:                  "",
		`["\\", 1.000000000000000001]`:                                          "1.000000000000000001",
		`-0.10000000000000001`:                                                  "0.10000000000000001",
		`[1,1e-400]`:                                                            "1e-400",
	} {
		if actual := FindRoundedDecimal([]byte(encoded)); actual != expected {
			t.Errorf("%s has the rounded decimal %q, expected %q", encoded, actual, expected)
		}
	}
}
