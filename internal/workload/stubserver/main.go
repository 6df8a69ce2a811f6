// Command stub is an in-memory, unreplicated stand-in for a cluster, which lets a driver run at saturation.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/hugepages"
	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/vclock"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

type object struct {
	hash atomic.Uint64
	sync.Mutex
	item struct {
		Version        uint64
		Content, Clock []byte
	}
	subscribers []*client
}

type client struct {
	conn             *transport.Conn
	mutex            sync.Mutex
	stale            sync.Mutex
	hashes, versions []uint64
	batches          [4]*wire.ResponseBatch // by the ticks until they are sent
}

var (
	mutex    sync.Mutex
	objects  = make([]object, 1<<20)
	clients  []*client
	counter  atomic.Uint64
	layout   = &wire.Layout{ClusterId: 1, FaultTolerance: 2}
	isStrict = flag.Bool("validate", true, "refuse stale reads")
)

func (c *client) getBatch(ticks int) *wire.ResponseBatch {
	if c.batches[ticks] == nil {
		c.batches[ticks] = &wire.ResponseBatch{}
	}
	return c.batches[ticks]
}

func (c *client) read(key string, skipsCache bool) *wire.Item {
	o := lockObject(keyspace.HashKey(key))
	defer o.Unlock()
	if o.item.Version == 0 {
		return &wire.Item{Key: key, Absent: true}
	}
	if !skipsCache && !slices.Contains(o.subscribers, c) {
		o.subscribers = append(o.subscribers, c)
	}
	return &wire.Item{Key: key, Version: o.item.Version, ReadIndex: 1<<15 + counter.Load(), Content: o.item.Content, Clock: o.item.Clock}
}

func (c *client) commit(commit *wire.Commit, response *wire.Response) {
	for _, part := range commit.Parts {
		for _, read := range part.Reads {
			o := lockObject(keyspace.HashKey(read.Key))
			isStale := o.item.Version != read.Version && *isStrict
			if o.Unlock(); isStale {
				response.Failure = &wire.Failure{Code: wire.Code_CODE_STALE, Items: append(response.Failure.GetItems(), c.read(read.Key, commit.SkipsCache))}
			}
		}
	}
	if response.Failure != nil {
		return
	}
	version := 1<<15 + counter.Add(1)
	clock := make(vclock.Clock, 0, 48)
	for _, part := range commit.Parts {
		clock = clock.Append(vclock.Entry{Shard: part.Shard, Index: version}).Append(vclock.Entry{Shard: part.Shard ^ 1, Index: 1 << 14})
	}
	response.Clock = clock
	for _, part := range commit.Parts {
		response.VoteIndexes = append(response.VoteIndexes, version)
		for _, write := range part.Writes {
			hash := keyspace.HashKey(write.Key)
			o := lockObject(hash)
			o.item.Version, o.item.Content, o.item.Clock = version, write.Content, clock
			for _, other := range o.subscribers {
				if other != c || commit.SkipsCache {
					other.stale.Lock()
					other.hashes, other.versions = append(other.hashes, hash), append(other.versions, version)
					other.stale.Unlock()
				}
			}
			if o.subscribers = o.subscribers[:0]; !commit.SkipsCache {
				o.subscribers = append(o.subscribers, c)
			}
			o.Unlock()
		}
	}
}

func (c *client) serve() {
	for batch := new(wire.RequestBatch); c.conn.Receive(batch) == nil; batch = new(wire.RequestBatch) {
		c.mutex.Lock()
		c.getBatch(0)
		for _, request := range batch.Requests {
			response, ticks := &wire.Response{Id: request.Id}, 1
			for _, key := range request.Read.GetKeys() {
				response.Items = append(response.Items, c.read(key, request.Read.SkipsCache))
			}
			if request.Commit != nil {
				c.commit(request.Commit, response)
				ticks = 3
			}
			if request.Admin != nil {
				response.Admin = &wire.AdminResponse{Layout: layout}
			}
			reply := c.getBatch(ticks)
			reply.Responses = append(reply.Responses, response)
		}
		if !batch.Ping && len(c.batches[0].Responses)+len(c.batches[0].InvalidatedHashes) == 0 {
			c.batches[0] = nil
		}
		c.mutex.Unlock()
	}
}

func main() {
	address, tick := flag.String("listen", "127.0.0.1:22000", ""), flag.Duration("tick", time.Millisecond, "")
	flag.Parse()
	hugepages.Request(4 << 30)
	debug.SetGCPercent(400)
	layout.Servers = []*wire.ServerInfo{{Id: 1, Address: *address}}
	for range 1024 {
		layout.Shards = append(layout.Shards, &wire.ReplicaSet{})
	}
	listener, err := transport.Listen(context.Background(), *address)
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		for range time.Tick(*tick) {
			mutex.Lock()
			for _, c := range clients {
				c.mutex.Lock()
				if c.batches[0] != nil {
					c.stale.Lock()
					c.batches[0].InvalidatedHashes, c.batches[0].InvalidatedVersions, c.hashes, c.versions = c.hashes, c.versions, nil, nil
					c.stale.Unlock()
					_ = c.conn.Send(c.batches[0])
				}
				c.batches = [4]*wire.ResponseBatch{c.batches[1], c.batches[2], c.batches[3]}
				c.mutex.Unlock()
			}
			mutex.Unlock()
		}
	}()
	for {
		socket, err := listener.Accept()
		if err != nil {
			log.Fatal(err)
		}
		conn, _, err := transport.Accept(context.Background(), socket, transport.Options{})
		if err != nil || conn.SendWelcome(&wire.Welcome{ClusterId: 1, ShardCount: 1024}) != nil {
			fmt.Println(err)
			continue
		}
		c := &client{conn: conn}
		mutex.Lock()
		clients = append(clients, c)
		mutex.Unlock()
		go c.serve()
	}
}

func lockObject(hash uint64) *object {
	for index := hash >> 20; ; index++ {
		if o := &objects[index%(1<<20)]; o.hash.Load() == hash || o.hash.CompareAndSwap(0, hash) {
			o.Lock()
			return o
		}
	}
}
