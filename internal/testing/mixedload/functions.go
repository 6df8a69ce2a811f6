package mixedload

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// Function is what a server runs for one attempt of a call. worker is the server's side of it.
type Function func(tx *txn.Tx, worker Client, attempt wire.AttemptID) ([]byte, error)

// functionCall is a request that runs on servers. Each run's result is its name. A server may go on running an
// attempt that the client has resolved, so the runs can overlap each other and outlast the request.
type functionCall struct {
	request
	runs     []*run
	lastRuns map[wire.AttemptID]*run
	// results has each result that the store has reported as committed, or "" for a report that none has.
	results []string
	// replayedResult is the result that a repeated idempotency key has returned.
	replayedResult string
}

func (c *functionCall) runOnServer(l *Load, tx *txn.Tx, worker Client, attempt wire.AttemptID) ([]byte, error) {
	r := l.NewWorker(worker, 0).startRun(c.request, false)
	r.tx, r.isFirstRun, r.IsCall = tx, len(c.runs) == 0, true
	c.runs, c.lastRuns[attempt], l.callRuns[r.result] = append(c.runs, r), r, r
	err := catchPanic(func() error { return c.function(r) })
	r.tx, r.ReturnTime = nil, l.config.GetTime()
	for _, validated := range validatedErrors {
		if errors.Is(err, validated.err) {
			return nil, &funcabi.Error{Code: validated.name, Message: r.result, Cause: err}
		}
	}
	return []byte(r.result), err
}

// callFunction is runRequest through Client.Call.
func (w *Worker) callFunction(q request) error {
	var stats txn.Stats
	l, startTime := w.load, w.load.config.GetTime()
	c := &functionCall{request: q, lastRuns: map[wire.AttemptID]*run{}}
	l.calls = append(l.calls, c)
	l.countEvent("called")
	key := l.codec.names[q.idempotencyKey%len(l.codec.names)] // hotKey, or the same for each use of an idempotency key
	if q.idempotencyKey == 0 && w.random.drawBool(0.3) {
		key = drawElement(w.random, l.codec.names...)
	}
	result, err := w.client.Call(q.buildOptions(&stats), key,
		func(tx *txn.Tx, worker Client, attempt wire.AttemptID) ([]byte, error) {
			return c.runOnServer(l, tx, worker, attempt)
		})
	var last *run
	if attempts := w.client.TakeSentAttempts(); len(attempts) > 0 {
		last = c.lastRuns[attempts[len(attempts)-1].AttemptID]
	}
	if pending, isPending := errors.AsType[*txn.PendingError](err); isPending {
		l.pending = append(l.pending, pendingAttempt{call: c, attempt: pending.Attempt})
		return err
	}
	if stats.Replayed {
		w.recordReplay(q, startTime)
		c.replayedResult, last = string(result), nil
	} else if err == nil && (last == nil || string(result) != last.result) {
		return fmt.Errorf("a call returned %q, expected the result of its last attempt's last run", result)
	}
	if last == nil || err != nil || !last.hasWrites {
		result = nil
	}
	if c.results = append(c.results, string(result)); last == nil {
		return err
	}
	return w.recordResult(last, restoreError(err))
}

// restoreError returns the error that runOnServer has converted to err.
func restoreError(err error) error {
	for _, validated := range validatedErrors {
		if errors.Is(err, &funcabi.Error{Code: validated.name}) {
			return validated.err
		}
	}
	return err
}

// resolveCall is ResolveNext for a call.
func (w *Worker) resolveCall(pending pendingAttempt) error {
	l, c := w.load, pending.call
	result, isCommitted, err := w.client.ResolveCall(pending.attempt)
	if err == nil && isCommitted == (len(result) == 0) {
		return fmt.Errorf("attempt %v resolved to committed=%t with the result %q", pending.attempt, isCommitted, result)
	}
	if err == nil {
		c.results = append(c.results, string(result))
		l.countEvent("resolved_call")
	}
	if r := l.callRuns[string(result)]; r != nil {
		r.recordAnswer(true)
	}
	if len(c.results) < answersPerAttempt {
		l.pending = append(l.pending, pending)
	}
	return err
}

// RecordCallVote takes each result that a logged vote for attempt lists. It precedes Check. index is the run's position
// in the serial order of its batch, or -1 if the members have started in that order.
func (l *Load) RecordCallVote(attempt wire.AttemptID, index int, result []byte) {
	if r := l.callRuns[string(result)]; r != nil {
		if index < 0 {
			index = slices.Index(l.runs, r)
		}
		r.attempts = append(r.attempts, SentAttempt{attempt, index})
	}
}

// checkOutcome follows that of each run. It checks that the call has one outcome and one result (C1).
func (c *functionCall) checkOutcome(l *Load) error {
	expected := ""
	for _, r := range c.runs {
		if r.LockPoint != nil && expected != "" {
			return fmt.Errorf("two runs of one call have committed: %s and\n  %v", expected, &r.Transaction)
		} else if r.LockPoint != nil {
			expected = r.result
		}
	}
	if slices.ContainsFunc(c.results, func(result string) bool { return result != expected }) {
		return fmt.Errorf("a call was reported with the committed results %q, expected %q as in the logs",
			c.results, expected)
	}
	if c.replayedResult == "" { // a transaction that is no call may have committed the key
		return nil
	}
	claim := model.ClaimIdempotencyKey{Number: c.idempotencyKey}
	if r := l.callRuns[c.replayedResult]; r == nil || r.LockPoint == nil || r.Steps[0].Operation != claim {
		return fmt.Errorf("idempotency key %d returned %q, expected the result of its commit", claim.Number, c.replayedResult)
	}
	return nil
}
