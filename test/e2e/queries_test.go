package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func runQuery(t *testing.T, client *qgraph.Client, query qgraph.Query) (page qgraph.Page, err error) {
	err = client.View(newStepContext(t), func(tx *qgraph.Tx) (err error) {
		page, err = tx.Query(query)
		return err
	})
	return page, err
}

func TestQueries(t *testing.T) {
	const shipmentCount = 5000 // more than one request returns
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 32})
	addressFlag, client := formatAddressFlag(local), connectTo(t, local, 0)
	expectSuccess(t, "index", "create", "priority", "--prefix=shipment/", "--field=priority", "--field=number", addressFlag)
	expectSuccess(t, "index", "create", "referrers", "--field=*:ref", addressFlag)
	importShipments(t, addressFlag, 0, shipmentCount)

	t.Run("command", func(t *testing.T) {
		scan := func(arguments ...string) []string { return append([]string{"scan", addressFlag}, arguments...) }
		expectOutput(t, "5000\n", scan("--count")...)
		expectOutput(t, "5000\n", scan("--refers-to=shipment/0", "--count")...)
		expectOutput(t, "shipment/13\nshipment/8\n", scan("--index=priority", "--equal=3", "--start=4", "--end=13", "--include-end", "--reverse", "--keys-only")...)
		expectOutput(t, `{"key":"shipment/999","refs":[{"key":"shipment/0","label":"depot"}],"value":"{\"number\":999,\"priority\":4}"}`+"\n", scan("shipment/999")...)
		first, hint, err := runCommand(t, scan("shipment/", "--keys-only", "--limit=4500")...)
		requireNoError(t, err)
		rest := expectSuccess(t, scan("shipment/", "--keys-only", regexp.MustCompile(`--cursor=\S+`).FindString(hint))...)
		if expected := expectSuccess(t, scan("--keys-only")...); first+rest != expected || strings.Count(rest, "\n") != shipmentCount-4500 {
			t.Errorf("two scans have %d and %d lines, expected 4500 and the remaining keys", strings.Count(first, "\n"), strings.Count(rest, "\n"))
		}
		expectFailure(t, `index "due" does not exist`, scan("--index=due")...)
	})

	t.Run("results of several requests", func(t *testing.T) {
		page, err := runQuery(t, client, qgraph.Query{Index: "priority"})
		if requireNoError(t, err); len(page.Objects) != shipmentCount || page.Objects[shipmentCount-1].Key != "shipment/4999" || page.Cursor != "" {
			t.Errorf("the query has %d objects and the cursor %q, expected all and none", len(page.Objects), page.Cursor)
		}
	})

	t.Run("objects past the size of a response", func(t *testing.T) {
		for _, prefix := range []string{"large/", "{large}/"} {
			for number := range 20 {
				putObject(t, client, fmt.Sprint(prefix, 10+number), strings.Repeat("x", qgraph.MaxObjectBytes-100))
			}
			page, err := runQuery(t, client, qgraph.Query{Prefix: prefix, Reverse: true})
			if requireNoError(t, err); len(page.Objects) != 20 || page.Objects[19].Key != prefix+"10" || len(page.Objects[19].Value) == 0 {
				t.Errorf("the query of %q has the keys %v, expected 20 with their values", prefix, page.Keys)
			}
		}
	})

	// Each worker waits until the list has a shipment, and takes the first. No more than the limit may ever be taken.
	t.Run("updates have no phantoms", func(t *testing.T) {
		const workerCount, takenLimit = 12, 5
		waiting, taken := qgraph.Query{Index: "priority", Equal: []any{"waiting"}, Limit: 1}, qgraph.Query{Index: "priority", Equal: []any{"taken"}}
		var workers errgroup.Group
		for range workerCount {
			workers.Go(func() error {
				return client.Update(newStepContext(t), func(tx *qgraph.Tx) error {
					page, err := tx.Query(waiting)
					count, countErr := tx.Count(taken)
					if err = errors.Join(err, countErr); err != nil || count == takenLimit {
						return err
					}
					if len(page.Keys) == 0 {
						return tx.Wait()
					}
					return tx.Put(page.Keys[0], []byte(`{"priority":"taken"}`))
				})
			})
		}
		for number := range workerCount {
			putObject(t, client, fmt.Sprint("shipment/new", number), `{"priority":"waiting"}`)
		}
		requireNoError(t, workers.Wait())
		expectOutput(t, fmt.Sprintln(takenLimit), "scan", "--index=priority", "--equal=taken", "--count", addressFlag)
	})

	t.Run("HTTP conditions", func(t *testing.T) {
		post := func(method, body string) string {
			request, err := http.NewRequestWithContext(newStepContext(t), http.MethodPost, local.GetURL(1)+"/v1/"+method, strings.NewReader(body))
			requireNoError(t, err)
			response, err := http.DefaultClient.Do(request)
			requireNoError(t, err)
			text, err := io.ReadAll(response.Body)
			requireNoError(t, errors.Join(err, response.Body.Close()))
			return fmt.Sprint(response.StatusCode, " ", strings.ReplaceAll(string(text), " ", ""))
		}
		const query = `{"index": "priority", "equal": [{"number": "9007199254740993"}, null]}`
		version := regexp.MustCompile(`"version":"[^"]+"`).FindString(post("query", query))
		for _, expected := range []string{"200 ", `409 {"code":"aborted"`} {
			for number, condition := range []string{version, `"count": 1`} {
				expectText(t, post("commit", fmt.Sprintf(`{"conditions": [{"query": {"request": %s, %s}}],
					"operations": [{"put": {"key": "shipment/http%d", "value": "{\"priority\": 9007199254740993}"}}]}`, query, condition, number)), expected)
			}
		}
		expectText(t, post("count", query), `200 {"count":"2"}`)
		expectText(t, post("count", `{"index": "priority", "equal": [9007199254740993]}`), "400 ", "mayhavebeenrounded")
	})

	t.Run("dropped index", func(t *testing.T) {
		runCount := 0
		err := client.Update(newStepContext(t), func(tx *qgraph.Tx) error {
			_, err := tx.Count(qgraph.Query{RefersTo: "none"})
			if runCount++; runCount == 1 {
				requireNoError(t, errors.Join(err, client.DropIndex(newStepContext(t), "referrers")))
			}
			return errors.Join(err, tx.Put("unreferenced", nil))
		})
		expectError(t, err, qgraph.ErrInvalid)
	})
}

func TestRecreatedIndexHasItsNewDefinitionOnEveryServer(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 5, ShardCount: 8})
	var clients []*qgraph.Client
	for index := range 5 {
		clients = append(clients, connectTo(t, local, index))
	}
	putObject(t, clients[0], "load/1", `{"due":"2027-03-01T10:00:00Z","weight":5}`)
	recreateIndex := func(fields ...string) {
		if err := clients[0].DropIndex(newStepContext(t), "due"); !errors.Is(err, qgraph.ErrNotFound) {
			requireNoError(t, err)
		}
		requireNoError(t, clients[0].CreateIndex(newStepContext(t), qgraph.Index{Name: "due", Prefix: "load/", Fields: fields}))
	}
	expectLoad := func(query qgraph.Query) {
		t.Helper()
		for index, client := range clients {
			if page, err := runQuery(t, client, query); len(page.Objects) != 1 {
				t.Errorf("server %d found %d objects for %+v (error %v), expected 1", index+1, len(page.Objects), query, err)
			}
		}
	}
	recreateIndex("due")
	expectLoad(qgraph.Query{Index: "due"})
	recreateIndex("due:time") // the next range is empty as strings
	expectLoad(qgraph.Query{Index: "due", Start: "2027-03-01T12:00:00+05:00", End: "2027-03-01T11:00:00Z"})
	recreateIndex("due:time", "weight")
	expectLoad(qgraph.Query{Index: "due", Equal: []any{"2027-03-01T10:00:00Z", 5}})
}

func TestQueriesObeyRights(t *testing.T) {
	c := startSecuredCluster(t)
	c.deployCallFunctions(t)
	admin, writer := c.connectAs(t, "admin", auth.Rights{Admin: true}), c.connectAs(t, "writer", auth.Rights{Write: []string{"user/"}})
	restrictedRights := auth.Rights{Write: []string{"user/own/"}}
	restricted := c.connectAs(t, "restricted", restrictedRights)
	requireNoError(t, admin.CreateIndex(newStepContext(t), qgraph.Index{Name: "email", Prefix: "user/", Fields: []string{"email"}}))
	putObject(t, writer, "user/1", `{"email":"bob"}`)

	for _, query := range []qgraph.Query{{Index: "email"}, {Prefix: "user/"}, {Start: "user/own/"}} {
		_, err := runQuery(t, restricted, query)
		expectError(t, err, qgraph.ErrPermissionDenied)
	}
	_, err := runQuery(t, restricted, qgraph.Query{Prefix: "user/own/"})
	requireNoError(t, err)
	requireNoError(t, writer.Update(newStepContext(t), func(tx *qgraph.Tx) error {
		count, err := tx.Count(qgraph.Query{Index: "email"})
		return errors.Join(err, tx.Put("user/2", fmt.Appendf(nil, `{"email":"cat%d"}`, count)))
	}))

	result, err := writer.Call(newStepContext(t), "put-and-query", "user/3", []byte("user/3"))
	requireNoError(t, err)
	expectText(t, string(result), `[user/1 user/3] {"email":"ann"} 3`)
	result, err = writer.Call(newStepContext(t), "sum-emails", "user/4", []byte("user/4"))
	requireNoError(t, err)
	expectText(t, string(result), "{4 1 0.5}")
	_, err = restricted.Call(newStepContext(t), "put-and-query", "user/own/1", []byte("user/own/1"))
	expectError(t, err, qgraph.ErrPermissionDenied)

	// A refresh would return the changed entries of a range.
	token, err := c.issuer.IssueToken("restricted", restrictedRights, time.Hour)
	requireNoError(t, err)
	connected, err := session.Connect(newStepContext(t), session.Config{Addresses: []string{c.servers[0].address}, TLS: c.clientTLS, Token: token})
	requireNoError(t, err)
	defer connected.Close()
	const partition = index.EntryPrefix + "{#0}1/"
	for _, end := range []string{partition + index.PrefixEnd, "z", ""} {
		validation := &wire.ValidateRequest{Parts: []*wire.Part{{Ranges: []*wire.RangeRead{{Start: partition, End: end}}}}, Refresh: &wire.RefreshOptions{}}
		response, err := connected.CallRaw(newStepContext(t), &wire.Request{Operation: &wire.Request_Validate{Validate: validation}})
		requireNoError(t, err)
		if message := response.Failure.GetMessage(); !strings.Contains(message, "needs the right") && !strings.Contains(message, "belongs to no index") {
			t.Errorf("the validation of entries up to %q has the response %v, expected a refusal", end, response)
		}
	}
}
