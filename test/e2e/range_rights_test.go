package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

// depotCluster has the index "board" of shipments by depot. Its dispatcher may read those of Leeds, and write notes.
type depotCluster struct {
	tlsCluster
	provider          *mockProvider
	token             string
	admin, dispatcher *qgraph.Client
}

var leedsQuery = qgraph.Query{Index: "board", Equal: []any{"leeds"}}

func (c *depotCluster) issueToken(t *testing.T, flags ...string) string {
	return strings.TrimSpace(expectSuccess(t, append([]string{"certs", "token", "user", "--dir", c.GetIssuer().Directory}, flags...)...))
}

func (c *depotCluster) putShipment(t *testing.T, key, depot string, refs ...qgraph.Ref) {
	t.Helper()
	requireNoError(t, c.admin.Update(newStepContext(t), func(tx *qgraph.Tx) error {
		return tx.Put(key, fmt.Appendf(nil, `{"depot": %q, "weight": %d}`, depot, rand.Int32()), refs...)
	}))
}

func queryPage(t *testing.T, client *qgraph.Client, query qgraph.Query) (page qgraph.Page, err error) {
	err = client.View(newStepContext(t), func(tx *qgraph.Tx) (err error) {
		page, err = tx.Query(query)
		return err
	})
	return page, err
}

func expectDenial(t *testing.T, err error, action string) {
	t.Helper()
	if !errors.Is(err, qgraph.ErrPermissionDenied) {
		t.Errorf("%s gave %v, expected ErrPermissionDenied", action, err)
	}
}

// waitForMembers fails if a frame has an object of York.
func waitForMembers(t *testing.T, watcher *qgraph.Watcher, expected ...string) {
	t.Helper()
	for ctx := newStepContext(t); ; {
		frame, err := watcher.Next(ctx)
		requireNoError(t, err)
		for _, object := range frame.Objects {
			if strings.Contains(string(object.Value), "york") || !object.Exists {
				t.Fatalf("a frame has %s with the value %q", object.Key, object.Value)
			}
		}
		if slices.Equal(slices.Sorted(slices.Values(frame.Members)), expected) {
			return
		}
	}
}

func TestRangeRights(t *testing.T) {
	c := &depotCluster{provider: startMockProvider(t)}
	c.tlsCluster = startTLSCluster(t, "--oidc-issuer", c.provider.URL, "--oidc-audience", providerAudience, "--oidc-groups-claim", "realm.groups")
	c.token = c.issueToken(t, "--read-range", `shipment/: depot = "leeds"`, "--read-range", `truck/: depot = "leeds"`, "--write", "note/")
	c.admin, c.dispatcher = connect(t, c.newClientConfig(0, c.issueToken(t, "--admin"))), connect(t, c.newClientConfig(1, c.token))
	requireNoError(t, c.admin.CreateIndex(newStepContext(t), qgraph.Index{Name: "board", Prefix: "shipment/", Fields: []string{"depot", "weight"}}))
	c.putShipment(t, "shipment/1", "leeds", qgraph.Ref{Label: "truck", Key: "truck/1"})
	c.putShipment(t, "shipment/2", "leeds")
	c.putShipment(t, "shipment/3", "york")
	c.putShipment(t, "shipment/4", "leeds2")
	c.putShipment(t, "truck/1", "leeds")

	t.Run("queries", c.testQueries)
	t.Run("reads", c.testReads)
	t.Run("watches", c.testWatches)
	t.Run("totals_and_roots", c.testTotalsAndRoots)
	t.Run("arrays_and_partitions", c.testArraysAndPartitions)
	t.Run("raw_requests", c.testRawRequests)
	t.Run("invalidations", c.testInvalidations)
	t.Run("claims", c.testClaims)
	t.Run("transfers", c.testTransfers)
	t.Run("recreated_index", c.testRecreatedIndex)
}

func (c *depotCluster) testQueries(t *testing.T) {
	page, err := queryPage(t, c.dispatcher, leedsQuery)
	if requireNoError(t, err); len(page.Objects) != 2 {
		t.Errorf("the page is %v, expected the two shipments of Leeds", page)
	}
	yorkPage, err := queryPage(t, c.admin, qgraph.Query{Index: "board", Equal: []any{"york"}, Limit: 1})
	requireNoError(t, err)
	for _, query := range []qgraph.Query{
		{Index: "board"}, {Index: "board", Equal: []any{"york"}}, {Index: "board", Prefix: "leeds"}, {Index: "board", Start: "leeds", End: "leeds3"},
		{Index: "board", Equal: []any{nil}}, {Index: "board", Equal: []any{"leeds"}, Cursor: yorkPage.Cursor}, {Prefix: "shipment/"},
	} {
		_, err := queryPage(t, c.dispatcher, query)
		expectDenial(t, err, fmt.Sprint("the query ", query))
		expectDenial(t, c.dispatcher.View(newStepContext(t), func(tx *qgraph.Tx) error {
			_, err := tx.Count(query)
			return err
		}), fmt.Sprint("the count of ", query))
		if _, _, err := readFirstFrame(t, c.dispatcher, qgraph.WatchOptions{Query: &query}); query.Cursor == "" {
			expectDenial(t, err, fmt.Sprint("the watch of ", query))
		}
	}
	requireNoError(t, c.dispatcher.Update(newStepContext(t), func(tx *qgraph.Tx) error {
		page, err := tx.Query(leedsQuery)
		return errors.Join(err, tx.Put("note/1", []byte(strings.Join(page.Keys, " "))))
	}))
}

func (c *depotCluster) testReads(t *testing.T) {
	get := func(key string) error {
		return c.dispatcher.View(newStepContext(t), func(tx *qgraph.Tx) error {
			_, err := tx.Traverse(qgraph.Traversal{Roots: []string{key}, Depth: 1})
			return err
		})
	}
	requireNoError(t, get("shipment/1"))
	requireNoError(t, c.checkHTTPRead(t, 2, c.token, "200 OK"))
	foreignErr, absentErr := get("shipment/3"), get("shipment/9")
	if expectDenial(t, foreignErr, "the read of York's shipment"); strings.Replace(fmt.Sprint(absentErr), "/9", "/3", 1) != fmt.Sprint(foreignErr) {
		t.Errorf("an absent object gives %v, expected the same error as %v", absentErr, foreignErr)
	}
	requireNoError(t, c.admin.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Add("shipment/1", "pallets", 17) }))
	expectText(t, expectSuccess(t, "scan", "--index=board", "--equal=leeds", "--token", c.token, "--address", c.GetAddresses()[0],
		"--tls-ca", c.GetIssuer().GetTrustPath()), "shipment/1", "pallets", "17", "shipment/2")
	for _, key := range []string{"shipment/1", "shipment/3"} {
		err := c.dispatcher.Update(newStepContext(t), func(tx *qgraph.Tx) error {
			value, err := tx.GetCounter(key, "pallets")
			return errors.Join(err, tx.Put("note/1", fmt.Append(nil, value)))
		})
		if note := getObjects(t, c.admin, "note/1")[0].Value; string(note) != "17" || errors.Is(err, qgraph.ErrPermissionDenied) != (key == "shipment/3") {
			t.Errorf("the copy of the counter of %s gave %v and the note %s", key, err, note)
		}
	}
	c.putShipment(t, "truck/1", "york") // the dispatcher and the gateway have cached it
	expectDenial(t, get("shipment/1"), "the traversal to York's truck")
	requireNoError(t, c.checkHTTPRead(t, 2, c.token, "403 Forbidden"))
	c.putShipment(t, "truck/1", "leeds")

	// A denial causes a rerun if the object has left the query's result, also if it is back before the validation.
	c.putShipment(t, "shipment/6", "leeds")
	runCount, keysOnly := 0, qgraph.Query{Index: "board", Equal: []any{"leeds"}, KeysOnly: true}
	requireNoError(t, c.dispatcher.View(newStepContext(t), func(tx *qgraph.Tx) error {
		value := getObjects(t, c.admin, "shipment/6")[0].Value
		_, err := tx.Query(keysOnly)
		if runCount++; runCount == 1 {
			c.putShipment(t, "shipment/6", "york")
			defer putObject(t, c.admin, "shipment/6", string(value))
		}
		_, readErr := tx.Get("shipment/6")
		return errors.Join(err, readErr)
	}))
	c.putShipment(t, "shipment/6", "york")
	expectDenial(t, c.dispatcher.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Delete("shipment/1") }), "the deletion")
}

func (c *depotCluster) testWatches(t *testing.T) {
	openWatch := func(client *qgraph.Client, options qgraph.WatchOptions) *qgraph.Watcher {
		watcher, err := client.Watch(newStepContext(t), options)
		requireNoError(t, err)
		t.Cleanup(func() { watcher.Close() })
		return watcher
	}
	traversal := qgraph.WatchOptions{Traversal: &qgraph.Traversal{Roots: []string{"shipment/1", "shipment/3", "shipment/9"}, Depth: 1}}
	// An equal query of an administrator, on the same server, must not be shared.
	_, err := openWatch(connect(t, c.newClientConfig(1, c.issueToken(t, "--admin"))), traversal).Next(newStepContext(t))
	requireNoError(t, err)
	list, graph := openWatch(c.dispatcher, qgraph.WatchOptions{Query: &leedsQuery}), openWatch(c.dispatcher, traversal)
	waitForMembers(t, list, "shipment/1", "shipment/2")
	waitForMembers(t, graph, "shipment/1", "truck/1")
	c.putShipment(t, "shipment/1", "york", qgraph.Ref{Label: "truck", Key: "truck/1"})
	waitForMembers(t, list, "shipment/2")
	waitForMembers(t, graph)
	c.putShipment(t, "shipment/1", "leeds", qgraph.Ref{Label: "truck", Key: "truck/1"})
	waitForMembers(t, list, "shipment/1", "shipment/2")
	waitForMembers(t, graph, "shipment/1", "truck/1")

	_, _, err = readFirstFrame(t, c.dispatcher, qgraph.WatchOptions{Keys: []string{"shipment/1"}})
	expectDenial(t, err, "the plain watch")
}

// readFirstFrame returns the error of a watch that the server refuses.
func readFirstFrame(t *testing.T, client *qgraph.Client, options qgraph.WatchOptions) (*qgraph.Watcher, qgraph.Frame, error) {
	watcher, err := client.Watch(newStepContext(t), options)
	if err != nil {
		return nil, qgraph.Frame{}, err
	}
	t.Cleanup(func() { watcher.Close() })
	frame, err := watcher.Next(newStepContext(t))
	return watcher, frame, err
}

func (c *depotCluster) testTotalsAndRoots(t *testing.T) {
	for _, query := range []qgraph.Query{leedsQuery, {Index: "board"}, {Index: "board", Equal: []any{"york"}}} {
		var totals qgraph.Totals
		sumErr := c.dispatcher.View(newStepContext(t), func(tx *qgraph.Tx) (err error) {
			totals, err = tx.Sum(query, "weight")
			return err
		})
		_, frame, totalsErr := readFirstFrame(t, c.dispatcher, qgraph.WatchOptions{Query: &query, Sum: "weight"})
		graph, _, rootsErr := readFirstFrame(t, c.dispatcher, qgraph.WatchOptions{Query: &query, Traversal: &qgraph.Traversal{Depth: 1}})
		if !slices.Equal(query.Equal, leedsQuery.Equal) {
			for _, err := range []error{sumErr, totalsErr, rootsErr} {
				expectDenial(t, err, fmt.Sprint("a sum or a watch of ", query))
			}
			continue
		}
		if requireNoError(t, errors.Join(sumErr, totalsErr, rootsErr)); totals.Count != 2 || *frame.Totals != totals {
			t.Errorf("the totals are %v, and %v in the watch, expected those of two shipments", totals, *frame.Totals)
		}
		c.putShipment(t, "truck/1", "york")
		waitForMembers(t, graph, "shipment/1", "shipment/2")
		c.putShipment(t, "truck/1", "leeds")
		waitForMembers(t, graph, "shipment/1", "shipment/2", "truck/1")
	}
}

func (c *depotCluster) testArraysAndPartitions(t *testing.T) {
	const field = "depots[]:nocase"
	for _, declared := range []qgraph.Index{{Name: "routes", Fields: []string{field}}, {Name: "origins", Fields: []string{"origin", field}, PartitionBy: "origin"}} {
		declared.Prefix = "route/"
		requireNoError(t, c.admin.CreateIndex(newStepContext(t), declared))
	}
	putObject(t, c.admin, "route/1", `{"origin": "hull", "depots": ["Bath", "LEEDS"]}`)
	putObject(t, c.admin, "route/2", `{"origin": "hull", "depots": ["Bath", "york"]}`)
	client := connect(t, c.newClientConfig(2, c.issueToken(t, "--read-range", "route/: "+field+` = "leeds"`)))
	for _, query := range []qgraph.Query{{Index: "routes", Equal: []any{"Leeds"}}, {Index: "origins", Equal: []any{"hull", "leeds"}}} {
		page, err := queryPage(t, client, query)
		if requireNoError(t, err); len(page.Objects) != 1 || page.Keys[0] != "route/1" {
			t.Errorf("%v returns %v, expected route/1", query, page)
		}
	}
	for _, query := range []qgraph.Query{{Index: "routes", Equal: []any{"bath"}}, {Index: "origins", Equal: []any{"hull"}}, {Index: "origins", Equal: []any{"leeds"}}} {
		_, err := queryPage(t, client, query)
		expectDenial(t, err, fmt.Sprint("the query ", query))
	}
}

// testRawRequests checks that no request tells the right version of a hidden object from a wrong one, or from its deletion.
func (c *depotCluster) testRawRequests(t *testing.T) {
	raw, err := session.Connect(newStepContext(t), session.Config{Addresses: c.GetAddresses()[:1], TLS: c.trustOnly, Token: c.token})
	requireNoError(t, err)
	defer raw.Close()
	call := func(request *wire.Request) *wire.Response {
		response, err := raw.CallRaw(newStepContext(t), request)
		requireNoError(t, err)
		return &wire.Response{Failure: response.Failure, Items: response.Items, Redirects: response.Redirects, Refresh: response.Refresh, Query: response.Query}
	}
	const key = "shipment/5"
	c.putShipment(t, key, "leeds")
	visibleVersion := getObjects(t, c.admin, key)[0].Version()
	c.putShipment(t, key, "york")
	hiddenVersion := getObjects(t, c.admin, key)[0].Version()
	var first *wire.Response
	for i, read := range []*wire.Read{{Version: visibleVersion}, {Version: hiddenVersion}, {Version: hiddenVersion + 1}, {Absent: true}, {Version: hiddenVersion}, {Absent: true}, {Counter: "n", Absent: true}} {
		if read.Key = key; i == 4 {
			requireNoError(t, c.admin.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Delete(key) }))
		}
		parts := []*wire.Part{{Shard: keyspace.FindShard(key, 4), Reads: []*wire.Read{read}}}
		for _, request := range []*wire.Request{
			{Operation: &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: parts}}},
			{Operation: &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: parts, Refresh: &wire.RefreshOptions{}}}},
			{Operation: &wire.Request_Commit{Commit: &wire.Commit{Parts: parts, AttemptTime: hiddenVersion, AttemptNonce: 1, Transaction: 1}}},
		} {
			response := call(request)
			if first == nil {
				first = response
			}
			if response.Failure.GetCode() != wire.Code_CODE_STALE || len(response.Failure.Items) > 0 || !proto.Equal(response, first) {
				t.Errorf("%v is answered with %v, expected %v without items", request, response, first)
			}
		}
	}
	counter := &wire.ReadRequest{Keys: []string{"shipment/3"}, Counters: []string{"n"}}
	if response := call(&wire.Request{Operation: &wire.Request_Read{Read: counter}}); response.Failure.GetCode() != wire.Code_CODE_PERMISSION_DENIED {
		t.Errorf("the read of a counter is answered with %v, expected a denial", response)
	}
	parts := call(&wire.Request{Operation: &wire.Request_Query{Query: &wire.QueryRequest{Query: &wire.Query{Index: "board", Equal: []string{`"leeds"`}}}}}).Query.Parts
	parts[0].Ranges[0].End = strings.Replace(parts[0].Ranges[0].End, "leeds", "zurich", 1)
	if response := call(&wire.Request{Operation: &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: parts}}}); response.Failure.GetCode() != wire.Code_CODE_PERMISSION_DENIED {
		t.Errorf("the validation of a wider range is answered with %v, expected a denial", response)
	}
}

func (c *depotCluster) testClaims(t *testing.T) {
	expectSuccess(t, c.addAdminFlags("role", "set", "depot", "--group", "dispatch", "--read-range", "truck/: depot = claim(depot)")...)
	for _, step := range []struct {
		claim    any
		expected string
	}{
		{"leeds", "200 OK"}, {"york", "403 Forbidden"}, {[]string{"york", "leeds"}, "200 OK"}, {`["leeds"]`, "403 Forbidden"},
		{`york" and depot = "leeds`, "403 Forbidden"}, {nil, "lacks the claims"},
	} {
		token := c.provider.issueToken(t, jwt.MapClaims{"depot": step.claim}) // all have one name, and must not share a session
		waitUntil(t, func() error { return c.checkHTTPRead(t, 0, token, step.expected) })
	}
	// The new claim gives the rights of the first step, whose session has only the former claim.
	expectSuccess(t, c.addAdminFlags("role", "set", "depot", "--group", "dispatch", "--read-range", "truck/: depot = claim(site)")...)
	time.Sleep(2 * auth.RecheckInterval) // until the server has noticed that
	token := c.provider.issueToken(t, jwt.MapClaims{"site": "leeds"})
	waitUntil(t, func() error { return c.checkHTTPRead(t, 0, token, "200 OK") })
}

// testTransfers swaps the depots of shipments, so Leeds always has the same number. No query may fail because of that.
func (c *depotCluster) testTransfers(t *testing.T) {
	const runCount = 100
	var isDone atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer isDone.Store(true)
	writer.Go(func() {
		for random := rand.New(rand.NewPCG(1, 2)); !isDone.Load(); {
			keys := []string{fmt.Sprint("shipment/", 1+random.IntN(2)), fmt.Sprint("shipment/", 3+random.IntN(2))}
			if err := c.admin.Update(newStepContext(t), func(tx *qgraph.Tx) error {
				objects, err := tx.GetMany(keys...)
				if err != nil {
					return err
				}
				return errors.Join(tx.Put(keys[0], objects[1].Value), tx.Put(keys[1], objects[0].Value))
			}); err != nil {
				t.Error(err)
				return
			}
		}
	})
	for run := range runCount {
		var objects []qgraph.Object
		function := func(tx *qgraph.Tx) error {
			query := leedsQuery
			query.KeysOnly = run%2 == 0
			page, err := tx.Query(query)
			if err == nil {
				objects, err = tx.GetMany(page.Keys...)
			}
			if err == nil && run%10 < 2 {
				err = tx.Put("note/1", nil)
			}
			return err
		}
		if run%10 < 2 {
			requireNoError(t, c.dispatcher.Update(newStepContext(t), function))
		} else {
			requireNoError(t, c.dispatcher.View(newStepContext(t), function))
		}
		if isForeign := func(o qgraph.Object) bool { return !strings.Contains(string(o.Value), `"leeds"`) }; len(objects) != 2 || slices.ContainsFunc(objects, isForeign) {
			t.Fatalf("run %d has read %v, expected two shipments of Leeds", run, objects)
		}
	}
}

func (c *depotCluster) testRecreatedIndex(t *testing.T) {
	for _, recreated := range []qgraph.Index{{Prefix: "shipment/", Fields: []string{"origin"}}, {Prefix: "invoice/", Fields: []string{"depot"}}, {Fields: []string{"depot"}}} {
		recreated.Name = "board"
		requireNoError(t, errors.Join(c.admin.DropIndex(newStepContext(t), "board"), c.admin.CreateIndex(newStepContext(t), recreated)))
		_, err := queryPage(t, c.dispatcher, leedsQuery)
		expectDenial(t, err, fmt.Sprint("the query of ", recreated))
	}
}
