// Package functions has the function that depotlists times.
package functions

import (
	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
)

// Range selects the entries of Index whose first field is Value.
type Range struct {
	Index, Value, Sum string
	Limit             int
}

func init() { function.RegisterJSON("read-range", readRange) }

// readRange returns the sum of r, if it has one, and otherwise the keys of its page.
func readRange(tx *qgraph.Tx, r Range) ([]string, error) {
	query := qgraph.Query{Index: r.Index, Equal: []any{r.Value}, Limit: r.Limit}
	if r.Sum != "" {
		totals, err := tx.Sum(query, r.Sum)
		return []string{totals.Sum.String()}, err
	}
	page, err := tx.Query(query)
	return page.Keys, err
}
