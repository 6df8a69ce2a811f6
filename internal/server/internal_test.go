package server

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

func TestQueueIsBoundedAndOrdered(t *testing.T) {
	wakeup := make(chan struct{}, 1)
	q := newQueue[int](10, func() { signal(wakeup) })
	if !q.pushUnlessFull(1, 6) || !q.pushUnlessFull(2, 6) || q.pushUnlessFull(0, 1) {
		t.Fatal("expected room for two items of weight 6")
	}
	q.push(3)
	go q.pushBlocking(4, 1)
	var all []int
	for len(all) < 4 {
		<-wakeup
		all = append(all, q.take(nil)...)
	}
	if !slices.Equal(all, []int{1, 2, 3, 4}) {
		t.Errorf("took %v", all)
	}
	q.pushBlocking(5, 10)
	go q.close()
	q.pushBlocking(6, 1)
	if items := q.take(nil); len(items) > 0 {
		t.Errorf("took %v from a closed queue", items)
	}
}

type blockedStore struct {
	storage.Store
	release chan struct{}
}

func (s blockedStore) Write(*storage.Batch) error { <-s.release; return nil }

func TestReadsDoNotWaitForWrites(t *testing.T) {
	var tasks sync.WaitGroup
	pool, release := &workerPool{tasks: &tasks, handoffs: new(handoffMonitor), limit: 2}, make(chan struct{})
	store := pooledStore{blockedStore{release: release}, pool}
	for range 10 {
		pool.submit(func() { _ = store.Write(nil) })
	}
	pool.submit(func() { close(release) })
	tasks.Wait()
	if pool.limit != 2 || len(pool.pending) > 0 {
		t.Errorf("the pool ends with limit %d and %d pending functions", pool.limit, len(pool.pending))
	}
}

func FuzzDecodeIdentity(f *testing.F) {
	seed, _ := (&identity{server: 3, name: "s3", layout: &wire.Layout{ClusterId: 7}}).encode()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeIdentity(data)
		if err != nil {
			return
		}
		encoded, encodeErr := decoded.encode()
		again, err := decodeIdentity(encoded)
		if err := errors.Join(encodeErr, err); err != nil || again.name != decoded.name || again.server != decoded.server || !wire.Equal(again.layout, decoded.layout) {
			t.Fatalf("%v became %v; error %v", decoded, again, err)
		}
	})
}
