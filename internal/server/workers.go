package server

import (
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// workerCount is enough concurrent reads to keep a solid-state disk busy.
const workerCount = 16

// workerPool runs functions in order of submission on at most limit goroutines, which exist only
// while there is work. The node bounds how many functions are outstanding.
type workerPool struct {
	tasks    *sync.WaitGroup
	handoffs *handoffMonitor

	mutex        sync.Mutex
	pending      []func()
	runningCount int
	limit        int
}

func (p *workerPool) submit(work func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pending = append(p.pending, work)
	p.startWorkerLocked()
}

func (p *workerPool) changeLimit(delta int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.limit += delta
	p.startWorkerLocked()
}

func (p *workerPool) startWorkerLocked() {
	if len(p.pending) > 0 && p.runningCount < p.limit {
		p.runningCount++
		p.handoffs.recordRequest()
		p.tasks.Go(p.runWorker)
	}
}

func (p *workerPool) runWorker() {
	p.handoffs.recordStart()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.pending) > 0 && p.runningCount <= p.limit {
		work := p.pending[0]
		p.pending[0], p.pending = nil, p.pending[1:]
		p.mutex.Unlock()
		work()
		p.mutex.Lock()
	}
	p.runningCount--
}

// pooledStore does not count a worker towards the pool's limit while it writes. A checkpoint can
// take seconds and other writes wait for it, so they would otherwise hold up the reads.
type pooledStore struct {
	storage.Store
	workers *workerPool
}

func (s pooledStore) Write(batch *storage.Batch) error {
	s.workers.changeLimit(1)
	defer s.workers.changeLimit(-1)
	return s.Store.Write(batch)
}
