package bulk

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// A Loader flushes once it has deferred maxDeferredBytes.
	maxDeferredBytes = 16 << 20
	// A pass ends after maxRefusedKeys, because finding each takes several transactions.
	maxRefusedKeys = 256
)

// deferredObjects has the batches that a unique index has refused, and the later batches of their blocks.
type deferredObjects struct {
	mutex     sync.Mutex
	objects   []queuedObject
	sizeBytes int
	blocks    [BlockCount]bool
	violation error // of the last refused batch
}

func (d *deferredObjects) add(blockIndex int, objects []queuedObject, violation error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.violation = cmp.Or(violation, d.violation)
	d.objects, d.sizeBytes, d.blocks[blockIndex] = append(d.objects, objects...), d.sizeBytes+sumObjectSizes(objects), true
}

func (d *deferredObjects) hasBlock(blockIndex int) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.blocks[blockIndex]
}

func (d *deferredObjects) isFull() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sizeBytes > maxDeferredBytes
}

func (d *deferredObjects) takeAll() (objects []queuedObject) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	objects, d.objects, d.sizeBytes, d.blocks = d.objects, nil, 0, [BlockCount]bool{}
	return objects
}

// keyRows is the objects of one key, in order. They share a transaction, because another key may have taken the values
// of all but the last by now.
type keyRows []queuedObject

func (o queuedObject) decodeKey() string {
	var decoded wire.SnapshotObject
	wire.MustDecode(o.encoded, &decoded)
	return decoded.Key
}

// groupByKey orders the keys by their last objects.
func groupByKey(objects []queuedObject) (keys []keyRows) {
	slices.SortFunc(objects, func(a, b queuedObject) int { return cmp.Compare(a.rowNumber, b.rowNumber) })
	indexByKey := map[string]int{}
	for _, object := range objects {
		key := object.decodeKey()
		index, found := indexByKey[key]
		if !found {
			index, keys = len(keys), append(keys, nil)
			indexByKey[key] = index
		}
		keys[index] = append(keys[index], object)
	}
	slices.SortFunc(keys, func(a, b keyRows) int { return cmp.Compare(a[len(a)-1].rowNumber, b[len(b)-1].rowNumber) })
	return keys
}

// writeInOrder writes objects one transaction at a time. It repeats the refused keys while others succeed, which may have
// freed their values, and then returns the first violation.
func (l *Loader) writeInOrder(objects []queuedObject) error {
	for len(objects) > 0 {
		pass, err := l.runPass(objects)
		if err != nil {
			return err
		}
		unwritten := pass.unwritten
		if len(unwritten) == len(objects) {
			if unwritten, err = l.writeFirstRows(objects); err != nil {
				return err
			}
		}
		if len(unwritten) == len(objects) {
			if unwritten, err = l.writeExchanges(objects); err != nil {
				return err
			}
		}
		if len(unwritten) == len(objects) {
			return pass.violation
		}
		objects = unwritten
	}
	return nil
}

// writeFirstRows writes the first object of each key that has several. That may free a value which another key takes, before
// it frees the value of the last object. A deletion shares its transaction with the object that follows it, so that a refusal
// leaves no object deleted that the input creates again.
func (l *Loader) writeFirstRows(objects []queuedObject) (unwritten []queuedObject, _ error) {
	var firstRows []queuedObject
	for _, rows := range groupByKey(objects) {
		firstCount := 1 + slices.IndexFunc(rows, func(row queuedObject) bool { return row.kind != rowDelete })
		if firstCount < len(rows) {
			firstRows, rows = append(firstRows, rows[:firstCount]...), rows[firstCount:]
		}
		unwritten = append(unwritten, rows...)
	}
	pass, err := l.runPass(firstRows)
	return append(unwritten, pass.unwritten...), err
}

// writeExchanges writes each key in one transaction with those that hold its values. It stops at the first key for which
// that fails, because a holder keeps its value, or the keys exceed a batch.
func (l *Loader) writeExchanges(objects []queuedObject) (unwritten []queuedObject, _ error) {
	keys := groupByKey(objects)
	unwrittenKeys := make(map[string]keyRows, len(keys))
	for _, rows := range keys {
		unwrittenKeys[rows[0].decodeKey()] = rows
	}
	for _, rows := range keys {
		var exchange []keyRows
		for key := rows[0].decodeKey(); unwrittenKeys[key] != nil && countBatchKeys(exchange) == len(exchange); {
			exchange = append(exchange, unwrittenKeys[key])
			delete(unwrittenKeys, key)
			refused, err := l.writeBatch(slices.Concat(exchange...))
			if violation, isViolation := errors.AsType[*txn.UniqueViolationError](err); isViolation {
				key = violation.ExistingKey
			} else if err != nil {
				return nil, err
			}
			exchange = groupByKey(refused)
		}
		if len(exchange) > 0 {
			return slices.Concat(slices.AppendSeq(exchange, maps.Values(unwrittenKeys))...), nil
		}
	}
	return nil, nil
}

func (l *Loader) runPass(objects []queuedObject) (pass *orderedPass, err error) {
	pass = &orderedPass{loader: l}
	for keys := groupByKey(objects); len(keys) > 0 && err == nil; {
		count := countBatchKeys(keys)
		err, keys = pass.writeKeys(keys[:count]), keys[count:]
	}
	return pass, err
}

// countBatchKeys returns how many of the first keys form a batch.
func countBatchKeys(keys []keyRows) (count int) {
	for sizeBytes := 0; count < min(len(keys), maxBatchSize) && sizeBytes < maxBatchBytes; count++ {
		sizeBytes += sumObjectSizes(keys[count])
	}
	return count
}

// orderedPass is one attempt at each deferred key.
type orderedPass struct {
	loader          *Loader
	unwritten       []queuedObject
	refusedKeyCount int
	violation       error // the first
}

// writeKeys halves keys to find those that a unique index refuses.
func (p *orderedPass) writeKeys(keys []keyRows) error {
	if p.refusedKeyCount >= maxRefusedKeys {
		p.unwritten = append(p.unwritten, slices.Concat(keys...)...)
		return nil
	}
	unwritten, err := p.loader.writeBatch(slices.Concat(keys...))
	if !errors.Is(err, txn.ErrUniqueViolation) {
		return err
	}
	keys = groupByKey(unwritten)
	if len(keys) == 1 {
		p.unwritten, p.refusedKeyCount, p.violation = append(p.unwritten, unwritten...), p.refusedKeyCount+1, cmp.Or(p.violation, err)
		return nil
	}
	if err := p.writeKeys(keys[:len(keys)/2]); err != nil {
		return err
	}
	return p.writeKeys(keys[len(keys)/2:])
}
