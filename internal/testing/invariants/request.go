package invariants

import (
	"errors"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
)

// errDeclined is a function's own error. The reads that led to it must be valid (S8).
var errDeclined = errors.New("the transaction function declined the request")

// request is one call of Client.Run.
type request struct {
	name     string
	id       history.ID
	options  txn.Options
	function func(*attempt) error
}

func (w *Worker) update(name string, function func(*attempt) error) error {
	return w.runRequest(request{name: name, id: w.suite.recorder.NewID(), function: function})
}

func (w *Worker) view(name string, function func(*attempt) error) error {
	return w.runRequest(request{name: name, options: txn.Options{ReadOnly: true}, function: function})
}

// runRequest records each attempt that may write before its commit is sent. A rerun of the function
// is the client's statement that the previous attempt did not commit.
func (w *Worker) runRequest(r request) error {
	recorder := w.suite.recorder
	var stats txn.Stats
	r.options.Stats = &stats
	var last *attempt
	var previousStartTime time.Duration
	isRecorded, readsByTraversal := false, r.options.ReadOnly && w.random.IntN(2) == 0
	err := w.client.Run(r.options, func(tx *txn.Tx) error {
		if isRecorded {
			recorder.RecordOutcome(last.ID, false)
		}
		isRerun := last != nil
		last, isRecorded = &attempt{Attempt: recorder.StartAttempt(r.name, r.id), tx: tx, readsByTraversal: readsByTraversal}, false
		startTime := last.StartTime
		if isRerun && r.options.ReadOnly { // it may read a set that was refreshed during or after the previous run (V2)
			last.StartTime = previousStartTime
		}
		previousStartTime = startTime
		err := r.function(last)
		if err == nil {
			w.addMoves(last)
		}
		if isRecorded = err == nil && slices.ContainsFunc(last.Operations, isWrite); isRecorded {
			recorder.RecordAttempt(last.Attempt)
		}
		return err
	})
	if pending, isPending := errors.AsType[*txn.PendingError](err); isPending {
		w.suite.addPending(pendingAttempt{id: last.ID, attempt: pending.Attempt, lastClient: w.client})
		return err
	}
	isCommitted := err == nil && !stats.Replayed
	isDeclined := errors.Is(err, errDeclined) || errors.Is(err, txn.ErrBound) || errors.Is(err, txn.ErrNotFound)
	if isRecorded {
		recorder.RecordOutcome(last.ID, isCommitted)
	}
	if isDeclined || (isCommitted && !isRecorded) {
		w.recordValidatedReads(last, err)
		return nil
	}
	return err
}

// recordValidatedReads records the reads of an attempt that wrote nothing as a committed transaction.
func (w *Worker) recordValidatedReads(a *attempt, result error) {
	recorder := w.suite.recorder
	reads := *a.Attempt
	reads.ID, reads.Request = recorder.NewID(), 0
	reads.Operations = slices.DeleteFunc(slices.Clone(reads.Operations), isWrite)
	if result != nil && !errors.Is(result, errDeclined) && !a.mayBeRefused {
		reads.BrokenInvariant = "the reads allow the writes, but the result was: " + result.Error()
	}
	recorder.RecordAttempt(&reads)
	recorder.RecordOutcome(reads.ID, true)
}

func isWrite(operation history.Operation) bool {
	switch operation.Kind {
	case history.Write, history.Delete, history.Append, history.Add:
		return true
	default:
		return false
	}
}

// answersPerAttempt is how many times a pending attempt is resolved. The answers must agree.
const answersPerAttempt = 2

type pendingAttempt struct {
	id          history.ID
	attempt     txn.Attempt
	lastClient  Client // sent the commit or got the last answer
	answerCount int
	call        *functionCall // or nil
}

func (s *Suite) addPending(pending pendingAttempt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = append(s.pending, pending)
}

// CountPending returns the number of attempts that wait for a call of ResolveNext.
func (s *Suite) CountPending() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.pending)
}

// takePending prefers an attempt that another client has sent or resolved.
func (s *Suite) takePending(client Client) (pending pendingAttempt, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pending) == 0 {
		return pending, false
	}
	index := max(0, slices.IndexFunc(s.pending, func(p pendingAttempt) bool { return p.lastClient != client }))
	pending, s.pending[index] = s.pending[index], s.pending[0]
	s.pending = s.pending[1:]
	return pending, true
}

// ResolveNext asks for the outcome of one pending attempt, if there is any. After an error the
// attempt stays pending.
func (w *Worker) ResolveNext() (found bool, err error) {
	pending, found := w.suite.takePending(w.client)
	if !found {
		return false, nil
	}
	committed, err := w.resolveAttempt(pending)
	if err == nil {
		w.suite.recorder.RecordOutcome(pending.id, committed)
		pending.lastClient = w.client
		pending.answerCount++
	}
	if pending.answerCount < answersPerAttempt {
		w.suite.addPending(pending)
	}
	return true, err
}
