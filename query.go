//go:build !wasip1

package qgraph

import (
	"encoding/json"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Query selects a range of an index, of an object's referrers or, without Index and RefersTo, of all keys.
// Values are encoded by encoding/json, so a time.Time suits a field of the type "time".
type Query struct {
	// Index is the name of a declared index. The results are in the order of its fields, and then of their keys.
	Index string
	// RefersTo selects the objects that have a reference to this key, in key order. It needs an index with the one
	// field "*:ref", whose prefix starts Prefix.
	RefersTo string
	// Equal has the values of the index's first fields. nil matches null, and a missing member.
	Equal []any

	// Prefix, Start and End bound the next field of the index or, if there is none, the key.
	// Prefix selects the strings that start with it.
	Prefix string
	// Start is the lowest value, and End is above the highest, also in reverse order. nil is no bound.
	// One bound alone selects only values of its JSON type.
	Start, End any
	// ExcludeStart omits the values that equal Start.
	ExcludeStart bool
	// IncludeEnd adds the values that equal End.
	IncludeEnd bool

	// Reverse returns the highest values first.
	Reverse bool
	// Limit is the most results to return or to count. Zero means no limit.
	Limit int
	// Cursor continues after an earlier Page of this query, which may be from another transaction.
	Cursor string
	// KeysOnly omits Page.Objects.
	KeysOnly bool
}

// Page is the result of Tx.Query.
type Page struct {
	// Keys are those of the results, in order.
	Keys []string
	// Objects is parallel to Keys, unless Query.KeysOnly is set.
	Objects []Object
	// Cursor is the Query.Cursor of the next page, which may be empty. It is "" if this page is shorter than Query.Limit.
	Cursor string
}

// Query returns the results of query, in one request per 4,096. They reflect the transaction's own writes. The transaction
// conflicts with those that add a result to the page, or remove or change one.
func (tx *Tx) Query(query Query) (Page, error) {
	page, err := tx.unwrap().Query(txn.Query(query))
	return txn.Reinterpret[Page](page), err
}

// Count returns the number of results of query, in one request. It reads no object.
func (tx *Tx) Count(query Query) (int, error) { return tx.unwrap().Count(txn.Query(query)) }

// Totals summarizes the results of a Query.
type Totals struct {
	// Count is the number of results.
	Count int
	// NumberCount is that of the results whose summed field is a number. Null and other values add nothing.
	NumberCount int
	// Sum is the exact decimal sum of those numbers, which is "0" if there are none. It has any size, so Sum.Int64 fails
	// if it has a fraction or is out of range, and Sum.Float64 rounds.
	Sum json.Number
}

// Sum is Count, and adds up field, which is one of the Fields of the query's index. query must have no Limit.
func (tx *Tx) Sum(query Query, field string) (Totals, error) {
	totals, err := tx.unwrap().Sum(txn.Query(query), field)
	return Totals(totals), err
}
