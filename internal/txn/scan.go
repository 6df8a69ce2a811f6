package txn

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// ScanOptions selects one page of a scan. The zero value selects all keys.
type ScanOptions struct {
	// After skips the keys up to and including this one. Pass the last key of the previous page.
	After string
	// Limit is the most objects to return. Zero means no limit.
	Limit int
}

// CheckPrefix returns an error unless all keys with prefix are on one shard.
func CheckPrefix(prefix string, allowSystemKeys bool) error {
	if _, found := keyspace.FindTag(prefix); !found {
		return fmt.Errorf("%w: prefix %.100q must contain a whole {tag}", ErrInvalid, prefix)
	}
	return CheckKey(prefix, allowSystemKeys)
}

// FindPrefixEnd returns the least valid UTF-8 string above all keys with prefix.
func FindPrefixEnd(prefix string) string {
	prefix = strings.TrimRight(prefix, string(utf8.MaxRune))
	last, length := utf8.DecodeLastRuneInString(prefix)
	next := last + 1
	for !utf8.ValidRune(next) { // skips the surrogates
		next++
	}
	return prefix[:len(prefix)-length] + string(next)
}

// Scan returns the existing objects whose keys start with prefix, in key order.
func (t *Tx) Scan(prefix string, options ScanOptions) ([]Object, error) {
	if err := t.beginRead(); err != nil {
		return nil, err
	}
	if err := CheckPrefix(prefix, t.options.AllowSystemKeys); err != nil {
		return nil, err
	}
	if err := checkText("ScanOptions.After", options.After, keyspace.MaxKeyBytes); err != nil {
		return nil, err
	}
	if options.Limit < 0 {
		return nil, fmt.Errorf("%w: ScanOptions.Limit is %d, expected 0 or more", ErrInvalid, options.Limit)
	}
	limit := options.Limit
	if limit == 0 {
		limit = keyspace.MaxReadObjects + keyspace.MaxWrittenObjects + 1
	}
	shard := keyspace.FindShard(prefix, t.home.ShardCount)
	var objects []Object
	for start, end := max(prefix, options.After+"\x00"), FindPrefixEnd(prefix); start < end && len(objects) < limit; {
		request := &wire.ScanRequest{Shard: shard, Start: start, End: end, Limit: uint32(min(limit-len(objects), keyspace.MaxKeysPerRead))}
		page, pageEnd, err := t.scanPage(request)
		if err != nil {
			return nil, t.endRunOnError(err)
		}
		objects, start = append(objects, page...), pageEnd
	}
	return objects[:min(len(objects), limit)], nil
}

func (t *Tx) callScan(request *wire.ScanRequest) (*wire.Response, error) {
	response, err := t.call(&wire.Request{Scan: request})
	if err == nil && response.Range.GetEnd() <= request.Start {
		return nil, errors.New("qgraph: the server answered a scan with an empty range")
	}
	return response, err
}

// scanPage returns the objects from request.Start up to end, merged with the run's own writes.
func (t *Tx) scanPage(request *wire.ScanRequest) (objects []Object, end string, err error) {
	response, err := t.callScan(request)
	if err != nil {
		return nil, "", err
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
				indexes = append(indexes, index)
			}
		}
		slices.SortFunc(indexes, func(a, b int) int { return strings.Compare(t.entries[a].key, t.entries[b].key) })
		indexes = slices.Compact(indexes)
	}
	for _, index := range indexes {
		object, err := t.entries[index].buildObject()
		if err != nil {
			return nil, "", err
		}
		if object.Exists {
			objects = append(objects, object)
		}
	}
	return objects, end, nil
}

// recordScannedItems returns the entry index of each item, or errConflict if the run has read
// another version of one.
func (t *Tx) recordScannedItems(items []*wire.Item) ([]int, error) {
	indexes := make([]int, len(items))
	addedCount := 0
	for i, item := range items {
		indexes[i] = t.findOrAddEntry(strings.Clone(item.Key))
		e, scanned := &t.entries[indexes[i]], convertItem(item)
		if !e.hasBody() {
			e.body, e.source = scanned, sourceScan
			addedCount++
		} else if !e.body.isSameVersion(&scanned) {
			t.retries.conflictCount++
			return nil, errConflict
		}
		e.returned = true
	}
	t.stats.CacheMisses += addedCount
	return indexes, t.countReadObjects(addedCount)
}
