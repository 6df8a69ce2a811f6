package mixedload

import (
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// summedFields has a field with numbers, by the name of its index.
var summedFields = map[string]string{"rank": "rank", "partial": "slot", "tags": "slot"}

// The model has one number for txn.Totals, with this many bits for each count.
const totalsShift = 20

func packTotals(count, numberCount int, sum int64) int64 {
	return (sum<<totalsShift+int64(numberCount))<<totalsShift + int64(count)
}

func (c *codec) packTotals(totals txn.Totals) int64 {
	sum, err := totals.Sum.Int64()
	if err != nil && totals.Sum != "" {
		c.failf("a sum of integers is %q", totals.Sum)
	}
	return packTotals(totals.Count, totals.NumberCount, sum)
}

// findSummand returns model.Query.GetSummand for query, or nil if its index has no summed field.
func (l *Load) findSummand(query txn.Query) func(model.Body) int64 {
	switch summedFields[query.Index] {
	case "rank":
		return func(body model.Body) int64 { return packTotals(1, 1, int64(l.codec.fields[body.Value].rank)) }
	case "slot":
		return func(body model.Body) int64 {
			slot := l.codec.fields[body.Value].slot
			return packTotals(1, min(slot, 1), int64(slot))
		}
	}
	return nil
}
