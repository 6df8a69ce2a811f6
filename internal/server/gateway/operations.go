package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/client/jsonedit"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// applyOperations applies operations so that each sees the result of those before it.
//
// A txn.Tx merges the operations on a key, and the leader checks only the merged change. So the checks
// that a later put or delete would hide are made here, by reads that the commit validates. A request
// without such a sequence or a patch reads nothing.
func applyOperations(ctx context.Context, tx *txn.Tx, operations []*qgraphv1.Operation, failure *qgraphv1.Failure) error {
	checks := findHiddenChecks(operations)
	var checkedKeys []string
	for index, check := range checks {
		if check.existence || operations[index].GetPatch() != nil && check.isFirst {
			checkedKeys = append(checkedKeys, getOperationKey(operations[index]))
		}
	}
	if _, err := tx.GetMany(checkedKeys...); err != nil { // one round trip for all existence checks and patches
		return err
	}
	for index, operation := range operations {
		err := cmp.Or(ctx.Err(), applyOperation(tx, operation))
		if err == nil && checks[index].existence {
			_, err = tx.Get(getOperationKey(operation))
		}
		if err == nil && checks[index].bounds {
			err = checkBounds(tx, operation.GetAdd())
		}
		if errors.Is(err, jsonedit.ErrPatchFailed) {
			failure.FailedOperation = new(uint32(index))
		}
		if err != nil {
			return fmt.Errorf("%w (operations[%d])", err, index)
		}
	}
	return nil
}

// hiddenChecks are the checks of one operation that its key's leader will not make.
type hiddenChecks struct {
	// existence: the first operation on the key needs a stored object, and a put or delete follows.
	existence bool
	// bounds: the operation is an add, and a delete follows.
	bounds bool
	// isFirst: no earlier operation has the key.
	isFirst bool
}

// findHiddenChecks returns a slice that is parallel to operations.
func findHiddenChecks(operations []*qgraphv1.Operation) []hiddenChecks {
	type keyIndexes struct{ first, lastPutOrDelete, lastDelete int }
	indexesByKey := make(map[string]keyIndexes)
	for index, operation := range operations {
		key := getOperationKey(operation)
		indexes, found := indexesByKey[key]
		if !found {
			indexes.first = index
		}
		if isPutOrDelete(operation) {
			indexes.lastPutOrDelete = index
		}
		if operation.GetDelete() != nil {
			indexes.lastDelete = index
		}
		indexesByKey[key] = indexes
	}
	checks := make([]hiddenChecks, len(operations))
	for index, operation := range operations {
		indexes := indexesByKey[getOperationKey(operation)]
		checks[index] = hiddenChecks{
			existence: !isPutOrDelete(operation) && index == indexes.first && index < indexes.lastPutOrDelete,
			bounds:    operation.GetAdd() != nil && index < indexes.lastDelete,
			isFirst:   index == indexes.first,
		}
	}
	return checks
}

// checkBounds returns ErrBound if add, which tx has just applied, leaves its counter outside its bounds.
func checkBounds(tx *txn.Tx, add *qgraphv1.Add) error {
	value, err := tx.GetCounter(add.Key, add.Counter)
	if err == nil && (add.Min != nil && value < *add.Min || add.Max != nil && value > *add.Max) {
		return txn.NewBoundError(add.Key, add.Counter, "adding %d to counter %q of %q gives %d, which is below min or above max",
			add.Delta, add.Counter, add.Key, value)
	}
	return err
}

func isPutOrDelete(operation *qgraphv1.Operation) bool {
	return operation.GetPut() != nil || operation.GetDelete() != nil
}

func getOperationKey(operation *qgraphv1.Operation) string {
	return cmp.Or(operation.GetPut().GetKey(), operation.GetDelete().GetKey(), operation.GetAdd().GetKey(),
		operation.GetAddRef().GetKey(), operation.GetRemoveRef().GetKey(), operation.GetSetGroup().GetKey(), operation.GetPatch().GetKey())
}

func getPutValue(put *qgraphv1.Put) []byte {
	if value := put.GetValueBytes(); value != nil {
		return value
	}
	return []byte(put.GetValue())
}

func applyOperation(tx *txn.Tx, operation *qgraphv1.Operation) error {
	switch kind := operation.Kind.(type) {
	case *qgraphv1.Operation_Put:
		refs := make([]txn.Ref, len(kind.Put.GetRefs()))
		for index, ref := range kind.Put.GetRefs() {
			refs[index] = convertRef(ref)
		}
		return tx.Put(kind.Put.GetKey(), getPutValue(kind.Put), refs...)
	case *qgraphv1.Operation_Delete:
		return tx.Delete(kind.Delete.GetKey())
	case *qgraphv1.Operation_Add:
		var bounds []txn.Bound
		if kind.Add.Min != nil {
			bounds = append(bounds, txn.Min(*kind.Add.Min))
		}
		if kind.Add.Max != nil {
			bounds = append(bounds, txn.Max(*kind.Add.Max))
		}
		return tx.Add(kind.Add.Key, kind.Add.Counter, kind.Add.Delta, bounds...)
	case *qgraphv1.Operation_AddRef:
		return tx.AddRef(kind.AddRef.GetKey(), convertRef(kind.AddRef.GetRef()))
	case *qgraphv1.Operation_RemoveRef:
		return tx.RemoveRef(kind.RemoveRef.GetKey(), convertRef(kind.RemoveRef.GetRef()))
	case *qgraphv1.Operation_SetGroup:
		return tx.SetGroup(kind.SetGroup.GetKey(), kind.SetGroup.GetGroup())
	case *qgraphv1.Operation_Patch:
		return applyPatch(tx, kind.Patch)
	}
	return fmt.Errorf("%w: the operation has none of put, patch, delete, add, addRef, removeRef and setGroup", txn.ErrInvalid)
}

func convertRef(ref *qgraphv1.Ref) txn.Ref { return txn.Ref{Label: ref.GetLabel(), Key: ref.GetKey()} }
