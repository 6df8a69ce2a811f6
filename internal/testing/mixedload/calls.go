package mixedload

import (
	"errors"
	"math"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// Each method in this file performs one model.Operation on the store, and records it with its result.

func (r *run) recordStep(operation model.Operation, result model.Result) {
	r.Steps = append(r.Steps, model.Step{Operation: operation, Result: result, Time: r.load.config.GetTime()})
}

func (r *run) recordWrite(operation model.Operation) {
	r.recordStep(operation, model.Result{})
	r.hasWrites = true
}

// recordRead records nothing if the read has failed with err, which it returns.
func (r *run) recordRead(operation model.Operation, objects []txn.Object, err error) error {
	if err == nil {
		r.recordStep(operation, model.Result{Copies: r.load.codec.decodeObjects(objects)})
	}
	return err
}

func (r *run) getObject(key model.Key) (exists bool, err error) {
	object, err := r.tx.Get(r.load.codec.names[key])
	if errors.Is(err, txn.ErrNotFound) {
		err = nil
	}
	return object.Exists, r.recordRead(model.Get{Keys: []model.Key{key}}, []txn.Object{object}, err)
}

func (r *run) getObjects(keys []model.Key) error {
	objects, err := r.tx.GetMany(r.load.codec.listNames(keys)...)
	return r.recordRead(model.Get{Keys: keys}, objects, err)
}

func (r *run) scanPrefix(prefix string, options txn.ScanOptions) error {
	operation := model.Scan{Range: r.load.codec.selectRange(prefix, options.After), Limit: options.Limit}
	objects, err := r.tx.Scan(prefix, options)
	return r.recordRead(operation, objects, err)
}

func (r *run) traverseRefs(o model.Traverse) error {
	r.MaySkipValidation = r.MaySkipValidation || r.isView && len(r.Steps) == 0
	objects, err := r.tx.Traverse(r.load.codec.encodeTraversal(o))
	return r.recordRead(o, objects, err)
}

func (r *run) getCounter(o model.GetCounter) error {
	c := r.load.codec
	value, err := r.tx.GetCounter(c.names[o.Key], drawElement(r.random, c.counterNames[o.Counter]...))
	if err == nil {
		r.recordStep(o, model.Result{Counter: value})
	}
	return err
}

func (r *run) putObject(o model.Put) error {
	c := r.load.codec
	var refs []txn.Ref
	for _, ref := range o.Body.Refs {
		refs = append(refs, c.encodeRef(ref))
	}
	r.recordWrite(o)
	return r.tx.Put(c.names[o.Key], c.encodeValue(o.Body.Value), refs...)
}

func (r *run) deleteObject(key model.Key) error {
	r.recordWrite(model.Delete{Key: key})
	return r.tx.Delete(r.load.codec.names[key])
}

func (r *run) setGroup(o model.SetGroup) error {
	r.recordWrite(o)
	return r.tx.SetGroup(r.load.codec.names[o.Key], o.Group)
}

func (r *run) editRef(o model.EditRef) error {
	r.recordWrite(o)
	r.load.codec.editedKeys.Add(o.Key)
	edit := r.tx.AddRef
	if o.Removes {
		edit = r.tx.RemoveRef
	}
	return edit(r.load.codec.names[o.Key], r.load.codec.encodeRef(o.Ref))
}

func (r *run) addToCounter(o model.Add) error {
	var bounds []txn.Bound
	if o.Min != math.MinInt64 {
		bounds = append(bounds, txn.Min(o.Min))
	}
	if o.Max != math.MaxInt64 {
		bounds = append(bounds, txn.Max(o.Max))
	}
	r.recordWrite(o)
	for _, name := range r.load.codec.counterNames[o.Counter] {
		if err := r.tx.Add(r.load.codec.names[o.Key], name, o.Delta, bounds...); err != nil {
			return err
		}
	}
	return nil
}

// runNested runs function in a nested transaction, which then fails if rollsBack is set.
func (r *run) runNested(rollsBack bool, function func() error) error {
	hadWrites := r.hasWrites
	r.recordStep(model.BeginNested{}, model.Result{})
	err := r.tx.Nest(func(*txn.Tx) error {
		if err := function(); err != nil || !rollsBack {
			return err
		}
		return errFunction
	})
	if errors.Is(err, errFunction) && !errors.Is(err, txn.ErrInvalid) {
		r.hasWrites, err = hadWrites, nil
	}
	if err == nil {
		r.recordStep(model.EndNested{RollsBack: rollsBack}, model.Result{})
	}
	return err
}
