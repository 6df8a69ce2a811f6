package sim

import (
	"errors"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// watcher follows one watch after another, and audits their frames.
type watcher struct {
	caller
	lifetime   time.Duration // of each watch
	frameDelay time.Duration // between calls of Next
	// err is nil once the last watch has shown the final state.
	err error
}

func (s *simulation) startWatchers() {
	for range s.config.watcherCount {
		w := &watcher{
			caller:     caller{client: drawElement(s.random, s.clients...)},
			lifetime:   drawElement(s.random, s.drawFaultDuration(), time.Hour),
			frameDelay: drawElement(s.random, 0, 0, s.drawFaultDuration()),
			err:        errors.New("the watch has no frame"),
		}
		w.task = w.client.startTask(func(*task) { s.runWatcher(w) })
		s.watchers = append(s.watchers, w)
	}
}

func (s *simulation) runWatcher(w *watcher) {
	audits := s.workload.newRequestSource(&w.caller, s.random.Uint64())
	for w.err != nil && !w.task.isStopped {
		audit, options := audits.newWatchAudit()
		if audit == nil { // no workload of this run suits a watch
			w.err = nil
			return
		}
		options.Interval = s.random.drawDuration(time.Millisecond, 100*time.Millisecond)
		w.task.deadline = never
		watch, err := w.client.engine.Watch(w.task, options)
		if err != nil {
			s.checkWatchError(audit, err)
			_ = w.task.sleep(pollInterval) // the loop checks isStopped
			continue
		}
		s.followWatch(w, watch, audit)
		watch.Close()
	}
}

// checkWatchError is checkClientError, except that a watch may end because its index is missing.
func (s *simulation) checkWatchError(audit watchAudit, err error) (hasEnded bool) {
	if live, isLive := audit.(*mixedload.LiveQueryAudit); isLive && live.IsIndexMissing(err) {
		s.counters["sim_watches_without_index"]++
		return true
	}
	s.checkClientError(err)
	return false
}

// followWatch ends with the watch's lifetime or, once the state is final, when the watch shows it.
func (s *simulation) followWatch(w *watcher, watch *txn.Watcher, audit watchAudit) {
	const nextTimeout = 300 * time.Millisecond
	for end := s.now + w.lifetime; w.err != nil && !w.task.isStopped && (s.now < end || s.isLoadEnding); {
		w.task.deadline = s.now + nextTimeout
		frame, err := watch.Next(w.task)
		if s.checkWatchError(audit, err) {
			return
		} else if err == nil {
			audit.ApplyFrame(frame)
			s.counters["sim_frames"]++
		}
		if s.isStateFinal {
			w.err = audit.CheckCurrent()
		} else if w.task.deadline = never; w.frameDelay > 0 && s.isInjectingFaults {
			_ = w.task.sleep(w.frameDelay) // the loop checks isStopped
		}
	}
}

// finishWatchers checks that every watch ends on the current state.
func (s *simulation) finishWatchers() {
	s.isStateFinal = true
	s.waitUntil("the last frame of every watch", livenessTimeout, func() (err error) {
		for _, w := range s.watchers {
			err = errors.Join(err, w.err)
		}
		return err
	})
}
