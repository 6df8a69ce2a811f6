package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

const boardObjectBytes = 1000

// board is a client that applies the frames of one watch.
type board struct {
	client  *client
	watcher *txn.Watcher
	values  map[string]string
	// shownAt has, by value, when a frame first had it.
	shownAt map[string]time.Duration
}

// startBoardCluster returns a quiet cluster with round trips of 2 ms.
func startBoardCluster(t *testing.T, serverCount, shardCount int) *simulation {
	s := newSimulation(1, nil)
	configureQuietReplicaSet(&s.config)
	configureSize(serverCount, 2, shardCount)(&s.config)
	s.config.networkLatency, s.config.clientLatency, s.config.latencySpread = time.Millisecond, time.Millisecond, 1
	s.config.limits, s.config.feed.retention = node.DefaultLimits(1<<30), nil
	t.Cleanup(func() {
		if s.stopTasks(); s.err != nil {
			t.Error(s.err)
		}
	})
	s.startCluster()
	s.waitForConvergence()
	return s
}

func (s *simulation) startBoard(options txn.WatchOptions, sessionServers []*server) *board {
	c := s.addClient(0)
	b := &board{client: c, values: map[string]string{}, shownAt: map[string]time.Duration{}}
	c.sessionServers = sessionServers
	c.startTask(func(t *task) {
		var err error
		for b.watcher, err = c.engine.Watch(t, options); err == nil; {
			var frame txn.Frame
			frame, err = b.watcher.Next(t)
			for _, object := range frame.Objects {
				value := string(bytes.TrimRight(object.Value, " "))
				if b.values[object.Key], b.shownAt[value] = value, s.now; !object.Exists {
					delete(b.values, object.Key)
				}
			}
			for _, key := range frame.Removed {
				delete(b.values, key)
			}
		}
		if !t.isStopped {
			s.failf("the watch has ended: %w", err)
		}
	})
	return b
}

// writeBoardValues commits values, of which an empty one deletes its key, and applies them to expected.
func (s *simulation) writeBoardValues(sessionServers []*server, values, expected map[string]string) {
	err := s.runTransaction(sessionServers, livenessTimeout, applyToKeys(slices.Sorted(maps.Keys(values)), func(tx *txn.Tx, key string) error {
		if values[key] == "" {
			delete(expected, key)
			return tx.Delete(key)
		}
		expected[key] = values[key]
		return tx.Put(key, fmt.Appendf(nil, "%-*s", boardObjectBytes, values[key]))
	}))
	if err != nil {
		s.failf("writing %v: %w", values, err)
	}
}

func (s *simulation) waitForBoards(boards []*board, expected map[string]string) {
	s.waitUntil("the boards' frames", livenessTimeout, func() error {
		for i, b := range boards {
			if !maps.Equal(b.values, expected) || !b.watcher.IsCurrent() {
				return fmt.Errorf("board %d shows %v, expected a current %v", i, b.values, expected)
			}
		}
		return nil
	})
}

// Three objects are edited, deleted and created while the watchers' session server cannot hear of it.
func TestWatchesContinueWithoutTransferringUnchangedObjects(t *testing.T) {
	t.Parallel()
	const boardCount, objectCount, changedCount, shardCount = 8, 113, 3, 8
	for _, kind := range []string{"movable_keys", "tagged_keys", "prefix", "live_query"} {
		for _, fault := range []string{"leader", "session_server"} {
			t.Run(kind+"/"+fault, func(t *testing.T) {
				t.Parallel()
				s := startBoardCluster(t, 5, shardCount)
				prefix := map[bool]string{true: "truck/", false: "{depot}/"}[kind == "movable_keys" || kind == "live_query"]
				keys, values, expected := make([]string, objectCount+1), map[string]string{}, map[string]string{}
				for i := range keys {
					keys[i] = fmt.Sprint(prefix, i)
					values[keys[i]] = "first"
				}
				delete(values, keys[objectCount])
				s.writeBoardValues(nil, values, expected)
				options := map[string]txn.WatchOptions{
					"movable_keys": {Keys: keys}, "tagged_keys": {Keys: keys}, "prefix": {Prefixes: []string{prefix}},
					"live_query": {Keys: keys, Counters: []string{"load"}},
				}[kind]
				leader := s.waitForLeader(keyspace.FindShard(keys[0], shardCount)).server
				others := s.listOtherServers(leader)
				var boards []*board
				for range boardCount {
					boards = append(boards, s.startBoard(options, others[:1]))
				}
				s.waitForBoards(boards, expected)

				var clientBodyCount, pushedBodyCount, clientBytes int
				s.observeResponses = func(batch *wire.ResponseBatch) {
					clientBytes += batch.SizeVT()
					clientBodyCount += len(listItemsWithBodies(batch))
				}
				s.triggers = []*trigger{{step: protocolStep{matches: func(batch *wire.PeerBatch) bool {
					for _, push := range batch.WatchPushes {
						for _, change := range push.Changes {
							if len(change.Item.Content) > 0 {
								pushedBodyCount++
							}
						}
					}
					return false
				}}}}
				failedAt := s.now
				if fault == "leader" {
					s.killServer(leader, false, time.Hour)
					for _, other := range others[1:] {
						s.blockLink(others[0].id, other.id, 500*time.Millisecond, true)
					}
				} else {
					s.killServer(others[0], false, time.Hour)
				}
				s.writeBoardValues(others[2:], map[string]string{keys[0]: "edited", keys[1]: "", keys[objectCount]: "created"}, expected)
				for _, b := range boards {
					if fault == "session_server" { // only now, because a commit during a load reaches a client twice
						b.client.sessionServers = others[1:2]
					}
				}
				s.waitForBoards(boards, expected)
				t.Logf("per board: %d bodies and %d bytes; %d bodies between servers; current after %v",
					clientBodyCount/boardCount, clientBytes/boardCount, pushedBodyCount, s.now-failedAt)
				if clientBodyCount > boardCount*changedCount {
					t.Errorf("%d boards have received %d bodies, expected at most %d each", boardCount, clientBodyCount, changedCount)
				}
				if fault == "leader" && pushedBodyCount > changedCount {
					t.Errorf("leaders have pushed %d bodies, expected at most %d", pushedBodyCount, changedCount)
				}
			})
		}
	}
}

// The boards reconnect at once, so some of the commits meet their loads. A body of an unchanged object fails t.
func TestCommitDuringAWatchLoadIsTransferredOnce(t *testing.T) {
	t.Parallel()
	const boardCount, objectCount, shardCount, prefix = 8, 113, 8, "{depot}/"
	var violation error
	for commitDelay := time.Duration(0); commitDelay < 20*time.Millisecond; commitDelay += time.Millisecond {
		s := startBoardCluster(t, 5, shardCount)
		values, expected := map[string]string{}, map[string]string{}
		for i := range objectCount {
			values[fmt.Sprint(prefix, i)] = "first"
		}
		s.writeBoardValues(nil, values, expected)
		others := s.listOtherServers(s.waitForLeader(keyspace.FindShard(prefix, shardCount)).server)
		var boards []*board
		for range boardCount {
			boards = append(boards, s.startBoard(txn.WatchOptions{Prefixes: []string{prefix}}, others[:1]))
		}
		s.waitForBoards(boards, expected)

		changes := map[string]string{prefix + "0": "edited", prefix + "1": "", prefix + "new": "created"}
		bodyCount := 0
		s.observeResponses = func(batch *wire.ResponseBatch) {
			for _, item := range listItemsWithBodies(batch) {
				if bodyCount++; bytes.Contains(item.Content, []byte("first")) {
					t.Errorf("with a commit after %v, a board has received an unchanged object again", commitDelay)
				}
			}
		}
		for _, b := range boards {
			b.client.sessionServers = others[1:2]
		}
		s.killServer(others[0], false, time.Hour)
		s.runFor(commitDelay)
		s.writeBoardValues(others[2:], changes, expected)
		if s.waitForBoards(boards, expected); bodyCount > boardCount*len(changes) {
			violation = fmt.Errorf("with a commit after %v, %d boards have received %d bodies, expected at most %d each", commitDelay, boardCount, bodyCount, len(changes))
		}
	}
	knownbug.ExpectFailure(t, violation)
}

func listItemsWithBodies(batch *wire.ResponseBatch) (items []*wire.Item) {
	for _, response := range batch.Responses {
		items = append(items, response.Items...)
	}
	for _, frame := range batch.WatchFrames {
		items = append(items, frame.Items...)
	}
	return slices.DeleteFunc(items, func(item *wire.Item) bool { return len(item.Content) == 0 })
}
