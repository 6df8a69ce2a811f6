// Package functions has the functions that depotlists times.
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

// Write has the new value of the object at Key or, with IsPatch, a JSON Patch.
type Write struct {
	Key, Text string
	IsPatch   bool
}

func init() {
	function.RegisterJSON("read-range", readRange)
	function.RegisterJSON("write", func(tx *qgraph.Tx, w Write) (bool, error) { return true, w.Apply(tx) })
}

// Apply writes w in tx.
func (w Write) Apply(tx *qgraph.Tx) error {
	if w.IsPatch {
		return qgraph.PatchJSON(tx, w.Key, []byte(w.Text))
	}
	return tx.Put(w.Key, []byte(w.Text))
}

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
