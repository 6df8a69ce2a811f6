package txn

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Totals summarizes the results of a Query. Package qgraph documents its fields.
type Totals struct {
	Count       int
	NumberCount int
	Sum         json.Number
}

var errNoSums = fmt.Errorf("%w: a sum needs every server to be upgraded", ErrInvalid)

func decodeTotals(encoded *wire.Totals) Totals {
	return Totals{int(encoded.GetCount()), int(encoded.GetNumberCount()), json.Number(strings.Clone(encoded.GetSum()))}
}

// Count returns the number of results of query, without reading them.
func (t *Tx) Count(query Query) (int, error) {
	result, err := t.readTotals(query, "")
	return int(result.GetCount()), err
}

// Sum is Count, and adds up the numbers in one field of the query's index.
func (t *Tx) Sum(query Query, field string) (Totals, error) {
	if field == "" {
		return Totals{}, t.RefuseRead(fmt.Errorf("%w: the field of a sum is empty", ErrInvalid))
	}
	result, err := t.readTotals(query, field)
	if err == nil && result.Totals == nil { // the server has ignored the field
		err = t.RefuseRead(errNoSums)
	}
	return decodeTotals(result.GetTotals()), err
}

func (t *Tx) readTotals(query Query, summedField string) (*wire.QueryResult, error) {
	encoded, err := EncodeQuery(query)
	if err != nil {
		return nil, t.RefuseRead(err)
	}
	encoded.CountsOnly, encoded.SummedField = true, summedField
	return t.readQuery(encoded)
}
