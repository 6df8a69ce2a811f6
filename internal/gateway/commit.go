package gateway

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/txn"
)

const (
	// A Failure travels in gRPC's trailers, which clients limit to 8 KiB by default.
	maxFailureBytes     = 4 << 10
	maxFailedConditions = 100
)

// Commit runs the request as a transaction function that reads what the conditions name. So the
// conditions are validated with the commit, and a failed one is reported only if it was read from
// current objects (S8).
func (s service) Commit(ctx context.Context, request *qgraphv1.CommitRequest) (*qgraphv1.CommitResponse, error) {
	var stats txn.Stats
	var failure *qgraphv1.Failure
	options := txn.Options{IdempotencyKey: request.IdempotencyKey, HasIdempotencyKey: request.IdempotencyKey != "", Stats: &stats}
	err := s.runTransaction(ctx, options, func(ctx context.Context, tx *txn.Tx, versions epoch) error {
		failure = new(qgraphv1.Failure)
		if err := checkConditions(tx, versions, request.Conditions, failure); err != nil {
			return err
		}
		for index, operation := range request.Operations {
			if err := cmp.Or(ctx.Err(), applyOperation(tx, operation)); err != nil {
				return fmt.Errorf("%w (operations[%d])", err, index)
			}
		}
		return nil
	})
	if err != nil {
		return nil, convertCommitError(err, failure)
	}
	return &qgraphv1.CommitResponse{Duplicate: stats.Replayed}, nil
}

// checkConditions records the conditions that do not hold in failure, and then returns errConditionFailed.
func checkConditions(tx *txn.Tx, versions epoch, conditions []*qgraphv1.Condition, failure *qgraphv1.Failure) error {
	var keys []string
	for _, condition := range conditions {
		if testsBody(condition) {
			keys = append(keys, condition.Key)
		}
	}
	objects, err := readObjects(tx, keys)
	if err != nil {
		return err
	}
	for index, condition := range conditions {
		var object txn.Object
		if testsBody(condition) {
			object, objects = objects[0], objects[1:]
		}
		if holds, err := evaluateCondition(tx, versions, condition, object); err != nil {
			return fmt.Errorf("%w (conditions[%d])", err, index)
		} else if !holds {
			recordFailedCondition(failure, versions, index, object)
		}
		if len(failure.FailedConditions) == maxFailedConditions {
			break
		}
	}
	if len(failure.FailedConditions) == 0 {
		return nil
	}
	first := failure.FailedConditions[0]
	return fmt.Errorf("%w: conditions[%d] on key %.100q does not hold", errConditionFailed, first, conditions[first].Key+conditions[first].GetScan().GetRequest().GetPrefix())
}

func testsBody(condition *qgraphv1.Condition) bool {
	return condition.Test != nil && condition.GetCounter() == nil && condition.GetScan() == nil
}

func evaluateCondition(tx *txn.Tx, versions epoch, condition *qgraphv1.Condition, object txn.Object) (holds bool, err error) {
	switch test := condition.Test.(type) {
	case *qgraphv1.Condition_Version:
		return versions.formatVersion(object) == test.Version, nil
	case *qgraphv1.Condition_Exists:
		return object.Exists == test.Exists, nil
	case *qgraphv1.Condition_Counter:
		value, err := tx.GetCounter(condition.Key, test.Counter.GetName())
		return value == test.Counter.GetValue(), err
	case *qgraphv1.Condition_Scan:
		objects, _, err := scanPage(tx, test.Scan.GetRequest())
		return versions.digestPage(objects) == test.Scan.GetVersion(), err
	}
	return false, fmt.Errorf("%w: the condition has none of version, exists, counter and scan", txn.ErrInvalid)
}

func recordFailedCondition(failure *qgraphv1.Failure, versions epoch, index int, object txn.Object) {
	failure.FailedConditions = append(failure.FailedConditions, uint32(index))
	if object.Key == "" || len(object.Value) > maxFailureBytes {
		return
	}
	if current := versions.convertObjects(object)[0]; proto.Size(failure)+proto.Size(current) <= maxFailureBytes {
		failure.Objects = append(failure.Objects, current)
	}
}

func applyOperation(tx *txn.Tx, operation *qgraphv1.Operation) error {
	switch kind := operation.Kind.(type) {
	case *qgraphv1.Operation_Put:
		refs := make([]txn.Ref, len(kind.Put.GetRefs()))
		for index, ref := range kind.Put.GetRefs() {
			refs[index] = convertRef(ref)
		}
		value := kind.Put.GetValueBytes()
		if value == nil {
			value = []byte(kind.Put.GetValue())
		}
		return tx.Put(kind.Put.GetKey(), value, refs...)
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
	}
	return fmt.Errorf("%w: the operation has none of put, delete, add, addRef and removeRef", txn.ErrInvalid)
}

func convertRef(ref *qgraphv1.Ref) txn.Ref { return txn.Ref{Label: ref.GetLabel(), Key: ref.GetKey()} }
