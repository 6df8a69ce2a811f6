package txn

import (
	"context"
	"errors"
)

// errNextStep reports that a step has not left an open watch's frames to consume.
var errNextStep = errors.New("qgraph: the watch needs another step")

// StepRunner runs the requests of one Watcher, so that they outlive the context of the Next that has started them.
type StepRunner interface {
	// StartStep calls step concurrently, with a context that only CancelSteps ends.
	StartStep(step func(context.Context) error)
	// WaitForStep returns the result of the last step, or false and the error of ctx.
	WaitForStep(ctx context.Context) (isFinished bool, err error)
	// CancelSteps may be called by any goroutine.
	CancelSteps()
}

// SetStepRunner must precede all other calls. Without it, the end of a context of Next abandons the request in flight.
func (w *Watcher) SetStepRunner(runner StepRunner) { w.stepRunner = runner }

// runDueStep reopens the watch or contacts its session server, if either is due. Until a step has finished,
// only that step uses the watcher's unguarded fields.
func (w *Watcher) runDueStep(ctx context.Context) error {
	if !w.isStepRunning {
		sessionServer, err := w.engine.runtime.GetSessionServer(ctx)
		switch {
		case err != nil:
			return err
		case sessionServer.ClusterID != w.clusterID:
			w.finalError = NewClusterChangedError(w.clusterID, sessionServer.ClusterID)
			return errNextStep
		case w.sessionServer == sessionServer && !w.isContactDue():
			return nil
		case w.stepRunner == nil:
			return w.runStep(ctx, sessionServer)
		}
		w.stepRunner.StartStep(func(ctx context.Context) error { return w.runStep(ctx, sessionServer) })
	}
	isFinished, err := w.stepRunner.WaitForStep(ctx)
	w.isStepRunning = !isFinished
	return err
}

func (w *Watcher) runStep(ctx context.Context, sessionServer *SessionServer) error {
	if w.sessionServer == sessionServer {
		return w.contactSessionServer(ctx, sessionServer)
	}
	err := w.reopen(ctx, sessionServer)
	if w.isClosed.Load() {
		w.replaceID(0) // open may have run concurrently with Close
	}
	if err == nil {
		return errNextStep
	}
	return err
}
