// Package calls has the functions that TestCalls deploys. The argument of each is a key.
package calls

import (
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
)

var functions = map[string]func(tx *qgraph.Tx, key string) (any, error){
	"get": func(tx *qgraph.Tx, key string) (any, error) {
		object, err := tx.Get(key)
		return string(object.Value), err
	},
	"increment": func(tx *qgraph.Tx, key string) (any, error) {
		objects, err := tx.GetMany(key)
		if err != nil {
			return nil, err
		}
		count, _ := strconv.Atoi(string(objects[0].Value)) // 0 if the object is absent
		return count + 1, tx.Put(key, []byte(strconv.Itoa(count+1)))
	},
	"replace-version": func(tx *qgraph.Tx, key string) (any, error) {
		object, err := tx.Get(key)
		return object.Version(), errors.Join(err, tx.Put(key, nil))
	},
	// read-and-collect keeps more objects than a run has preallocated memory for, across garbage collections.
	"read-and-collect": func(tx *qgraph.Tx, key string) (any, error) {
		var objects []qgraph.Object
		for index := range 300 {
			err := tx.Put(key, fmt.Appendf(nil, "%500d", index), qgraph.Ref{Key: strconv.Itoa(index)})
			object, readError := tx.Get(key)
			if err = errors.Join(err, readError); err != nil {
				return nil, err
			}
			if objects = append(objects, object); index%100 == 0 {
				runtime.GC()
			}
		}
		for index, object := range objects {
			if string(object.Value) != fmt.Sprintf("%500d", index) || object.Refs[0].Key != strconv.Itoa(index) {
				return nil, fmt.Errorf("object %d has changed to %v", index, object)
			}
		}
		return len(objects), nil
	},
	"consume": func(tx *qgraph.Tx, key string) (any, error) {
		object, err := tx.Get(key)
		if errors.Is(err, qgraph.ErrNotFound) {
			return nil, tx.Wait()
		}
		return string(object.Value), errors.Join(err, tx.Delete(key))
	},
	"put-and-fail": func(tx *qgraph.Tx, key string) (any, error) {
		return nil, errors.Join(tx.Put(key, nil), function.Errorf("over_capacity", "the truck is full"))
	},
	"traverse": func(tx *qgraph.Tx, key string) (any, error) {
		return tx.Traverse(qgraph.Traversal{Roots: []string{key}, Depth: 1})
	},
	"put-and-query": func(tx *qgraph.Tx, key string) (any, error) {
		err := tx.Put(key, []byte(`{"email":"ann"}`))
		page, queryErr := tx.Query(qgraph.Query{Index: "email", End: "c", Reverse: true})
		count, countErr := tx.Count(qgraph.Query{Index: "email", Start: "ann"})
		if err = errors.Join(err, queryErr, countErr); err != nil {
			return nil, err
		}
		return fmt.Sprintf("%v %s %d", page.Keys, page.Objects[1].Value, count), nil
	},
	"sum-emails": func(tx *qgraph.Tx, key string) (any, error) {
		err := tx.Put(key, []byte(`{"email":0.5}`))
		totals, sumErr := tx.Sum(qgraph.Query{Index: "email"}, "email")
		return totals, errors.Join(err, sumErr, tx.Delete(key))
	},
	"get-largest-result": func(*qgraph.Tx, string) (any, error) {
		return strings.Repeat("\xff", function.MaxResultBytes), nil
	},
	// "count-with-padding" returns the incremented value of key, in half of the largest result.
	"count-with-padding": func(tx *qgraph.Tx, key string) (any, error) {
		objects, err := tx.GetMany(key)
		if err != nil {
			return nil, err
		}
		value := append(objects[0].Value, 'x')
		return fmt.Sprintf("%*d", function.MaxResultBytes/2, len(value)), tx.Put(key, value)
	},
	"put-email":   func(tx *qgraph.Tx, key string) (any, error) { return nil, tx.Put(key, []byte(`{"email":"ann"}`)) },
	"scan":        func(tx *qgraph.Tx, key string) (any, error) { return tx.Scan(key, qgraph.ScanOptions{}) },
	"get-counter": func(tx *qgraph.Tx, key string) (any, error) { return tx.GetCounter(key, "n") },
	"take":        func(tx *qgraph.Tx, key string) (any, error) { return nil, tx.Add(key, "n", -1, qgraph.Min(0)) },
	"get-caller":  func(tx *qgraph.Tx, _ string) (any, error) { return function.GetCaller(tx), nil },
	"reopen":      reopenInvoice,
	"reopen-and-count": func(tx *qgraph.Tx, key string) (any, error) {
		if _, err := reopenInvoice(tx, key); err != nil {
			return nil, err
		}
		return tx.Count(qgraph.Query{Index: "due"})
	},
	"panic": func(*qgraph.Tx, string) (any, error) { panic("requested") },
}

func reopenInvoice(tx *qgraph.Tx, key string) (any, error) {
	return nil, qgraph.PatchJSON(tx, key, []byte(`[{"op": "add", "path": "/status", "value": "open"}]`))
}

func init() {
	for name, run := range functions {
		function.Register(name, func(tx *qgraph.Tx, key []byte) ([]byte, error) {
			result, err := run(tx, string(key))
			return fmt.Append(nil, result), err
		})
	}
}
