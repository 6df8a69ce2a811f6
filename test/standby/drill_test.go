package standby

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

// committer commits the entries "entry/NAME/0", "entry/NAME/1" and so on through one interface. Each also adds 1 to the
// counter NAME of "tally", and has its key as its idempotency key.
type committer struct {
	name string
	// commitEntry is repeated until it succeeds.
	commitEntry       func(ctx context.Context, key string) error
	acknowledgedCount atomic.Int64
	longestGapMs      atomic.Int64
}

func (c *committer) formatKey(number int64) string { return fmt.Sprintf("entry/%s/%d", c.name, number) }

// run finishes its current entry after ctx has ended.
func (c *committer) run(ctx context.Context, t *testing.T) {
	for ctx.Err() == nil {
		startedAt := time.Now()
		for {
			requestCtx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			err := c.commitEntry(requestCtx, c.formatKey(c.acknowledgedCount.Load()))
			if cancel(); err == nil {
				break
			} else if t.Context().Err() != nil {
				return
			}
			time.Sleep(20 * time.Millisecond)
		}
		c.acknowledgedCount.Add(1)
		c.longestGapMs.Store(max(c.longestGapMs.Load(), time.Since(startedAt).Milliseconds()))
		time.Sleep(5 * time.Millisecond)
	}
}

func newGoCommitter(client *qgraph.Client) *committer {
	return &committer{name: "go", commitEntry: func(ctx context.Context, key string) error {
		return client.Update(ctx, func(tx *qgraph.Tx) error {
			previous, err := tx.Get("last/go") // from the cache, which must not outlast its cluster
			return errors.Join(err, tx.Put("last/go", []byte(key)), tx.Put(key, previous.Value), tx.Add("tally", "go", 1))
		}, qgraph.WithIdempotencyKey(key))
	}}
}

func startTypeScriptCommitter(t *testing.T, urls []string) *committer {
	command := exec.CommandContext(t.Context(), "node", append([]string{"--import", "tsx", "test/committer.ts"}, urls...)...)
	command.Dir, command.Stderr = "../../clients/typescript", os.Stderr
	input, err := command.StdinPipe()
	requireNoError(t, err)
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // the end of the test kills it
	lines := bufio.NewReader(output)
	return &committer{name: "typescript", commitEntry: func(_ context.Context, key string) error {
		_, writeErr := fmt.Fprintln(input, key)
		_, readErr := lines.ReadString('\n')
		return errors.Join(writeErr, readErr)
	}}
}

func sendHTTP(ctx context.Context, method, url, body string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", url, response.Status, text)
	}
	return string(text), err
}

// newHTTPCommitter sends each request to the next server that passes /readyz, as a load balancer does.
func newHTTPCommitter(urls []string) *committer {
	requestCount := 0
	return &committer{name: "http", commitEntry: func(ctx context.Context, key string) error {
		var err error
		for range urls {
			requestCount++
			url := urls[requestCount%len(urls)]
			if _, err = sendHTTP(ctx, http.MethodGet, url+"/readyz", ""); err == nil {
				_, err = sendHTTP(ctx, http.MethodPost, url+"/v1/commit", fmt.Sprintf(
					`{"idempotencyKey": %q, "operations": [{"put": {"key": %[1]q}}, {"add": {"key": "tally", "counter": "http", "delta": 1}}]}`, key))
				break
			}
		}
		return err
	}}
}

// drill has the clients that stay attached to both sites.
type drill struct {
	t          *testing.T
	client     *qgraph.Client
	committers []*committer

	mutex        sync.Mutex
	consumedKeys map[string]bool
}

func newDrill(t *testing.T, first, second site) *drill {
	d := &drill{t: t, client: connectClient(t, first, second), consumedKeys: map[string]bool{}}
	var urls []string
	for index := range serverCount {
		urls = append(urls, first.GetURL(index), second.GetURL(index))
	}
	if d.committers = []*committer{newGoCommitter(d.client), newHTTPCommitter(urls)}; *usesTypeScript {
		d.committers = append(d.committers, startTypeScriptCommitter(t, urls))
	}
	return d
}

func (d *drill) startCommitters() (stop func()) {
	var workers []func(context.Context)
	for _, c := range d.committers {
		workers = append(workers, func(ctx context.Context) { c.run(ctx, d.t) })
	}
	return startWorkers(d.t, workers...)
}

func (d *drill) runConsumer(ctx context.Context) {
	err := d.client.Consume(ctx, "billing", qgraph.ConsumeOptions{}, func(batch []qgraph.CommittedTransaction) error {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		for _, transaction := range batch {
			d.consumedKeys[transaction.Changes[0].Key] = true
		}
		return nil
	})
	if ctx.Err() == nil {
		d.t.Errorf("the consumer's worker has ended: %v", err)
	}
}

// waitForCommits returns once each client has committed more entries.
func (d *drill) waitForCommits(step string) {
	d.t.Helper()
	for _, c := range d.committers {
		expectedCount := c.acknowledgedCount.Load() + 20
		waitUntil(d.t, func() error {
			if count := c.acknowledgedCount.Load(); count < expectedCount {
				return fmt.Errorf("%s, the client %s has %d entries, expected %d", step, c.name, count, expectedCount)
			}
			return nil
		})
		d.t.Logf("%s, the client %s has %d entries, and the longest commit took %d ms", step, c.name, c.acknowledgedCount.Load(), c.longestGapMs.Swap(0))
	}
}

// checkEntries requires that each entry is stored and counted once, unless it is one of lostKeys.
func (d *drill) checkEntries(lostKeys map[string]bool) {
	d.t.Helper()
	requireNoError(d.t, d.client.View(newStepContext(d.t), func(tx *qgraph.Tx) error {
		for _, c := range d.committers {
			storedCount := int64(0)
			for number := range c.acknowledgedCount.Load() {
				objects, err := tx.GetMany(c.formatKey(number))
				switch {
				case err != nil:
					return err
				case objects[0].Exists:
					storedCount++
				case !lostKeys[objects[0].Key]:
					d.t.Errorf("%s was acknowledged, but is neither stored nor listed as lost", objects[0].Key)
				}
				if value := string(objects[0].Value); lostKeys == nil && c.name != "http" && number > 0 && value != c.formatKey(number-1) {
					return fmt.Errorf("%s has read %q as its predecessor", objects[0].Key, value)
				}
			}
			if tally, err := tx.GetCounter("tally", c.name); err != nil || tally != storedCount {
				return errors.Join(err, fmt.Errorf("the tally of the client %s is %d, expected %d", c.name, tally, storedCount))
			}
		}
		return nil
	}))
}

func (d *drill) checkConsumed() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, c := range d.committers {
		for number := range c.acknowledgedCount.Load() {
			if !d.consumedKeys[c.formatKey(number)] {
				return fmt.Errorf("the consumer has not received %s", c.formatKey(number))
			}
		}
	}
	return nil
}

// TestDrill follows the section "Standby" of docs/runbook.md.
func TestDrill(t *testing.T) {
	north, south := startSites(t)
	for _, key := range []string{"tally", "last/go", "last/typescript"} {
		north.expectSuccess("put", key, "")
	}
	south.expectSuccess("standby", "init", "--primary", north.joinAddresses())
	south.startCommand("standby", "follow")
	north.expectSuccess("changes", "consumer", "create", "billing", "--prefix=entry/", "--partitions=3")
	d := newDrill(t, north, south)
	stopCommitters, stopConsumer := d.startCommitters(), startWorkers(t, d.runConsumer)
	d.waitForCommits("at the start")
	south.waitUntilCurrent()
	south.expectFailure("is a standby", "get", "tally")

	for _, step := range []struct {
		name            string
		target, retired site
	}{{"after the switch", south, north}, {"after the switch back", north, south}} {
		watcher, err := d.client.Watch(newStepContext(t), qgraph.WatchOptions{Keys: []string{"last/go"}})
		requireNoError(t, err)
		if output := step.target.expectSuccess("cluster", "promote"); !strings.Contains(output, "it has every transaction") {
			t.Fatalf("a planned switch printed %q", output)
		}
		d.waitForCommits(step.name)
		for ctx := newStepContext(t); err == nil; {
			_, err = watcher.Next(ctx)
		}
		if !errors.Is(err, qgraph.ErrUnavailable) {
			t.Errorf("%s, a watch has ended with %v, expected %v", step.name, err, qgraph.ErrUnavailable)
		}
		step.retired.waitUntilCurrent()
	}
	stopCommitters()
	d.checkEntries(nil)
	waitUntil(t, d.checkConsumed)
	stopConsumer()

	stopCommitters = d.startCommitters()
	d.waitForCommits("before the loss of the primary")
	north.forEachServer(north.Kill)
	south.expectFailure("--accept-loss", "cluster", "promote")
	promotedAt := time.Now()
	south.expectSuccess("cluster", "promote", "--accept-loss")
	t.Logf("the unplanned promotion took %v", time.Since(promotedAt))
	d.waitForCommits("after the unplanned promotion")
	south.expectFailure("reset it", "changes", "--consumer=billing", "--exec=cat")
	if output := south.expectSuccess("status"); !strings.Contains(output, "is not fenced yet") {
		t.Errorf("status does not warn of the former primary:\n%s", output)
	}

	north.forEachServer(north.Restart)
	south.waitForRole("a fenced former primary", func(role status.ClusterRole) bool { return role.Former.IsFenced })
	north.expectFailure("is fenced", "put", "tally", "")
	lostKeys := map[string]bool{}
	for line := range strings.Lines(south.expectSuccess("standby", "lost", "--json")) {
		lostKeys[gjson.Get(line, "changes.0.key").Str] = true
	}
	north.expectFailure("--discard-data", "standby", "init", "--primary", south.joinAddresses())
	north.expectSuccess("standby", "init", "--primary", south.joinAddresses(), "--discard-data")
	north.waitUntilCurrent()
	north.expectSuccess("cluster", "promote")
	d.waitForCommits("after the return to the first site")
	stopCommitters()
	t.Logf("%d transactions were lost", len(lostKeys))
	d.checkEntries(lostKeys)
	north.expectSuccess("verify")
}
