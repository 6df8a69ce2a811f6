package chaos

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

var (
	isLong       = flag.Bool("long", false, "run at full size, and assert the speed targets; needs about 8 cores")
	depotRate    = flag.Float64("depot-rate", 2000, "with -long: transactions per second on the 50 hot depots")
	longDuration = flag.Duration("outage", 5*time.Minute, "with -long: the time for which a shard has no majority")
)

func TestMain(m *testing.M) {
	if address := os.Getenv(applicationAddressVariable); address != "" {
		if err := runApplication(address); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	clustertest.Main(m, "TestPromises", "TestHealthyShards", "TestOverload")
}

func chooseSize[T any](short, long T) T {
	if *isLong {
		return long
	}
	return short
}

// checkTarget logs a measurement. With -long it fails the test if the value exceeds limit.
func checkTarget[T ~int64 | ~float64](t *testing.T, name string, value, limit T) {
	t.Helper()
	t.Logf("%s: %v (target: at most %v)", name, value, limit)
	if *isLong && value > limit {
		t.Errorf("%s misses its target", name)
	}
}

// fixture is a cluster with clients, and with keys on known shards.
type fixture struct {
	*testing.T
	local    *devcluster.Cluster
	layout   *wire.Layout
	clients  []*qgraph.Client
	prefixes []string      // by shard
	timeout  time.Duration // of a stream's transactions
}

func newFixture(t *testing.T, serverCount, clientCount int) *fixture {
	return newFixtureOfConfig(t, devcluster.Config{ServerCount: serverCount, Conditions: transport.Conditions{Latency: 500 * time.Microsecond}}, clientCount)
}

func newFixtureOfConfig(t *testing.T, config devcluster.Config, clientCount int) *fixture {
	f := &fixture{T: t, timeout: 10 * time.Second}
	config.ShardCount, config.MemoryBytes = chooseSize(32, 256), chooseSize(256<<20, 512<<20)
	f.local = clustertest.Start(t, config)
	var err error
	f.layout, err = status.Caller{}.FetchLayout(t.Context(), f.local.GetAddresses()...)
	f.check(err)
	f.prefixes = listShardPrefixes("", uint32(len(f.layout.Shards)))
	for range clientCount {
		f.clients = append(f.clients, f.connect())
	}
	return f
}

func (f *fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) connect() *qgraph.Client {
	client, err := qgraph.Connect(f.Context(), qgraph.Config{Addresses: f.local.GetAddresses()})
	f.check(err)
	f.Cleanup(func() { _ = client.Close() })
	return client
}

func (f *fixture) apply(action func(index int) error, servers []uint32) {
	f.Helper()
	for _, id := range servers {
		f.check(action(int(id) - 1))
	}
}

func (f *fixture) newTimeoutContext() context.Context {
	ctx, cancel := context.WithTimeout(f.Context(), recoveryTimeout)
	f.Cleanup(cancel)
	return ctx
}

// splitShards returns the key prefixes of the shards that keep a majority without servers, and of the others.
func (f *fixture) splitShards(servers []uint32) (healthy, lost []string) {
	for shard, replicas := range f.layout.Shards {
		remaining := slices.DeleteFunc(slices.Clone(replicas.Servers), func(id uint32) bool { return slices.Contains(servers, id) })
		if len(remaining) > int(f.layout.FaultTolerance) {
			healthy = append(healthy, f.prefixes[shard])
		} else {
			lost = append(lost, f.prefixes[shard])
		}
	}
	return healthy, lost
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// drawKey returns one of 100,000 keys.
func drawKey(random *rand.Rand, prefixes []string) string {
	return drawElement(random, prefixes) + strconv.Itoa(random.IntN(100_000/len(prefixes)))
}

// incrementAll reads and rewrites keys, as a reassignment does.
func incrementAll(tx *qgraph.Tx, keys ...string) error {
	objects, err := tx.GetMany(keys...)
	for _, object := range objects {
		count, _ := strconv.Atoi(string(object.Value)) // 0 if absent
		_ = tx.Put(object.Key, strconv.AppendInt(nil, int64(count+1), 10))
	}
	return err
}

// newStream returns an open loop of increments.
func (f *fixture) newStream(name string, rate float64, drawKeys func(*rand.Rand) []string) generator.Stream {
	return generator.Stream{Name: name, Rate: rate, MaxInFlight: 50_000, Execute: func(ctx context.Context, request generator.Request) generator.Outcome {
		ctx, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		keys := drawKeys(request.Random)
		class, isExpected := classifyError(drawElement(request.Random, f.clients).Update(ctx, func(tx *qgraph.Tx) error { return incrementAll(tx, keys...) }))
		if !isExpected {
			f.Errorf("stream %s: %v", name, class)
		}
		return generator.Outcome{Err: class}
	}}
}

// timeline is load that runs in the background.
type timeline struct {
	start time.Time
	stop  func() map[string]*generator.Series
}

func (f *fixture) startStreams(streams ...generator.Stream) timeline {
	start := time.Now()
	recorder := generator.NewRecorder(generator.Schedule{Start: start, Duration: time.Hour, DrainTimeout: time.Minute})
	ctx, cancel := context.WithCancel(f.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		generator.Run(ctx, recorder, streams...)
	}()
	f.Cleanup(func() { <-done })
	return timeline{start, func() map[string]*generator.Series {
		cancel()
		<-done
		return recorder.Finish()
	}}
}

// waitSeconds sleeps until count whole seconds of the timeline have passed, and returns the second that begins.
func (l timeline) waitSeconds(count int) int {
	second := int((time.Since(l.start)+900*time.Millisecond)/time.Second) + count
	time.Sleep(time.Until(l.start.Add(time.Duration(second) * time.Second)))
	return second
}
