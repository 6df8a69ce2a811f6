package bulk

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// serveCommits answers each commit after getLatency, and other requests at once, until conn ends.
func serveCommits(conn *transport.Conn, getLatency func(*wire.Commit) time.Duration) {
	defer conn.Close()
	for batch := new(wire.RequestBatch); conn.Receive(batch) == nil; batch = new(wire.RequestBatch) {
		reply := new(wire.ResponseBatch)
		for _, request := range batch.Requests {
			response := &wire.Response{Id: request.Id}
			if request.GetCommit() == nil {
				reply.Responses = append(reply.Responses, response)
				continue
			}
			time.AfterFunc(getLatency(request.GetCommit()), func() {
				_ = conn.Send(&wire.ResponseBatch{Responses: []*wire.Response{response}}) // an error ends the next Receive
			})
		}
		_ = conn.Send(reply) // an error ends the next Receive
	}
}

// measureLoad loads objectCount copies of object into serveCommits, and returns the duration in virtual time.
func measureLoad(t *testing.T, objectCount int, object Object, getLatency func(*wire.Commit) time.Duration) (duration time.Duration) {
	defer func() { // two collections empty the pools, whose channels belong to this bubble
		runtime.GC()
		runtime.GC()
	}()
	bubble.Run(t, func(t *testing.T) {
		dial := func(context.Context) (*transport.Conn, *wire.Welcome, error) {
			clientEnd, serverEnd := net.Pipe()
			go serveCommits(transport.NewConn(serverEnd, transport.Options{}), getLatency)
			return transport.NewConn(clientEnd, transport.Options{}), &wire.Welcome{ClusterId: 1, ShardCount: 64, Server: 1}, nil
		}
		connected, err := session.Connect(t.Context(), session.Config{Addresses: []string{"a:1"}, Dial: dial})
		if err != nil {
			t.Fatal(err)
		}
		defer connected.Close()
		var committedCount atomic.Int64
		loader, err := NewLoader(t.Context(), connected, txn.Options{}, func(count int) { committedCount.Add(int64(count)) })
		if err != nil {
			t.Fatal(err)
		}
		defer loader.Close()
		startedAt := time.Now()
		for index := range objectCount {
			object.Key = fmt.Sprint("object/", index)
			if err := loader.Add(object); err != nil {
				t.Fatal(err)
			}
		}
		if err := loader.Flush(); err != nil || committedCount.Load() != int64(objectCount) {
			t.Fatalf("Flush returned %v after %d objects, expected nil after %d", err, committedCount.Load(), objectCount)
		}
		duration = time.Since(startedAt)
	})
	return duration
}

func TestLoaderFinishesAtLowBandwidth(t *testing.T) {
	const durationPerByte = 8 * time.Microsecond // 1 Mbit/s
	var idleAt time.Time
	duration := measureLoad(t, 6000, Object{Value: make([]byte, 4000)}, func(commit *wire.Commit) time.Duration {
		latency := max(time.Until(idleAt), 0) + time.Duration(commit.SizeVT())*durationPerByte
		idleAt = time.Now().Add(latency)
		return latency
	})
	if duration < 192*time.Second || duration > 210*time.Second {
		t.Errorf("the load took %v, expected 192 s to 210 s for 24 MB", duration)
	}
}

func TestLoaderGrowsItsWindowAtHighBandwidth(t *testing.T) {
	duration := measureLoad(t, 12_000, Object{Value: make([]byte, 4000)}, func(*wire.Commit) time.Duration { return time.Second })
	if duration > 7*time.Second {
		t.Errorf("the load of 48 MB took %v, expected at most 7 round trips of 1 s", duration)
	}
}

func TestLoaderLimitsTheAddsOfABatch(t *testing.T) {
	const maxAddCount = 4500
	object := Object{ReplacesCounters: true}
	for index := range 256 {
		object.Counters = append(object.Counters, &wire.SnapshotCounter{Name: fmt.Sprint("c", index), Value: 1})
	}
	largestAddCount := 0
	measureLoad(t, 1500, object, func(commit *wire.Commit) time.Duration {
		addCount := 0
		for _, part := range commit.Parts {
			addCount += len(part.Adds)
		}
		largestAddCount = max(largestAddCount, addCount)
		return time.Millisecond
	})
	if largestAddCount == 0 || largestAddCount > maxAddCount {
		t.Errorf("the largest batch has %d adds, expected 1 to %d", largestAddCount, maxAddCount)
	}
}
