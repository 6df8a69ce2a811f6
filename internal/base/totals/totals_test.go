package totals

import (
	"math/big"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// encodeSortKey puts value after one of each other type.
func encodeSortKey(t rapid.TB, value string) string {
	x, err := index.Compile(&wire.CatalogIndex{Definition: &wire.IndexDefinition{Name: "x", Fields: []string{"a", "b:time", "c", "d"}, PartitionCount: 2}})
	if err != nil {
		t.Fatal(err)
	}
	sortKey, err := x.EncodeValues(`"f5001/\u0000"`, `"2030-01-08"`, `-7`, value)
	if err != nil {
		t.Fatal(err)
	}
	return sortKey + "skey\x00"
}

func TestSumsAreExactAndHaveOneSpelling(t *testing.T) {
	for _, test := range []struct {
		values, sum string
		numberCount uint64
	}{
		{"", "0", 0},
		{`null "7" true`, "0", 0},
		{"0.1 0.2 null", "0.3", 2},
		{"0.25 0.75 1e2 0", "101", 4},
		{"-1.5 1.50", "0", 2},
		{"9223372036854775807 9223372036854775807", "18446744073709551614", 2},
		{"1e498 -1e-499 -1e498", "-0." + strings.Repeat("0", 498) + "1", 3},
	} {
		a, values := Accumulator{SummedField: 4}, strings.Fields(test.values)
		for _, value := range values {
			a.AddEntry(encodeSortKey(t, value))
		}
		if built := a.BuildTotals(); built.Sum != test.sum || built.NumberCount != test.numberCount || built.Count != uint64(len(values)) {
			t.Errorf("the totals of %s are %v, expected the sum %s of %d numbers", test.values, built, test.sum, test.numberCount)
		}
	}
}

func TestSumsOfPartsWithRemovalsEqualRationalArithmetic(t *testing.T) {
	numbers := rapid.SliceOf(rapid.StringMatching(`-?(0|[1-9][0-9]{0,60})(\.[0-9]{1,60})?([eE][-+]?[0-3]?[0-9]{1,2})?`))
	rapid.Check(t, func(t *rapid.T) {
		whole, expected := Accumulator{SummedField: 4}, new(big.Rat)
		for range 3 {
			part := Accumulator{SummedField: 4}
			for _, number := range numbers.Draw(t, "numbers") {
				if part.AddEntry(encodeSortKey(t, number)); rapid.Bool().Draw(t, "isRemoved") {
					part.RemoveEntry(encodeSortKey(t, number))
				} else {
					value, _ := new(big.Rat).SetString(number)
					expected.Add(expected, value)
				}
			}
			whole.AddTotals(part.BuildTotals())
		}
		if actual, _ := new(big.Rat).SetString(whole.BuildTotals().Sum); actual.Cmp(expected) != 0 {
			t.Fatalf("the sum is %v, expected %v", actual, expected)
		}
	})
}

// A client can ask a leader for the sum of any range that it may scan.
func TestAnyKeyIsCounted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := Accumulator{SummedField: rapid.Uint32().Draw(t, "field")}
		if a.AddEntry(rapid.StringMatching(`[a-fst]?[-+0-9e/:.\x00é]{0,9}[/:]`).Draw(t, "key")); a.BuildTotals().Count != 1 {
			t.Fatal("the key is not counted")
		}
	})
}
