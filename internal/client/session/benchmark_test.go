package session

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// startStubServer serves one client. Every object that it returns has content, and every commit succeeds.
func startStubServer(b *testing.B, content []byte) (address string) {
	listener, err := transport.Listen(b.Context(), "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = listener.Close() })
	go func() {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		conn, _, err := transport.Accept(b.Context(), socket, transport.Options{})
		if err != nil || conn.Send(&wire.Welcome{ProtocolVersion: wire.ProtocolVersion, ClusterId: 1, ShardCount: keyspace.DefaultShardCount}) != nil {
			return
		}
		version, clock := uint64(0), make([]byte, 24)
		for batch := new(wire.RequestBatch); conn.Receive(batch) == nil; batch = new(wire.RequestBatch) {
			reply := new(wire.ResponseBatch)
			for _, request := range batch.Requests {
				version++
				response := &wire.Response{Id: request.Id, Clock: clock}
				for _, key := range request.GetRead().GetKeys() {
					response.Items = append(response.Items, &wire.Item{Key: key, Version: version, ReadIndex: version, Content: content, Clock: clock})
				}
				for range request.GetCommit().GetParts() {
					response.Versions = append(response.Versions, version)
				}
				reply.Responses = append(reply.Responses, response)
			}
			_ = conn.Send(reply) // an error ends the next Receive
		}
	}()
	return listener.Addr().String()
}

func measureProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkUpdate reads and writes four 200-byte objects from 1,000 goroutines. Its figures include
// the stub server.
func BenchmarkUpdate(b *testing.B) {
	keys := make([]string, 227_000)
	for i := range keys {
		keys[i] = fmt.Sprint("shipment/", i)
	}
	content, _ := (&wire.Content{Value: make([]byte, 200)}).MarshalVT()
	for _, cacheMebibytes := range []int{0, 32, 128} {
		b.Run(fmt.Sprintf("cache=%dMiB", cacheMebibytes), func(b *testing.B) {
			s, err := Connect(b.Context(), Config{Addresses: []string{startStubServer(b, content)}, CacheBytes: cacheMebibytes << 20})
			if err != nil {
				b.Fatal(err)
			}
			defer s.Close()
			b.SetParallelism(1000 / runtime.GOMAXPROCS(0))
			b.ReportAllocs()
			startTime := measureProcessTime(b)
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					err := s.Engine.Run(b.Context(), txn.Options{}, func(tx *txn.Tx) error {
						objects, err := tx.GetMany(keys[rand.N(len(keys))], keys[rand.N(len(keys))], keys[rand.N(len(keys))], keys[rand.N(len(keys))])
						for _, object := range objects {
							err = errors.Join(err, tx.Put(object.Key, object.Value))
						}
						return err
					})
					if err != nil {
						b.Error(err)
					}
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "txn/s")
			b.ReportMetric(float64((measureProcessTime(b)-startTime).Microseconds())/float64(b.N), "CPU-us/txn")
		})
	}
}
