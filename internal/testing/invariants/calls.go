package invariants

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/dalmoor-freight/qgraph/function"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
	"github.com/dalmoor-freight/qgraph/internal/testing/invariants/steps"
)

// CallClient is what each Client must be once Suite.SetDeployedRevision has been called.
type CallClient interface {
	Call(options txn.Options, name, key string, argument []byte) ([]byte, error)
	ResolveCall(attempt txn.Attempt) (result []byte, committed bool, err error)
}

// SetDeployedRevision reports a deployment of package steps that has succeeded. From then on, half of the requests
// that have a form as steps are calls, and none may run an earlier revision.
func (s *Suite) SetDeployedRevision(revision string) { s.revision.Store(&revision) }

// CountCalls returns the number of calls whose result has been recorded.
func (s *Suite) CountCalls() int64 { return s.callCount.Load() }

func (w *Worker) shouldCall() bool { return w.suite.revision.Load() != nil && w.random.IntN(2) == 0 }

// functionCall is one attempt of the history, although the servers may run its function several times.
type functionCall struct {
	attempt
	steps       []steps.Step
	usesLists   bool
	minRevision string
	isRecorded  bool
}

// callFunction is runRequest for a transaction that runs on the servers.
func (w *Worker) callFunction(r request, usesLists bool, program ...steps.Step) error {
	var stats txn.Stats
	r.options.Stats = &stats
	c := &functionCall{steps: program, usesLists: usesLists, minRevision: *w.suite.revision.Load()}
	c.Attempt = w.suite.recorder.StartAttempt(r.name+" call", r.id)
	argument, err := json.Marshal(steps.Argument{ID: formatID(c.ID), Steps: program})
	if err != nil {
		return err
	}
	result, err := w.client.(CallClient).Call(r.options, steps.FunctionName, program[0].Key, argument)
	if pending, isPending := errors.AsType[*txn.PendingError](err); isPending {
		w.suite.addPending(pendingAttempt{id: c.ID, attempt: pending.Attempt, lastClient: w.client, call: c})
		return err
	}
	if function.GetCode(err) == steps.CodeDeclined {
		c.recordResult([]byte(err.Error()))
		w.recordValidatedReads(&c.attempt, nil)
		return nil
	}
	isCommitted := err == nil && !stats.Replayed
	w.recordCall(c, result, isCommitted)
	w.suite.recorder.RecordOutcome(c.ID, isCommitted)
	// A list may be absent, and a repeat has another ID in its argument.
	if usesLists && errors.Is(err, txn.ErrNotFound) && function.GetCode(err) == "" ||
		errors.Is(err, txn.ErrIdempotencyKeyReused) {
		return nil
	}
	return err
}

// recordCall adds c to the history, once. The reads of a call that has not committed are unknown.
func (w *Worker) recordCall(c *functionCall, result []byte, isCommitted bool) {
	if c.isRecorded {
		return
	}
	if c.isRecorded = true; isCommitted {
		c.recordResult(result)
		w.suite.callCount.Add(1)
	}
	for _, step := range c.steps {
		if step.Kind != steps.Read && c.usesLists {
			c.Record(history.Operation{Kind: history.Append, Key: step.Key})
		} else if step.Kind != steps.Read {
			c.Record(history.Operation{Kind: history.Write, Key: step.Key})
		}
	}
	w.suite.recorder.RecordAttempt(c.Attempt)
}

func (c *functionCall) recordResult(encoded []byte) {
	var result steps.Result
	c.expect(json.Unmarshal(encoded, &result) == nil, "the result of the call is %q, expected its reads", encoded)
	c.expect(result.Revision >= c.minRevision,
		"the call ran %q after the deployment of %q", result.Revision, c.minRevision)
	for _, read := range result.Reads {
		c.expect(slices.ContainsFunc(c.steps, func(step steps.Step) bool { return step.Key == read.Key }),
			"the result has a read of %s, so it is that of another call", read.Key)
		if !c.usesLists {
			c.recordReads([]txn.Object{{Key: read.Key, Value: []byte(read.Value), Exists: read.Exists}})
			continue
		}
		elements := make([]history.ID, len(read.Elements))
		for i, element := range read.Elements {
			elements[i] = parseID(element)
		}
		c.Record(history.Operation{Kind: history.ReadList, Key: read.Key, List: elements})
	}
}

func (w *Worker) resolveAttempt(pending pendingAttempt) (committed bool, err error) {
	if pending.call == nil {
		return w.client.Resolve(pending.attempt)
	}
	result, committed, err := w.client.(CallClient).ResolveCall(pending.attempt)
	if err == nil {
		w.recordCall(pending.call, result, committed)
	}
	return committed, err
}
