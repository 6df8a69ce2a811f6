package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"

	"google.golang.org/protobuf/types/known/structpb"

	"github.com/dalmoor-freight/qgraph"
	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/bench/depotlists/functions"
)

// rangeDepotCount is the number of depots in the range right of timeReadsInRanges, so that few samples repeat a depot.
const rangeDepotCount = 500

// buildQueryCall returns a page, or with sum the totals, of the entries of index whose first field is value.
func buildQueryCall(index, value, sum string) call {
	query := qgraph.Query{Index: index, Equal: []any{value}, Limit: pageSize}
	if sum != "" {
		query.Limit = 0
	}
	request := &qgraphv1.QueryRequest{Index: index, Equal: []*structpb.Value{structpb.NewStringValue(value)}, Limit: uint32(query.Limit)}
	c := call{
		path: "query", request: request, query: query,
		arguments: []string{"scan", "--index", index, "--equal", value, "--limit", fmt.Sprint(query.Limit)},
		function:  "read-range", functionKey: value, functionArgument: functions.Range{Index: index, Value: value, Sum: sum, Limit: query.Limit},
		runInGo: runInView(func(tx *qgraph.Tx) (any, error) { return tx.Query(query) }),
	}
	if sum != "" {
		c.path, c.request, c.arguments = "sum", &qgraphv1.SumRequest{Query: request, Field: sum}, append(c.arguments, "--sum", sum)
		c.runInGo = runInView(func(tx *qgraph.Tx) (any, error) { return tx.Sum(query, sum) })
	}
	return c
}

func runInView(read func(*qgraph.Tx) (any, error)) func(context.Context, *qgraph.Client) error {
	return func(ctx context.Context, client *qgraph.Client) error {
		return client.View(ctx, func(tx *qgraph.Tx) error {
			_, err := read(tx)
			return err
		})
	}
}

// buildWatchCall returns the first frame of a depot's live page, sum or traversal.
func buildWatchCall(depot, sum string, isTraversal bool) call {
	c := buildQueryCall(*indexName, depot, sum)
	options, request := qgraph.WatchOptions{Query: &c.query, Sum: sum}, &qgraphv1.WatchRequest{Sum: sum}
	if sumRequest, isSum := c.request.(*qgraphv1.SumRequest); isSum {
		request.Query = sumRequest.Query
	} else {
		request.Query = c.request.(*qgraphv1.QueryRequest)
	}
	arguments := append([]string{"watch", "--frames=1"}, c.arguments[1:]...)
	if isTraversal {
		options.Traversal, request.Traversal, arguments = &qgraph.Traversal{Depth: 1}, new(qgraphv1.WatchTraversal), append(arguments, "--depth=1")
	}
	return call{path: "watch", request: request, arguments: arguments, runInGo: func(ctx context.Context, client *qgraph.Client) error {
		watcher, err := client.Watch(ctx, options)
		if err != nil {
			return err
		}
		defer func() { _ = watcher.Close() }()
		_, err = watcher.Next(ctx)
		return err
	}}
}

func buildGetCall(key string) call {
	return call{
		path: "get", request: &qgraphv1.GetRequest{Keys: []string{key}}, arguments: []string{"get", key},
		runInGo: runInView(func(tx *qgraph.Tx) (any, error) { return tx.Get(key) }),
	}
}

// buildWriteCall returns a write that gives a shipment another position in its depot's list.
func buildWriteCall(depot, number int, isPatch bool) call {
	write := functions.Write{Key: formatShipmentKey(depot, number), IsPatch: isPatch}
	operation, command := new(qgraphv1.Operation), "put"
	if isPatch {
		write.Text, command = fmt.Sprintf(`[{"op":"replace","path":"/due","value":%d}]`, rand.Int32()), "patch"
		operation.Kind = &qgraphv1.Operation_Patch{Patch: &qgraphv1.Patch{Key: write.Key, Content: &qgraphv1.Patch_Text{Text: write.Text}}}
	} else {
		value, _ := json.Marshal(shipment{Depot: formatDepot(depot), Due: rand.Int32(), Words: []string{"Steel"}}) // has no value that fails
		write.Text = string(value)
		operation.Kind = &qgraphv1.Operation_Put{Put: &qgraphv1.Put{Key: write.Key, Content: &qgraphv1.Put_Value{Value: write.Text}}}
	}
	return call{
		path: "commit", request: &qgraphv1.CommitRequest{Operations: []*qgraphv1.Operation{operation}}, arguments: []string{command, write.Key, write.Text},
		function: "write", functionKey: write.Key, functionArgument: write,
		runInGo: func(ctx context.Context, client *qgraph.Client) error { return client.Update(ctx, write.Apply) },
	}
}

// listReads returns the rows that a range right on the first depotLimit depots permits.
func listReads(depotLimit int) []row {
	drawDepot := func() string { return formatDepot(rand.IntN(depotLimit)) }
	return []row{
		{"get", func() call { return buildGetCall(formatShipmentKey(rand.IntN(depotLimit), rand.IntN(*shipmentCount))) }},
		{"page", func() call { return buildQueryCall(*indexName, drawDepot(), "") }},
		{"sum", func() call { return buildQueryCall(*indexName, drawDepot(), "weight") }},
		{"live page", func() call { return buildWatchCall(drawDepot(), "", false) }},
		{"live sum", func() call { return buildWatchCall(drawDepot(), "weight", false) }},
		{"live traversal", func() call { return buildWatchCall(drawDepot(), "", true) }},
	}
}

func timeReads(ctx context.Context) error {
	search := row{"search", func() call {
		return buildQueryCall("words", strings.ToUpper(formatCustomer(rand.IntN(*depotCount))), "")
	}}
	return timeRows(ctx, adminRights, *depotCount, append([]row{search}, listReads(*depotCount)...))
}

func timeReadsInRanges(ctx context.Context) error {
	depots := make([]string, min(rangeDepotCount, *depotCount))
	for depot := range depots {
		depots[depot] = formatDepot(depot)
	}
	return timeRows(ctx, buildRangeRights(depots), len(depots), listReads(len(depots)))
}

func timeWrites(ctx context.Context) error {
	return timeRows(ctx, adminRights, *depotCount, []row{
		{"patch", func() call { return buildWriteCall(rand.IntN(*depotCount), rand.IntN(*shipmentCount), true) }},
		{"put", func() call { return buildWriteCall(rand.IntN(*depotCount), rand.IntN(*shipmentCount), false) }},
	})
}
