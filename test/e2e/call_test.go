package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	connectrpc "connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/function"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

func (c *securedCluster) connectAs(t *testing.T, name string, rights auth.Rights) *qgraph.Client {
	token, err := c.issuer.IssueToken(name, rights, time.Hour)
	requireNoError(t, err)
	return connect(t, qgraph.Config{Addresses: []string{c.servers[1].address}, TLS: c.clientTLS, Token: token})
}

func expectResult(t *testing.T, client *qgraph.Client, expected, name, key string, options ...qgraph.TxOption) {
	t.Helper()
	result, err := client.Call(newStepContext(t), name, key, []byte(key), options...)
	if err != nil || string(result) != expected {
		t.Fatalf("%s(%s) returned %.100q and %v, expected %.100q", name, key, result, err, expected)
	}
}

func expectCallError(
	t *testing.T, client *qgraph.Client, expected error, name, key string, options ...qgraph.TxOption,
) {
	t.Helper()
	if _, err := client.Call(newStepContext(t), name, key, []byte(key), options...); !errors.Is(err, expected) {
		t.Fatalf("%s(%.100s) returned the error %v, expected %#v", name, key, err, expected)
	}
}

// deployTimeout exceeds the command's own request timeout. Each server compiles the module for about 10 s
// of CPU time, which can outlast stepTimeout while other packages saturate the cores.
const deployTimeout = 5 * time.Minute

func (c *securedCluster) deployCallFunctions(t *testing.T) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), deployTimeout)
	defer cancel()
	arguments := c.addCredentials("function", "deploy", "testdata/calls", "--address", c.servers[0].address)
	if _, stderr, err := runCommandWithContext(ctx, t, arguments...); err != nil {
		t.Fatalf("qgraph %q: %v\n%s", arguments, err, stderr)
	}
}

func TestCalls(t *testing.T) {
	c := startSecuredCluster(t)
	c.deployCallFunctions(t)
	for name, test := range map[string]func(*testing.T, *securedCluster, *qgraph.Client){
		"errors":          testCallErrors,
		"idempotency":     testCallIdempotency,
		"rights":          testCallRights,
		"refusals":        testCallRefusalsOmitUnreadableObjects,
		"refused values":  testCallRefusalsOmitUnreadableValues,
		"traversal":       testTraversalIsDeniedOnlyForItsOwnWalk,
		"moving hot key":  testCallsOnAMovingHotKey,
		"versions":        testConcurrentCallsSeeValidVersions,
		"many reads":      testCallWithManyReads,
		"pending":         testPendingCalls,
		"wait":            testCallThatWaits,
		"gRPC":            testCallOverGRPC,
		"command and API": testCallInterfaces,
	} {
		t.Run(name, func(t *testing.T) { test(t, c, c.connectAs(t, "writer", auth.Rights{Write: []string{""}})) })
	}
}

func testCallErrors(t *testing.T, _ *securedCluster, client *qgraph.Client) {
	expectCallError(t, client, &function.Error{Code: "over_capacity"}, "put-and-fail", "failed")
	expectCallError(t, client, qgraph.ErrNotFound, "get", "failed")
	expectCallError(t, client, &function.Error{Code: function.CodePanic}, "panic", "key")
	expectCallError(t, client, &function.Error{Code: function.CodeUnknownFunction}, "absent", "key")
	expectCallError(t, client, qgraph.ErrInvalid, "bad name", "key")
	expectCallError(t, client, qgraph.ErrInvalid, "get", "")
	expectCallError(t, client, qgraph.ErrInvalid, "increment", "\x00idempotency/other/key")
	expectCallError(t, client, qgraph.ErrInvalid, "get", "key", qgraph.WithIdempotencyKey(""))
	putObject(t, client, "stock", "")
	expectCallError(t, client, qgraph.ErrBound, "take", "stock")
	_, err := client.Call(t.Context(), "get", "key", make([]byte, function.MaxArgumentBytes+1))
	if !errors.Is(err, qgraph.ErrTooLarge) {
		t.Fatalf("an oversized argument gave %v, expected ErrTooLarge", err)
	}
}

func testCallIdempotency(t *testing.T, c *securedCluster, client *qgraph.Client) {
	var stats qgraph.Stats
	first, large := qgraph.WithIdempotencyKey("first"), qgraph.WithIdempotencyKey("large")
	for _, isRepeat := range []bool{false, true} {
		if expectResult(t, client, "1", "increment", "once", first, qgraph.WithStats(&stats)); stats.Replayed != isRepeat {
			t.Fatalf("Stats.Replayed is %t, expected %t", stats.Replayed, isRepeat)
		}
		expectResult(t, client, strings.Repeat("\xff", function.MaxResultBytes), "get-largest-result", "key", large)
	}
	expectCallError(t, client, qgraph.ErrIdempotencyKeyReused, "increment", "other", first)
	expectResult(t, c.connectAs(t, "other", auth.Rights{Call: []string{"*"}}), "2", "increment", "once", first)
}

func TestIdempotencyKeyOutlivesItsFunction(t *testing.T) {
	c := startSecuredCluster(t)
	addressFlag := "--address=" + c.servers[0].address
	c.deployCallFunctions(t)
	rights := auth.Rights{Call: []string{"increment"}}
	client, committedKey := c.connectAs(t, "caller", rights), qgraph.WithIdempotencyKey("committed")
	expectResult(t, client, "1", "increment", "key", committedKey)
	expectSuccess(t, c.addCredentials("function", "remove", "increment", addressFlag)...)
	unknownFunction := &function.Error{Code: function.CodeUnknownFunction}
	for ctx := newStepContext(t); ; { // until the key's leader has learned of the removal
		if _, err := client.Call(ctx, "increment", "key", []byte("key")); errors.Is(err, unknownFunction) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
	expectResult(t, client, "1", "increment", "key", committedKey)
	expectCallError(t, client, unknownFunction, "increment", "key", qgraph.WithIdempotencyKey("unused"))

	token, err := c.issuer.IssueToken("caller", rights, time.Hour)
	requireNoError(t, err)
	transport := &http.Transport{TLSClientConfig: c.clientTLS.Clone()}
	defer transport.CloseIdleConnections()
	api := qgraphv1.NewGraphServiceClient(&http.Client{Transport: transport}, "https://"+c.servers[0].httpAddress)
	for key, isCommitted := range map[string]bool{"committed": true, "unused": false} {
		ctx, info := connectrpc.NewClientContext(newStepContext(t))
		info.RequestHeader().Set("Authorization", "Bearer "+token)
		response, err := api.Resolve(ctx, &qgraphv1.ResolveRequest{Subject: &qgraphv1.ResolveRequest_IdempotencyKey{IdempotencyKey: key}})
		if err != nil || response.GetCommitted() != isCommitted {
			t.Errorf("with only a call right, the key %q resolves to %v and %v, expected committed=%t", key, response, err, isCommitted)
		}
	}
}

func testCallRights(t *testing.T, c *securedCluster, writer *qgraph.Client) {
	browser := c.connectAs(t, "browser", auth.Rights{Call: []string{"increment", "get-c*"}})
	expectResult(t, browser, "browser", "get-caller", "key")
	expectResult(t, browser, "1", "increment", "{secret}/1")
	expectCallError(t, browser, qgraph.ErrPermissionDenied, "get", "{secret}/1")
	err := browser.Update(t.Context(), func(tx *qgraph.Tx) error { return tx.Put("{secret}/1", nil) })
	if !errors.Is(err, qgraph.ErrPermissionDenied) {
		t.Fatalf("a write with only a call right gave %v, expected ErrPermissionDenied", err)
	}

	// Without a call right, a function has its caller's rights, although the server has cached the object.
	requireNoError(t, writer.Update(t.Context(), func(tx *qgraph.Tx) error {
		return tx.Put("public/1", []byte("7"), qgraph.Ref{Label: "next", Key: "{secret}/1"})
	}))
	expectResult(t, writer, "1", "get", "{secret}/1")
	limited := c.connectAs(t, "limited", auth.Rights{Read: []string{"public/"}, Write: []string{"own/"}})
	expectResult(t, limited, "7", "get", "public/1")
	expectResult(t, limited, "1", "increment", "own/1")
	for name, key := range map[string]string{
		"get": "{secret}/1", "get-counter": "{secret}/1", "scan": "{secret}/", "traverse": "public/1",
		"increment": "public/1", "take": "public/1",
	} {
		expectCallError(t, limited, qgraph.ErrPermissionDenied, name, key)
	}

	requireNoError(t, c.issuer.IssueClient("kiosk", auth.Rights{Call: []string{"get-caller"}}, time.Hour))
	expectOutput(t, "kiosk\n", "call", "get-caller", "key", "--address", c.servers[0].address,
		"--tls-ca", c.issuer.GetTrustPath(), "--tls-cert", c.issuer.GetClientPath("kiosk"))
}

func testCallRefusalsOmitUnreadableObjects(t *testing.T, c *securedCluster, writer *qgraph.Client) {
	admin := c.connectAs(t, "admin", auth.Rights{Admin: true})
	requireNoError(t, admin.CreateIndex(newStepContext(t), qgraph.Index{Name: "email", Prefix: "user/", Fields: []string{"email"}, Unique: true}))
	putObject(t, writer, "user/carol", `{"email":"ann"}`)
	for _, readPrefixes := range [][]string{nil, {"user/"}} {
		caller := c.connectAs(t, "caller", auth.Rights{Call: []string{"*"}, Read: readPrefixes})
		mayRead := len(readPrefixes) > 0
		_, err := caller.Call(newStepContext(t), "put-email", "user/bob", []byte("user/bob"))
		if violation, found := errors.AsType[*qgraph.UniqueViolationError](err); !found ||
			(violation.ExistingKey != "") != mayRead || strings.Contains(err.Error(), "carol") != mayRead {
			t.Errorf("with the read prefixes %q, a duplicate value gave %#v", readPrefixes, err)
		}
		_, err = caller.Call(newStepContext(t), "take", "user/carol", []byte("user/carol"))
		if bound, found := errors.AsType[*qgraph.BoundError](err); !found ||
			(bound.Key != "") != mayRead || strings.Contains(err.Error(), "which is 0") != mayRead {
			t.Errorf("with the read prefixes %q, a failed bound gave %#v", readPrefixes, err)
		}
		for name, expected := range map[string]error{"take": qgraph.ErrNotFound, "put-email": qgraph.ErrUniqueViolation} {
			_, err = caller.Call(newStepContext(t), name, "key", []byte("user/dave"))
			if !errors.Is(err, expected) || strings.Contains(fmt.Sprintf("%v %#v", err, err), "dave") != mayRead {
				t.Errorf("with the read prefixes %q, %s gave %v", readPrefixes, name, err)
			}
		}
	}
}

// expectConsecutiveResults checks that each committed increment of key has returned its own number.
func expectConsecutiveResults(t *testing.T, client *qgraph.Client, key string, results []int) {
	slices.Sort(results)
	for index, result := range results {
		if result != index+1 {
			t.Fatalf("sorted result %d is %d, expected %d", index, result, index+1)
		}
	}
	expectResult(t, client, strconv.Itoa(len(results)), "get", key)
}

func testCallsOnAMovingHotKey(t *testing.T, _ *securedCluster, client *qgraph.Client) {
	const key = "hot"
	putObject(t, client, key, "0")
	results := make([]int, 600)
	group, ctx := errgroup.WithContext(newStepContext(t))
	group.SetLimit(32)
	for index := range results {
		group.Go(func() error {
			result, err := client.Call(ctx, "increment", key, []byte(key))
			if results[index], _ = strconv.Atoi(string(result)); err != nil || index%50 != 0 {
				return err
			}
			return client.Update(ctx, func(tx *qgraph.Tx) error { return tx.SetGroup(key, strconv.Itoa(index)) })
		})
	}
	requireNoError(t, group.Wait())
	expectConsecutiveResults(t, client, key, results)
}

func testConcurrentCallsSeeValidVersions(t *testing.T, _ *securedCluster, client *qgraph.Client) {
	const key = "versioned"
	putObject(t, client, key, "")
	ctx, versions := newStepContext(t), make([]uint64, 200)
	replaceVersion := func(index int) error {
		result, err := client.Call(ctx, "replace-version", key, []byte(key))
		versions[index], _ = strconv.ParseUint(string(result), 10, 64)
		return err
	}
	var group errgroup.Group
	group.SetLimit(16)
	for index := 1; index < len(versions); index++ {
		group.Go(func() error { return replaceVersion(index) })
	}
	requireNoError(t, errors.Join(group.Wait(), replaceVersion(0)))
	sorted := slices.Compact(slices.Sorted(slices.Values(versions)))
	if len(sorted) != len(versions) || sorted[len(sorted)-1] != versions[0] {
		t.Errorf("got the versions %v, expected distinct ones up to that of the last call, %d", versions, versions[0])
	}
}

func testCallWithManyReads(t *testing.T, _ *securedCluster, client *qgraph.Client) {
	expectResult(t, client, "300", "read-and-collect", "reread")
}

// testPendingCalls adjusts the deadline so that it ends about when the call commits.
func testPendingCalls(t *testing.T, _ *securedCluster, client *qgraph.Client) {
	const key = "pending"
	var results []int
	stepContext, timeout := newStepContext(t), 100*time.Microsecond
	for resolvedCommitCount := 0; resolvedCommitCount < 5; {
		requireNoError(t, stepContext.Err())
		ctx, cancel := context.WithCancel(stepContext)
		time.AfterFunc(timeout, cancel)
		result, err := client.Call(ctx, "increment", key, []byte(key))
		isCommitted := err == nil
		if pending, isPending := errors.AsType[*qgraph.PendingError](err); isPending {
			if result, isCommitted, err = client.ResolveCall(stepContext, pending.Attempt); isCommitted {
				resolvedCommitCount++
			}
		}
		if timeout = timeout * 3 / 2; !errors.Is(err, context.Canceled) {
			requireNoError(t, err)
		}
		if number, _ := strconv.Atoi(string(result)); isCommitted {
			results, timeout = append(results, number), timeout/3
		}
	}
	expectConsecutiveResults(t, client, key, results)
}

// testCallThatWaits commits a call after the floor has passed its first attempt.
func testCallThatWaits(t *testing.T, _ *securedCluster, client *qgraph.Client) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		result, err := client.Call(newStepContext(t), "consume", "{queue}/1", []byte("{queue}/1"))
		if string(result) != "job" {
			t.Errorf("consume returned %q and %v, expected the job", result, err)
		}
	})
	putObject(t, client, "{queue}/2", "raises the floor")
	time.Sleep(3500 * time.Millisecond)
	putObject(t, client, "{queue}/1", "job")
}

func testCallInterfaces(t *testing.T, c *securedCluster, _ *qgraph.Client) {
	addressFlag := "--address=" + c.servers[2].address
	for range 2 {
		expectOutput(t, "1\n", c.addCredentials("call", "increment", "api", "api", "--idempotency-key=a", addressFlag)...)
	}
	expectFailure(t, "over_capacity: the truck is full",
		c.addCredentials("call", "put-and-fail", "a", "a", addressFlag)...)
	expectFailure(t, "unknown_function", c.addCredentials("call", "absent", "a", addressFlag)...)

	const call = `{"name": "increment", "key": "api", "argument": "api", "idempotencyKey": "b"}`
	for _, test := range []struct{ method, body, expected string }{
		{"Call", call, `200 {"result":"2","duplicate":false}`},
		{"Call", call, `200 {"result":"2","duplicate":true}`},
		{"Resolve", `{"idempotencyKey": "b"}`, `200 {"committed":true,"result":"2"}`},
		{"Call", `{"name": "put-and-fail", "key": "a", "argumentBytes": "YQ=="}`, `"functionCode":"over_capacity"`},
		{"Call", `{"name": "absent", "key": "a"}`, `404 {"code":"not_found"`},
		{"Call", `{"name": "get"}`, `400 {"code":"invalid_argument"`},
	} {
		url := "https://" + c.servers[0].httpAddress + "/" + qgraphv1.GraphServiceName + "/" + test.method
		request, err := http.NewRequestWithContext(newStepContext(t), http.MethodPost, url, strings.NewReader(test.body))
		requireNoError(t, err)
		request.Header = http.Header{
			"Authorization": {"Bearer " + c.issueToken(t, "web")}, "Content-Type": {"application/json"},
		}
		response, err := (&http.Transport{TLSClientConfig: c.clientTLS, DisableKeepAlives: true}).RoundTrip(request)
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		text := fmt.Sprint(response.StatusCode, " ", strings.ReplaceAll(string(body), " ", ""))
		if !strings.Contains(text, test.expected) {
			t.Errorf("%s with %s returned %s, expected %s", test.method, test.body, text, test.expected)
		}
	}
}

func testCallOverGRPC(t *testing.T, c *securedCluster, _ *qgraph.Client) {
	transport := &http.Transport{TLSClientConfig: c.clientTLS.Clone(), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	client := qgraphv1.NewGraphServiceClient(&http.Client{Transport: transport}, "https://"+c.servers[0].httpAddress, connectrpc.WithGRPC())
	ctx, info := connectrpc.NewClientContext(newStepContext(t))
	info.RequestHeader().Set("Authorization", "Bearer "+c.issueToken(t, "service"))
	response, err := client.Call(ctx, &qgraphv1.CallRequest{Name: "get-caller", Key: "key"})
	if response.GetResult() != "service" {
		t.Errorf("get-caller returned %v and %v, expected the token's name", response, err)
	}
}
