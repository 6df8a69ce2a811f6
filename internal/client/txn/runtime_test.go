package txn

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// scriptedRuntime is a Runtime with virtual time. Its server has objects but no locks, and accepts
// every commit and validation unless intercept answers first.
type scriptedRuntime struct {
	t             *testing.T
	sessionServer *SessionServer
	now           time.Duration
	random        *rand.Rand
	items         map[string]*wire.Item
	intercept     func(request *wire.Request) (*wire.Response, error)

	requests                 []*wire.Request
	acknowledgements         []*wire.Acknowledge
	releases                 []*wire.Release
	sessionServerChangeCount int
}

const (
	testShardCount = 1024
	testLockID     = 77
)

func newScriptedEngine(t *testing.T) (*Engine, *scriptedRuntime) {
	runtime := &scriptedRuntime{
		t: t, sessionServer: &SessionServer{ClusterID: 7, ShardCount: testShardCount, Cache: NewCache(1 << 20)},
		random: rand.New(rand.NewPCG(1, 2)), items: map[string]*wire.Item{},
	}
	return NewEngine(runtime), runtime
}

func (r *scriptedRuntime) setObject(key, value string, version uint64) *wire.Item {
	r.items[key] = &wire.Item{Key: key, Version: version, ReadIndex: version, Content: encodeContent([]byte(value), nil)}
	return r.items[key]
}

// failCommits answers the next commits with codes, in order.
func (r *scriptedRuntime) failCommits(codes ...wire.Code) {
	r.intercept = func(request *wire.Request) (*wire.Response, error) {
		if request.GetCommit() == nil || len(codes) == 0 {
			return nil, nil
		}
		response := newFailureResponse(codes[0])
		codes = codes[1:]
		return response, nil
	}
}

func newFailureResponse(code wire.Code) *wire.Response {
	return &wire.Response{Failure: wire.NewFailure(code, "scripted")}
}

func collectRequests[T any](r *scriptedRuntime, get func(*wire.Request) *T) (found []*T) {
	for _, request := range r.requests {
		if operation := get(request); operation != nil {
			found = append(found, operation)
		}
	}
	return found
}

func (r *scriptedRuntime) Call(_ context.Context, request *wire.Request, options CallOptions) (response *wire.Response, sent bool, err error) {
	if failure := wire.CheckRequest(request, testShardCount); failure != nil {
		r.t.Fatalf("malformed request: %s", failure.Message)
	}
	request = request.CloneVT()
	r.requests, r.now = append(r.requests, request), r.now+time.Millisecond
	if r.intercept != nil {
		if response, err = r.intercept(request); err != nil {
			return nil, true, err
		}
	}
	if response == nil {
		response = &wire.Response{}
		for _, key := range request.GetRead().GetKeys() {
			item := r.items[key]
			if item == nil {
				item = &wire.Item{Key: key, Absent: true}
			}
			response.Items = append(response.Items, item)
		}
		if lock := request.GetLock(); lock != nil {
			response.Grant = &wire.LockGrant{Lock: testLockID, Members: []uint64{lock.Member}, Shards: []uint32{lock.Parts[0].Shard}}
		}
		for range request.GetCommit().GetParts() {
			response.Versions = append(response.Versions, 1000+uint64(len(r.requests)))
		}
	}
	response, err = options.Buffer.Decode(options.Buffer.Copy(wire.Encode(response)))
	return response, true, err
}

func (r *scriptedRuntime) GetSessionServer(context.Context) (*SessionServer, error) {
	return r.sessionServer, nil
}

func (*scriptedRuntime) FindDetour(context.Context, []*wire.Endpoint, time.Duration) string {
	return ""
}

func (r *scriptedRuntime) ChangeSessionServer(context.Context, time.Duration) bool {
	r.sessionServerChangeCount++
	return true
}

func (r *scriptedRuntime) PostAcknowledgement(acknowledgement *wire.Acknowledge) {
	r.acknowledgements = append(r.acknowledgements, acknowledgement.CloneVT())
}

func (r *scriptedRuntime) PostRelease(release *wire.Release) {
	r.releases = append(r.releases, release)
}

func (r *scriptedRuntime) Sleep(ctx context.Context, duration time.Duration, _ <-chan struct{}) error {
	r.now += duration
	return ctx.Err()
}

func (*scriptedRuntime) WithTimeout(ctx context.Context, _ time.Duration) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

func (*scriptedRuntime) GetRemainingTime(ctx context.Context) (time.Duration, bool) {
	deadline, hasDeadline := ctx.Deadline()
	return time.Until(deadline), hasDeadline
}

func (r *scriptedRuntime) GetMonotonicTime() time.Duration { return r.now }
func (r *scriptedRuntime) GetClusterTime() uint64          { return 1 + uint64(r.now.Microseconds()) }
func (r *scriptedRuntime) DrawRandom() uint64              { return r.random.Uint64() }
