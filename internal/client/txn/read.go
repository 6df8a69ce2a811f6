package txn

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// ErrFetchLimit reports that a read exceeds Options.MaxFetchedBytes.
var ErrFetchLimit = errors.New("qgraph: the objects of one read are too large")

// Get returns the object with the given key, or ErrNotFound.
func (t *Tx) Get(key string) (Object, error) {
	var objects [1]Object
	if err := t.readInto(objects[:], []string{key}); err != nil {
		return Object{}, err
	}
	if !objects[0].Exists {
		return objects[0], fmt.Errorf("%w: key %q", ErrNotFound, key)
	}
	return objects[0], nil
}

// GetMany returns the objects with the given keys, in order.
func (t *Tx) GetMany(keys ...string) ([]Object, error) {
	objects := make([]Object, len(keys))
	if err := t.readInto(objects, keys); err != nil {
		return nil, err
	}
	return objects, nil
}

func (t *Tx) readInto(objects []Object, keys []string) error {
	if err := t.beginRead(); err != nil {
		return err
	}
	defer t.endCall()
	for _, key := range keys {
		if err := t.checkKey(key); err != nil {
			return t.endRunOnError(err)
		}
	}
	return t.endRead(t.loadObjects(objects, keys))
}

// loadObjects reads the keys that the run lacks, in one request, and fills objects.
func (t *Tx) loadObjects(objects []Object, keys []string) (err error) {
	t.readCount += len(keys) - 1
	indexes, missing := slices.Grow(make([]int, 0, 8), len(keys)), slices.Grow(make([]int, 0, 8), len(keys))
	if len(keys) > maxLinearEntries {
		t.entries = slices.Grow(t.entries, len(keys))
	}
	for _, key := range keys {
		if err := t.checkReadRight(key); err != nil {
			return err
		}
		indexes = append(indexes, t.findOrAddEntry(key))
	}
	for _, index := range indexes {
		if e := &t.entries[index]; e.source == sourceNone && (!e.change.replacesBody() || e.change.isInherited) {
			e.source, missing = sourceRequested, append(missing, index)
		}
	}
	if len(missing) > 0 {
		if err := t.loadBodies(missing); err != nil {
			return err
		}
		if err := t.refreshOutdatedCopies(); err != nil {
			return err
		}
	}
	for i, index := range indexes {
		if objects[i], err = t.readObject(&t.entries[index]); err != nil {
			return err
		}
	}
	return nil
}

// loadBodies adds the entries with the given indexes to the read set, or none if that would exceed its limit. It
// overwrites indexes.
func (t *Tx) loadBodies(indexes []int) error {
	if err := t.countReadObjects(len(indexes)); err != nil {
		for _, index := range indexes {
			t.entries[index].source = sourceNone
		}
		return err
	}
	if len(indexes) > 1 {
		t.prefetchLookups(indexes)
	}
	missing := indexes[:0]
	for _, index := range indexes {
		if e := &t.entries[index]; !t.loadLocalBody(e) {
			e.source, missing = sourceRequested, append(missing, index)
		}
	}
	return t.fetchBodies(missing)
}

// prefetchLookups lets the processor's cache misses overlap for the first of the entries with the given indexes.
func (t *Tx) prefetchLookups(indexes []int) {
	hashes := make([]uint64, 0, maxLinearEntries)
	for _, index := range indexes[:min(len(indexes), maxLinearEntries)] {
		hashes = append(hashes, t.entries[index].hash)
	}
	t.sessionServer.Cache.prefetchSlots(hashes)
	t.engine.hints.prefetchHints(hashes)
}

// findLocalBody looks in the prefetched items and the cache. A stale copy would waste an advisory lock, so a
// run that has one skips the hot copies, and all cached ones if it has wasted a lock before.
func (t *Tx) findLocalBody(key string, hash uint64) (body, source) {
	found, origin := body{}, sourceNone
	if item := t.prefetched[itemName{key: key}]; item != nil {
		found, origin = convertItem(item), sourceServer
	} else if referent := t.findReferent(key); referent != nil {
		found, origin = *referent, sourceServer
	} else if cached, isCached := t.sessionServer.Cache.lookUp(key, hash, &t.memory.ResponseBuffer); isCached || cached.hot || cached.location != 0 {
		if found = cached; isCached {
			origin = sourceCache
		}
	}
	if t.getSequence() != nil {
		return t.findSequencedBody(key, hash, found, origin)
	}
	if origin == sourceCache && t.lock != nil && t.mayWasteLock(key, &found) {
		return body{hot: found.hot, location: found.location}, sourceNone
	}
	return found, origin
}

func (t *Tx) loadLocalBody(e *entry) bool {
	if item := t.findConsistentItem(itemName{key: e.key}); item != nil {
		e.body, e.source = convertItem(item), sourceServer
	} else {
		e.body, e.source = t.findLocalBody(e.key, e.hash)
	}
	t.setLocation(e, e.body.location)
	if e.source == sourceCache {
		t.stats.CacheHits++
	} else {
		t.stats.CacheMisses++
	}
	return e.source != sourceNone
}

// fetchBodies reads the entries with the given indexes from their leaders.
func (t *Tx) fetchBodies(indexes []int) error {
	if len(indexes) == 0 {
		return nil
	}
	if t.deferRead(indexes) {
		return errReadDeferred
	}
	names := slices.Grow(make([]itemName, 0, 8), len(indexes))
	for _, index := range indexes {
		names = append(names, itemName{key: t.entries[index].key})
	}
	options := readOptions{isTransient: true, isForUpdate: !t.options.ReadOnly && t.getSequence() == nil}
	isOutdated := false
	err := t.fetchItems(names, options, func(item *wire.Item) {
		index, found := t.findEntry(item.Key)
		if !found {
			return
		}
		e, fetched := &t.entries[index], convertItem(item)
		if e.hasBody() && !e.body.isSameVersion(&fetched) {
			t.countSavedCommit()
			isOutdated = isOutdated || e.returned
		}
		e.body, e.source = fetched, sourceServer
		t.setLocation(e, item.Location)
	})
	if err == nil && isOutdated {
		t.retries.conflictCount++
		return errConflict
	}
	return err
}

func (t *Tx) countSavedCommit() {
	if !t.savedCommit {
		t.savedCommit = true
		t.stats.CommitsSaved++
	}
}

// readOptions holds the fields of a wire.ReadRequest. The zero value is a plain read.
type readOptions struct {
	isForUpdate          bool
	throughSessionServer bool
	// isTransient promises that no item is used after its visit, apart from its strings and bytes.
	isTransient bool
	// afterResponse, unless it is nil, is called after the visits of each response. Its error ends the read.
	afterResponse func() error
}

func (t *Tx) buildRead(names []itemName, options readOptions) (request *wire.Request) {
	if memory := &t.memory; options.isTransient {
		memory.read, memory.readOperation.Read = wire.ReadRequest{Keys: memory.keys[:0]}, &memory.read
		memory.request = wire.Request{Operation: &memory.readOperation}
		request = &memory.request
	} else {
		request = &wire.Request{Operation: &wire.Request_Read{Read: &wire.ReadRequest{}}}
	}
	read := request.GetRead()
	read.Keys = slices.Grow(read.Keys, len(names))
	read.IsForUpdate, read.ThroughSessionServer = options.isForUpdate, options.throughSessionServer
	read.SkipsCache = t.copies.skipsCache && options.isForUpdate
	if t.lock != nil {
		read.Transaction = t.lock.Lock
	}
	// A leader selects referents without options.Rights, and the ReadMeter would reveal the size of a forbidden one.
	if selection := t.engine.referents.selection.Load(); selection != nil && options.isTransient && t.options.Rights == nil {
		read.ReferentLabels, read.ReferentPositions = selection.labels, selection.positions
	}
	for i, name := range names {
		read.Keys = append(read.Keys, name.key)
		if name.counter != "" {
			if read.Counters == nil {
				read.Counters = make([]string, len(names))
			}
			read.Counters[i] = name.counter
		}
	}
	t.locator.setHints(read)
	return request
}

// fetchItems calls visit with the item of each of the distinct names. It splits large reads, and
// asks again for the items that a response omits.
func (t *Tx) fetchItems(names []itemName, options readOptions, visit func(*wire.Item)) error {
	defer t.memory.releaseMessage()
	for fetchedBytes := 0; len(names) > 0; {
		if limit := t.options.MaxFetchedBytes; limit > 0 && fetchedBytes > limit {
			return ErrFetchLimit
		}
		requested := names[:min(len(names), keyspace.MaxKeysPerRead)]
		response, err := t.call(t.buildRead(requested, options))
		if err != nil {
			return err
		}
		t.addReferents(response.Referents)
		for _, item := range response.Items {
			fetchedBytes += len(item.Content)
			visit(item)
		}
		if options.afterResponse != nil {
			if err := options.afterResponse(); err != nil {
				return err
			}
		}
		if len(response.Items) == len(requested) {
			names = names[len(requested):]
			continue
		}
		var received itemSet
		received.addAll(response.Items)
		nameCount := len(names)
		if names = slices.DeleteFunc(names, func(name itemName) bool { return received[name] != nil }); len(names) == nameCount {
			return errors.New("qgraph: the server answered a read with none of the requested items")
		}
	}
	return nil
}

// maxClockCheckedEntries bounds the read sets whose clocks are compared. The clocks of a wider one
// name most shards, so that most copies would be refreshed for nothing.
const maxClockCheckedEntries = 16

// refreshOutdatedCopies reads again each cached copy that is known current only up to an index that
// another read's clock is past. A read-only transaction skips this, since validation costs no more.
// A hot copy is left to the grant of its advisory lock. The objects of a group are exempt: they share a shard, so
// the clock of the newest would be past all the others.
func (t *Tx) refreshOutdatedCopies() error {
	if t.options.ReadOnly || len(t.entries) > maxClockCheckedEntries {
		return nil
	}
	suspects := make([]int, 0, maxClockCheckedEntries)
	for index := range t.entries {
		e := &t.entries[index]
		if e.source == sourceCache && !e.body.hot && e.location == 0 && t.findHighestIndex(e.directory) > e.body.readIndex {
			suspects = append(suspects, index)
		}
	}
	t.stats.ClockRefreshes += len(suspects)
	return t.fetchBodies(suspects)
}

// buildObject returns the body as the transaction sees it, its own change included.
func (e *entry) buildObject() (Object, error) {
	switch {
	case e.change.kind == changePut:
		return decodeObject(e.key, e.change.content, nil, 0)
	case e.change.kind == changeDelete || e.body.absent || !e.hasBody():
		return Object{Key: e.key}, nil
	case e.change.kind == changeEdit:
		return decodeEdited(e.key, e.body.content, e.change.edits...)
	}
	return decodeObject(e.key, e.body.content, e.body.clock, e.body.version)
}
