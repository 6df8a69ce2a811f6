package txn

import (
	"cmp"
	"fmt"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

type changeKind uint8

const (
	changeNone changeKind = iota
	changePut
	changeDelete
	changeEdit
)

// change is what a run does to one key. The elements of its slices are never modified, so that the
// undo log can share them.
type change struct {
	content        []byte
	edits          []*wire.RefEdit
	adds           []*wire.Add
	groupChange    *wire.GroupChange
	refIndex       *refIndex // of content, or of another version of it, or nil
	operationBytes int32     // the size of edits and adds
	kind           changeKind
	clearsCounters bool
	isInherited    bool // an earlier member of the batch was the last to change the body
}

func (c *change) replacesBody() bool { return c.kind == changePut || c.kind == changeDelete }
func (c *change) isEmpty() bool {
	return c.kind == changeNone && len(c.adds) == 0 && c.groupChange == nil
}

// measure returns what c counts towards the write limits.
func (c *change) measure(key string) (objects, bytes int) {
	if c.isEmpty() {
		return 0, 0
	}
	return 1, len(key) + len(c.content) + int(c.operationBytes)
}

// setChange replaces the change of an entry, unless that exceeds a limit.
func (t *Tx) setChange(index int, next change) (err error) {
	previous := t.swapChange(index, next)
	switch {
	case t.writtenObjects > keyspace.MaxWrittenObjects:
		err = fmt.Errorf("%w: the transaction writes %d objects; the limit is %d", ErrTooLarge, t.writtenObjects, keyspace.MaxWrittenObjects)
	case t.writtenBytes > keyspace.MaxWrittenBytes:
		err = fmt.Errorf("%w: the transaction writes %d bytes; the limit is %d (16 MiB)", ErrTooLarge, t.writtenBytes, keyspace.MaxWrittenBytes)
	}
	if err != nil {
		t.swapChange(index, previous)
	} else if t.nestingDepth > 0 || t.member != nil {
		t.undoLog = append(t.undoLog, undoRecord{index, previous})
	}
	return err
}

// modify applies update to the change of key. An error prevents the commit, even if the function
// ignores it.
func (t *Tx) modify(key string, update func(change) (change, error)) error {
	if err := t.beginCall(); err != nil {
		return err
	}
	defer t.endCall()
	err := cmp.Or(t.checkKey(key), t.checkWriteRight(key))
	if t.options.ReadOnly {
		err = fmt.Errorf("%w: key %.40q", ErrReadOnly, key)
	}
	if err == nil {
		index := t.findOrAddEntry(key)
		if e := &t.entries[index]; e.source == sourceNone && e.location == 0 {
			e.location = t.locator.findStoredLocation(key)
		}
		var next change
		if next, err = update(t.entries[index].change); err == nil {
			if e := &t.entries[index]; e.hidesInheritedOperation(&next) || t.hidesListedWrite(e, &next) {
				return t.leaveBatch(false)
			}
			err = t.setChange(index, next)
		}
		if err != nil && t.member != nil { // the earlier members' writes may be the cause
			return t.leaveBatch(true)
		}
	}
	if t.writeError == nil {
		t.writeError = err
	}
	return err
}

// RefuseWrite records that a write of key failed with cause, which prevents the commit, and returns the error.
func (t *Tx) RefuseWrite(key string, cause error) error {
	return t.modify(key, func(c change) (change, error) { return c, cause })
}

func checkRef(ref Ref, allowSystemKeys bool) error {
	if err := CheckKey(ref.Key, allowSystemKeys); err != nil {
		return fmt.Errorf("%w, in the reference labelled %.40q", err, ref.Label)
	}
	return checkText("reference label", ref.Label, keyspace.MaxKeyBytes)
}

func checkObjectSize(key string, size int) error {
	if size > keyspace.MaxObjectBytes {
		return fmt.Errorf("%w: object %q has %d bytes; the limit is %d (1 MiB)", ErrTooLarge, key, size, keyspace.MaxObjectBytes)
	}
	return nil
}

// encodeChecked returns the wire.Content of an object, in the memory of the transaction, or the error of Put.
func (t *Tx) encodeChecked(key string, value []byte, refs []Ref) ([]byte, error) {
	size, isPlain := getFieldSize(len(value)), true
	for i := range refs {
		ref := &refs[i]
		refSize := getRefSize(ref)
		size += getFieldSize(refSize)
		isPlain = isPlain && refSize <= keyspace.MaxKeyBytes && ref.Key != "" && ref.Key[0] != keyspace.SystemPrefix[0]
	}
	var content []byte
	if size <= keyspace.MaxObjectBytes {
		content = appendContent(t.memory.allocate(size), value, refs)
		// The byte before and the byte after each label and key are ASCII, so one check covers them all.
		if isPlain && utf8.Valid(content[getFieldSize(len(value)):]) {
			return content, nil
		}
	}
	for _, ref := range refs {
		if err := checkRef(ref, t.options.AllowSystemKeys); err != nil {
			return nil, err
		}
	}
	return content, checkObjectSize(key, size)
}

func (c change) withEncodedContent(content []byte) change {
	for _, edit := range c.edits {
		c.operationBytes -= int32(edit.SizeVT())
	}
	c.kind, c.content, c.edits, c.isInherited = changePut, content, nil, false
	return c
}

// Put replaces the value and references of an object, or creates it.
func (t *Tx) Put(key string, value []byte, refs ...Ref) error {
	return t.modify(key, func(c change) (change, error) {
		content, err := t.encodeChecked(key, value, refs)
		return c.withEncodedContent(content), err
	})
}

// Delete removes an object and its counters.
func (t *Tx) Delete(key string) error {
	return t.modify(key, func(change) (change, error) { return change{kind: changeDelete, clearsCounters: true}, nil })
}

// AddRef adds ref to an object unless it is there, without reading the object.
func (t *Tx) AddRef(key string, ref Ref) error { return t.editRefs(key, ref, false) }

// RemoveRef removes ref from an object, without reading the object.
func (t *Tx) RemoveRef(key string, ref Ref) error { return t.editRefs(key, ref, true) }

func newDeletedError(key string) error {
	return fmt.Errorf("%w: the transaction has deleted key %q", ErrNotFound, key)
}

func (t *Tx) editRefs(key string, ref Ref, remove bool) error {
	return t.modify(key, func(c change) (change, error) {
		if err := checkRef(ref, t.options.AllowSystemKeys); err != nil {
			return c, err
		}
		edit := &wire.RefEdit{Ref: &wire.Ref{Label: ref.Label, Key: ref.Key}, Remove: remove}
		switch c.kind {
		case changeDelete:
			return c, newDeletedError(key)
		case changePut:
			return c.withEditedContent(key, edit)
		default:
			c.kind, c.edits, c.isInherited = changeEdit, append(c.edits, edit), false
			c.operationBytes += int32(edit.SizeVT())
			return c, nil
		}
	})
}
