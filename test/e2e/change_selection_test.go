package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

const partitionedKeyCount = 20

// putRounds writes the values 0, 1 and 2 to all keys under prefix, in one transaction each.
func putRounds(t *testing.T, client *qgraph.Client, prefix string) {
	for round := range 3 {
		requireNoError(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) (err error) {
			for index := range partitionedKeyCount {
				err = errors.Join(err, tx.Put(fmt.Sprint(prefix, index), fmt.Append(nil, round)))
			}
			return errors.Join(err, tx.Put(prefix+"gps", nil))
		}))
	}
}

// expectRounds requires that each key of putRounds has its three values in order, in one partition.
func expectRounds(t *testing.T, transactions []qgraph.CommittedTransaction) {
	t.Helper()
	values := map[string]string{}
	for _, transaction := range transactions {
		for _, change := range transaction.Changes {
			values[fmt.Sprint(change.Key, "@", transaction.Partition)] += string(change.Object.Value)
		}
	}
	if len(values) != partitionedKeyCount || !slices.Equal(slices.Compact(slices.Collect(maps.Values(values))), []string{"012"}) {
		t.Errorf("the values by key and partition are %v, expected 012 for each of %d keys", values, partitionedKeyCount)
	}
}

func testPartitions(t *testing.T, c *securedCluster, client *qgraph.Client) {
	options := qgraph.ChangesOptions{After: getLatestCursor(t, client), ExcludedPrefixes: []string{"read/gps"}, Partitions: 3}
	putRounds(t, client, "read/")
	options.Through = getLatestCursor(t, client)
	putObject(t, client, "read/0", "late")
	var transactions []qgraph.CommittedTransaction
	for options.Partition = range options.Partitions {
		for transaction, err := range client.Changes(newStepContext(t), options) {
			requireNoError(t, err)
			transactions = append(transactions, transaction)
		}
	}
	expectRounds(t, transactions)
	text := c.runChanges(t, "--after", options.After, "--through", options.Through, "--partition", "2", "--partitions", "3", "--exclude-prefix", "read/gps")
	if expected := 3 * len(transactions[len(transactions)-1].Changes); strings.Count(text, "\tput\t") != expected || strings.Count(text, "\troot\t") != 3 {
		t.Errorf("the command printed %q, expected 3 transactions with %d changes", text, expected)
	}
	for _, invalid := range []qgraph.ChangesOptions{{Partition: 1}, {Partition: -1}, {Partition: 3, Partitions: 3}, {Key: "a", Partitions: 2}, {Through: "latest"}} {
		invalid.After = options.After
		_, err := client.ReadChanges(newStepContext(t), invalid)
		expectErrorIs(t, err, qgraph.ErrInvalid)
	}
}

func testPartitionedConsumer(t *testing.T, c *securedCluster, client *qgraph.Client) {
	ctx, options := newStepContext(t), qgraph.ConsumerOptions{Prefixes: []string{"part/"}, ExcludedPrefixes: []string{"part/gps"}, Partitions: 4}
	_, err := client.CreateConsumer(ctx, "parts", options)
	requireNoError(t, err)
	c.runChanges(t, "consumer", "create", "parts", "--prefix", "part/", "--exclude-prefix", "part/gps", "--partitions", "4")
	putRounds(t, client, "part/")
	var mutex sync.Mutex
	var delivered []qgraph.CommittedTransaction
	consumeAvailable := func() error {
		return client.Consume(ctx, "parts", qgraph.ConsumeOptions{Limit: 2, StopWhenIdle: true}, func(batch []qgraph.CommittedTransaction) error {
			mutex.Lock()
			defer mutex.Unlock()
			delivered = append(delivered, batch...)
			return nil
		})
	}
	// While one worker holds a batch of partition 1, another gets all of the other partitions, and nothing of that.
	errHandler := errors.New("the handler has failed")
	expectErrorIs(t, client.Consume(ctx, "parts", qgraph.ConsumeOptions{Limit: 1, Partitions: []int{1}}, func([]qgraph.CommittedTransaction) error {
		return errors.Join(consumeAvailable(), errHandler)
	}), errHandler)
	if len(delivered) != 9 || slices.ContainsFunc(delivered, func(transaction qgraph.CommittedTransaction) bool { return transaction.Partition == 1 }) {
		t.Fatalf("the second worker got\n%sexpected 3 transactions of each partition but 1", formatChanges(delivered))
	}
	requireNoError(t, consumeAvailable())
	expectRounds(t, delivered)

	// A worker that has stopped during its wait leaves no lease.
	waitCtx, stop := context.WithTimeout(ctx, 100*time.Millisecond)
	defer stop()
	expectErrorIs(t, client.Consume(waitCtx, "parts", qgraph.ConsumeOptions{}, nil), context.DeadlineExceeded)
	putRounds(t, client, "part/")
	for _, step := range []struct {
		limit         string
		expectedCount int
	}{{"5", 5}, {"0", 7}, {"0", 0}} {
		text := c.runChanges(t, "--consumer", "parts", "--exec", `sed "s/.*/$QGRAPH_PARTITION/"`, "--json", "--limit", step.limit)
		if len(strings.Fields(text)) != step.expectedCount || strings.Trim(text, "0123\n") != "" {
			t.Errorf("with --limit %s, the handlers printed %q, expected %d indexes of partitions", step.limit, text, step.expectedCount)
		}
	}

	expectErrorIs(t, client.Consume(ctx, "parts", qgraph.ConsumeOptions{Partitions: []int{4}}, nil), qgraph.ErrInvalid)
	for _, invalid := range []qgraph.ConsumerOptions{{Prefixes: options.Prefixes, ExcludedPrefixes: options.ExcludedPrefixes}, {Partitions: 2, Shared: true}, {Partitions: -1}} {
		_, err := client.CreateConsumer(ctx, "parts", invalid)
		expectErrorIs(t, err, qgraph.ErrInvalid)
	}
}

func testKeyHistory(t *testing.T, c *securedCluster, client *qgraph.Client) {
	const key = "history/load/1"
	startedAt := time.Now()
	for _, group := range []string{"north", "south", "east", "west"} {
		requireNoError(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) error {
			return errors.Join(tx.Put(key, []byte(group)), tx.SetGroup(key, group), tx.Put(key+"0", nil), tx.Put("history/truck/"+group, nil))
		}))
	}
	reader := c.connectAs(t, "auditor", auth.Rights{Read: []string{"history/load/"}})
	history := readAllChanges(t, reader, qgraph.ChangesOptions{Key: key, Since: startedAt, Limit: 3})
	expectSameText(t, strings.ReplaceAll(formatChanges(history), key, ""), "root: =north[]\nroot: =south[]\nroot: =east[]\nroot: =west[]\n")
	var printed struct{ Cursor string }
	requireNoError(t, json.Unmarshal([]byte(c.runChanges(t, "--key", key, "--since", history[3].Time.Format(time.RFC3339Nano), "--json")), &printed))
	expectSameText(t, printed.Cursor, history[3].Cursor)
	_, err := reader.ReadChanges(newStepContext(t), qgraph.ChangesOptions{Key: "history/truck/north", Since: startedAt})
	expectErrorIs(t, err, qgraph.ErrPermissionDenied)
	// The cluster has commits from before the retention.
	_, err = reader.ReadChanges(newStepContext(t), qgraph.ChangesOptions{Key: key, Since: startedAt.Add(-time.Hour)})
	expectErrorIs(t, err, qgraph.ErrCursorExpired)
	if text := c.runChanges(t, "--key", key, "--since", "1h", "--after", "earliest"); strings.Count(text, "\tput\t") != 4 {
		t.Errorf("the command printed %q, expected 4 changes", text)
	}
}

// getAnnotation returns none for every third index.
func getAnnotation(index int) string {
	return strings.Repeat(fmt.Sprint(" for ", index), min(index%3, 1))
}

// The updates of a hot object share attempts, but each keeps its own annotation.
func testAnnotations(t *testing.T, c *securedCluster, client *qgraph.Client) {
	const key, updateCount = "annotated", 200
	putObject(t, client, key, "0")
	cursor, expected := getLatestCursor(t, client), make([]string, updateCount)
	var writers errgroup.Group
	writers.SetLimit(32)
	for index := range updateCount {
		writers.Go(func() error {
			var count int
			err := client.Update(newStepContext(t), func(tx *qgraph.Tx) error {
				object, err := tx.Get(key)
				count, _ = strconv.Atoi(string(object.Value))
				return errors.Join(err, tx.Put(key, fmt.Append(nil, count+1)))
			}, qgraph.WithAnnotation(getAnnotation(index)))
			if err == nil {
				expected[count] = fmt.Sprintf("root%s: %s=%d[]\n", getAnnotation(index), key, count+1)
			}
			return err
		})
	}
	requireNoError(t, writers.Wait())
	expectSameText(t, formatChanges(readAllChanges(t, client, qgraph.ChangesOptions{After: cursor})), strings.Join(expected, ""))

	cursor = getLatestCursor(t, client)
	expectSuccess(t, c.addCredentials("delete", key, "--annotation", "ann\n\tput", "--address", c.servers[0].address)...)
	if text := c.runChanges(t, "--after", cursor); !strings.HasSuffix(text, "\t\"ann\\n\\tput\"\n\tdelete\t"+key+"\n") {
		t.Errorf("the command printed %q, expected the quoted annotation", text)
	}
	for annotation, expectedErr := range map[string]error{strings.Repeat("x", 1025): qgraph.ErrTooLarge, "\xff": qgraph.ErrInvalid} {
		expectErrorIs(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Put(key, nil) }, qgraph.WithAnnotation(annotation)), expectedErr)
		_, err := client.Call(newStepContext(t), "increment", key, nil, qgraph.WithAnnotation(annotation))
		expectErrorIs(t, err, expectedErr)
	}
}

func testRetainedPrefixes(t *testing.T, c *securedCluster, client *qgraph.Client) {
	c.runChanges(t, "enable", "--previous-values", "load/", "--exclude-prefix", "gps/")
	defer c.runChanges(t, "enable")
	for _, server := range c.servers {
		waitUntil(t, func() error {
			if text := expectSuccess(t, c.addCredentials("status", "--address", server.address)...); !strings.Contains(text, `with previous values for ["load/"]; without ["gps/"]`) {
				return fmt.Errorf("the status lacks the prefixes:\n%s", text)
			}
			return nil
		})
	}
	cursor, excludedAt := getLatestCursor(t, client), time.Now()
	for _, function := range []func(*qgraph.Tx) error{
		func(tx *qgraph.Tx) error { return errors.Join(tx.Put("load/1", []byte("open")), tx.Put("gps/1", nil)) },
		func(tx *qgraph.Tx) error { return errors.Join(tx.Put("gps/1", nil), tx.Put("gps/2", nil)) },
		func(tx *qgraph.Tx) error {
			return errors.Join(tx.Put("load/1", []byte("moved")), tx.SetGroup("load/1", "north"))
		},
		func(tx *qgraph.Tx) error { return tx.Add("load/1", "n", 1) },
		func(tx *qgraph.Tx) error { return tx.Delete("load/1") },
	} {
		requireNoError(t, client.Update(newStepContext(t), function))
	}
	expectSameText(t, formatChanges(readAllChanges(t, client, qgraph.ChangesOptions{After: cursor})),
		"root: gps/1=[] load/1=open[]<false:\nroot: load/1=moved[]<true:open\nroot: load/1+map[n:1]\nroot: load/1-deleted<true:moved\n")
	if text := c.runChanges(t, "--after", cursor, "--json"); !strings.Contains(text, `"previous":null`) || !strings.Contains(text, `"previous":{"key":"load/1","refs":[],"value":"moved"}`) {
		t.Errorf("the command printed %q, expected the previous values", text)
	}
	_, err := client.ReadChanges(newStepContext(t), qgraph.ChangesOptions{After: cursor, Key: "gps/1"})
	expectErrorIs(t, err, qgraph.ErrInvalid)

	// After the exclusion has ended, the history of its keys still lacks the omitted changes.
	c.runChanges(t, "enable", "--previous-values", "load/")
	waitUntil(t, func() error {
		if _, err := client.ReadChanges(newStepContext(t), qgraph.ChangesOptions{Key: "gps/2", Since: excludedAt}); !errors.Is(err, qgraph.ErrCursorExpired) {
			return fmt.Errorf("the history of gps/2 has the error %w, expected ErrCursorExpired", err)
		}
		return nil
	})
	for key, options := range map[string]qgraph.ChangesOptions{"load/1": {Since: excludedAt}, "gps/1": {Since: excludedAt, After: qgraph.CursorEarliest}} {
		if options.Key = key; len(readAllChanges(t, client, options)) == 0 {
			t.Errorf("the history of %s is empty, expected its retained changes", key)
		}
	}

	// The previous values of one transaction have a size limit, over all shards.
	const largeCount = 17
	for index := range largeCount {
		putObject(t, client, fmt.Sprint("load/large/", index), strings.Repeat("x", 1_000_000))
	}
	expectErrorIs(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) (err error) {
		for index := range largeCount {
			err = errors.Join(err, tx.Delete(fmt.Sprint("load/large/", index)))
		}
		return err
	}), qgraph.ErrTooLarge)
}
