package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strings"
	"time"

	connectrpc "connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/dalmoor-freight/qgraph"
	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
)

var (
	httpURL     = flag.String("url", "http://127.0.0.1:7401", "the HTTP address of a server")
	commandPath = flag.String("command", "qgraph", "the path of the command")
	sampleCount = flag.Int("samples", 21, "measurements of each call")
)

// call is a page, or with sum the totals, of the entries of index whose first field has a value.
type call struct {
	name, index, sum     string
	drawValue            func() string
	isWatch, isTraversal bool
}

func (c call) getLimit() int {
	if c.sum != "" {
		return 0
	}
	return pageSize
}

func (c call) runInGo(ctx context.Context, client *qgraph.Client) error {
	query := qgraph.Query{Index: c.index, Equal: []any{c.drawValue()}, Limit: c.getLimit()}
	if !c.isWatch {
		return client.View(ctx, func(tx *qgraph.Tx) (err error) {
			if c.sum != "" {
				_, err = tx.Sum(query, c.sum)
			} else {
				_, err = tx.Query(query)
			}
			return err
		})
	}
	options := qgraph.WatchOptions{Query: &query, Sum: c.sum}
	if c.isTraversal {
		options.Traversal = &qgraph.Traversal{Depth: 1}
	}
	watcher, err := client.Watch(ctx, options)
	if err != nil {
		return err
	}
	_, err = watcher.Next(ctx)
	return errors.Join(err, watcher.Close())
}

func (c call) buildRequest() (path string, request proto.Message) {
	query := &qgraphv1.QueryRequest{Index: c.index, Equal: []*structpb.Value{structpb.NewStringValue(c.drawValue())}, Limit: uint32(c.getLimit())}
	switch {
	case c.isTraversal:
		return "watch", &qgraphv1.WatchRequest{Query: query, Traversal: new(qgraphv1.WatchTraversal)}
	case c.isWatch:
		return "watch", &qgraphv1.WatchRequest{Query: query, Sum: c.sum}
	case c.sum != "":
		return "sum", &qgraphv1.SumRequest{Query: query, Field: c.sum}
	}
	return "query", query
}

func (c call) runOverHTTP() error {
	path, request := c.buildRequest()
	response, err := http.Post(*httpURL+"/v1/"+path, "application/json", strings.NewReader(protojson.MarshalOptions{}.Format(request)))
	if err != nil {
		return err
	}
	line, _ := bufio.NewReader(response.Body).ReadString('\n') // only a watch has a line break
	if response.StatusCode != http.StatusOK || strings.HasPrefix(line, `{"error"`) {
		err = errors.New(line)
	}
	return errors.Join(err, response.Body.Close())
}

func (c call) runOverGRPC(ctx context.Context, client qgraphv1.GraphServiceClient) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	switch _, request := c.buildRequest(); request := request.(type) {
	case *qgraphv1.QueryRequest:
		_, err = client.Query(ctx, request)
	case *qgraphv1.SumRequest:
		_, err = client.Sum(ctx, request)
	case *qgraphv1.WatchRequest:
		var stream *connectrpc.ServerStreamForClient[qgraphv1.WatchResponse]
		if stream, err = client.Watch(ctx, request); err == nil && !stream.Receive() {
			err = stream.Err()
		}
	}
	return err
}

func (c call) runCommand() error {
	arguments := []string{"scan", "--address", *addresses, "--index", c.index, "--equal", c.drawValue(), "--limit", fmt.Sprint(c.getLimit())}
	if c.isWatch {
		arguments = append(arguments, "--frames=1")
		arguments[0] = "watch"
	}
	if c.sum != "" {
		arguments = append(arguments, "--sum", c.sum)
	}
	if c.isTraversal {
		arguments = append(arguments, "--depth=1")
	}
	return exec.Command(*commandPath, arguments...).Run()
}

// timeCalls prints a row for each call. A watch is timed until its first frame.
func timeCalls(ctx context.Context) error {
	client, err := connect(ctx)
	if err != nil {
		return err
	}
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	grpcClient := qgraphv1.NewGraphServiceClient(&http.Client{Transport: transport}, *httpURL, connectrpc.WithGRPC())
	drawDepot := func() string { return formatDepot(rand.IntN(*depotCount)) }
	drawWord := func() string { return strings.ToUpper(formatCustomer(rand.IntN(*depotCount))) }
	fmt.Println("| call | Go | HTTP | gRPC | command | function |")
	for _, c := range []call{
		{name: "page", index: *indexName, drawValue: drawDepot},
		{name: "search", index: "words", drawValue: drawWord},
		{name: "sum", index: *indexName, sum: "weight", drawValue: drawDepot},
		{name: "live page", index: *indexName, drawValue: drawDepot, isWatch: true},
		{name: "live sum", index: *indexName, sum: "weight", drawValue: drawDepot, isWatch: true},
		{name: "live traversal", index: *indexName, drawValue: drawDepot, isWatch: true, isTraversal: true},
	} {
		runs := []func() error{func() error { return c.runInGo(ctx, client) }, c.runOverHTTP, func() error { return c.runOverGRPC(ctx, grpcClient) }, c.runCommand}
		if !c.isWatch {
			runs = append(runs, func() error {
				value := c.drawValue()
				_, err := client.Call(ctx, "read-range", value, fmt.Appendf(nil, `{"Index":%q,"Value":%q,"Sum":%q,"Limit":%d}`, c.index, value, c.sum, c.getLimit()))
				return err
			})
		}
		fmt.Print("| ", c.name, " |")
		for _, run := range runs {
			var durations samples
			for range *sampleCount {
				start := time.Now()
				if err := run(); err != nil {
					return fmt.Errorf("%s: %w", c.name, err)
				}
				durations.addSince(start)
			}
			fmt.Print(" ", formatPercentiles(durations.durations), " |")
		}
		fmt.Println()
	}
	return nil
}
