package standby

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/changeset"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

var (
	faultSeed  = flag.Uint64("seed", 1, "the seed of the workload and the faults")
	faultCount = flag.Int("faults", 12, "the number of faults before each promotion")
)

const (
	workerCount = 6
	truckCount  = 40
	loadCount   = 200
)

func formatTruckKey(number int) string { return fmt.Sprint("truck/", number) }

// workload commits random transactions. Each also creates an object "entry/NUMBER", so that a state names its history.
type workload struct {
	mutex          sync.Mutex
	acknowledgedAt map[string]time.Time // by the key of the entry
	entryCount     int
}

func prepareWorkload(t *testing.T, client *qgraph.Client) *workload {
	requireNoError(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) (err error) {
		for number := range truckCount {
			err = errors.Join(err, tx.Put(formatTruckKey(number), fmt.Appendf(nil, `{"plate":%d}`, number)))
		}
		return err
	}))
	requireNoError(t, client.CreateIndex(newStepContext(t), qgraph.Index{Name: "plates", Prefix: "truck/", Fields: []string{"plate"}, Unique: true}))
	return &workload{acknowledgedAt: map[string]time.Time{}}
}

func (w *workload) startWorkers(t *testing.T, client *qgraph.Client) (stop func()) {
	workers := []func(context.Context){func(ctx context.Context) { toggleIndex(ctx, client) }}
	for worker := range uint64(workerCount) {
		workers = append(workers, func(ctx context.Context) {
			for random := rand.New(rand.NewPCG(*faultSeed, worker)); ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				w.commitRandomTransaction(ctx, client, random.Uint64())
			}
		})
	}
	return startWorkers(t, workers...)
}

// toggleIndex changes the indexes during the faults, which also make its requests fail.
func toggleIndex(ctx context.Context, client *qgraph.Client) {
	for ctx.Err() == nil {
		_ = client.CreateIndex(ctx, qgraph.Index{Name: "carriers", Prefix: "load/", Fields: []string{"truck:ref"}})
		time.Sleep(time.Second)
		_ = client.DropIndex(ctx, "carriers")
	}
}

func (w *workload) commitRandomTransaction(ctx context.Context, client *qgraph.Client, seed uint64) {
	w.mutex.Lock()
	w.entryCount++
	entryKey := fmt.Sprint("entry/", w.entryCount)
	w.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	err := client.Update(ctx, func(tx *qgraph.Tx) error {
		return errors.Join(tx.Put(entryKey, nil), changeRandomObjects(tx, rand.New(rand.NewPCG(seed, 0))))
	})
	if err == nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.acknowledgedAt[entryKey] = time.Now()
	}
}

func changeRandomObjects(tx *qgraph.Tx, random *rand.Rand) error {
	first, second := formatTruckKey(random.IntN(truckCount)), formatTruckKey(random.IntN(truckCount))
	load := fmt.Sprint("load/", random.IntN(loadCount))
	objects, err := tx.GetMany(first, second, load)
	if err != nil {
		return err
	}
	switch choice := random.IntN(6); {
	case choice == 0: // the unique index allows these writes only together
		return errors.Join(tx.Put(first, objects[1].Value), tx.Put(second, objects[0].Value))
	case choice == 1:
		amount := random.Int64N(100)
		return errors.Join(tx.Add(first, "freeKg", -amount), tx.Add(second, "freeKg", amount))
	case choice == 2 || !objects[2].Exists:
		return tx.Put(load, fmt.Append(nil, random.Uint32()), qgraph.Ref{Label: "truck", Key: first})
	case choice == 3:
		return tx.Delete(load)
	case choice == 4:
		return tx.SetGroup(load, first)
	}
	return errors.Join(tx.Add(load, "scans", 1), tx.AddRef(load, qgraph.Ref{Label: "seenBy", Key: second}))
}

// faultInjector has at most one fault at a time in each cluster.
type faultInjector struct {
	t         *testing.T
	random    *rand.Rand
	sites     []site
	standby   site
	followers []backgroundCommand
}

func (f *faultInjector) injectFaults() {
	for range *faultCount {
		undo := []func(){f.disturbServers(f.sites[0]), f.disturbServers(f.sites[1]), f.disturbFollower()}
		time.Sleep(time.Duration(100+f.random.IntN(700)) * time.Millisecond)
		for _, undoFault := range undo {
			undoFault()
		}
		for _, s := range f.sites {
			requireNoError(f.t, s.WaitUntilReady(newStepContext(f.t)))
		}
		time.Sleep(time.Duration(f.random.IntN(500)) * time.Millisecond)
	}
}

func (f *faultInjector) disturbServers(s site) (undo func()) {
	switch index := f.random.IntN(serverCount); f.random.IntN(8) {
	case 0, 1:
		requireNoError(f.t, s.Kill(index))
	case 2:
		requireNoError(f.t, s.Wipe(index))
	case 3:
		s.forEachServer(s.Kill)
	case 4:
		requireNoError(f.t, s.Pause(index))
		return func() { requireNoError(f.t, s.Resume(index)) }
	}
	return func() {
		for index := range serverCount {
			if !s.IsRunning(index) {
				requireNoError(f.t, s.Restart(index))
			}
		}
	}
}

// disturbFollower leaves a paused follower so until a later call, so that it resumes after a takeover.
func (f *faultInjector) disturbFollower() (undo func()) {
	index := f.random.IntN(len(f.followers))
	if choice := f.random.IntN(4); choice > 0 {
		_ = f.followers[index].Process.Signal([]syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT, syscall.SIGCONT}[choice-1]) // it may have ended
		return func() {}
	}
	f.followers[index].kill()
	return func() { f.followers[index] = f.standby.startCommand("standby", "follow") }
}

// replayedObject is in the format of both `export` and `changes --json`.
type replayedObject struct {
	value, refs string
	counters    map[string]int64
}

func parseBody(fields gjson.Result) (value, refs string) {
	for _, ref := range fields.Get("refs").Array() {
		refs += ref.Get("label").Str + "=" + ref.Get("key").Str + " "
	}
	return fields.Get("value").Str, refs
}

func addCounters(object *replayedObject, deltas gjson.Result) {
	for name, delta := range deltas.Map() {
		if object.counters[name] += delta.Int(); object.counters[name] == 0 {
			delete(object.counters, name)
		}
	}
}

// replayFeed applies the output of `changes --json` through lastCursor.
func replayFeed(feed, lastCursor string) map[string]*replayedObject {
	objects := map[string]*replayedObject{}
	for line := range strings.Lines(feed) {
		if gjson.Get(line, "cursor").Str > lastCursor {
			break
		}
		for _, change := range gjson.Get(line, "changes").Array() {
			key := change.Get("key").Str
			if change.Get("deleted").Bool() {
				delete(objects, key)
			}
			if change.Get("refs").Exists() {
				if objects[key] == nil {
					objects[key] = &replayedObject{counters: map[string]int64{}}
				}
				objects[key].value, objects[key].refs = parseBody(change)
			}
			addCounters(objects[key], change.Get("adds"))
		}
	}
	return objects
}

func exportObjects(s site) map[string]*replayedObject {
	objects := map[string]*replayedObject{}
	for line := range strings.Lines(s.expectSuccess("export")) {
		object := &replayedObject{counters: map[string]int64{}}
		object.value, object.refs = parseBody(gjson.Parse(line))
		addCounters(object, gjson.Get(line, "counters"))
		objects[gjson.Get(line, "key").Str] = object
	}
	return objects
}

func compareObjects(t *testing.T, actual, expected map[string]*replayedObject) {
	t.Helper()
	for _, key := range slices.Concat(slices.Collect(maps.Keys(actual)), slices.Collect(maps.Keys(expected))) {
		if fmt.Sprint(actual[key]) != fmt.Sprint(expected[key]) {
			t.Fatalf("%q is %v, expected %v; there are %d objects, expected %d", key, actual[key], expected[key], len(actual), len(expected))
		}
	}
}

// checkAcknowledged requires the entry of each commit that was acknowledged before the given time.
func (w *workload) checkAcknowledged(t *testing.T, objects map[string]*replayedObject, before time.Time) {
	t.Helper()
	keptCount := 0
	for key, acknowledgedAt := range w.acknowledgedAt {
		if objects[key] != nil {
			keptCount++
		} else if acknowledgedAt.Before(before) {
			t.Fatalf("%s is lost, although it was acknowledged %v before the promoted state", key, before.Sub(acknowledgedAt))
		}
	}
	if t.Logf("%d of %d acknowledged commits are kept", keptCount, len(w.acknowledgedAt)); keptCount == 0 {
		t.Error("the standby has no commit of the workload")
	}
}

func startFaultyPair(t *testing.T) (primary, standby site, injector *faultInjector) {
	primary, standby = startSites(t)
	standby.expectSuccess("standby", "init", "--primary", primary.joinAddresses())
	injector = &faultInjector{t: t, random: rand.New(rand.NewPCG(*faultSeed, workerCount)), sites: []site{primary, standby}, standby: standby}
	return primary, standby, injector
}

func (f *faultInjector) startFollowers() {
	f.followers = []backgroundCommand{f.standby.startCommand("standby", "follow"), f.standby.startCommand("standby", "follow")}
}

func (f *faultInjector) signalFollowers(signal syscall.Signal) {
	for _, follower := range f.followers {
		_ = follower.Process.Signal(signal) // it may have ended
	}
}

// pauseFollowersWithinWindow returns when the standby has stored a window of changes, and not finished applying it.
func (f *faultInjector) pauseFollowersWithinWindow() {
	connected, err := session.Connect(newStepContext(f.t), session.Config{Addresses: f.standby.GetAddresses(), IsMaintenance: true})
	requireNoError(f.t, err)
	defer connected.Close()
	waitUntil(f.t, func() error {
		f.signalFollowers(syscall.SIGCONT)
		time.Sleep(time.Duration(f.random.IntN(20_000)) * time.Microsecond)
		f.signalFollowers(syscall.SIGSTOP)
		time.Sleep(50 * time.Millisecond) // their requests finish, and the primary commits more
		return connected.Engine.Run(newStepContext(f.t), txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) error {
			if _, isComplete, err := changeset.ReadCursor(tx); err != nil || !isComplete {
				return err
			}
			return errors.New("the followers have stopped between two windows")
		})
	})
}

// interruptPromotion kills a run of the command at a random step.
func (f *faultInjector) interruptPromotion(target site, maxDelay time.Duration, flags ...string) {
	command := target.startCommand(append([]string{"cluster", "promote"}, flags...)...)
	time.Sleep(time.Duration(f.random.Int64N(int64(maxDelay))))
	command.kill()
}

func TestPromotedStandbyIsAPrefixOfThePrimarysHistory(t *testing.T) {
	primary, standby, injector := startFaultyPair(t)
	client := connectClient(t, primary)
	load := prepareWorkload(t, client)
	stopWorkers := load.startWorkers(t, client)
	injector.startFollowers()
	injector.injectFaults()
	injector.signalFollowers(syscall.SIGCONT)
	standby.waitUntilCurrent()

	// The followers stop within a window, and the standby loses its power. They resume after the promotion.
	injector.pauseFollowersWithinWindow()
	standby.forEachServer(standby.Kill)
	standby.forEachServer(standby.Restart)
	primary.forEachServer(primary.Pause)
	requireNoError(t, standby.WaitUntilReady(newStepContext(t)))
	injector.interruptPromotion(standby, 300*time.Millisecond, "--accept-loss")
	standby.expectSuccess("cluster", "promote", "--accept-loss")
	injector.signalFollowers(syscall.SIGCONT)
	primary.forEachServer(primary.Resume)
	former := standby.waitForRole("a fenced former primary", func(role status.ClusterRole) bool { return role.Former.IsFenced }).Former
	if err := client.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Put("late", nil) }); !errors.Is(err, qgraph.ErrUnavailable) {
		if _, isPending := errors.AsType[*qgraph.PendingError](err); !isPending {
			t.Errorf("a commit in the fenced cluster has returned %v, expected %v", err, qgraph.ErrUnavailable)
		}
	}
	stopWorkers()

	objects := exportObjects(standby)
	compareObjects(t, objects, replayFeed(standby.expectSuccess("standby", "lost", "--after=earliest", "--json"), former.LastCursor))
	load.checkAcknowledged(t, objects, former.CurrentAt)
	if lost := standby.expectSuccess("standby", "lost"); lost == "" {
		t.Error("the primary has committed nothing after the followers stopped")
	}
	standby.expectSuccess("verify")
	standby.expectFailure("unique", "put", "truck/new", `{"plate":1}`)
}

func TestPromotedStandbyLosesNothingInInterruptedSwitches(t *testing.T) {
	first, second, injector := startFaultyPair(t)
	client := connectClient(t, first, second)
	load := prepareWorkload(t, client)
	injector.startFollowers()
	second.waitUntilCurrent()
	for _, sites := range [][2]site{{first, second}, {second, first}, {first, second}} {
		primary, standby := sites[0], sites[1]
		stopWorkers := startWorkers(t, func(ctx context.Context) {
			for random := rand.New(rand.NewPCG(*faultSeed, uint64(len(load.acknowledgedAt)))); ctx.Err() == nil; {
				load.commitRandomTransaction(ctx, client, random.Uint64())
				time.Sleep(time.Millisecond)
			}
		})
		undo := []func(){injector.disturbFollower()}
		for range 2 {
			injector.interruptPromotion(standby, 2*time.Second)
		}
		command := standby.startCommand("cluster", "promote")
		time.Sleep(time.Duration(injector.random.IntN(1500)) * time.Millisecond)
		undo = append(undo, injector.disturbServers(primary), injector.disturbServers(standby))
		time.Sleep(300 * time.Millisecond)
		for _, undoFault := range undo {
			undoFault()
		}
		_ = command.wait() // a failure leaves the switch to a later run
		waitUntil(t, func() error {
			_, err := standby.runCommand("cluster", "promote")
			return err
		})
		injector.signalFollowers(syscall.SIGCONT)
		primary.waitUntilCurrent()
		stopWorkers()
		for _, s := range sites {
			requireNoError(t, s.WaitUntilReady(newStepContext(t)))
		}
		load.checkAcknowledged(t, exportObjects(standby), time.Now())
		standby.expectSuccess("verify")
	}
}
