package mixedload

import (
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// WatchAudit records the frames of one watch.
type WatchAudit struct {
	// Options selects the objects. The caller starts the watch after NewWatchAudit has returned.
	Options txn.WatchOptions

	worker   *Worker
	watch    *model.Watch
	bodies   []model.Body              // the watcher's copies, by model.Key
	versions [model.MaxKeyCount]uint64 // of the last copy of each key that existed
}

// NewWatchAudit chooses random keys and prefixes to watch.
func (w *Worker) NewWatchAudit() *WatchAudit {
	c := w.load.codec
	a := &WatchAudit{worker: w, watch: &model.Watch{StartTime: w.load.config.GetTime()}}
	a.bodies = make([]model.Body, len(c.names))
	prefixProbability := drawElement(w.random, 0, 0.3, 1)
	for _, key := range w.random.Perm(len(c.names))[w.random.IntN(len(c.names)-1):] {
		if !w.random.drawBool(prefixProbability) || keyspace.IsMovable(c.names[key]) {
			a.Options.Keys = append(a.Options.Keys, c.names[key])
			a.watch.Keys.Add(model.Key(key))
		} else if !slices.Contains(a.Options.Prefixes, c.prefixes[key]) {
			a.Options.Prefixes = append(a.Options.Prefixes, c.prefixes[key])
			a.watch.Keys |= c.selectRange(c.prefixes[key], "")
		}
	}
	w.load.watches = append(w.load.watches, a.watch)
	return a
}

// ApplyFrame records the state to which frame leads.
func (a *WatchAudit) ApplyFrame(frame txn.Frame) {
	l := a.worker.load
	a.bodies = slices.Clone(a.bodies)
	for i, changed := range l.codec.decodeObjects(frame.Objects) {
		a.checkVersion(changed, frame.Objects[i].Version())
		if !a.watch.Keys.Contains(changed.Key) {
			l.codec.failf("a frame has %v, but the watched keys are %v", changed, a.watch.Keys)
		}
		a.bodies[changed.Key] = changed.Body
	}
	a.watch.Frames = append(a.watch.Frames, model.Frame{Time: l.config.GetTime(), Bodies: a.bodies})
}

// checkVersion requires that each write raises an object's version, and that nothing else changes it (P4).
func (a *WatchAudit) checkVersion(changed model.Copy, version uint64) {
	if !changed.Exists() {
		return
	}
	c, key := a.worker.load.codec, changed.Key
	if version <= a.versions[key] {
		c.failf("a frame has %v with version %d, expected more than %d", changed, version, a.versions[key])
	} else if changed.Value == a.bodies[key].Value && !c.editedKeys.Contains(key) {
		c.failf("the version of %v has changed from %d to %d without a write", changed, a.versions[key], version)
	}
	a.versions[key] = version
}

// CheckCurrent returns nil if the frames so far lead to the current state.
func (a *WatchAudit) CheckCurrent() error {
	c := a.worker.load.codec
	return a.worker.client.Run(txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
		objects, err := tx.GetMany(c.listNames(slices.Collect(a.watch.Keys.All()))...)
		for _, current := range c.decodeObjects(objects) {
			if shown := (model.Copy{Key: current.Key, Body: a.bodies[current.Key]}); !shown.Equal(current) {
				return fmt.Errorf("a watch shows %v, expected the current %v", shown, current)
			}
		}
		return err
	})
}
