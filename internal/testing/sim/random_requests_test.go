package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/protocol/frontend"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

const forbiddenValue = "forbidden value"

var (
	restrictedPrincipal = &auth.Principal{Rights: auth.Rights{
		Write: []string{"a/"}, Ranges: []auth.Range{{Prefix: "c/", Where: map[string][]string{"depot": {`"leeds"`}}}},
	}}

	permittedKeys = []string{"a/1", "a/2", "a/3", "a/4", "a/{t}/1", "a/{t}/2", "a/{t}/3", "a/{u}/1"}
	forbiddenKeys = []string{"b/1", "b/{t}/1", "c/outside", "c/{t}/outside"}
	randomLabels  = []string{"", "x", "y"}

	// omittedOperations do not reach the node, or need the admin right.
	omittedOperations = []protoreflect.Name{"admin", "indexes", "install_catalog", "renew_token"}
)

// requestGenerator fills the fields of requests by reflection, so it also covers fields that are added later.
type requestGenerator struct {
	*simulation
	client *client
	ranges []*wire.RangeRead // from responses
}

func (g *requestGenerator) drawKey() string {
	if g.random.drawBool(0.05) {
		return drawElement(g.random, forbiddenKeys...)
	}
	return drawElement(g.random, permittedKeys...)
}

func (g *requestGenerator) drawString(name protoreflect.Name) string {
	switch name {
	case "label", "labels", "referent_labels", "followed_labels", "counter", "counters", "name":
		return drawElement(g.random, randomLabels...)
	case "consumer", "delete_consumer":
		return drawElement(g.random, randomLabels...)
	case "start":
		return drawElement(g.random, "a/", "a/{t}/", "a/{t}/2")
	case "end", "scanned_end":
		return drawElement(g.random, "", "a/{t}/2", "a/{t}0", "a0")
	}
	return g.drawKey()
}

func (g *requestGenerator) drawNumber(name protoreflect.Name) uint64 {
	switch {
	case g.random.drawBool(0.1):
		return drawElement[uint64](g.random, 1<<31, 1<<63, math.MaxInt64, math.MaxUint64)
	case name == "attempt_time":
		return g.client.GetClusterTime()
	}
	return drawElement[uint64](g.random, 0, 1, 2, 3, 3, 300)
}

func (g *requestGenerator) drawValue(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	number := g.drawNumber(field.Name())
	switch value := empty.Interface().(type) {
	case protoreflect.Message:
		g.fillMessage(value)
	case string:
		return protoreflect.ValueOf(g.drawString(field.Name()))
	case []byte:
		refs := []*wire.Ref{{Label: "x", Key: g.drawKey()}, {Label: "y", Key: drawElement(g.random, forbiddenKeys...)}}
		return protoreflect.ValueOf(wire.Encode(&wire.Content{Refs: refs}))
	case bool:
		return protoreflect.ValueOf(g.random.drawBool(0.5))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(number))
	case uint32:
		return protoreflect.ValueOf(uint32(number))
	case uint64:
		return protoreflect.ValueOf(number)
	case int64:
		return protoreflect.ValueOf(int64(number))
	}
	return empty
}

func (g *requestGenerator) fillMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for _, index := range g.random.Perm(fields.Len()) {
		switch field := fields.Get(index); {
		case g.random.drawBool(getOmissionProbability(field.Name())):
		case field.ContainingOneof() != nil && message.WhichOneof(field.ContainingOneof()) != nil:
		case field.IsList():
			for list := message.Mutable(field).List(); list.Len() == 0 || g.random.drawBool(0.4); {
				list.Append(g.drawValue(field, list.NewElement()))
			}
		default:
			message.Set(field, g.drawValue(field, message.NewField(field)))
		}
	}
	g.makePlausible(message.Interface())
}

func getOmissionProbability(name protoreflect.Name) float64 {
	switch name {
	case "admin": // the node does not get these requests
		return 1
	case "placement", "relocation", "calls", "measured_bytes", "has_advisory_lock", "client_time", "continuation", "origin", "members", "principal", "omits_members":
		return 0.97
	case "key", "parts", "attempt_time": // few requests are valid without them
		return 0.05
	}
	return 0.4
}

// makePlausible lets more requests get past the first checks.
func (g *requestGenerator) makePlausible(message proto.Message) {
	taggedShard := keyspace.FindShard("{t}", uint32(g.config.shardCount))
	switch message := message.(type) {
	case *wire.Commit:
		message.AttemptNonce = g.random.Uint64() // S3 forbids a client to use an attempt ID twice
		for _, part := range message.Parts {
			if g.random.drawBool(0.8) { // most random reads are stale
				part.Reads, part.Ranges = nil, nil
			}
		}
	case *wire.RangeRead:
		if len(g.ranges) > 0 && g.random.drawBool(0.8) {
			scanned := drawElement(g.random, g.ranges...)
			message.LeaderIndex, message.ChangeCount = scanned.LeaderIndex, scanned.ChangeCount
			message.Start, message.End = scanned.Start, scanned.End
		}
	case *wire.Query:
		message.Index, message.RefersTo, message.Equal, message.Cursor = "", "", nil, ""
		message.Prefix = drawElement(g.random, "a/", "a/", "a/{t}/", "b/", "")
		message.Start, message.End = drawElement(g.random, "", strconv.Quote(g.drawKey())), drawElement(g.random, "", strconv.Quote(g.drawKey()))
	case *wire.FeedRequest:
		g.keepOneFeedOperation(message)
	case *wire.ReadFeedRequest:
		message.After = drawElement(g.random, message.After, feedcursor.Earliest, feedcursor.Earliest, feedcursor.Latest)
	case *wire.Consumer:
		message.Cursor, message.Owner = drawElement(g.random, message.Cursor, feedcursor.Earliest), ""
	case *wire.Part:
		if g.random.drawBool(0.4) {
			message.Shard = taggedShard
		}
	}
}

func (g *requestGenerator) keepOneFeedOperation(request *wire.FeedRequest) {
	message, fields := request.ProtoReflect(), request.ProtoReflect().Descriptor().Fields()
	for _, index := range g.random.Perm(fields.Len())[1:] {
		if field := fields.Get(index); field.Name() != "caller" {
			message.Clear(field)
		}
	}
}

// drawRequest returns a request that the session of restrictedPrincipal would pass to the node.
func (g *requestGenerator) drawRequest() *wire.Request {
	operations := new(wire.Request).ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
	operation := operations.Get(g.random.IntN(operations.Len()))
	if slices.Contains(omittedOperations, operation.Name()) {
		operation = operations.ByName("commit")
	}
	for range 100_000 {
		request := &wire.Request{Operation: &wire.Request_Routes{}}
		message := request.ProtoReflect()
		g.fillMessage(message)
		message.Set(operation, g.drawValue(operation, message.NewField(operation)))
		if wire.CheckRequest(request, uint32(g.config.shardCount)) == nil && restrictedPrincipal.CheckRequest(request) == nil {
			return request
		}
	}
	panic(fmt.Sprintf("no random request with the operation %s is permitted; see omittedOperations", operation.Name()))
}

func (g *requestGenerator) runFunction(tx *txn.Tx, _ mixedload.Client, _ wire.AttemptID) ([]byte, error) {
	object, err := tx.Get(g.drawKey())
	return object.Value, errors.Join(err, tx.Put(g.drawKey(), nil))
}

func (g *requestGenerator) sendRequest() {
	request, release := g.drawRequest(), new(wire.Release)
	if g.fillMessage(release.ProtoReflect()); g.random.drawBool(0.2) {
		g.client.PostRelease(release)
	}
	if commit := request.GetCommit(); commit != nil {
		commit.SetAttemptID(commit.AttemptTime, commit.AttemptNonce)
	}
	if call := request.GetCall(); call != nil {
		call.SetAttemptID(call.AttemptTime, g.random.Uint64())
		call.Caller = restrictedPrincipal.BuildCaller(call.Name)
		g.runningTask.calledFunction = g.runFunction
		g.recordSentCall(request, wire.AttemptID{})
	}
	g.runningTask.deadline = g.now + time.Minute
	response, err := g.client.getPool().CallRaw(g.runningTask, request)
	switch {
	case err != nil:
		g.failf("the request %v has no response: %w", request, err)
	case bytes.Contains(wire.Encode(response), []byte(forbiddenValue)):
		g.failf("the response to %v has an object that the principal may not read: %v", request, response)
	case response.Range != nil:
		g.ranges = append(g.ranges, response.Range)
	case response.Grant != nil && g.random.drawBool(0.9):
		g.client.PostRelease(&wire.Release{Transaction: response.Grant.Lock, Shards: response.Grant.Shards})
	}
}

func (s *simulation) connectRestrictedClient() *client {
	c := s.addClient(0)
	c.sessionServers = []*server{drawElement(s.random, s.servers...)} // the rights belong to one session
	s.startTask(func(t *task) {
		if _, err := c.GetSessionServer(t); err != nil {
			s.failf("the client cannot connect: %w", err)
		}
	})
	for c.findSessionServerConnection() == nil {
		s.runFor(time.Millisecond)
	}
	p, id := c.findSessionServerConnection().process, c.findSessionServerConnection().id
	identity := frontend.Identity{
		CanRead: restrictedPrincipal.CanRead, ReadablePrefixes: restrictedPrincipal.Write, Ranges: restrictedPrincipal.CompileRanges(), RightsName: "restricted",
	}
	p.handleInput(clientSource, func() { p.node.OpenSession(id, identity) })
	return c
}

func (s *simulation) runRandomRequests(t *testing.T) {
	const clientCount, tasksPerClient, requestsPerTask = 2, 4, 60
	s.mustCommit(t, func(tx *txn.Tx) (err error) {
		for _, key := range forbiddenKeys {
			err = errors.Join(err, tx.Put(key, []byte(forbiddenValue)))
		}
		for _, key := range permittedKeys[:3] {
			ref := txn.Ref{Label: "x", Key: drawElement(s.random, permittedKeys...)}
			err = errors.Join(err, tx.Put(key, nil, ref), tx.SetGroup(key, "group"))
		}
		return errors.Join(err, tx.SetGroup(forbiddenKeys[0], "group"))
	})
	remainingCount := clientCount * tasksPerClient * requestsPerTask
	for range clientCount {
		g := &requestGenerator{simulation: s, client: s.connectRestrictedClient()}
		for range tasksPerClient {
			s.startTask(func(*task) {
				for range requestsPerTask {
					g.sendRequest()
					remainingCount--
				}
			})
		}
	}
	s.waitUntil("the end of the requests", 10*time.Minute, func() error {
		if remainingCount > 0 {
			return fmt.Errorf("%d requests remain", remainingCount)
		}
		return nil
	})
	s.disconnectClients()
	for _, name := range randomLabels[1:] {
		s.startFeedTask(func(c changefeed.Client, t *task) { _ = c.DeleteConsumer(t, name) }) // it need not exist
	}
	s.waitForFeedTasks("the deletion of the consumers")
	s.changeLayout(func(layout *wire.Layout) { layout.ChangeRetention = nil })
	s.waitUntil("the end of all work", livenessTimeout, s.checkIdle)
	s.expectCommit(nil, livenessTimeout, s.listShards()...)
	s.checkMemoryIsReleased()
}

func startSmallCluster(t *testing.T, seed uint64) *simulation {
	s := newSimulation(seed, nil)
	configureSize(3, 1, 4)(&s.config)
	s.config.checksMemory, s.config.limits.Requests = true, 64
	s.config.limits.OutcomeRetention = 40 * time.Second // ends in checkMemoryIsReleased
	s.config.feed.retention = &wire.ChangeRetention{MaxAgeMs: uint64(time.Hour.Milliseconds()), MaxBytes: 1 << 30}
	const latency = time.Millisecond
	s.config.networkLatency, s.config.clientLatency, s.config.diskLatency = latency, latency, latency
	s.sentCalls = map[uint64]*sentCall{}
	t.Cleanup(s.stopTasks)
	s.startCluster()
	return s
}

// Every request that passes the session's checks gets a response, which shows no forbidden object. No server
// panics, or keeps memory after the clients have left.
func TestRandomRequests(t *testing.T) {
	t.Parallel()
	for seed := range max(*seedCount/25, 1) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := startSmallCluster(t, seed)
			defer func() {
				if s.err != nil {
					t.Error(s.err, recover())
				}
			}()
			s.runRandomRequests(t)
		})
	}
}
