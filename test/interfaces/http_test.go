package interfaces

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
)

var httpErrorNames = map[connect.Code]string{
	connect.CodeNotFound: "not_found", connect.CodeFailedPrecondition: "bound", connect.CodeInvalidArgument: "invalid",
	connect.CodeAborted: "patch_failed",
}

func newHTTPInterpreter(url string) interpreter {
	client := qgraphv1.NewGraphServiceClient(http.DefaultClient, url, connect.WithProtoJSON())
	return interpreter{name: "http", run: func(t *testing.T, request transaction) result {
		send := sendCommit
		if request.IsReadOnly {
			send = sendRead
		}
		actual, err := send(t.Context(), client, request)
		if err != nil {
			return result{Error: cmp.Or(httpErrorNames[connect.CodeOf(err)], err.Error())}
		}
		return actual
	}}
}

func sendRead(ctx context.Context, client qgraphv1.GraphServiceClient, request transaction) (result, error) {
	switch s := request.Steps[0]; s.Kind {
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

func sendCommit(ctx context.Context, client qgraphv1.GraphServiceClient, request transaction) (result, error) {
	commit := &qgraphv1.CommitRequest{IdempotencyKey: request.IdempotencyKey}
	for _, s := range request.Steps {
		commit.Operations = append(commit.Operations, buildOperation(s))
	}
	response, err := client.Commit(ctx, commit)
	if response.GetDuplicate() {
		return result{IsReplayed: true}, nil
	}
	return result{Outputs: make([]output, len(request.Steps))}, err
}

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
