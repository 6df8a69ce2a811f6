package qgraph_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestStatsNameTheConflictAndDivideTheTime(t *testing.T) {
	const functionTime = 20 * time.Millisecond
	f := newFixture(t)
	key, peer := f.formatKey("depot"), f.connectPeer()
	f.put(key, "1")
	for name, change := range map[string]func(*qgraph.Tx) error{
		"value": incrementNumber(key),
		"counter": func(tx *qgraph.Tx) error {
			_, err := tx.GetCounter(key, "loads")
			return errors.Join(err, tx.Add(key, "loads", 1))
		},
	} {
		isFirstRun := true
		stats := f.update(func(tx *qgraph.Tx) error {
			err := change(tx)
			if isFirstRun {
				isFirstRun = false
				peer.update(change)
				time.Sleep(functionTime)
			}
			return err
		})
		if !slices.ContainsFunc(stats.Conflicts, func(c qgraph.Conflict) bool {
			return c.Key == key && (c.Reason == qgraph.ConflictStale || c.Reason == qgraph.ConflictQueued) && c.Count > 0 && c.Message != ""
		}) {
			t.Errorf("%s: the conflicts are %+v, expected one on %s", name, stats.Conflicts, key)
		}
		timing := stats.Timing
		sum := timing.Queue + timing.Function + timing.Read + timing.Lock + timing.Commit + timing.Retry + timing.Wait
		if sum != timing.Total || timing.Function < functionTime || timing.Commit <= 0 {
			t.Errorf("%s: the timing is %+v, expected %v in the function, a commit, and Total as the sum", name, timing, functionTime)
		}
	}
}

func TestStatsShowTheWaitForAHotObject(t *testing.T) {
	f := newFixture(t)
	key, queued := f.formatKey("depot"), make(chan qgraph.Stats, 8*50)
	f.put(key, "0")
	f.runConcurrently(8, 50, func(client *fixture, _ int) error {
		stats := client.update(incrementNumber(key))
		if slices.ContainsFunc(stats.Conflicts, func(c qgraph.Conflict) bool { return c.Key == key && c.Reason == qgraph.ConflictQueued }) {
			queued <- stats
		}
		return nil
	})
	if close(queued); (<-queued).Timing.Lock <= 0 {
		t.Errorf("no transaction reports a wait for %s", key)
	}
}

func TestBoundErrorNamesItsCounter(t *testing.T) {
	f := newFixture(t)
	empty, full := f.formatKey("empty"), f.formatKey("full")
	f.put(empty, "")
	f.put(full, "")
	for name, update := range map[string]func(*qgraph.Tx) error{
		"server": func(tx *qgraph.Tx) error {
			return errors.Join(tx.Add(empty, "kg", 5, qgraph.Max(10)), tx.Add(full, "kg", 11, qgraph.Max(10)))
		},
		"client": func(tx *qgraph.Tx) error {
			return errors.Join(tx.Add(full, "kg", math.MaxInt64), tx.Add(full, "kg", 1))
		},
	} {
		err := f.Update(t.Context(), update)
		bound, found := errors.AsType[*qgraph.BoundError](err)
		if !found || bound.Key != full || bound.Counter != "kg" || !errors.Is(err, qgraph.ErrBound) {
			t.Errorf("the check in the %s gave %#v, expected a *BoundError for kg of %s", name, err, full)
		}
	}
}

func TestSlowTransactionLogIsRateLimited(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var output bytes.Buffer
		observe := qgraph.LogSlowTransactions(slog.New(slog.NewTextHandler(&output, nil)), time.Second)
		report := func(timing qgraph.Timing) {
			conflicts := []qgraph.Conflict{{Key: "depot/7\n", Reason: qgraph.ConflictQueued, Count: 2}}
			observe(t.Context(), qgraph.TransactionEvent{
				Operation: "Update", Name: "reassign", Err: context.Canceled,
				Stats: qgraph.Stats{Attempts: 3, Timing: timing, Conflicts: conflicts},
			})
		}
		report(qgraph.Timing{Total: time.Millisecond, Commit: time.Millisecond})
		report(qgraph.Timing{Total: time.Hour, Wait: time.Hour})
		requireEqual(t, output.String(), "")

		slow := qgraph.Timing{Total: 3 * time.Second, Commit: time.Second, Lock: 2 * time.Second}
		for range 25 {
			report(slow)
		}
		time.Sleep(time.Second)
		report(slow)
		const record = `operation=Update name=reassign total=3s attempts=3 commit=1s lock=2s conflicts="queued: depot/7\n (2)" error="context canceled"`
		requireEqual(t, strings.Count(output.String(), record+"\n"), 10)
		requireEqual(t, strings.Count(output.String(), record+" omitted_count=15\n"), 1)
	})
}
