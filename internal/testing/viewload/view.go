// Package viewload has wide and long views with writers of the objects that they read. The simulator and the tests of
// the clients run the same scenarios.
//
// An object's value is a decimal balance or the key of another object. The balances that a view reads add up to zero.
package viewload

import (
	"fmt"
	"strconv"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// View describes a read-only function, whose steps are in the order of the fields.
type View struct {
	Root      string   `json:"root,omitempty"` // of a traversal of depth 2
	Queries   []Query  `json:"queries,omitempty"`
	Prefixes  []string `json:"prefixes,omitempty"`
	ScanLimit int      `json:"scanLimit,omitempty"`
	Keys      []string `json:"keys,omitempty"`
	// FollowsLinks reads the objects that those so far refer to, or name in their values.
	FollowsLinks bool `json:"followsLinks,omitempty"`
	// The results of Counts add up to ExpectedCount. Any difference is added to the sum.
	Counts        []Query `json:"counts,omitempty"`
	ExpectedCount int     `json:"expectedCount,omitempty"`
	ComputeMs     int     `json:"computeMs,omitempty"`
}

// Result is what a View has computed.
type Result struct {
	Sum         int `json:"sum"`
	ObjectCount int `json:"objectCount"`
}

// Run is the transaction function of v.
func (v View) Run(tx *txn.Tx, sleep func(time.Duration)) (Result, error) {
	objects, err := v.readObjects(tx)
	if err != nil {
		return Result{}, err
	}
	result := Result{Sum: -v.ExpectedCount, ObjectCount: len(objects)}
	for _, query := range v.Counts {
		count, err := tx.Count(query.convert())
		if result.Sum += count; err != nil {
			return Result{}, err
		}
	}
	for _, object := range objects {
		result.Sum += parseBalance(object)
	}
	if v.ComputeMs > 0 {
		sleep(time.Duration(v.ComputeMs) * time.Millisecond)
	}
	return result, nil
}

func (v View) readObjects(tx *txn.Tx) (objects []txn.Object, err error) {
	if v.Root != "" {
		if objects, err = tx.Traverse(txn.Traversal{Roots: []string{v.Root}, Depth: 2}); err != nil {
			return nil, err
		}
	}
	for _, query := range v.Queries {
		page, err := tx.Query(query.convert())
		if objects = append(objects, page.Objects...); err != nil {
			return nil, err
		}
	}
	for _, prefix := range v.Prefixes {
		page, err := tx.Scan(prefix, txn.ScanOptions{Limit: v.ScanLimit})
		if err != nil {
			return nil, err
		}
		objects = append(objects, page...)
	}
	named, err := tx.GetMany(v.Keys...)
	if objects = append(objects, named...); err != nil || !v.FollowsLinks {
		return objects, err
	}
	var keys []string
	for _, object := range objects {
		for _, ref := range object.Refs {
			keys = append(keys, ref.Key)
		}
		if _, err := strconv.Atoi(string(object.Value)); err != nil {
			keys = append(keys, string(object.Value))
		}
	}
	linked, err := tx.GetMany(keys...)
	return append(objects, linked...), err
}

func parseBalance(object txn.Object) int {
	balance, _ := strconv.Atoi(string(object.Value)) // an absent object or a key counts as zero
	return balance
}

func formatBalance(balance int) []byte { return []byte(strconv.Itoa(balance)) }

// CheckResult returns an error unless result can come from a consistent state.
func (s *Scenario) CheckResult(result Result) error {
	if result.Sum != 0 || result.ObjectCount < s.MinObjectCount {
		return fmt.Errorf("the view has the sum %d over %d objects, expected 0 over at least %d",
			result.Sum, result.ObjectCount, s.MinObjectCount)
	}
	return nil
}
