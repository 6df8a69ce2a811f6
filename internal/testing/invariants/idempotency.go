package invariants

import (
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
	"github.com/dalmoor-freight/qgraph/internal/testing/invariants/steps"
)

// idempotency repeats recent requests of any worker, whether they succeeded, failed, are pending or
// still run. Each request increments a register and writes a receipt. At most one of its attempts
// may commit, and after any success the receipt must exist.
type idempotency struct {
	keys   namespace
	recent [4]atomic.Pointer[idempotentRequest]
}

type idempotentRequest struct {
	id    history.ID
	group int
}

func (*idempotency) setUp(*attempt, int) error { return nil }

func (i *idempotency) step(w *Worker, group int) error {
	slot := &i.recent[w.random.IntN(len(i.recent))]
	chosen := slot.Load()
	if chosen == nil || w.random.IntN(2) == 0 {
		chosen = &idempotentRequest{w.suite.recorder.NewID(), group}
		slot.Store(chosen)
	}
	receipt := string(i.keys) + "/receipt/" + formatID(chosen.id)
	options := txn.Options{IdempotencyKey: receipt, HasIdempotencyKey: true}
	increment := request{"idempotent increment", chosen.id, options, func(a *attempt) error {
		totals, err := a.read(i.keys.formatKey(chosen.group, 0))
		if err == nil {
			a.write(totals[0].Key, totals[0].number+1)
			a.write(receipt, 0)
		}
		return err
	}}
	var err error
	if w.shouldCall() {
		err = w.callFunction(increment, false,
			steps.Step{Kind: steps.AddToRegister, Key: i.keys.formatKey(chosen.group, 0), Amount: 1},
			steps.Step{Kind: steps.WriteRegister, Key: receipt})
	} else {
		err = w.runRequest(increment)
	}
	if err != nil {
		return err
	}
	return w.view("receipt read", func(a *attempt) error {
		receipts, err := a.read(receipt)
		a.expect(err != nil || receipts[0].Exists, "request %v succeeded, but has no receipt", chosen.id)
		return err
	})
}

func (i *idempotency) audit(a *attempt, group int) error {
	_, err := a.read(i.keys.formatKey(group, 0))
	return err
}
