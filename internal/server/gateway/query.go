package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func (s service) Query(ctx context.Context, request *qgraphv1.QueryRequest) (*qgraphv1.QueryResponse, error) {
	return runView(ctx, s, request.Background, func(tx *txn.Tx, versions epoch) (*qgraphv1.QueryResponse, error) {
		page, err := queryPage(tx, request)
		return &qgraphv1.QueryResponse{
			Keys: page.Keys, Objects: versions.convertObjects(page.Objects...), Cursor: page.Cursor,
			Version: versions.digestQuery(request, page, s.backend.GetLayout()),
		}, err
	})
}

func (s service) Count(ctx context.Context, request *qgraphv1.QueryRequest) (*qgraphv1.CountResponse, error) {
	return runView(ctx, s, request.Background, func(tx *txn.Tx, _ epoch) (*qgraphv1.CountResponse, error) {
		count, err := countResults(tx, request)
		return &qgraphv1.CountResponse{Count: count}, err
	})
}

func (s service) Sum(ctx context.Context, request *qgraphv1.SumRequest) (*qgraphv1.Totals, error) {
	return runView(ctx, s, request.Query.GetBackground(), func(tx *txn.Tx, _ epoch) (*qgraphv1.Totals, error) {
		return sumResults(tx, request.Query, request.Field)
	})
}

func sumResults(tx *txn.Tx, request *qgraphv1.QueryRequest, field string) (*qgraphv1.Totals, error) {
	query, err := convertQuery(request)
	if err != nil {
		return nil, err
	}
	totals, err := tx.Sum(query, field)
	return convertTotals(totals), err
}

func convertTotals(totals txn.Totals) *qgraphv1.Totals {
	return &qgraphv1.Totals{Count: uint64(totals.Count), NumberCount: uint64(totals.NumberCount), Sum: totals.Sum.String()}
}

func queryPage(tx *txn.Tx, request *qgraphv1.QueryRequest) (page txn.Page, err error) {
	query, err := convertQuery(request)
	if err == nil {
		query.Limit, err = resolvePageSize(request.GetLimit())
	}
	if err == nil {
		page, err = txn.PrefetchQuery(tx, query)
	}
	if err == nil && !query.KeysOnly {
		page.Objects, err = readObjects(tx, page.Keys)
	}
	return page, err
}

func countResults(tx *txn.Tx, request *qgraphv1.QueryRequest) (uint64, error) {
	query, err := convertQuery(request)
	if err != nil {
		return 0, err
	}
	count, err := tx.Count(query)
	return uint64(count), err
}

// digestQuery returns a version that covers the keys of page, the versions of its objects, and its cursor.
// Below cluster version 4 it omits a cursor that follows from the rest, so that it agrees with a server that omits every cursor.
func (e epoch) digestQuery(request *qgraphv1.QueryRequest, page txn.Page, layout *wire.Layout) string {
	objects := page.Objects
	for _, key := range page.Keys[len(objects):] {
		objects = append(objects, txn.Object{Key: key})
	}
	// Every full page has a cursor, which is its last entry. Only an entry of an index depends on its object's content.
	isCursorImplied := !request.GetKeysOnly() || request.GetIndex() == ""
	return e.digestPage(objects, page.Cursor != "" && (layout.HasVersion(wire.Version4) || !isCursorImplied), page.Cursor)
}

func (s service) evaluateQueryCondition(tx *txn.Tx, versions epoch, condition *qgraphv1.QueryCondition) (holds bool, err error) {
	switch expected := condition.GetExpected().(type) {
	case *qgraphv1.QueryCondition_Version:
		page, err := queryPage(tx, condition.Request)
		return versions.digestQuery(condition.Request, page, s.backend.GetLayout()) == expected.Version, err
	case *qgraphv1.QueryCondition_Count:
		count, err := countResults(tx, condition.Request)
		return count == expected.Count, err
	case *qgraphv1.QueryCondition_Sum:
		totals, err := sumResults(tx, condition.Request, expected.Sum.GetField())
		return proto.Equal(totals, expected.Sum.GetTotals()), err
	}
	return false, fmt.Errorf("%w: the query condition has none of version, count and sum", txn.ErrInvalid)
}

// convertQuery accepts nil.
func convertQuery(request *qgraphv1.QueryRequest) (query txn.Query, err error) {
	convertValue := func(value *structpb.Value) any {
		converted, cause := convertQueryValue(value)
		err = errors.Join(err, cause)
		return converted
	}
	convertBound := func(name string, value *structpb.Value) any {
		if _, isNull := value.GetKind().(*structpb.Value_NullValue); isNull { // in every other field, null means unset
			err = errors.Join(err, fmt.Errorf("%w: %s is null; omit it for no bound, or select null with equal", txn.ErrInvalid, name))
		}
		return convertValue(value)
	}
	query = txn.Query{
		Index: request.GetIndex(), RefersTo: request.GetRefersTo(), Prefix: request.GetPrefix(),
		Start: convertBound("start", request.GetStart()), End: convertBound("end", request.GetEnd()),
		ExcludeStart: request.GetExcludeStart(), IncludeEnd: request.GetIncludeEnd(), Reverse: request.GetReverse(),
		Limit: int(request.GetLimit()), Cursor: request.GetCursor(), KeysOnly: request.GetKeysOnly(),
	}
	for _, value := range request.GetEqual() {
		if query.Equal = append(query.Equal, convertValue(value)); err != nil {
			break
		}
	}
	return query, err
}

// convertQueryValue refuses a number that decoding it as a double may have rounded to another integer.
// jsonCodec has refused the other numbers that a double rounds.
func convertQueryValue(value *structpb.Value) (any, error) {
	const maxSafeInteger = 1<<53 - 1
	switch kind := value.GetKind().(type) {
	case nil:
		return nil, nil //nolint:nilnil // no bound
	case *structpb.Value_NullValue:
		return json.RawMessage("null"), nil
	case *structpb.Value_NumberValue:
		if math.IsNaN(kind.NumberValue) {
			return nil, fmt.Errorf("%w: the query has the number NaN, which no JSON value equals", txn.ErrInvalid)
		}
		if math.Abs(kind.NumberValue) > maxSafeInteger {
			return nil, fmt.Errorf(`%w: the query has the number %g, which may have been rounded; write it as {"number": "DIGITS"}`, txn.ErrInvalid, kind.NumberValue)
		}
	case *structpb.Value_StructValue:
		if digits := kind.StructValue.GetFields()["number"].GetStringValue(); digits != "" {
			return json.Number(digits), nil
		}
	}
	return value.AsInterface(), nil
}
