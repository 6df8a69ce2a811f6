package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph"
)

// Access is a read or a write of an item. An item is a logical register, whose value is its version:
// the ID of the function run that wrote it, or "" at first. Each write follows a read of its item.
type Access struct {
	Item    string
	Version string `json:",omitempty"`
	// Location lists the keys that hold the item or refer to it, for items that move.
	Location string `json:",omitempty"`
}

// Accesses is what one run of a transaction function has read and written.
type Accesses struct {
	Version       string
	Reads, Writes []Access          `json:",omitempty"`
	Adds          map[string]int64  `json:",omitempty"` // delta by counter
	Counters      map[string]int64  `json:",omitempty"` // value read by counter
	Changes       map[string]string `json:",omitempty"` // DescribeChange of each written key, without the prefix
	MoveCount     int               `json:",omitempty"` // calls of SetGroup
	Revision      string            `json:",omitempty"` // of the deployed function
	Anomaly       string            `json:",omitempty"` // a result that contradicts the run's own earlier calls
}

// Run is one run of a transaction function.
type Run struct {
	*Accesses
	Request
	tx recordingTx
}

// NewRun returns a Run that notes its reads and writes in accesses.
func NewRun(tx *qgraph.Tx, request Request, accesses *Accesses) *Run {
	return &Run{accesses, request, recordingTx{tx, accesses, request.Prefix}}
}

// FindAccess returns the first access of item, or the zero value.
func FindAccess(accesses []Access, item string) Access {
	if index := slices.IndexFunc(accesses, func(access Access) bool { return access.Item == item }); index >= 0 {
		return accesses[index]
	}
	return Access{}
}

// DescribeObject returns the read of the item that object holds.
func DescribeObject(object qgraph.Object) Access {
	return Access{Item: object.Key, Version: DecodeVersion(object.Key, object.Value)}
}

// getObjects reads distinct keys without references. A Traverse, unlike a GetMany, can end a view without validation.
func (r *Run) getObjects(keys []string) ([]qgraph.Object, error) {
	if rand.N(2) == 0 {
		return r.tx.GetMany(keys...)
	}
	objects, err := r.tx.Traverse(qgraph.Traversal{Roots: keys, Depth: rand.N(2)})
	if err == nil && len(objects) != len(keys) {
		r.Anomaly = fmt.Sprintf("the traversal from %q returned %d objects", keys, len(objects))
	}
	return objects, err
}

func (r *Run) ReadItems(keys ...string) error {
	objects, err := r.getObjects(keys)
	for _, object := range objects {
		r.Reads = append(r.Reads, DescribeObject(object))
	}
	return err
}

func (r *Run) putVersion(key string, refs ...qgraph.Ref) error {
	return r.tx.Put(key, EncodeValue(key, r.Version), refs...)
}

func (r *Run) WriteItem(key string) error {
	r.Writes = append(r.Writes, Access{Item: key, Version: r.Version})
	return r.putVersion(key)
}

// AccessItems reads keys one by one or together, and writes some of them, which allows write skew.
func (r *Run) AccessItems(keys []string, isWrite bool) (err error) {
	for batch := range slices.Chunk(keys, 1+rand.N(len(keys))) {
		if err := r.ReadItems(batch...); err != nil {
			return err
		}
	}
	if !isWrite {
		return nil
	}
	for _, key := range ChooseSome(keys, 3) {
		err = errors.Join(err, r.WriteItem(key))
	}
	if err == nil && rand.N(4) == 0 {
		return r.rereadItems(keys)
	}
	return err
}

// rereadItems overwrites one of keys in a Nest that fails, and expects the run's earlier reads and writes.
func (r *Run) rereadItems(keys []string) error {
	err := r.tx.Nest(func(tx *qgraph.Tx) error {
		return errors.Join(tx.Put(ChooseOne(keys), []byte("undone")), ErrFunction)
	})
	if !errors.Is(err, ErrFunction) {
		r.Anomaly = fmt.Sprintf("Nest returned %v, expected its function's error", err)
	}
	objects, err := r.tx.GetMany(keys...)
	for _, object := range objects {
		if read, expected := DescribeObject(object), FindAccess(slices.Concat(r.Writes, r.Reads), object.Key); read != expected {
			r.Anomaly = fmt.Sprintf("reread %v, expected %v", read, expected)
		}
	}
	return err
}

// scanRange reads all keys with prefix, at once or in pages.
func (r *Run) scanRange(prefix string) (objects []qgraph.Object, err error) {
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
