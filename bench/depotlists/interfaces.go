package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"

	connectrpc "connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph"
	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

var (
	httpURL     = flag.String("url", "https://127.0.0.1:7401", "the HTTP address of a server")
	commandPath = flag.String("command", "qgraph", "the path of the command")
	sampleCount = flag.Int("samples", 21, "measurements of each call")
)

// call is one request in the form of each interface. A watch ends with its first frame.
type call struct {
	runInGo   func(context.Context, *qgraph.Client) error
	query     qgraph.Query
	path      string // under /v1/
	request   proto.Message
	arguments []string // of the command
	// function is empty if none can make the request.
	function, functionKey string
	functionArgument      any
}

// row names the calls that drawCall returns. depot_lists.ts has the same names.
type row struct {
	name     string
	drawCall func() call
}

// bearerTransport adds a token to each request.
type bearerTransport struct {
	http.Transport
	token string
}

func (t *bearerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+t.token)
	return t.Transport.RoundTrip(request)
}

func newHTTPClient(config qgraph.Config, usesHTTP2 bool) *http.Client {
	return &http.Client{Transport: &bearerTransport{http.Transport{TLSClientConfig: config.TLS.Clone(), ForceAttemptHTTP2: usesHTTP2}, config.Token}}
}

func (c call) runOverHTTP(client *http.Client) error {
	response, err := client.Post(*httpURL+"/v1/"+c.path, "application/json", strings.NewReader(protojson.MarshalOptions{}.Format(c.request)))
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
	switch request := c.request.(type) {
	case *qgraphv1.GetRequest:
		_, err = client.Get(ctx, request)
	case *qgraphv1.CommitRequest:
		_, err = client.Commit(ctx, request)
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

func (c call) runFunction(ctx context.Context, client *qgraph.Client) error {
	argument, err := json.Marshal(c.functionArgument)
	if err == nil {
		_, err = client.Call(ctx, c.function, c.functionKey, argument)
	}
	return err
}

func buildCommand(config qgraph.Config, path string, arguments ...string) *exec.Cmd {
	command := exec.Command(path, arguments...)
	command.Env = append(os.Environ(), "QGRAPH_ADDRESS="+*addresses, "QGRAPH_TOKEN="+config.Token, "QGRAPH_TLS_CA="+auth.Issuer{Directory: *certsDirectory}.GetTrustPath())
	return command
}

func (c call) runCommand(config qgraph.Config) error {
	if output, err := buildCommand(config, *commandPath, c.arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// startTypeScript starts a client that makes the call of the row that runRow names.
func startTypeScript(config qgraph.Config, depotLimit int) (runRow func(name string) error, stop func() error, err error) {
	command := buildCommand(config, "node", "--import", "tsx", "bench/depot_lists.ts", *httpURL, fmt.Sprint(depotLimit), fmt.Sprint(*shipmentCount))
	command.Dir, command.Stderr = "clients/typescript", os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, nil, err
	}
	awaitLine := func() error {
		_, err := io.ReadFull(output, make([]byte, 1))
		return err
	}
	runRow = func(name string) error {
		_, err := fmt.Fprintln(input, name)
		return errors.Join(err, awaitLine())
	}
	return runRow, func() error { return errors.Join(input.Close(), command.Wait()) }, awaitLine()
}

// timeRows prints each row's times. The interfaces take turns, so that a slow period of the cluster affects them alike.
func timeRows(ctx context.Context, rights auth.Rights, depotLimit int, rows []row) error {
	client, config, err := connect(ctx, rights)
	if err != nil {
		return err
	}
	runInTypeScript, stopTypeScript, err := startTypeScript(config, depotLimit)
	if err != nil {
		return err
	}
	httpClient, grpcClient := newHTTPClient(config, false), qgraphv1.NewGraphServiceClient(newHTTPClient(config, true), *httpURL, connectrpc.WithGRPC())
	fmt.Println("| call | Go | TypeScript | HTTP | gRPC | command | function |")
	for _, r := range rows {
		runs := []func(call) error{
			func(c call) error { return c.runInGo(ctx, client) },
			func(call) error { return runInTypeScript(r.name) },
			func(c call) error { return c.runOverHTTP(httpClient) },
			func(c call) error { return c.runOverGRPC(ctx, grpcClient) },
			func(c call) error { return c.runCommand(config) },
		}
		if rights.Admin && r.drawCall().function != "" { // a function does not run with range rights
			runs = append(runs, func(c call) error { return c.runFunction(ctx, client) })
		}
		columns := make([]samples, len(runs))
		for number := range *sampleCount * len(runs) {
			c, start := r.drawCall(), time.Now()
			if err := runs[number%len(runs)](c); err != nil {
				return fmt.Errorf("%s, column %d: %w", r.name, number%len(runs), err)
			}
			if columns[number%len(runs)].addSince(start); time.Since(start) > 200*time.Millisecond {
				log.Printf("sample %d of %s took %v", number, r.name, time.Since(start))
			}
		}
		fmt.Print("| ", r.name, " |")
		for index := range columns {
			fmt.Print(" ", formatPercentiles(columns[index].durations), " |")
		}
		fmt.Println()
	}
	return stopTypeScript()
}
