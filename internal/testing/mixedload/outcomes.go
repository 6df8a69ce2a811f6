package mixedload

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// outcome is what clients have sent and learned about one run.
type outcome struct {
	attempts []SentAttempt
	// answers has each statement of a client on whether the run has committed writes.
	answers []bool
	// isValidated is set if the run's result has reached the application, so that its reads must be consistent.
	isValidated bool
}

func (r *run) recordAnswer(isCommitted bool) {
	r.answers, r.EndTime = append(r.answers, isCommitted), min(r.EndTime, r.load.config.GetTime())
}

func (r *run) recordValidation(isCommitted bool) {
	r.isValidated = true
	r.recordAnswer(isCommitted)
}

// SentAttempt is an attempt that carries a transaction's writes, and the transaction's index in its batch.
type SentAttempt struct {
	wire.AttemptID
	MemberIndex int
}

// checkOutcome sets r.LockPoint, and compares the clients' answers with what the store has committed.
func (r *run) checkOutcome(lockPoints map[wire.AttemptID]model.LockPoint) error {
	for _, attempt := range r.attempts {
		if point, isCommitted := lockPoints[attempt.AttemptID]; isCommitted {
			point.MemberIndex, point.Attempt = attempt.MemberIndex, attempt.Nonce
			if r.LockPoint != nil {
				return errors.New("two attempts of one run have committed")
			}
			r.LockPoint, r.Name = &point, fmt.Sprint(r.Name, " with nonce ", attempt.Nonce)
		}
	}
	if isCommitted := r.LockPoint != nil; slices.Contains(r.answers, !isCommitted) {
		return fmt.Errorf("clients got the answers committed=%v, expected %t as in the logs, for the attempts %v",
			r.answers, isCommitted, r.attempts)
	}
	return nil
}

// answersPerAttempt is how many times a pending attempt is resolved.
const answersPerAttempt = 2

type pendingAttempt struct {
	run     *run // or:
	call    *functionCall
	attempt txn.Attempt
}

// CountPending returns the number of attempts that wait for a call of ResolveNext.
func (l *Load) CountPending() int { return len(l.pending) }

// ResolveNext asks for the outcome of the oldest pending attempt of any worker, if there is one. After an error
// the attempt stays pending.
func (w *Worker) ResolveNext() (found bool, err error) {
	l := w.load
	if len(l.pending) == 0 {
		return false, nil
	}
	pending := l.pending[0]
	l.pending = l.pending[1:]
	if pending.call != nil {
		return true, w.resolveCall(pending)
	}
	isCommitted, err := w.client.Resolve(pending.attempt)
	if err == nil {
		pending.run.recordAnswer(isCommitted)
		l.countEvent("resolved")
	}
	if len(pending.run.answers) < answersPerAttempt {
		l.pending = append(l.pending, pending)
	}
	return true, err
}
