package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func putDepotShipment(tx *qgraph.Tx, number int, depot, weight string) error {
	value := fmt.Appendf(nil, `{"depot":%q,"weight":%s,"tags":["Cold","Nr%d"]}`, depot, weight, number)
	return tx.Put(fmt.Sprint("shipment/", number), value, qgraph.Ref{Label: "truck", Key: fmt.Sprint("truck/", number%2)})
}

// startListCluster has four shipments in Leeds, of which one has no weight, and 5,000 of 0.1 in York.
func startListCluster(t *testing.T) (*devcluster.Cluster, *qgraph.Client) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 32})
	client := connectTo(t, local, 0)
	requireNoError(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) (err error) {
		for number, weight := range append([]string{"0.1", "0.2", "null", "9223372036854775807"}, slices.Repeat([]string{"0.1"}, 5000)...) {
			err = errors.Join(err, putDepotShipment(tx, number, []string{"leeds", "york"}[min(number/4, 1)], weight))
		}
		return errors.Join(err, tx.Put("truck/0", []byte("{}")), tx.Put("truck/1", []byte("{}")))
	}))
	expectSuccess(t, "index", "create", "board", "--prefix=shipment/", "--field=depot", "--field=weight", "--partition-by=depot", formatAddressFlag(local))
	requireNoError(t, client.CreateIndex(newStepContext(t), qgraph.Index{Name: "tags", Prefix: "shipment/", Fields: []string{"tags[]:nocase"}}))
	return local, client
}

// waitForFrame returns the first frame that isExpected accepts.
func waitForFrame(t *testing.T, watcher *qgraph.Watcher, isExpected func(qgraph.Frame) bool) qgraph.Frame {
	t.Helper()
	for {
		frame, err := watcher.Next(newStepContext(t))
		if requireNoError(t, err); isExpected(frame) {
			return frame
		}
	}
}

func TestDepotLists(t *testing.T) {
	local, client := startListCluster(t)
	addressFlag, leeds := formatAddressFlag(local), qgraph.Query{Index: "board", Equal: []any{"leeds"}}
	update := func(function func(*qgraph.Tx) error) { requireNoError(t, client.Update(newStepContext(t), function)) }
	watch := func(t *testing.T, options qgraph.WatchOptions) *qgraph.Watcher {
		watcher, err := client.Watch(newStepContext(t), options)
		requireNoError(t, err)
		t.Cleanup(func() { _ = watcher.Close() })
		return watcher
	}

	t.Run("commands", func(t *testing.T) {
		split := func(text string) []string { return append(strings.Fields(text), addressFlag) }
		expectText(t, expectSuccess(t, split("index list")...), "by depot")
		expectOutput(t, "500\n", split("scan --index=board --equal=york --sum=weight")...)
		expectOutput(t, "9223372036854776307.3\n", split("scan --index=board --sum=weight")...)
		expectOutput(t, "shipment/2\nshipment/0\n", split("scan --index=board --limit=2 --keys-only")...)
		expectOutput(t, "shipment/4999\n", split("scan --index=tags --equal=NR4999 --keys-only")...)
		expectOutput(t, "5004\n\n", split("watch --index=tags --equal=cold --count --frames=1")...)
		expectOutput(t, "999\n\n", split("watch --index=tags --count --limit=999 --frames=1")...)
		expectOutput(t, `{"count":4,"numberCount":3,"sum":9223372036854775807.3}`+"\n\n", split("watch --index=board --equal=leeds --sum=weight --json --frames=1")...)
		expectText(t, expectSuccess(t, split("watch --index=board --equal=leeds --limit=2 --depth=1 --frames=1")...), "shipment/2 shipment/0 truck/0 shipment/0")
		for cause, arguments := range map[string]string{
			"expected one of the fields": "scan --index=board --sum=Weight",
			"has a limit":                "scan --index=board --sum=weight --limit=1",
			"needs a query of an index":  "scan shipment/ --sum=weight",
			"needs an equal value":       "watch --index=board --frames=1",
			"needs a query":              "watch shipment/1 --count --frames=1",
			"has no traversal":           "watch --index=tags --count --depth=1 --frames=1",
			"expected its first field":   "index create other --field=a --field=b --partition-by=b",
		} {
			expectFailure(t, cause, split(arguments)...)
		}
	})

	t.Run("HTTP", func(t *testing.T) {
		post := func(path, body string) string {
			response, err := http.Post(local.GetURL(0)+"/v1/"+path, "application/json", strings.NewReader(body))
			requireNoError(t, err)
			defer response.Body.Close()
			var text []byte
			for buffer := make([]byte, 1); !slices.Contains(text, '\n'); text = append(text, buffer...) {
				if _, err := io.ReadFull(response.Body, buffer); err != nil {
					break
				}
			}
			return fmt.Sprint(response.StatusCode, " ", strings.ReplaceAll(string(text), " ", ""))
		}
		const query, totals = `{"index": "board", "equal": ["leeds"]}`, `{"count":"4","numberCount":"3","sum":"9223372036854775807.3"}`
		expectText(t, post("listindexes", "{}"), `"partitionBy":"depot"`)
		expectText(t, post("createindex", `{"name": "board", "prefix": "shipment/", "fields": ["depot", "weight"], "partitionBy": "depot"}`), "200 ")
		expectText(t, post("sum", `{"query": `+query+`, "field": "weight"}`), "200 "+totals)
		expectText(t, post("sum", `{}`), "400 ")
		expectText(t, post("watch", `{"query": `+query+`, "sum": "weight"}`), `"totals":`+totals)
		expectText(t, post("watch", `{"query": `+query+`, "traversal": {"labels": ["truck"]}}`), `"shipment/3","truck/0","truck/1"]`)
		commit := `{"conditions": [{"query": {"request": ` + query + `, "sum": {"field": "weight", "totals": ` + totals + `}}}], "operations": [{"put": {"key": "a"}}]}`
		expectText(t, post("commit", commit), "200 ")
		expectText(t, post("commit", strings.Replace(commit, "807.3", "807.4", 1)), "409 ", "conditionfailed")
	})

	t.Run("a sum has the transaction's writes", func(t *testing.T) {
		errRollback := errors.New("rollback")
		err := client.Update(newStepContext(t), func(tx *qgraph.Tx) error {
			err := errors.Join(tx.Delete("shipment/3"), putDepotShipment(tx, 4, "leeds", "-1"))
			totals, sumErr := tx.Sum(leeds, "weight")
			if expected := (qgraph.Totals{Count: 4, NumberCount: 3, Sum: "-0.7"}); totals != expected {
				t.Errorf("the totals are %v with the error %v, expected %v", totals, errors.Join(err, sumErr), expected)
			}
			return errRollback
		})
		if !errors.Is(err, errRollback) {
			t.Errorf("the error is %v, expected that of the function", err)
		}
	})

	t.Run("restore with another shard count", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "backup")
		expectSuccess(t, "backup", path, addressFlag)
		targetFlag := formatAddressFlag(clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 5}))
		expectSuccess(t, "restore", path, targetFlag)
		expectOutput(t, "500\n", "scan", "--index=board", "--equal=york", "--sum=weight", targetFlag)
		expectSuccess(t, "verify", targetFlag)
	})

	t.Run("live totals and traversal", func(t *testing.T) {
		totals := watch(t, qgraph.WatchOptions{Query: &leeds, Sum: "weight"})
		heaviest := qgraph.Query{Index: "board", Equal: []any{"leeds"}, Reverse: true, Limit: 1}
		traversal := watch(t, qgraph.WatchOptions{Query: &heaviest, Traversal: &qgraph.Traversal{Depth: 1}})
		hasMembers := func(expected ...string) func(qgraph.Frame) bool {
			return func(frame qgraph.Frame) bool { return slices.Equal(frame.Members, expected) }
		}
		waitForFrame(t, totals, func(frame qgraph.Frame) bool { return frame.Totals.Count == 4 })
		waitForFrame(t, traversal, hasMembers("shipment/3", "truck/1"))
		update(func(tx *qgraph.Tx) error {
			return errors.Join(putDepotShipment(tx, 3, "york", "1"), putDepotShipment(tx, 4, "leeds", "0.7"))
		})
		frame := waitForFrame(t, totals, func(qgraph.Frame) bool { return true })
		if expected := (qgraph.Totals{Count: 4, NumberCount: 3, Sum: "1"}); *frame.Totals != expected || len(frame.Objects) > 0 {
			t.Errorf("the frame has %v and %d objects, expected %v and none", *frame.Totals, len(frame.Objects), expected)
		}
		waitForFrame(t, traversal, hasMembers("shipment/4", "truck/0"))
		update(func(tx *qgraph.Tx) error { return tx.Put("truck/0", []byte("moved")) })
		waitForFrame(t, traversal, func(frame qgraph.Frame) bool {
			return len(frame.Objects) == 1 && string(frame.Objects[0].Value) == "moved"
		})
	})

	t.Run("a live count with a limit reads on when its entries leave", func(t *testing.T) {
		watcher := watch(t, qgraph.WatchOptions{Query: &qgraph.Query{Index: "board", Equal: []any{"york"}, Limit: 2}, Count: true})
		waitForFrame(t, watcher, func(frame qgraph.Frame) bool { return frame.Totals.Count == 2 })
		update(func(tx *qgraph.Tx) (err error) {
			for number := 5; number < 5004; number++ {
				err = errors.Join(err, tx.Delete(fmt.Sprint("shipment/", number)))
			}
			return err
		})
		if frame := waitForFrame(t, watcher, func(qgraph.Frame) bool { return true }); frame.Totals.Count != 1 {
			t.Errorf("the count is %d, expected 1 for the heaviest shipment", frame.Totals.Count)
		}
	})

	t.Run("a live count ends past its limit", func(t *testing.T) {
		putTags := func(count int) {
			tags := make([]int, count)
			for i := range tags {
				tags[i] = i
			}
			update(func(tx *qgraph.Tx) error { return qgraph.PutJSON(tx, "shipment/large", map[string]any{"tags": tags}) })
		}
		putTags(100_000)
		watcher := watch(t, qgraph.WatchOptions{Query: &qgraph.Query{Index: "tags", Start: 0}, Sum: "tags[]:nocase"})
		if frame := waitForFrame(t, watcher, func(qgraph.Frame) bool { return true }); frame.Totals.Sum != "4999950000" {
			t.Errorf("the totals are %v, expected the sum 4999950000", *frame.Totals)
		}
		putTags(100_001)
		if _, err := watcher.Next(newStepContext(t)); !errors.Is(err, qgraph.ErrTooLarge) {
			t.Errorf("the watch ends with %v, expected ErrTooLarge", err)
		}
	})

	t.Run("a drop ends the watch of a count", func(t *testing.T) {
		expectSuccess(t, "verify", addressFlag)
		watcher := watch(t, qgraph.WatchOptions{Query: &leeds, Count: true})
		waitForFrame(t, watcher, func(qgraph.Frame) bool { return true })
		requireNoError(t, client.DropIndex(newStepContext(t), "board"))
		if _, err := watcher.Next(newStepContext(t)); !errors.Is(err, qgraph.ErrInvalid) {
			t.Errorf("the watch ends with %v, expected ErrInvalid", err)
		}
	})
}
