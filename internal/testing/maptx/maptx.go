// Package maptx has a map with the methods of a transaction, for tests of code that only reads and writes values.
package maptx

import (
	"maps"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Tx has the value of each key.
type Tx map[string][]byte

// GetMany returns a nil value for an absent key.
func (t Tx) GetMany(keys ...string) (objects []txn.Object, _ error) {
	for _, key := range keys {
		objects = append(objects, txn.Object{Key: key, Value: t[key]})
	}
	return objects, nil
}

// Scan ignores its options.
func (t Tx) Scan(prefix string, _ txn.ScanOptions) ([]txn.Object, error) {
	return t.GetMany(slices.DeleteFunc(slices.Sorted(maps.Keys(t)), func(key string) bool { return !strings.HasPrefix(key, prefix) })...)
}

// Put ignores references.
func (t Tx) Put(key string, value []byte, _ ...txn.Ref) error {
	t[key] = value
	return nil
}

// Delete removes key, if it exists.
func (t Tx) Delete(key string) error {
	delete(t, key)
	return nil
}
