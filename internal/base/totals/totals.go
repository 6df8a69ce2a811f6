// Package totals counts index entries, and adds up the numbers in one of their fields. A sum is an exact decimal of any
// size, so it is the same in every order, and never overflows.
package totals

import (
	"github.com/cockroachdb/apd/v3"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Accumulator has the totals of a set of entries. The zero value has no entry, and only counts. It must not be copied
// after its first use.
type Accumulator struct {
	// SummedField is the position of the field to add up, from 1, or 0 for none.
	SummedField uint32
	// Count is the number of entries.
	Count int

	numberCount int
	sum         apd.Decimal
}

// AddEntry adds the entry with sortKey. A value other than a number adds only to Count.
func (a *Accumulator) AddEntry(sortKey string) { a.changeEntry(sortKey, 1) }

// RemoveEntry undoes AddEntry.
func (a *Accumulator) RemoveEntry(sortKey string) { a.changeEntry(sortKey, -1) }

func (a *Accumulator) changeEntry(sortKey string, sign int) {
	if a.Count += sign; a.SummedField == 0 {
		return
	}
	if text, isNumber := index.FindNumber(sortKey, a.SummedField); isNumber {
		a.numberCount += sign
		a.addNumber(text, sign)
	}
}

func (a *Accumulator) addNumber(text string, sign int) {
	var number apd.Decimal
	if _, _, err := number.SetString(text); err == nil { // it fails only for a key that is no entry
		number.Negative = number.Negative != (sign < 0)
		_, _ = apd.BaseContext.Add(&a.sum, &a.sum, &number) // it never rounds, and the exponents of entries are far within its limits
	}
}

// AddTotals adds a result of BuildTotals for other entries.
func (a *Accumulator) AddTotals(other *wire.Totals) {
	a.Count, a.numberCount = a.Count+int(other.GetCount()), a.numberCount+int(other.GetNumberCount())
	if other.GetSum() != "" {
		a.addNumber(other.Sum, 1)
	}
}

// BuildTotals writes the sum without an exponent or trailing zeros in its fraction, so equal sums have equal texts.
func (a *Accumulator) BuildTotals() *wire.Totals {
	built := &wire.Totals{Count: uint64(a.Count), NumberCount: uint64(a.numberCount)}
	if a.SummedField != 0 {
		var reduced apd.Decimal
		reduced.Reduce(&a.sum)
		reduced.Negative = reduced.Negative && !reduced.IsZero()
		built.Sum = reduced.Text('f')
	}
	return built
}
