package invariants

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
)

// WatchFrameName is the name of the attempts that stand for frames.
const WatchFrameName = "watch frame"

// watchableWorkload has an invariant that half a transaction breaks.
type watchableWorkload interface {
	selectWatched(group int) txn.WatchOptions
	// checkSnapshot checks the watched objects that exist, which are in key order.
	checkSnapshot(a *attempt, objects []register)
}

func (b bank) selectWatched(group int) txn.WatchOptions {
	return txn.WatchOptions{Keys: b.keys.listKeys(group, accountsPerGroup)}
}

func (bank) checkSnapshot(a *attempt, objects []register) { a.checkBalances(objects) }

func (r registers) selectWatched(group int) txn.WatchOptions {
	return txn.WatchOptions{Keys: r.keys.listKeys(group, registersPerGroup)}
}

func (registers) checkSnapshot(a *attempt, objects []register) {
	a.expect(len(objects)%registersPerGroup == 0, "%d of %d registers exist", len(objects), registersPerGroup)
	a.checkSameWriter(objects)
}

func (c createDelete) selectWatched(group int) txn.WatchOptions {
	return txn.WatchOptions{Keys: c.keys.listKeys(group, 2)}
}

func (createDelete) checkSnapshot(a *attempt, objects []register) {
	if len(objects) > 0 {
		marker := objects[len(objects)-1]
		a.expect(int(marker.number) == len(objects)-1, "%d objects exist, and the marker %s holds %d", len(objects), marker.Key, marker.number)
		a.checkSameWriter(objects)
	}
}

func (s writeSkew) selectWatched(group int) txn.WatchOptions {
	if s.variant == skewOnRange {
		return txn.WatchOptions{Prefixes: []string{s.formatPrefix(group)}}
	}
	return txn.WatchOptions{Keys: s.keys.listKeys(group, claimKeysPerGroup)}
}

func (writeSkew) checkSnapshot(a *attempt, objects []register) { a.findClaims(objects) }

// WatchAudit checks the frames of one watch. It is not safe for concurrent use.
type WatchAudit struct {
	// Options selects the objects. The caller starts the watch after NewWatchAudit has returned.
	Options txn.WatchOptions

	worker    *Worker
	load      watchableWorkload
	startTime time.Duration
	objects   map[string]txn.Object
}

// NewWatchAudit chooses a group to watch, after SetUp. It returns nil if no workload suits a watch.
func (w *Worker) NewWatchAudit() *WatchAudit {
	for _, index := range w.random.Perm(len(w.suite.workloads)) {
		if load, isWatchable := w.suite.workloads[index].(watchableWorkload); isWatchable {
			group := w.random.IntN(w.suite.groupCount)
			return &WatchAudit{load.selectWatched(group), w, load, w.suite.recorder.GetTime(), map[string]txn.Object{}}
		}
	}
	return nil
}

// ApplyFrame records a broken invariant unless frame leads to a consistent, newer snapshot. A
// snapshot may lag, so only one of its objects enters the history, as a read that began with the watch.
func (v *WatchAudit) ApplyFrame(frame txn.Frame) {
	a := &attempt{Attempt: v.worker.suite.recorder.StartAttempt(WatchFrameName, 0)}
	a.StartTime = v.startTime
	for _, object := range frame.Objects {
		previous := v.objects[object.Key]
		delete(v.objects, object.Key)
		if object.Exists {
			a.expect(object.Version() >= previous.Version(), "the watch of %s went back from version %d to %d", object.Key, previous.Version(), object.Version())
			v.objects[object.Key] = object
		}
	}
	a.recordReads(frame.Objects[:min(len(frame.Objects), 1)])
	var snapshot []register
	for _, key := range slices.Sorted(maps.Keys(v.objects)) {
		snapshot = append(snapshot, decodeRegister(v.objects[key]))
	}
	v.load.checkSnapshot(a, snapshot)
	if a.BrokenInvariant != "" {
		a.BrokenInvariant += fmt.Sprintf(" (watch of %v%v, frame of %d objects)", v.Options.Keys, v.Options.Prefixes, len(frame.Objects))
	}
	v.worker.recordValidatedReads(a, nil)
}

// CheckCurrent returns nil if the frames so far lead to the current state.
func (v *WatchAudit) CheckCurrent() error {
	var current []txn.Object
	err := v.worker.client.Run(txn.Options{ReadOnly: true}, func(tx *txn.Tx) (err error) {
		if len(v.Options.Prefixes) > 0 {
			current, err = tx.Scan(v.Options.Prefixes[0], txn.ScanOptions{})
		} else {
			current, err = tx.GetMany(v.Options.Keys...)
		}
		return err
	})
	if err != nil {
		return err
	}
	actual, expected := map[string]history.ID{}, map[string]history.ID{}
	for key, object := range v.objects {
		actual[key] = decodeRegister(object).writer
	}
	for _, object := range current {
		if object.Exists {
			expected[object.Key] = decodeRegister(object).writer
		}
	}
	if !maps.Equal(actual, expected) {
		return fmt.Errorf("a watch shows the writers %v, but the current ones are %v", actual, expected)
	}
	return nil
}
