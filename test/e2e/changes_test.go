package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

func TestChangeFeed(t *testing.T) {
	c := startSecuredCluster(t)
	admin := c.connectAs(t, "root", auth.Rights{Admin: true})
	_, err := admin.GetLatestCursor(newStepContext(t))
	if !errors.Is(err, qgraph.ErrInvalid) || !strings.Contains(err.Error(), "qgraph changes enable") {
		t.Fatalf("got the error %v, expected one that names the command", err)
	}
	expectErrorIs(t, c.connectAs(t, "clerk", auth.Rights{Write: []string{""}}).EnableChanges(newStepContext(t), qgraph.ChangeRetention{}), qgraph.ErrPermissionDenied)
	c.runChanges(t, "enable")
	c.waitUntilLeadersAreBalanced(t) // a change of leader ends the consumers' leases
	for name, test := range map[string]func(*testing.T, *securedCluster, *qgraph.Client){
		"contents": testChangeContents, "principals of a batch": testPrincipalsOfCalls, "rights": testChangeRights, "bad input": testChangeInput,
		"consumer": testConsumer, "command": testChangesCommand, "HTTP": testChangesOverHTTP,
		"partitions": testPartitions, "partitioned consumer": testPartitionedConsumer, "key history": testKeyHistory, "annotations": testAnnotations,
	} {
		t.Run(name, func(t *testing.T) { test(t, c, admin) })
	}
	t.Run("previous values and exclusion", func(t *testing.T) { testRetainedPrefixes(t, c, admin) })
	t.Run("restart and expiry", func(t *testing.T) { testRetention(t, c, admin) })
}

func (c *securedCluster) runChanges(t *testing.T, arguments ...string) string {
	t.Helper()
	return expectSuccess(t, c.addCredentials(slices.Concat([]string{"changes"}, arguments, []string{"--address", c.servers[0].address})...)...)
}

func (c *securedCluster) getReport(t *testing.T) (report status.Report) {
	t.Helper()
	requireNoError(t, json.Unmarshal([]byte(expectSuccess(t, c.addCredentials("status", "--json", "--address", c.servers[0].address)...)), &report))
	return report
}

func (c *securedCluster) waitUntilLeadersAreBalanced(t *testing.T) {
	waitUntil(t, func() error {
		if report := c.getReport(t); !report.Ready || slices.ContainsFunc(report.Servers, func(server status.Server) bool { return server.LeaderCount == 0 }) {
			return fmt.Errorf("the servers are %+v, expected each to be ready and to lead a shard", report.Servers)
		}
		return nil
	})
}

func expectErrorIs(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("got the error %v, expected %v", actual, expected)
	}
}

func expectSameText(t *testing.T, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Fatalf("got\n%s\nexpected\n%s", actual, expected)
	}
}

func getLatestCursor(t *testing.T, client *qgraph.Client) string {
	t.Helper()
	cursor, err := client.GetLatestCursor(newStepContext(t))
	requireNoError(t, err)
	return cursor
}

func readAllChanges(t *testing.T, client *qgraph.Client, options qgraph.ChangesOptions) (transactions []qgraph.CommittedTransaction) {
	t.Helper()
	for hasMore := true; hasMore; {
		page, err := client.ReadChanges(newStepContext(t), options)
		requireNoError(t, err)
		transactions, options.After, hasMore = append(transactions, page.Transactions...), page.Cursor, page.HasMore
	}
	return transactions
}

// formatChanges returns a line per transaction.
func formatChanges(transactions []qgraph.CommittedTransaction) string {
	var text strings.Builder
	for _, transaction := range transactions {
		text.WriteString(transaction.Principal + transaction.Annotation + ":")
		for _, change := range transaction.Changes {
			if text.WriteString(" " + change.Key); change.Deleted {
				text.WriteString("-deleted")
			}
			if change.Object != nil {
				fmt.Fprintf(&text, "=%s%v", change.Object.Value, change.Object.Refs)
			}
			if change.Previous != nil {
				fmt.Fprintf(&text, "<%t:%s", change.Previous.Exists, change.Previous.Value)
			}
			if change.Adds != nil {
				fmt.Fprint(&text, "+", change.Adds)
			}
		}
		text.WriteString("\n")
	}
	return text.String()
}

func testChangeContents(t *testing.T, _ *securedCluster, client *qgraph.Client) {
	cursor, startedAt := getLatestCursor(t, client), time.Now()
	for _, function := range []func(*qgraph.Tx) error{
		func(tx *qgraph.Tx) error {
			return errors.Join(tx.Put("c/b", []byte("2")), tx.Put("c/a", []byte("1")), tx.Add("c/a", "n", 5))
		},
		func(tx *qgraph.Tx) error { return tx.SetGroup("c/a", "north") },
		func(tx *qgraph.Tx) error {
			return errors.Join(tx.SetGroup("c/b", "south"), tx.AddRef("c/b", qgraph.Ref{Label: "to", Key: "c/a"}))
		},
		func(tx *qgraph.Tx) error {
			return errors.Join(tx.Delete("c/a"), tx.Put("c/a", []byte("3")), tx.Delete("c/b"))
		},
	} {
		requireNoError(t, client.Update(newStepContext(t), function, qgraph.WithIdempotencyKey(fmt.Sprint(time.Now()))))
	}
	transactions := readAllChanges(t, client, qgraph.ChangesOptions{After: cursor, Limit: 2})
	expectSameText(t, formatChanges(transactions), "root: c/a=1[]+map[n:5] c/b=2[]\nroot: c/b=2[{to c/a}]\nroot: c/a-deleted=3[] c/b-deleted\n")
	last := transactions[2]
	if version := getObjects(t, client, "c/a")[0].Version(); last.Changes[0].Object.Version() != version {
		t.Errorf("the change has version %d, expected %d as the object", last.Changes[0].Object.Version(), version)
	}
	if last.Time.Before(startedAt.Add(-time.Second)) || last.Time.After(time.Now().Add(time.Second)) {
		t.Errorf("the time is %v, expected one since %v", last.Time, startedAt)
	}
	var writer errgroup.Group
	writer.Go(func() error {
		return client.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Put("c/late", nil) })
	})
	for transaction, err := range client.Changes(newStepContext(t), qgraph.ChangesOptions{After: last.Cursor}) {
		requireNoError(t, errors.Join(err, writer.Wait()))
		expectSameText(t, formatChanges([]qgraph.CommittedTransaction{transaction}), "root: c/late=[]\n")
		break
	}
}

// The calls share attempts, but each is a transaction of the feed, with its own value and caller.
func testPrincipalsOfCalls(t *testing.T, c *securedCluster, admin *qgraph.Client) {
	const callCount = 200
	c.deployCallFunctions(t)
	names, rights := []string{"ann", "bob"}, auth.Rights{Call: []string{"increment"}}
	clients := []*qgraph.Client{c.connectAs(t, names[0], rights), c.connectAs(t, names[1], rights)}
	cursor, expected := getLatestCursor(t, admin), make([]string, callCount)
	var callers errgroup.Group
	callers.SetLimit(32)
	for index := range callCount {
		callers.Go(func() error {
			result, err := clients[index%2].Call(newStepContext(t), "increment", "hot", []byte("hot"), qgraph.WithAnnotation(getAnnotation(index)))
			if count, _ := strconv.Atoi(string(result)); err == nil {
				expected[count-1] = fmt.Sprintf("%s%s: hot=%d[]\n", names[index%2], getAnnotation(index), count)
			}
			return err
		})
	}
	requireNoError(t, callers.Wait())
	expectSameText(t, formatChanges(readAllChanges(t, admin, qgraph.ChangesOptions{After: cursor})), strings.Join(expected, ""))
}

func testChangeRights(t *testing.T, c *securedCluster, admin *qgraph.Client) {
	ctx, reader := newStepContext(t), c.connectAs(t, "reader", auth.Rights{Read: []string{"public/"}})
	cursor := getLatestCursor(t, reader)
	requireNoError(t, admin.Update(ctx, func(tx *qgraph.Tx) error { return errors.Join(tx.Put("public/1", nil), tx.Put("secret/1", nil)) }))
	putObject(t, admin, "secret/2", "")
	expectSameText(t, formatChanges(readAllChanges(t, reader, qgraph.ChangesOptions{After: cursor})), "root: public/1=[]\n")
	annotatedCursor := getLatestCursor(t, reader)
	for _, key := range []string{"public/2", "secret/3"} { // an annotation cannot replace the principal, and needs a readable key
		requireNoError(t, admin.Update(ctx, func(tx *qgraph.Tx) error { return errors.Join(tx.Put(key, nil), tx.Put("secret/4", nil)) }, qgraph.WithAnnotation(" as ann")))
	}
	expectSameText(t, formatChanges(readAllChanges(t, reader, qgraph.ChangesOptions{After: annotatedCursor})), "root as ann: public/2=[]\n")
	_, err := reader.ReadChanges(ctx, qgraph.ChangesOptions{After: cursor, Prefixes: []string{"public"}})
	expectErrorIs(t, err, qgraph.ErrPermissionDenied)
	_, err = c.connectAs(t, "monitor", auth.Rights{Monitor: true}).ReadChanges(ctx, qgraph.ChangesOptions{After: cursor})
	expectErrorIs(t, err, qgraph.ErrPermissionDenied)

	_, err = admin.CreateConsumer(ctx, "of-root", qgraph.ConsumerOptions{Prefixes: []string{"public/"}})
	requireNoError(t, err)
	_, err = admin.CreateConsumer(ctx, "too-wide", qgraph.ConsumerOptions{Owner: "reader"})
	requireNoError(t, err)
	for name, options := range map[string]qgraph.ConsumerOptions{
		"all-keys": {}, "for-root": {Prefixes: []string{"public/"}, Owner: "root"}, "of-root": {Prefixes: []string{"public/"}},
	} {
		_, err = reader.ResetConsumer(ctx, name, options)
		expectErrorIs(t, err, qgraph.ErrPermissionDenied)
	}
	for _, name := range []string{"of-root", "too-wide"} {
		expectErrorIs(t, reader.Consume(ctx, name, qgraph.ConsumeOptions{StopWhenIdle: true}, nil), qgraph.ErrPermissionDenied)
	}
	expectErrorIs(t, reader.DeleteConsumer(ctx, "of-root"), qgraph.ErrPermissionDenied)
	if consumers, err := reader.ListConsumers(ctx); err != nil || len(consumers) != 1 || consumers[0].Name != "too-wide" {
		t.Errorf("the reader lists %v with the error %v, expected only its own consumer", consumers, err)
	}
}

func testChangeInput(t *testing.T, _ *securedCluster, client *qgraph.Client) {
	ctx, cursor := newStepContext(t), getLatestCursor(t, client)
	const clusterIDLength = 13
	future := cursor[:clusterIDLength] + "1" + cursor[clusterIDLength+1:]
	for _, options := range []qgraph.ChangesOptions{
		{}, {After: "now"}, {After: cursor + "0"}, {After: future}, {After: cursor, Limit: -1}, {After: cursor, Prefixes: []string{"\x00"}},
	} {
		_, err := client.ReadChanges(ctx, options)
		expectErrorIs(t, err, qgraph.ErrInvalid)
	}
	_, err := client.ReadChanges(ctx, qgraph.ChangesOptions{After: "00000000" + cursor[8:]})
	expectErrorIs(t, err, qgraph.ErrCursorExpired)
	_, err = client.CreateConsumer(ctx, "a b", qgraph.ConsumerOptions{})
	expectErrorIs(t, err, qgraph.ErrInvalid)
	expectErrorIs(t, client.DeleteConsumer(ctx, "absent"), qgraph.ErrNotFound)
	expectErrorIs(t, client.Consume(ctx, "absent", qgraph.ConsumeOptions{}, nil), qgraph.ErrNotFound)
	expectErrorIs(t, client.EnableChanges(ctx, qgraph.ChangeRetention{MaxBytes: 1}), qgraph.ErrInvalid)
}

func testConsumer(t *testing.T, _ *securedCluster, client *qgraph.Client) {
	ctx, options := newStepContext(t), qgraph.ConsumerOptions{Prefixes: []string{"job/"}, Shared: true}
	_, err := client.CreateConsumer(ctx, "jobs", options)
	requireNoError(t, err)
	for _, key := range []string{"job/1", "other", "job/1", "job/2"} {
		putObject(t, client, key, "")
	}
	_, err = client.CreateConsumer(ctx, "jobs", options)
	requireNoError(t, err)
	_, err = client.CreateConsumer(ctx, "jobs", qgraph.ConsumerOptions{})
	expectErrorIs(t, err, qgraph.ErrInvalid)

	var delivered []qgraph.CommittedTransaction
	consumeAvailable := func() error {
		return client.Consume(ctx, "jobs", qgraph.ConsumeOptions{StopWhenIdle: true}, func(batch []qgraph.CommittedTransaction) error {
			delivered = append(delivered, batch...)
			return nil
		})
	}
	// While one worker holds the first write of job/1, another gets job/2, but not the second write.
	errHandler := errors.New("the handler has failed")
	expectErrorIs(t, client.Consume(ctx, "jobs", qgraph.ConsumeOptions{Limit: 1}, func([]qgraph.CommittedTransaction) error {
		return errors.Join(consumeAvailable(), errHandler)
	}), errHandler)
	requireNoError(t, consumeAvailable())
	expectSameText(t, formatChanges(delivered), "root: job/2=[]\nroot: job/1=[]\nroot: job/1=[]\n")

	waitCtx, stop := context.WithCancel(ctx)
	var waiter sync.WaitGroup
	waiter.Go(func() {
		err = client.Consume(waitCtx, "jobs", qgraph.ConsumeOptions{}, func([]qgraph.CommittedTransaction) error {
			stop()
			return nil
		})
	})
	putObject(t, client, "job/3", "")
	waiter.Wait()
	expectErrorIs(t, err, context.Canceled)
	if requireNoError(t, consumeAvailable()); len(delivered) != 3 {
		t.Errorf("the batch that was handled when the context ended has come again: %v", delivered)
	}
}

func testChangesCommand(t *testing.T, c *securedCluster, client *qgraph.Client) {
	cursor := strings.TrimSpace(c.runChanges(t, "cursor"))
	c.runChanges(t, "consumer", "create", "printer", "--prefix", "cli/")
	for index := range 3 {
		putObject(t, client, fmt.Sprint("cli/", index), "a\tb")
	}
	if text := c.runChanges(t, "--after", cursor); strings.Count(text, "\troot\t") != 3 || !strings.HasSuffix(text, "\n\tput\tcli/2\t\"a\\tb\"\n") {
		t.Errorf("the command printed %q, expected three transactions", text)
	}
	for _, step := range []struct{ limit, expected string }{{"2", "cli/0 cli/1"}, {"0", "cli/2"}, {"0", ""}} {
		var keys []string
		for line := range strings.Lines(c.runChanges(t, "--consumer", "printer", "--exec", "cat", "--json", "--limit", step.limit)) {
			var transaction struct{ Changes []struct{ Key string } }
			requireNoError(t, json.Unmarshal([]byte(line), &transaction))
			keys = append(keys, transaction.Changes[0].Key)
		}
		expectSameText(t, strings.Join(keys, " "), step.expected)
	}
	if text := expectSuccess(t, c.addCredentials("status", "--address", c.servers[0].address)...); !strings.Contains(text, "consumer printer: ") {
		t.Errorf("the status lacks the consumer:\n%s", text)
	}
}

func testChangesOverHTTP(t *testing.T, c *securedCluster, admin *qgraph.Client) {
	type result struct {
		Code, Cursor, Lease, Version string
		Transactions                 []struct {
			Changes []struct{ Object struct{ Value string } }
		}
	}
	client, token := &http.Client{Transport: &http.Transport{TLSClientConfig: c.clientTLS}}, c.issueToken(t, "web")
	defer client.CloseIdleConnections()
	post := func(path, body string) (decoded result) {
		request, err := http.NewRequestWithContext(newStepContext(t), http.MethodPost, "https://"+c.servers[2].httpAddress+"/v1/"+path, strings.NewReader(body))
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := client.Do(request)
		requireNoError(t, err)
		requireNoError(t, errors.Join(json.NewDecoder(response.Body).Decode(&decoded), response.Body.Close()))
		return decoded
	}
	cursor := post("changes", `{"after": "latest"}`).Cursor
	expectSameText(t, post("consumers/create", `{"name": "web", "prefixes": ["web/"]}`).Code, "")
	putObject(t, admin, "web/1", "one")
	expectSameText(t, fmt.Sprint(post("changes", fmt.Sprintf(`{"after": %q}`, cursor)).Transactions), "[{[{{one}}]}]")
	settle := func(action string, received result) string {
		return post("changes/"+action, fmt.Sprintf(`{"consumer": "web", "lease": %q}`, received.Lease)).Code
	}
	expired := post("changes/receive", `{"consumer": "web", "leaseMs": 1}`)
	current := post("changes/receive", `{"consumer": "web", "waitMs": 20000}`)
	expectSameText(t, fmt.Sprint(expired.Transactions, current.Transactions), "[{[{{one}}]}] [{[{{one}}]}]")
	expectSameText(t, settle("acknowledge", expired), "aborted")
	expectSameText(t, settle("renew", current)+settle("acknowledge", current)+settle("acknowledge", current), "")
	deletion := fmt.Sprintf(`{"name": "web", "expectedVersion": %q}`, post("consumers/list", "{}").Version)
	expectSameText(t, post("changes/receive", `{"consumer": "web"}`).Lease+post("consumers/delete", deletion).Code, "")

	expectSameText(t, post("consumers/create", fmt.Sprintf(`{"name": "web2", "prefixes": ["web/"], "partitions": 2, "after": %q}`, cursor)).Code, "")
	expectSameText(t, post("changes/receive", `{"consumer": "web2"}`).Code, "invalid_argument")
	partition := feedcursor.FindPartition("web/1", 2)
	for _, response := range []result{
		post("changes/receive", fmt.Sprintf(`{"consumer": "web2", "partition": %d}`, partition)),
		post("changes", fmt.Sprintf(`{"after": %q, "partition": %d, "partitions": 2}`, cursor, partition)),
		post("changes", `{"after": "earliest", "since": "2000-01-01T00:00:00Z", "key": "web/1"}`),
	} {
		expectSameText(t, fmt.Sprint(response.Transactions), "[{[{{one}}]}]")
	}
	expectSameText(t, post("changes/receive", fmt.Sprintf(`{"consumer": "web2", "partition": %d}`, 1-partition)).Lease, "")
	expectSameText(t, post("changes", `{"since": "yesterday"}`).Code, "invalid_argument")
	expectSameText(t, post("commit", `{"operations": [{"put": {"key": "web/2", "value": "two"}}], "annotation": " for ann"}`).Code, "")
	expectSameText(t, formatChanges(readAllChanges(t, admin, qgraph.ChangesOptions{After: cursor, Key: "web/2"})), "web for ann: web/2=two[]\n")
}

func testRetention(t *testing.T, c *securedCluster, client *qgraph.Client) {
	consumer, err := client.CreateConsumer(newStepContext(t), "away", qgraph.ConsumerOptions{})
	requireNoError(t, err)
	putObject(t, client, "kept", "")
	for _, server := range c.servers {
		server.kill()
	}
	for _, server := range c.servers {
		server.start(t)
	}
	for transaction, err := range client.Changes(newStepContext(t), qgraph.ChangesOptions{After: consumer.Cursor}) {
		requireNoError(t, err)
		expectSameText(t, transaction.Changes[0].Key, "kept")
		break
	}
	c.runChanges(t, "enable", "--max-age", "1s")
	waitUntil(t, func() error {
		if _, err := client.ReadChanges(newStepContext(t), qgraph.ChangesOptions{After: consumer.Cursor}); !errors.Is(err, qgraph.ErrCursorExpired) {
			return fmt.Errorf("got the error %w, expected an expired cursor", err)
		}
		return nil
	})
	expectErrorIs(t, client.Consume(newStepContext(t), "away", qgraph.ConsumeOptions{StopWhenIdle: true}, nil), qgraph.ErrCursorExpired)
	if text := c.runChanges(t, "consumer", "list"); !strings.Contains(text, "expired") {
		t.Errorf("the list shows no expired consumer:\n%s", text)
	}
	_, err = client.ResetConsumer(newStepContext(t), "away", qgraph.ConsumerOptions{})
	requireNoError(t, errors.Join(err, client.Consume(newStepContext(t), "away", qgraph.ConsumeOptions{StopWhenIdle: true}, nil)))
}
