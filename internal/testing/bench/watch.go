package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

const (
	// maxAuditedTrucks is the limit of one Watch.
	maxAuditedTrucks     = 10_000
	dispatcherCacheBytes = 256 << 10
	// At the end, up to maxComparedWatchers must reach the store's state within deliveryTimeout.
	maxComparedWatchers = 200
	deliveryTimeout     = 30 * time.Second
)

// watcherSet is the watching clients of the board workload.
type watcherSet struct {
	driver   *driver
	clients  *clientPool
	watchers []*boardWatcher
	probe    atomic.Pointer[generator.Probe]
	cancel   context.CancelFunc
	readers  sync.WaitGroup
}

// boardWatcher follows one depot's trucks and initial shipments or, as the auditor, all trucks.
// After each frame the sum of its objects' terms must be expectedSum: see computeTerm.
type boardWatcher struct {
	watcher     *qgraph.Watcher
	isAuditor   bool
	depot       int64
	expectedSum uint64

	mutex  sync.Mutex
	copies map[fleet.Object]watchedCopy // without pointers, so that the driver's collections stay short
	sum    uint64
}

type watchedCopy struct {
	version, term uint64
	updateTime    int64
}

// startWatchers returns once every watcher has its first frame.
func (d *driver) startWatchers(ctx context.Context) (_ *watcherSet, err error) {
	hasAuditor := d.Audit && d.DataSet.Trucks <= maxAuditedTrucks
	set := &watcherSet{driver: d, watchers: make([]*boardWatcher, d.WatcherCount)}
	if hasAuditor {
		set.watchers = append(set.watchers, nil)
	}
	cacheBytes := -1
	if d.Dispatchers {
		cacheBytes = dispatcherCacheBytes
	}
	if set.clients, err = d.connectClients(ctx, len(set.watchers), cacheBytes, d.ClientRoundTrip); err != nil {
		return nil, err
	}
	var reading context.Context
	reading, set.cancel = context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	for index := range set.watchers {
		group.Go(func() error {
			watcher := &boardWatcher{isAuditor: hasAuditor && index == 0, copies: map[fleet.Object]watchedCopy{}}
			watcher.depot = rand.Int64N(d.DataSet.Depots)
			if d.Dispatchers {
				watcher.depot = (d.getFirstWatchedDepot() + int64(index)) % d.DataSet.Depots
			}
			if err := set.openWatch(ctx, set.clients.get(index), watcher); err != nil {
				return fmt.Errorf("starting a watcher: %w", err)
			}
			set.watchers[index] = watcher
			set.readers.Go(func() { set.readFrames(reading, watcher) })
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		set.stop()
		return nil, err
	}
	return set, nil
}

// getFirstWatchedDepot gives the dispatchers of each part the depots after those of the previous part.
func (d *driver) getFirstWatchedDepot() int64 { return int64(d.Part.Number-1) * int64(d.WatcherCount) }

// chooseDispatcher draws a client that watches depot. With fewer watchers than depots it substitutes a watched depot.
// Several parts must agree on the hot depots, so they substitute none of those, and draw any client.
func (s *watcherSet) chooseDispatcher(random *rand.Rand, depot int64, isHot bool) (client *qgraph.Client, chosenDepot int64) {
	watcherCount, depotCount := int64(len(s.watchers)), s.driver.DataSet.Depots
	if isHot && s.driver.Part.Count > 1 {
		return s.clients.get(random.IntN(len(s.watchers))), depot
	}
	offset := depot % watcherCount
	index := offset + depotCount*random.Int64N((watcherCount-1-offset)/depotCount+1)
	return s.clients.get(int(index)), (s.driver.getFirstWatchedDepot() + offset) % depotCount
}

func (s *watcherSet) openWatch(ctx context.Context, client *qgraph.Client, w *boardWatcher) (err error) {
	d := s.driver
	if w.isAuditor {
		for truck := range d.DataSet.Trucks {
			w.copies[fleet.Object{Kind: fleet.Truck, Index: truck}] = watchedCopy{}
		}
		for shipment := int64(0); shipment < d.DataSet.Shipments && d.isLinked(shipment); shipment++ {
			w.expectedSum += uint64(fleet.GetWeight(shipment))
		}
	} else {
		traversal := d.newDepotTraversal(w.depot, 1)
		err = client.View(ctx, func(tx *qgraph.Tx) error {
			objects, err := tx.Traverse(traversal)
			clear(w.copies)
			for _, object := range objects {
				name, parseErr := d.parseKey(object.Key)
				w.copies[name], err = watchedCopy{}, cmp.Or(err, parseErr)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	if w.watcher, err = client.Watch(ctx, qgraph.WatchOptions{Keys: s.listKeys(w)}); err != nil {
		return err
	}
	frame, err := w.watcher.Next(ctx)
	if err == nil {
		s.applyFrame(w, frame)
	}
	return err
}

func (s *watcherSet) listKeys(w *boardWatcher) (keys []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for name := range w.copies {
		keys = append(keys, s.driver.formatKey(name))
	}
	return keys
}

// findCopy reports whether w watches key.
func (s *watcherSet) findCopy(w *boardWatcher, key string) (name fleet.Object, copied watchedCopy, isWatched bool) {
	name, err := s.driver.parseKey(key)
	copied, isWatched = w.copies[name]
	return name, copied, isWatched && err == nil
}

func (s *watcherSet) readFrames(ctx context.Context, w *boardWatcher) {
	for {
		frame, err := w.watcher.Next(ctx)
		if err != nil {
			if ctx.Err() == nil {
				s.driver.violations.addIfViolation(fmt.Errorf("%w: a watcher ended: %w", errViolation, err))
			}
			return
		}
		s.applyFrame(w, frame)
	}
}

// applyFrame checks a frame, and records for each of its objects the time since the transaction's
// function wrote it, which is just before the commit was sent.
func (s *watcherSet) applyFrame(w *boardWatcher, frame qgraph.Frame) {
	now, probe := time.Now(), s.probe.Load()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, object := range frame.Objects {
		term, termErr := s.computeTerm(w, object)
		updateTime, timeErr := fleet.ParseUpdateTime(object.Value)
		name, previous, isWatched := s.findCopy(w, object.Key)
		if err := errors.Join(termErr, timeErr); err != nil || !isWatched || object.Version() < previous.version {
			s.driver.violations.addIfViolation(fmt.Errorf("%w: a watcher got an unwatched, older or damaged %s: %w", errViolation, object.Key, err))
			continue
		}
		if probe != nil && updateTime.UnixMicro() != previous.updateTime {
			probe.Record(updateTime, now, generator.Outcome{})
		}
		w.sum += term - previous.term
		w.copies[name] = watchedCopy{object.Version(), term, updateTime.UnixMicro()}
	}
	if w.sum != w.expectedSum {
		s.driver.violations.addIfViolation(fmt.Errorf("%w: a watcher saw a shipment on two trucks or on none", errViolation))
	}
}

// computeTerm returns, for the auditor, the weight of a truck's shipments. For other watchers it
// returns a hash of the object's references to watched objects, which the reverse references cancel.
func (s *watcherSet) computeTerm(w *boardWatcher, object qgraph.Object) (term uint64, err error) {
	if !w.isAuditor {
		var tally fleet.Tally
		object.Refs = slices.DeleteFunc(object.Refs, func(ref qgraph.Ref) bool { _, _, isWatched := s.findCopy(w, ref.Key); return !isWatched })
		err := s.driver.tallyReferences(&tally, object)
		return tally.ReferenceResidue, err
	}
	for _, ref := range object.Refs {
		shipment, err := s.driver.parseKey(ref.Key)
		if err != nil {
			return 0, err
		}
		term += uint64(fleet.GetWeight(shipment.Index))
	}
	return term, nil
}

func (s *watcherSet) startRecording(recorder *generator.Recorder) {
	if len(s.watchers) > 0 {
		s.probe.Store(recorder.NewProbe("visible"))
	}
}

// awaitDelivery reads the objects of a sample of the watchers, and checks that each gets those
// versions or later ones.
func (s *watcherSet) awaitDelivery(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	sample := slices.Values(s.watchers[:min(len(s.watchers), maxComparedWatchers)])
	err := processInBulk(ctx, s.driver, sample, func(ctx context.Context, client *qgraph.Client, w *boardWatcher) error {
		keys := s.listKeys(w)
		var objects []qgraph.Object
		err := client.View(ctx, func(tx *qgraph.Tx) (err error) {
			objects, err = tx.GetMany(keys...)
			return err
		})
		for err == nil && !s.hasReached(w, objects) {
			generator.SleepUntil(ctx, time.Now().Add(20*time.Millisecond))
			err = ctx.Err()
		}
		return err
	})
	if err != nil {
		s.driver.violations.addIfViolation(fmt.Errorf("%w: the watchers were not found current within %s of the end: %w", errViolation, deliveryTimeout, err))
	}
}

func (s *watcherSet) hasReached(w *boardWatcher, objects []qgraph.Object) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !slices.ContainsFunc(objects, func(object qgraph.Object) bool {
		_, copied, _ := s.findCopy(w, object.Key)
		return copied.version < object.Version()
	})
}

// stop may be called repeatedly.
func (s *watcherSet) stop() {
	s.cancel()
	s.readers.Wait()
	s.clients.close()
}
