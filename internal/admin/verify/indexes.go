package verify

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	entryCellCount      = 1 << 12
	maxFindingsPerIndex = 20
)

// IndexSummary counts the ready indexes, their entries, and the indexes that differ from their recomputation.
type IndexSummary struct{ IndexCount, EntryCount, DifferingCount int }

// indexCheck pairs the entries that objects should have with the stored ones.
type indexCheck struct {
	*index.Index

	mutex      sync.Mutex
	entries    pairTable
	entryCount int
	// unfitCount objects have a value that the index takes as null. unfitExample describes the one with unfitKey, the lowest.
	unfitCount             int
	unfitKey, unfitExample string
}

// CheckIndexes recomputes each ready index from a snapshot, and passes the differences to report.
func CheckIndexes(ctx context.Context, connected *session.Session, report func(finding string)) (summary IndexSummary, err error) {
	var checks []*indexCheck
	err = repeatIfInterrupted(func() (err error) {
		checks, err = pairEntries(ctx, connected)
		return err
	})
	for _, check := range checks {
		findings := check.describeUnpaired()
		for _, finding := range findings {
			report(finding)
		}
		if check.unfitCount > 0 {
			report(fmt.Sprintf("index %q takes the values of %d objects as null, because they do not fit; in %q, %s",
				check.Definition.Name, check.unfitCount, check.unfitKey, check.unfitExample))
		}
		summary.IndexCount, summary.EntryCount = summary.IndexCount+1, summary.EntryCount+check.entryCount
		summary.DifferingCount += min(len(findings), 1)
	}
	return summary, err
}

// pairEntries covers the indexes that are ready both before its snapshot and in it.
func pairEntries(ctx context.Context, connected *session.Session) (checks []*indexCheck, err error) {
	var registry index.Registry
	err = connected.Engine.Run(ctx, txn.Options{ReadOnly: true, AllowSystemKeys: true}, func(tx *txn.Tx) error {
		objects, err := tx.GetMany(index.RegistryKey)
		if err == nil {
			registry, err = index.DecodeRegistry(objects[0].Value)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, x := range index.MustCompileCatalog(registry.Catalog).ListIndexes() {
		if registry.IsComplete(registry.FindRecord(x.ID)) {
			checks = append(checks, &indexCheck{Index: x, entries: make(pairTable, entryCellCount)})
		}
	}
	if len(checks) == 0 {
		return nil, nil
	}
	err = backup.ReadAll(ctx, connected, func(_ int, objects []*wire.SnapshotObject) error {
		stored, found, err := backup.FindIndexRegistry(objects)
		if found {
			registry = stored
		}
		for _, check := range checks {
			check.addObjects(objects)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(checks, func(check *indexCheck) bool { return registry.FindListed(check.ID) == nil }), nil
}

func (c *indexCheck) addObjects(objects []*wire.SnapshotObject) {
	for _, object := range objects {
		entryKeys, err := c.ListEntryKeys(object.Key, object.Content)
		if err != nil { // no writer or builder accepts such an object
			entryKeys = []string{object.Key}
		}
		unfit := c.DescribeUnfitValue(object.Key, object.Content)
		c.mutex.Lock()
		if unfit != "" {
			if c.unfitCount == 0 || object.Key < c.unfitKey {
				c.unfitKey, c.unfitExample = strings.Clone(object.Key), unfit
			}
			c.unfitCount++
		}
		for _, entryKey := range entryKeys {
			c.entries.addItem(entryKey, object.Key, 1)
		}
		if id, _, isEntry := index.ParseEntryKey(object.Key); isEntry && id == c.ID {
			c.entries.addItem(object.Key, index.DecodeEntryContent(object.Content), -1)
			c.entryCount++
		}
		c.mutex.Unlock()
	}
}

func (c *indexCheck) describeUnpaired() (findings []string) {
	name, hasOthers := c.Definition.Name, false
	for _, item := range c.entries.listUnpaired() {
		switch {
		case item.sign == 0 || len(findings) == maxFindingsPerIndex:
			hasOthers = true
		case item.sign > 0:
			findings = append(findings, fmt.Sprintf("index %q lacks an entry of %q", name, item.value))
		default:
			findings = append(findings, fmt.Sprintf("index %q has an entry of %q that does not match that object", name, item.value))
		}
	}
	if hasOthers {
		findings = append(findings, fmt.Sprintf("index %q has wrong or missing entries that are not listed", name))
	}
	return findings
}
