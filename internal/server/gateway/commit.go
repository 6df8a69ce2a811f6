package gateway

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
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
	options.IsBackground, options.Annotation = request.Background, request.Annotation
	if options.HasIdempotencyKey {
		options.RequestDigest = digestRequest(request)
	}
	err := s.runTransaction(ctx, options, func(ctx context.Context, tx *txn.Tx, versions epoch) error {
		failure = new(qgraphv1.Failure)
		if err := s.checkConditions(tx, versions, request.Conditions, failure); err != nil {
			return err
		}
		return applyOperations(ctx, tx, request.Operations, failure)
	})
	if err != nil {
		return nil, convertCommitError(err, failure)
	}
	return &qgraphv1.CommitResponse{Duplicate: stats.Replayed}, nil
}

// checkConditions records the conditions that do not hold in failure, and then returns errConditionFailed.
func (s service) checkConditions(tx *txn.Tx, versions epoch, conditions []*qgraphv1.Condition, failure *qgraphv1.Failure) error {
	var keys []string
	var counters []txn.CounterName
	for _, condition := range conditions {
		if testsBody(condition) {
			keys = append(keys, condition.Key)
		} else if counter := condition.GetCounter(); counter != nil {
			counters = append(counters, txn.CounterName{Key: condition.Key, Counter: counter.Name})
		}
	}
	objects, err := readObjects(tx, keys)
	if err == nil {
		err = txn.PrefetchCounters(tx, counters)
	}
	if err != nil {
		return err
	}
	for index, condition := range conditions {
		var object txn.Object
		if testsBody(condition) {
			object, objects = objects[0], objects[1:]
		}
		if holds, err := s.evaluateCondition(tx, versions, condition, object); err != nil {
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
	if conditions[first].GetQuery() != nil {
		return fmt.Errorf("%w: conditions[%d] on a query does not hold", errConditionFailed, first)
	}
	return fmt.Errorf("%w: conditions[%d] on key %.100q does not hold", errConditionFailed, first, conditions[first].Key+conditions[first].GetScan().GetRequest().GetPrefix())
}

func testsBody(condition *qgraphv1.Condition) bool {
	return condition.Test != nil && condition.GetCounter() == nil && condition.GetScan() == nil && condition.GetQuery() == nil
}

func (s service) evaluateCondition(tx *txn.Tx, versions epoch, condition *qgraphv1.Condition, object txn.Object) (holds bool, err error) {
	switch test := condition.Test.(type) {
	case *qgraphv1.Condition_Version:
		return versions.formatVersion(object) == test.Version, nil
	case *qgraphv1.Condition_Exists:
		return object.Exists == test.Exists, nil
	case *qgraphv1.Condition_Counter:
		value, err := tx.GetCounter(condition.Key, test.Counter.GetName())
		return value == test.Counter.GetValue(), err
	case *qgraphv1.Condition_Scan:
		page, err := scanPage(tx, versions, test.Scan.GetRequest())
		return page.version == test.Scan.GetVersion(), err
	case *qgraphv1.Condition_Query:
		return s.evaluateQueryCondition(tx, versions, test.Query)
	}
	return false, fmt.Errorf("%w: the condition has none of version, exists, counter, scan and query", txn.ErrInvalid)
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
