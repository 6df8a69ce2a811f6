package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const pageObjectCount = 1024

// checkReferences reports the references of the shard's objects that lead to no object. It reads one
// page at a time without validation, and confirms the suspects in transactions. It starts after the system keys, because
// a leader refuses a page that starts in a dropped index.
func (v *verifier) checkReferences(ctx context.Context, shard uint32) error {
	for start, hasMore := keyspace.FirstApplicationKey, true; hasMore; {
		var sources map[string][]string // by referenced key
		var absent []string
		var page *wire.Response
		err := v.runWithLeader(ctx, shard, func(view *clusterView, current leader) (err error) {
			scan := &wire.Request_Scan{Scan: &wire.ScanRequest{Shard: shard, Start: start, Limit: pageObjectCount}}
			if page, err = v.call(ctx, view, current.server, &wire.Request{Operation: scan, IsBackground: true}); err != nil {
				return err
			}
			if sources, err = collectReferences(page.Items); err != nil {
				return err
			}
			absent, err = v.findAbsentKeys(ctx, view, current.server, slices.Sorted(maps.Keys(sources)))
			return err
		})
		if err != nil {
			return err
		}
		suspects := map[string][]string{} // the absent keys, by the key that refers to them
		for target, keys := range sources {
			v.record(func(s *Summary) { s.ReferenceCount += len(keys) })
			if _, isAbsent := slices.BinarySearch(absent, target); isAbsent {
				for _, source := range slices.Compact(keys) {
					suspects[source] = append(suspects[source], target)
				}
			}
		}
		for source, targets := range suspects {
			if err := v.reportDangling(ctx, source, targets); err != nil {
				return err
			}
		}
		start, hasMore = page.Range.End, page.Truncated
	}
	return nil
}

// collectReferences returns the keys of the items that refer to each key.
func collectReferences(items []*wire.Item) (map[string][]string, error) {
	sources := map[string][]string{}
	for _, item := range items {
		var content wire.Content
		if err := content.UnmarshalVTUnsafe(item.Content); err != nil {
			return nil, fmt.Errorf("object %q: %w", item.Key, err)
		}
		for _, ref := range content.Refs {
			sources[ref.Key] = append(sources[ref.Key], item.Key)
		}
	}
	return sources, nil
}

// findAbsentKeys reads keys through server, and returns those without an object in ascending order.
func (v *verifier) findAbsentKeys(ctx context.Context, view *clusterView, server uint32, keys []string) (absent []string, err error) {
	for len(keys) > 0 {
		read := &wire.Request_Read{Read: &wire.ReadRequest{Keys: keys[:min(len(keys), pageObjectCount)], SkipsCache: true, OmitsContent: true}}
		response, err := v.call(ctx, view, server, &wire.Request{Operation: read, IsBackground: true})
		if err != nil {
			return nil, err
		}
		if len(response.Items) == 0 {
			return nil, errors.New("a read returned no object")
		}
		isAnswered := map[string]bool{}
		for _, item := range response.Items {
			if isAnswered[item.Key] = true; item.Absent {
				absent = append(absent, item.Key)
			}
		}
		keys = slices.DeleteFunc(keys, func(key string) bool { return isAnswered[key] })
	}
	slices.Sort(absent)
	return absent, nil
}

// reportDangling reports each reference from source to one of targets that exists while its target does not.
func (v *verifier) reportDangling(ctx context.Context, source string, targets []string) error {
	for chunk := range slices.Chunk(targets, pageObjectCount) {
		var findings []string
		viewCtx, cancel := context.WithTimeout(ctx, time.Minute)
		err := v.Session.Engine.Run(viewCtx, txn.Options{ReadOnly: true, IsBackground: true}, func(tx *txn.Tx) error {
			objects, err := tx.GetMany(append([]string{source}, chunk...)...)
			if findings = nil; err != nil {
				return err
			}
			isAbsent := make(map[string]bool, len(chunk))
			for index, target := range chunk {
				isAbsent[target] = !objects[1+index].Exists
			}
			for _, ref := range objects[0].Refs {
				if isAbsent[ref.Key] {
					findings = append(findings, fmt.Sprintf("dangling reference %q from %q to %q", ref.Label, source, ref.Key))
				}
			}
			return nil
		})
		cancel()
		if err != nil {
			return err
		}
		v.record(func(s *Summary) { s.DanglingCount += len(findings) }, findings...)
	}
	return nil
}
