package interfaces

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
)

var httpErrorNames = map[connect.Code]string{
	connect.CodeNotFound: "not_found", connect.CodeFailedPrecondition: "bound", connect.CodeInvalidArgument: "invalid",
	connect.CodeAborted: "patch_failed",
}

func newHTTPInterpreter(url string) interpreter {
	return newAPIInterpreter("http", http.DefaultClient, url, connect.WithProtoJSON())
}

// newAPIInterpreter sends a program's reads, and then its writes with a condition for each read. It starts again if one fails.
func newAPIInterpreter(name string, httpClient *http.Client, url string, protocol connect.ClientOption) interpreter {
	return interpreter{name: name, run: func(t *testing.T, program transaction) result {
		for {
			var conditions []*qgraphv1.Condition
			client := qgraphv1.NewGraphServiceClient(httpClient, url, protocol, connect.WithInterceptors(recordConditions(&conditions)))
			actual, err := sendSteps(t.Context(), client, program, &conditions)
			if err == nil {
				return actual
			} else if !strings.Contains(err.Error(), "condition failed") {
				return result{Error: cmp.Or(httpErrorNames[connect.CodeOf(err)], err.Error())}
			}
		}
	}}
}

// recordConditions appends the conditions that docs/http-api.md prescribes for each read.
func recordConditions(conditions *[]*qgraphv1.Condition) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			if err == nil {
				*conditions = append(*conditions, listConditions(proto.Clone(request.Any().(proto.Message)), response.Any())...)
			}
			return response, err
		}
	}
}

func listConditions(request proto.Message, response any) (conditions []*qgraphv1.Condition) {
	var objects []*qgraphv1.Object
	switch read := response.(type) {
	case *qgraphv1.GetResponse:
		objects = read.Objects
		for _, counter := range read.Counters {
			test := &qgraphv1.Condition_Counter{Counter: &qgraphv1.CounterCondition{Name: counter.Counter, Value: counter.Value}}
			conditions = append(conditions, &qgraphv1.Condition{Key: counter.Key, Test: test})
		}
	case *qgraphv1.TraverseResponse:
		objects = read.Objects
	case *qgraphv1.ScanResponse:
		scan := &qgraphv1.ScanCondition{Request: request.(*qgraphv1.ScanRequest), Version: read.Version}
		return []*qgraphv1.Condition{{Test: &qgraphv1.Condition_Scan{Scan: scan}}}
	case *qgraphv1.QueryResponse:
		page := &qgraphv1.QueryCondition{Request: request.(*qgraphv1.QueryRequest), Expected: &qgraphv1.QueryCondition_Version{Version: read.Version}}
		return []*qgraphv1.Condition{{Test: &qgraphv1.Condition_Query{Query: page}}}
	case *qgraphv1.CountResponse:
		count := &qgraphv1.QueryCondition{Request: request.(*qgraphv1.QueryRequest), Expected: &qgraphv1.QueryCondition_Count{Count: read.Count}}
		return []*qgraphv1.Condition{{Test: &qgraphv1.Condition_Query{Query: count}}}
	}
	for _, found := range objects {
		conditions = append(conditions, &qgraphv1.Condition{Key: found.Key, Test: &qgraphv1.Condition_Version{Version: found.Version}})
	}
	return conditions
}

func sendSteps(
	ctx context.Context, client qgraphv1.GraphServiceClient, program transaction, conditions *[]*qgraphv1.Condition,
) (actual result, err error) {
	commit := &qgraphv1.CommitRequest{IdempotencyKey: program.IdempotencyKey}
	for _, s := range program.Steps {
		if operation := buildOperation(s); operation.Kind != nil {
			commit.Operations, actual.Outputs = append(commit.Operations, operation), append(actual.Outputs, output{})
			continue
		}
		read, err := sendRead(ctx, client, s)
		if err != nil || read.Error != "" {
			return read, err
		}
		actual.Outputs = append(actual.Outputs, read.Outputs...)
	}
	commit.Conditions = *conditions
	response, err := client.Commit(ctx, commit)
	if response.GetDuplicate() {
		return result{IsReplayed: true}, nil
	}
	return actual, err
}

func sendRead(ctx context.Context, client qgraphv1.GraphServiceClient, s step) (result, error) {
	switch s.Kind {
	case "get":
		response, err := client.Get(ctx, &qgraphv1.GetRequest{Keys: []string{s.Key}})
		if err == nil && !response.Objects[0].Exists {
			return result{Error: "not_found"}, nil
		}
		return convertResponse(response, err)
	case "getMany":
		return convertResponse(client.Get(ctx, &qgraphv1.GetRequest{Keys: s.Keys}))
	case "getCounter":
		names := []*qgraphv1.CounterName{{Key: s.Key, Counter: s.Counter}}
		response, err := client.Get(ctx, &qgraphv1.GetRequest{Counters: names})
		if err != nil {
			return result{}, err
		}
		return result{Outputs: []output{{Counter: fmt.Sprint(response.Counters[0].Value)}}}, nil
	case "scan":
		return convertResponse(client.Scan(ctx, &qgraphv1.ScanRequest{Prefix: s.Key, After: s.After, Limit: uint32(s.Limit)}))
	case "scanTwoPages":
		first, err := client.Scan(ctx, &qgraphv1.ScanRequest{Prefix: s.Key, Limit: uint32(s.Limit)})
		var second *qgraphv1.ScanResponse
		if first.GetNextAfter() != "" {
			second, err = client.Scan(ctx, &qgraphv1.ScanRequest{Prefix: s.Key, After: first.NextAfter, Limit: uint32(s.Limit)})
		}
		return convertResponse(&qgraphv1.ScanResponse{Objects: append(first.GetObjects(), second.GetObjects()...)}, err)
	case "query", "count":
		return sendQuery(ctx, client, s)
	default:
		return convertResponse(client.Traverse(ctx, &qgraphv1.TraverseRequest{
			Keys: s.Keys, Labels: s.Labels, Depth: new(uint32(s.Depth)), Limit: uint32(s.Limit),
		}))
	}
}

func convertResponse(response interface{ GetObjects() []*qgraphv1.Object }, err error) (result, error) {
	var converted output
	for _, found := range response.GetObjects() {
		next := object{Key: found.Key, Exists: found.Exists, Value: append(found.GetValueBytes(), found.GetValue()...)}
		for _, ref := range found.Refs {
			next.Refs = append(next.Refs, reference{ref.Label, ref.Key})
		}
		converted.Objects = append(converted.Objects, next)
	}
	return result{Outputs: []output{converted}}, err
}

// buildOperation returns an operation without a kind for a read.
func buildOperation(s step) *qgraphv1.Operation {
	var refs []*qgraphv1.Ref
	for _, ref := range s.Refs {
		refs = append(refs, &qgraphv1.Ref{Label: ref.Label, Key: ref.Key})
	}
	operation := new(qgraphv1.Operation)
	switch s.Kind {
	case "put":
		content := &qgraphv1.Put_ValueBytes{ValueBytes: s.Value}
		operation.Kind = &qgraphv1.Operation_Put{Put: &qgraphv1.Put{Key: s.Key, Content: content, Refs: refs}}
	case "patchJson":
		operation.Kind = &qgraphv1.Operation_Patch{Patch: &qgraphv1.Patch{Key: s.Key, Content: &qgraphv1.Patch_Text{Text: string(s.Value)}}}
	case "delete":
		operation.Kind = &qgraphv1.Operation_Delete{Delete: &qgraphv1.Delete{Key: s.Key}}
	case "add":
		add := &qgraphv1.Add{Key: s.Key, Counter: s.Counter, Delta: s.Delta, Min: s.Min, Max: s.Max}
		operation.Kind = &qgraphv1.Operation_Add{Add: add}
	case "addRef":
		operation.Kind = &qgraphv1.Operation_AddRef{AddRef: &qgraphv1.RefEdit{Key: s.Key, Ref: refs[0]}}
	case "setGroup":
		operation.Kind = &qgraphv1.Operation_SetGroup{SetGroup: &qgraphv1.SetGroup{Key: s.Key, Group: s.Group}}
	case "removeRef":
		operation.Kind = &qgraphv1.Operation_RemoveRef{RemoveRef: &qgraphv1.RefEdit{Key: s.Key, Ref: refs[0]}}
	}
	return operation
}
