package invariants

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
)

// attempt records what one run of a function does to its transaction. A refused write prevents the
// commit and becomes the result of Client.Run, so its methods do not return the errors of writes.
type attempt struct {
	*history.Attempt
	tx *txn.Tx
	// mayBeRefused is set if ErrBound or ErrNotFound is a correct result.
	mayBeRefused bool
	// readsByTraversal is set in half of the views, whose first read then tries to be atomic.
	readsByTraversal bool
}

// register is an object whose value is the ID of its writer and a number.
type register struct {
	txn.Object
	writer history.ID
	number int64
}

func formatID(id history.ID) string { return strconv.FormatUint(uint64(id), 10) }

// parseID returns an ID that no attempt has if text is malformed, which history.Check reports.
func parseID(text string) history.ID {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return history.AnyAbsent - 1
	}
	return history.ID(id)
}

func decodeRegister(object txn.Object) register {
	if !object.Exists {
		return register{Object: object, writer: history.AnyAbsent}
	}
	writerText, numberText, _ := strings.Cut(string(object.Value), " ")
	number, err := strconv.ParseInt(numberText, 10, 64)
	if err != nil {
		writerText = ""
	}
	return register{object, parseID(writerText), number}
}

func (a *attempt) recordReads(objects []txn.Object) []register {
	registers := make([]register, len(objects))
	for i, object := range objects {
		registers[i] = decodeRegister(object)
		a.Record(history.Operation{Kind: history.Read, Key: object.Key, Writer: registers[i].writer})
	}
	return registers
}

// getObjects takes distinct keys.
func (a *attempt) getObjects(keys []string) ([]txn.Object, error) {
	if a.readsByTraversal {
		return a.tx.Traverse(txn.Traversal{Roots: keys, Labels: []string{"unused"}, Depth: len(keys) % 2})
	}
	return a.tx.GetMany(keys...)
}

func (a *attempt) read(keys ...string) ([]register, error) {
	objects, err := a.getObjects(keys)
	return a.recordReads(objects), err
}

func (a *attempt) write(key string, number int64, refs ...txn.Ref) {
	a.Record(history.Operation{Kind: history.Write, Key: key})
	_ = a.tx.Put(key, fmt.Appendf(nil, "%d %d", uint64(a.ID), number), refs...)
}

func (a *attempt) delete(key string) {
	a.Record(history.Operation{Kind: history.Delete, Key: key})
	_ = a.tx.Delete(key)
}

const counterName = "count"

func (a *attempt) add(key string, amount int64, bounds ...txn.Bound) {
	a.Record(history.Operation{Kind: history.Add, Key: key, Amount: amount})
	_ = a.tx.Add(key, counterName, amount, bounds...)
}

func (a *attempt) readCounter(key string) (int64, error) {
	value, err := a.tx.GetCounter(key, counterName)
	a.Record(history.Operation{Kind: history.ReadCounter, Key: key, Amount: value})
	return value, err
}

// createAll calls create for each key, unless the first key exists.
func (a *attempt) createAll(keys []string, create func(index int, key string)) error {
	registers, err := a.read(keys...)
	if err != nil || registers[0].Exists {
		return err
	}
	for index, key := range keys {
		create(index, key)
	}
	return nil
}

// expect marks the attempt's reads as impossible unless condition holds, and returns condition.
func (a *attempt) expect(condition bool, format string, arguments ...any) bool {
	if !condition {
		a.BrokenInvariant = cmp.Or(a.BrokenInvariant, fmt.Sprintf(format, arguments...))
	}
	return condition
}
