package standby

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// These tests follow the numbers that a cluster gives to clients across promotions.

// orderChecker requires that the cursor and the version of each write of one key exceed all earlier ones.
type orderChecker struct {
	cursor  string
	version uint64
}

// checkWrite also requires that the key's version before the write is at least that of its last write, unless mayBeLost is set.
func (o *orderChecker) checkWrite(s site, mayBeLost bool) {
	t, ctx, client := s.t, newStepContext(s.t), connectClient(s.t, s)
	t.Helper()
	defer func() { _ = client.Close() }()
	var start string
	var before qgraph.Object
	waitUntil(t, func() (err error) {
		if start, err = client.GetLatestCursor(ctx); err != nil {
			return err
		}
		return client.View(ctx, func(tx *qgraph.Tx) (err error) {
			before, err = tx.Get("key")
			return err
		})
	})
	if !mayBeLost && before.Version() < o.version {
		t.Errorf("the version has fallen from %d to %d without a write", o.version, before.Version())
	}
	waitUntil(t, func() error { return putObject(ctx, client, "key", "next") })
	page, err := client.ReadChanges(ctx, qgraph.ChangesOptions{After: start, Key: "key", Wait: stepTimeout / 2})
	requireNoError(t, err)
	written := page.Transactions[0]
	version := written.Changes[0].Object.Version()
	if start <= o.cursor || written.Cursor <= start || version <= o.version {
		t.Errorf("the cursors %s and %s, and version %d, follow cursor %s and version %d", start, written.Cursor, version, o.cursor, o.version)
	}
	o.cursor, o.version = written.Cursor, version
}

func TestCursorsAndVersionsGrowAcrossSwitches(t *testing.T) {
	north, south, _ := startPair(t)
	var order orderChecker
	order.checkWrite(north, false)
	for _, sites := range [][2]site{{south, north}, {north, south}, {south, north}} {
		sites[0].expectSuccess("cluster", "promote")
		order.checkWrite(sites[0], false)
		order.checkWrite(sites[0], false)
		sites[1].waitUntilCurrent()
	}
}

func TestCursorsAndVersionsExceedThoseOfLostCommits(t *testing.T) {
	north, south, follower := startPair(t)
	follower.kill()
	var order orderChecker
	order.checkWrite(north, true)
	listChanges := func() string { return north.expectSuccess("changes", "--json", "--key=key", "--after=earliest") }
	earlierChanges := listChanges()
	backupPath := filepath.Join(t.TempDir(), "backup")
	north.expectSuccess("backup", backupPath)
	north.forEachServer(north.Kill)
	south.expectSuccess("cluster", "promote", "--accept-loss")
	order.checkWrite(south, true)

	north.forEachServer(north.Restart)
	north.waitUntilFenced()
	requireNoError(t, north.WaitUntilReady(newStepContext(t)))
	order.checkWrite(south, false)
	south.forEachServer(south.Kill)
	north.expectSuccess("cluster", "promote", "--accept-loss")
	order.checkWrite(north, true)
	time.Sleep(time.Second) // several checks of the retention
	if changes := listChanges(); !strings.HasPrefix(changes, earlierChanges) {
		t.Errorf("the feed has %q after the promotion, expected it to start with %q", changes, earlierChanges)
	}

	north.forEachServer(north.Kill)
	restored := startRestoreTarget(t)
	restored.expectSuccess("restore", backupPath)
	restored.expectSuccess("cluster", "promote")
	order.checkWrite(restored, false)
}

// postJSON returns the status code of an HTTP call.
func (s site) postJSON(path, body string) int {
	s.t.Helper()
	request, err := http.NewRequestWithContext(newStepContext(s.t), http.MethodPost, "http://"+s.GetServers()[0].HTTPAddress+path, strings.NewReader(body))
	requireNoError(s.t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(s.t, err)
	_, err = io.Copy(io.Discard, response.Body)
	requireNoError(s.t, errors.Join(err, response.Body.Close()))
	return response.StatusCode
}

func TestOutdatedRequestsDoNotApplyAfterAPromotion(t *testing.T) {
	north, south, _ := startPair(t)
	ctx, client := newStepContext(t), connectClient(t, north)
	var versions []string
	for minimum := range 3 {
		requireNoError(t, client.SetSchema(ctx, "load/", fmt.Sprintf(`{"minimum":%d}`, minimum), qgraph.SchemaOptions{}))
		listed, err := client.ListSchemas(ctx)
		requireNoError(t, err)
		versions = append(versions, listed.Version)
	}
	creations := map[string]string{"/v1/createindex": `{"name":"age","fields":["at"]}`, "/v1/consumers/create": `{"name":"billing"}`}
	for path, body := range creations {
		if code := north.postJSON(path, body); code != http.StatusOK {
			t.Fatalf("%s has answered %d", path, code)
		}
	}
	requireNoError(t, errors.Join(client.DropIndex(ctx, "age"), client.DeleteConsumer(ctx, "billing")))
	backupPath := filepath.Join(t.TempDir(), "backup")
	north.expectSuccess("backup", backupPath)

	checkRequests := func(s site) {
		t.Helper()
		for _, version := range versions {
			err := connectClient(t, s).SetSchema(newStepContext(t), "load/", `{"minimum":-1}`, qgraph.SchemaOptions{ExpectedVersion: version})
			if !errors.Is(err, txn.ErrIndexRequestOutdated) {
				t.Errorf("a schema with the former primary's version %s: got %v, expected %v", version, err, txn.ErrIndexRequestOutdated)
			}
			if code := s.postJSON("/v1/createindex", `{"name":"other","fields":["at"],"expectedVersion":"`+version+`"}`); code != http.StatusConflict {
				t.Errorf("an index with the former primary's version %s: got the status %d, expected %d", version, code, http.StatusConflict)
			}
		}
		for path, body := range creations {
			if code := s.postJSON(path, body); code != http.StatusBadRequest {
				t.Errorf("a repetition of %s after the deletion: got the status %d, expected %d", path, code, http.StatusBadRequest)
			}
		}
		requireNoError(t, connectClient(t, s).SetSchema(newStepContext(t), "load/", `{"minimum":7}`, qgraph.SchemaOptions{}))
	}
	south.expectSuccess("cluster", "promote")
	checkRequests(south)

	north.forEachServer(north.Kill)
	south.forEachServer(south.Kill)
	restored := startRestoreTarget(t)
	restored.expectSuccess("restore", backupPath)
	restored.expectSuccess("cluster", "promote")
	checkRequests(restored)
}

func connectSession(t *testing.T, sites ...site) *session.Session {
	t.Helper()
	var config session.Config
	for _, s := range sites {
		config.Addresses = append(config.Addresses, s.GetAddresses()...)
	}
	connected, err := session.Connect(newStepContext(t), config)
	requireNoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

func TestPrefixesOfTheFormerPrimaryAreReplaced(t *testing.T) {
	north, south, _ := startPair(t)
	ctx, client, idle := newStepContext(t), connectClient(t, north), connectSession(t, north, south)
	commit := func(connected *session.Session) {
		waitUntil(t, func() error {
			return connected.Engine.Run(ctx, txn.Options{}, func(tx *txn.Tx) error { return tx.Put("depot/1", []byte("{}")) })
		})
	}
	requireNoError(t, client.SetSchema(ctx, "load/", `{"type":"object"}`, qgraph.SchemaOptions{}))
	commit(idle)
	requireNoError(t, client.SetSchema(ctx, "depot/", `{"type":"object"}`, qgraph.SchemaOptions{}))
	south.expectSuccess("cluster", "promote") // its first catalog has both schemas
	for _, address := range south.GetAddresses() {
		connected, err := session.Connect(ctx, session.Config{Addresses: []string{address}})
		requireNoError(t, err)
		commit(connected) // each server loads that catalog
		connected.Close()
	}
	commit(idle)
	if prefixes := idle.Engine.GetIndexedPrefixes(); !prefixes.CoversKey("depot/1") {
		t.Errorf("the client has kept %v, expected the prefix depot/", prefixes)
	}
}

func TestSnapshotOfAnOlderCommandIsRefusedOnceCursorsHaveChanged(t *testing.T) {
	north, south, _ := startPair(t)
	sendBarrier := func(s site) *wire.Failure {
		request := &wire.SnapshotRequest{Snapshot: 1, Step: wire.SnapshotStep_SNAPSHOT_STEP_BARRIER}
		response, err := connectSession(t, s).CallRaw(newStepContext(t), &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: request}})
		requireNoError(t, err)
		return response.Failure
	}
	if failure := sendBarrier(north); failure.GetCode() == wire.Code_CODE_INVALID {
		t.Errorf("a cluster that was never promoted has answered %v", failure)
	}
	south.expectSuccess("cluster", "promote")
	if failure := sendBarrier(south); failure.GetCode() != wire.Code_CODE_INVALID {
		t.Errorf("got %v, expected a refusal", failure)
	}
}

func TestImportContinuesInAClusterWithFewerShards(t *testing.T) {
	const rowCount = 200
	north, south, _ := startPair(t)
	ctx, connected := newStepContext(t), connectSession(t, north, south)
	loader, err := bulk.NewLoader(ctx, connected, txn.Options{}, func(int) {})
	requireNoError(t, err)
	defer loader.Close()
	south.expectSuccess("cluster", "promote")
	waitUntil(t, func() error { // a commit during the move would have an unknown outcome
		_, err := connected.Engine.ListIndexes(ctx)
		return err
	})
	for round := range 3 * rowCount { // later batches have the routes of the new primary
		requireNoError(t, loader.Add(bulk.Object{Key: fmt.Sprint("row/", round%rowCount), Value: []byte("imported")}))
		if round%10 == 9 {
			requireNoError(t, loader.Flush())
		}
	}
	south.expectValue(fmt.Sprint("row/", rowCount-1), "imported")
}

func startRestoreTarget(t *testing.T) site {
	return site{clustertest.Start(t, devcluster.Config{ServerCount: serverCount, FaultTolerance: 1, ShardCount: 3}), t}
}

func TestPageCursorContinuesAfterASwitch(t *testing.T) {
	north, south := startSites(t)
	ctx, client := newStepContext(t), connectClient(t, north)
	declared := qgraph.Index{Name: "rank", Prefix: "load/", Fields: []string{"rank"}}
	// The second index has another ID than that of the standby, which is seeded later.
	requireNoError(t, errors.Join(client.CreateIndex(ctx, declared), client.DropIndex(ctx, declared.Name), client.CreateIndex(ctx, declared)))
	requireNoError(t, errors.Join(putObject(ctx, client, "load/a", `{"rank":2}`), putObject(ctx, client, "load/b", `{"rank":1}`)))
	readPage := func(client *qgraph.Client, cursor string) (page qgraph.Page) {
		requireNoError(t, client.View(ctx, func(tx *qgraph.Tx) (err error) {
			page, err = tx.Query(qgraph.Query{Index: declared.Name, Limit: 1, Cursor: cursor})
			return err
		}))
		return page
	}
	first := readPage(client, "")
	south.expectSuccess("standby", "init", "--primary", north.joinAddresses())
	south.startCommand("standby", "follow")
	south.waitUntilCurrent()
	waitUntil(t, func() error { _, err := south.runCommand("cluster", "promote"); return err }) // until its index is built
	if second := readPage(connectClient(t, south), first.Cursor); !slices.Equal(second.Keys, []string{"load/a"}) {
		t.Errorf("the second page has %q, expected load/a", second.Keys)
	}
}

func TestWaitForAnIndexEndsInAnotherCluster(t *testing.T) {
	north, south := startSites(t)
	ctx, definition := newStepContext(t), &wire.IndexDefinition{Name: "rank", Fields: []string{"rank"}}
	created, err := connectSession(t, north).Engine.ChangeIndex(ctx, &wire.IndexRequest{Create: definition})
	requireNoError(t, err)
	moved := connectSession(t, south).Engine
	_, err = moved.CreateIndex(ctx, &wire.IndexDefinition{Name: "other", Fields: []string{"other"}}, nil) // it gets the same ID
	requireNoError(t, err)
	if status, err := moved.AwaitIndex(ctx, definition, created, nil); !errors.Is(err, qgraph.ErrUnavailable) {
		t.Errorf("got %v and %v, expected %v", status, err, qgraph.ErrUnavailable)
	}
}

func TestLagIgnoresTheJumpOfAPromotion(t *testing.T) {
	north, south, _ := startPair(t)
	north.expectSuccess("changes", "consumer", "create", "stopped", "--prefix=key")
	south.expectSuccess("cluster", "promote")
	// The standby's clock has jumped before the consumer's cursor, so only a further jump lies within the lag.
	floor := committime.ComputeFloor(uint64(time.Now().Add(time.Hour).UnixMilli()))
	_, err := connectSession(t, south).CallAnyServer(newStepContext(t), &wire.AdminRequest{RaiseCommitClock: floor})
	requireNoError(t, err)
	south.expectSuccess("put", "key", "second")
	consumers, err := connectClient(t, south).ListConsumers(newStepContext(t))
	requireNoError(t, err)
	if !slices.ContainsFunc(consumers, func(c qgraph.Consumer) bool { return c.Name == "stopped" && !c.Expired && c.Lag < 2*stepTimeout }) {
		t.Errorf("got the consumers %+v, expected one with a lag of seconds", consumers)
	}
}

func TestArchiveContinuesAcrossAJumpOfTheCommitClock(t *testing.T) {
	s, archivePath := startRestoreTarget(t), t.TempDir()
	client := connectClient(t, s)
	addAndWait := func(expected int64) {
		requireNoError(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Add("depot", "loads", 1) }))
		waitUntil(t, func() error {
			output, err := s.runCommand("export", "--archive", archivePath, "--as-of=latest")
			if actual := gjson.Get(output, "counters.loads").Int(); err == nil && actual != expected {
				return fmt.Errorf("the archive has %q, expected %d loads", output, expected)
			}
			return err
		})
	}
	s.expectSuccess("put", "depot", "")
	writer := s.startCommand("backup", "--continuous", archivePath)
	addAndWait(1)
	addAndWait(2)
	// The reader of cluster version 3 ignores other names, and refuses these unless their suffix is v1 or v2.
	refusedName := regexp.MustCompile(`^[0-9a-v]{55}_.*_v3$`)
	expectRefusal := func(expected bool) {
		t.Helper()
		entries, err := os.ReadDir(filepath.Join(archivePath, "full"))
		requireNoError(t, err)
		if slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return refusedName.MatchString(entry.Name()) }) != expected {
			t.Errorf("the archive has %v; a file that earlier releases refuse is expected: %t", entries, expected)
		}
	}
	expectRefusal(false)
	_, err := connectSession(t, s).CallAnyServer(newStepContext(t), &wire.AdminRequest{RaiseCommitClock: committime.ComputeFloor(0)})
	requireNoError(t, err)
	addAndWait(3)
	expectRefusal(true)
	writer.kill()
	s.startCommand("backup", "--continuous", archivePath, "--full-interval=1s")
	addAndWait(4)
	addAndWait(5)
}
