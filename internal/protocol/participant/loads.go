package participant

import "github.com/dalmoor-freight/qgraph/internal/storage"

// objectLoader makes the stored state of open objects known. A request waits while that reads the store.
type objectLoader struct {
	term
	objects  *objectTable
	requests *requestQueue
}

// maxParallelLoads bounds the memory that a request uses beyond the size of its response.
const maxParallelLoads = 128

// load makes o's body or counters known, now or before r runs again.
func (ol *objectLoader) load(r *request, o *object, family storage.ColumnFamily) {
	if family == storage.Bodies && o.Data.isBodyKnown || family == storage.Counters && o.Data.areCountersKnown {
		return
	}
	ol.loadValue(r, o, family, false)
}

func (r *request) takeValue(o *object, family storage.ColumnFamily, value []byte, needsOnlyHeader bool) {
	if needsOnlyHeader {
		o.Data.setLoadedHeader(r, value)
	} else {
		o.Data.setLoaded(family, value)
	}
}

func (ol *objectLoader) loadValue(r *request, o *object, family storage.ColumnFamily, needsOnlyHeader bool) {
	if value, isCached := ol.partition.GetHashed(family, o.Key, o.KeyHash); isCached || family == storage.Counters && !ol.mayHaveCounters {
		r.takeValue(o, family, value, needsOnlyHeader)
		return
	}
	ol.readStorage(r, family, o.Key, func(value []byte) { r.takeValue(o, family, value, needsOnlyHeader) })
}

// readStorage passes a value that is not cached to take before r runs again, or refuses r.
func (ol *objectLoader) readStorage(r *request, family storage.ColumnFamily, key string, take func(value []byte)) {
	ol.executor.Process.Counters.StorageReads++
	r.loadCount++
	r.isReferenced = true
	ol.partition.Load(family, key, func(value []byte, err error) {
		if !ol.isCurrent() || r.isFinished {
			return
		}
		if err == nil {
			take(value)
		} else {
			ol.requests.refuse(r, ol.buildDamageFailure())
		}
		ol.finishLoad(r)
	})
}

// finishLoad evaluates r again once it waits for no more work of the storage.
func (ol *objectLoader) finishLoad(r *request) {
	r.loadCount--
	if !ol.isCurrent() {
		return
	}
	if r.loadCount == 0 {
		ol.requests.wake(r)
	}
	ol.requests.runRequests()
}

// loadItems loads r's itemCount items in order until they exceed maxBytes, and counts them in
// r.loadedCount and r.loadedBytes. It returns false if r has to wait for storage.
func (ol *objectLoader) loadItems(r *request, itemCount, maxBytes int, getItem func(index int) storedItem) bool {
	for r.loadedCount < itemCount && r.loadedBytes <= maxBytes {
		end := min(r.loadedCount+maxParallelLoads, itemCount)
		for index := r.loadedCount; index < end; index++ {
			item := getItem(index)
			ol.loadItem(r, item.object, item.counter)
		}
		if r.loadCount > 0 {
			return false
		}
		for ; r.loadedCount < end && r.loadedBytes <= maxBytes; r.loadedCount++ {
			r.loadedBytes += getItem(r.loadedCount).countBytes()
		}
	}
	return true
}
