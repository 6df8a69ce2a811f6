package txn

import (
	"errors"
	"fmt"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Wait ends the run, and makes the transaction rerun once something that it read has changed.
func (t *Tx) Wait() error {
	if err := t.beginCall(); err != nil {
		return err
	}
	defer t.endCall()
	if t.readObjects == 0 && len(t.ranges) == 0 {
		return t.endRunOnError(fmt.Errorf("%w: Wait in a transaction that has read nothing would never return", ErrInvalid))
	}
	return t.endRunOnError(errWait)
}

// HasCalledWait reports whether Wait has ended the current run of t.
func HasCalledWait(t *Tx) bool { return errors.Is(t.runError, errWait) }

// waitForChange returns nil once the read set is stale.
func (t *Tx) waitForChange() error {
	defer t.trace.setPhase(t.trace.enterPhase(phaseWait))
	ReleaseAdmission(t)
	defer ResumeAdmission(t)
	t.releaseLock()
	t.locking = lockState{}
	t.releaseLease()
	t.view, t.nextValidation = viewState{}, 0
	if memory := t.options.WaitingMemory; memory != nil {
		defer memory.Release()
		if !memory.Reserve(t.stripRun(), true) {
			return errWaitingMemory
		}
	}
	for validationCount := 0; ; validationCount++ {
		t.retries, t.priority = retryState{}, 0
		if err := t.validateAndSleep(validationCount); errors.Is(err, errConflict) {
			t.retries = retryState{}
			return nil
		} else if errors.Is(err, ErrOverloaded) { // the transaction is asleep, so a refusal only delays it
			t.releaseSlot()
			if err = t.engine.backOff(t.ctx, waitBackoff, validationCount); err != nil {
				return err
			}
		} else if err != nil {
			return err
		}
	}
}

// validateAndSleep returns errConflict if the read set is stale, and otherwise nil once it may have become so.
// waitBackoff limits the rate of validations after spurious wake-ups, and if the server accepts no wait.
// One commit may wake every wait of a client, so a validation needs a slot, which the rerun takes over.
func (t *Tx) validateAndSleep(validationCount int) error {
	if err := t.waitForSlot(); err != nil {
		return err
	}
	sessionServer, err := t.waitForSessionServer()
	if err != nil {
		return err
	}
	runtime := t.engine.runtime
	request := &wire.ValidateRequest{Parts: t.buildParts(false), Wait: runtime.DrawRandom() | 1}
	wake := sessionServer.Cache.waits.addWait(request.Wait)
	defer sessionServer.Cache.waits.wakeWait(request.Wait)
	response, err := t.call(&wire.Request{Operation: &wire.Request_Validate{Validate: request}})
	if err != nil {
		return err
	}
	t.releaseSlot()
	hasWait := response.HasWait && t.retries.detour == "" // only the loss of the session server would be noticed
	if validationCount > 0 || !hasWait {
		err = t.engine.backOff(t.ctx, waitBackoff, validationCount)
	}
	for current := sessionServer; err == nil && hasWait && current == sessionServer && sessionServer.Cache.waits.hasWait(request.Wait); {
		if err = runtime.Sleep(t.ctx, waitBackoff.limit, wake); err == nil {
			current, err = t.waitForSessionServer()
		}
	}
	return err
}

// waitTable has a channel for each ID of a wait on one connection. The zero value is empty.
type waitTable struct{ channels sync.Map }

func (w *waitTable) addWait(id uint64) (wake chan struct{}) {
	wake = make(chan struct{}, 1)
	w.channels.Store(id, wake)
	return wake
}

func (w *waitTable) hasWait(id uint64) bool {
	_, found := w.channels.Load(id)
	return found
}

// wakeWait ends the wait with id, unless it has ended already.
func (w *waitTable) wakeWait(id uint64) {
	if wake, found := w.channels.LoadAndDelete(id); found {
		signalWake(wake.(chan struct{}))
	}
}
