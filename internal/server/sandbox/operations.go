package sandbox

import (
	"encoding/json"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// executeOperation calls the method of r.tx that operation names. Its result goes to r.objects or to response.
func (r *run) executeOperation(
	operation funcabi.Operation, request *funcabi.Decoder, response *funcabi.Encoder,
) (err error) {
	tx := r.tx
	switch operation {
	case funcabi.OperationWait:
		return tx.Wait()
	case funcabi.OperationRefuseRead:
		return tx.RefuseRead(decodeRefusal(request))
	case funcabi.OperationTraverse:
		r.objects, err = tx.Traverse(txn.Traversal{
			Roots: request.ReadStrings(), Labels: request.ReadStrings(),
			Depth: int(request.ReadInt64()), Limit: int(request.ReadInt64()),
		})
	case funcabi.OperationScan:
		r.objects, err = tx.Scan(request.ReadString(),
			txn.ScanOptions{After: request.ReadString(), Limit: int(request.ReadInt64())})
	case funcabi.OperationQuery:
		page, err := txn.PrefetchQuery(tx, decodeQuery(request))
		response.WriteString(page.Cursor)
		response.WriteStrings(page.Keys)
		return err
	case funcabi.OperationCount:
		count, err := tx.Count(decodeQuery(request))
		response.WriteInt64(int64(count))
		return err
	case funcabi.OperationSum:
		field := request.ReadString()
		totals, err := tx.Sum(decodeQuery(request), field)
		response.WriteInt64(int64(totals.Count))
		response.WriteInt64(int64(totals.NumberCount))
		response.WriteString(totals.Sum.String())
		return err
	default:
		return executeKeyOperation(tx, operation, request, response)
	}
	return err
}

// executeKeyOperation is executeOperation for the requests that start with one key.
func executeKeyOperation(
	tx *txn.Tx, operation funcabi.Operation, request *funcabi.Decoder, response *funcabi.Encoder,
) error {
	switch key := request.ReadString(); operation {
	case funcabi.OperationGetCounter:
		value, err := tx.GetCounter(key, request.ReadString())
		response.WriteInt64(value)
		return err
	case funcabi.OperationDelete:
		return tx.Delete(key)
	case funcabi.OperationAdd:
		return tx.Add(key, request.ReadString(), request.ReadInt64(), decodeBounds(request)...)
	case funcabi.OperationAddRef:
		return tx.AddRef(key, decodeRef(request))
	case funcabi.OperationRemoveRef:
		return tx.RemoveRef(key, decodeRef(request))
	case funcabi.OperationSetGroup:
		return tx.SetGroup(key, request.ReadString())
	case funcabi.OperationRefuseWrite:
		return tx.RefuseWrite(key, decodeRefusal(request))
	}
	return fmt.Errorf("%w: this server does not support the function's operation %d", txn.ErrInvalid, operation)
}

func decodeRefusal(request *funcabi.Decoder) error {
	return &funcabi.Error{Code: funcabi.CodeInvalid, Message: truncateMessage(request.ReadString()), Cause: txn.ErrInvalid}
}

// decodeQuery takes the values as JSON texts: the start, the end, and those of the equal fields.
func decodeQuery(request *funcabi.Decoder) txn.Query {
	query := txn.Query{
		Index: request.ReadString(), RefersTo: request.ReadString(), Prefix: request.ReadString(), Cursor: request.ReadString(),
		Limit: int(request.ReadInt64()), ExcludeStart: request.ReadBool(), IncludeEnd: request.ReadBool(),
		Reverse: request.ReadBool(), KeysOnly: request.ReadBool(),
	}
	hasStart, hasEnd := request.ReadBool(), request.ReadBool()
	for index, text := range request.ReadStrings() {
		switch value := json.RawMessage(text); {
		case index == 0 && hasStart:
			query.Start = value
		case index == 1 && hasEnd:
			query.End = value
		case index > 1:
			query.Equal = append(query.Equal, value)
		}
	}
	return query
}

func decodeRef(request *funcabi.Decoder) txn.Ref {
	return txn.Ref{Label: request.ReadString(), Key: request.ReadString()}
}

func decodeBounds(request *funcabi.Decoder) []txn.Bound {
	bounds := make([]txn.Bound, request.ReadLength())
	for i := range bounds {
		switch limit, isMin, isMax := request.ReadInt64(), request.ReadBool(), request.ReadBool(); {
		case isMin:
			bounds[i] = txn.Min(limit)
		case isMax:
			bounds[i] = txn.Max(limit)
		}
	}
	return bounds
}
