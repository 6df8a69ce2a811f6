package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph"
)

// functionRun is one run of a transaction function. It notes its accesses in Transaction.
type functionRun struct {
	*Transaction
	tx     *qgraph.Tx
	prefix string
}

type transactionFunction func(*functionRun) error

func describeObject(object qgraph.Object) Access {
	return Access{Item: object.Key, Version: decodeVersion(object.Key, object.Value)}
}

// getObjects reads distinct keys without references. A Traverse, unlike a GetMany, can end a view without validation.
func (r *functionRun) getObjects(keys []string) ([]qgraph.Object, error) {
	if rand.N(2) == 0 {
		return r.tx.GetMany(keys...)
	}
	objects, err := r.tx.Traverse(qgraph.Traversal{Roots: keys, Depth: rand.N(2)})
	if err == nil && len(objects) != len(keys) {
		r.Anomaly = fmt.Sprintf("the traversal from %q returned %d objects", keys, len(objects))
	}
	return objects, err
}

func (r *functionRun) readItems(keys ...string) error {
	objects, err := r.getObjects(keys)
	for _, object := range objects {
		r.Reads = append(r.Reads, describeObject(object))
	}
	return err
}

func (r *functionRun) putVersion(key string, refs ...qgraph.Ref) error {
	return r.tx.Put(key, encodeValue(key, r.Version), refs...)
}

func (r *functionRun) writeItem(key string) error {
	r.Writes = append(r.Writes, Access{Item: key, Version: r.Version})
	return r.putVersion(key)
}

// accessItems reads keys one by one or together, and writes some of them, which allows write skew.
func (r *functionRun) accessItems(keys []string, isWrite bool) (err error) {
	for batch := range slices.Chunk(keys, 1+rand.N(len(keys))) {
		if err := r.readItems(batch...); err != nil {
			return err
		}
	}
	if !isWrite {
		return nil
	}
	for _, key := range chooseSome(keys, 3) {
		err = errors.Join(err, r.writeItem(key))
	}
	if err == nil && rand.N(4) == 0 {
		return r.rereadItems(keys)
	}
	return err
}

// rereadItems overwrites one of keys in a Nest that fails, and expects the run's earlier reads and writes.
func (r *functionRun) rereadItems(keys []string) error {
	err := r.tx.Nest(func(tx *qgraph.Tx) error {
		return errors.Join(tx.Put(chooseOne(keys), []byte("undone")), errFunction)
	})
	if !errors.Is(err, errFunction) {
		r.Anomaly = fmt.Sprintf("Nest returned %v, expected its function's error", err)
	}
	objects, err := r.tx.GetMany(keys...)
	for _, object := range objects {
		if read, expected := describeObject(object), findAccess(slices.Concat(r.Writes, r.Reads), object.Key); read != expected {
			r.Anomaly = fmt.Sprintf("reread %v, expected %v", read, expected)
		}
	}
	return err
}

// scanRange reads all keys with prefix, at once or in pages.
func (r *functionRun) scanRange(prefix string) (objects []qgraph.Object, err error) {
	for options := (qgraph.ScanOptions{Limit: max(0, rand.N(6)-2)}); ; options.After = objects[len(objects)-1].Key {
		page, err := r.tx.Scan(prefix, options)
		for _, object := range page {
			if !strings.HasPrefix(object.Key, prefix) || len(objects) > 0 && object.Key <= objects[len(objects)-1].Key {
				r.Anomaly = fmt.Sprintf("the scan of %q with %+v returned %q out of order", prefix, options, object.Key)
				return objects, err
			}
			objects = append(objects, object)
		}
		if err != nil || options.Limit == 0 || len(page) < options.Limit {
			return objects, err
		}
	}
}
