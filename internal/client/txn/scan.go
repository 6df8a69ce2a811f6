package txn

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// ScanOptions selects one page of a scan. The zero value selects all keys.
type ScanOptions struct {
	// After skips the keys up to and including this one. Pass the last key of the previous page.
	After string
	// Limit is the most objects to return. Zero means no limit.
	Limit int
}

func (o ScanOptions) check() error {
	if o.Limit < 0 {
		return fmt.Errorf("%w: ScanOptions.Limit is %d, expected 0 or more", ErrInvalid, o.Limit)
	}
	return checkText("ScanOptions.After", o.After, keyspace.MaxKeyBytes)
}

// CheckPrefix returns an error unless all keys with prefix are on one shard.
func CheckPrefix(prefix string, allowSystemKeys bool) error {
	if _, found := keyspace.FindTag(prefix); !found {
		return fmt.Errorf("%w: prefix %.100q must contain a whole {tag}", ErrInvalid, prefix)
	}
	return CheckKey(prefix, allowSystemKeys)
}

// Scan returns the existing objects whose keys start with prefix, in key order.
func (t *Tx) Scan(prefix string, options ScanOptions) ([]Object, error) {
	if err := t.beginRead(); err != nil {
		return nil, err
	}
	defer t.endCall()
	if err := cmp.Or(CheckPrefix(prefix, t.options.AllowSystemKeys), options.check()); err != nil {
		return nil, t.endRunOnError(err)
	}
	limit := options.Limit
	if limit == 0 {
		limit = keyspace.MaxReadObjects + keyspace.MaxWrittenObjects + 1
	}
	shard := keyspace.FindShard(prefix, t.sessionServer.ShardCount)
	var objects []Object
	first, end := max(prefix, options.After+"\x00"), keyspace.FindPrefixEnd(prefix)
	start := first
	if first < end {
		if err := t.checkScanRight(first, end); err != nil { // before recordScan: a grant has pages for any caller
			return nil, t.endRunOnError(err)
		}
		t.recordScan(&wire.ScanRequest{Shard: shard, Start: first, End: end, Limit: uint32(min(limit, keyspace.MaxKeysPerRead))})
	}
	for start < end && len(objects) < limit {
		pageLimit := min(limit-len(objects)+t.countDeletions(start, end), keyspace.MaxKeysPerRead)
		request := &wire.ScanRequest{Shard: shard, Start: start, End: end, Limit: uint32(pageLimit), Transaction: t.getLockID()}
		page, pageEnd, err := t.scanPage(request)
		if err != nil {
			return nil, t.endRunOnError(err)
		}
		objects, start = append(objects, page...), pageEnd
	}
	if options.Limit > 0 && t.options.ReadOnly {
		t.recordLimitedScan(&wire.LimitedScan{Shard: shard, Start: first, ScannedEnd: start, End: end})
	}
	if err := t.endRead(nil); err != nil {
		return nil, err
	}
	return objects[:min(len(objects), limit)], nil
}

// countDeletions returns the number of keys in [start, end) that the run has deleted. The server still returns them.
func (t *Tx) countDeletions(start, end string) (count int) {
	for index := 0; t.writtenObjects > 0 && index < len(t.entries); index++ {
		if e := &t.entries[index]; e.change.kind == changeDelete && start <= e.key && e.key < end {
			count++
		}
	}
	return count
}

func (t *Tx) callScan(request *wire.ScanRequest) (*wire.Response, error) {
	response, err := t.call(&wire.Request{Operation: &wire.Request_Scan{Scan: request}})
	if err == nil && response.Range.GetEnd() <= request.Start {
		return nil, errors.New("qgraph: the server answered a scan with an empty range")
	}
	return response, err
}

// scanPage returns the objects from request.Start up to end, merged with the run's own writes.
func (t *Tx) scanPage(request *wire.ScanRequest) (objects []Object, end string, err error) {
	response := cmp.Or(t.view.set.scanPage(request), t.lock.scanPage(request))
	isLocal := response != nil
	if !isLocal {
		if response, err = t.callScan(request); err != nil {
			return nil, "", err
		}
	}
	if err := t.countReadObjects(t.countUnreadItems(response.Items)); err != nil {
		return nil, "", err
	}
	if !isLocal {
		t.needsValidation, t.newRanges = true, append(t.newRanges, shardRange{request.Shard, response.Range})
	}
	end = response.Range.End
	t.ranges = append(t.ranges, shardRange{request.Shard, response.Range})
	t.readCount += len(response.Items)
	indexes, err := t.recordScannedItems(response.Items)
	if err != nil {
		return nil, "", err
	}
	if t.writtenObjects > 0 {
		for index := range t.entries {
			if e := &t.entries[index]; e.change.kind == changePut && request.Start <= e.key && e.key < end {
				indexes = append(indexes, t.findOrAddEntry(e.key)) // which records it in touchedIndexes
			}
		}
		slices.SortFunc(indexes, func(a, b int) int { return strings.Compare(t.entries[a].key, t.entries[b].key) })
		indexes = slices.Compact(indexes)
	}
	for _, index := range indexes {
		object, err := t.readObject(&t.entries[index])
		if err != nil {
			return nil, "", err
		}
		if object.Exists {
			objects = append(objects, object)
		}
	}
	return objects, end, nil
}

func (t *Tx) countUnreadItems(items []*wire.Item) (count int) {
	for _, item := range items {
		if index, found := t.findEntry(item.Key); !found || !t.entries[index].hasBody() {
			count++
		}
	}
	return count
}

// recordScannedItems returns the entry index of each item, or errConflict if the run has read
// another version of one.
func (t *Tx) recordScannedItems(items []*wire.Item) ([]int, error) {
	indexes := make([]int, len(items))
	addedCount, isOutdated := 0, false
	for i, item := range items {
		indexes[i] = t.findOrAddEntry(strings.Clone(item.Key))
		e, scanned := &t.entries[indexes[i]], convertItem(item)
		if !e.hasBody() {
			e.body, e.source = scanned, sourceScan
			addedCount++
		} else if !e.body.isSameVersion(&scanned) {
			isOutdated = true
		}
		e.returned = true
	}
	t.stats.CacheMisses += addedCount
	if !isOutdated {
		return indexes, nil
	}
	t.retries.conflictCount++
	if t.options.ReadOnly { // the rerun needs a consistent set
		return nil, cmp.Or(t.validateView(false), errConflict)
	}
	return nil, errConflict
}
