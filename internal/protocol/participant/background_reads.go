package participant

import "github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"

// readInBackground calls read off the event loop when the scheduler allows it, and then done like any input.
func (h *Host) readInBackground(read func() (itemCount, byteCount int, err error), done func(error)) {
	h.ExecutorSet.Process.Scheduler.Inspection.SubmitCopy(func(finish scheduler.FinishCopy) {
		var itemCount, byteCount int
		h.RunAsync.Read(func() (err error) {
			itemCount, byteCount, err = read()
			return err
		}, func(err error) {
			finish(itemCount, byteCount)
			done(err)
		})
	})
}
