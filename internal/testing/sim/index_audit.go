package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// loggedCatalog is a catalog in one shard's final log.
type loggedCatalog struct {
	*index.Catalog
	loggedAt model.LockPoint
}

func newLoggedCatalog(catalog *wire.IndexCatalog, loggedAt model.LockPoint) loggedCatalog {
	return loggedCatalog{index.MustCompileCatalog(catalog), loggedAt}
}

// indexAudit checks H9 and H10 on the stored items: while any shard would answer a read of an index, it equals its
// recomputation, and an index that has left the registry has no entries.
type indexAudit struct {
	contents map[string][]byte // of the objects
	entries  map[uint64]map[string]string
	registry index.Registry
	// entryKeys caches the expected entries of each object, by index ID.
	entryKeys map[string]map[uint64][]string
}

func newIndexAudit() *indexAudit {
	registry, _ := index.DecodeRegistry(nil)
	return &indexAudit{map[string][]byte{}, map[uint64]map[string]string{}, registry, map[string]map[uint64][]string{}}
}

func (a *indexAudit) applyWrite(write *wire.Write) {
	id, _, isEntry := index.ParseEntryKey(write.Key)
	switch {
	case isEntry && write.Delete:
		delete(a.entries[id], write.Key)
	case isEntry:
		if a.entries[id] == nil {
			a.entries[id] = map[string]string{}
		}
		a.entries[id][write.Key] = index.DecodeEntryContent(write.Content)
	case write.Key == index.RegistryKey:
		object, _ := txn.DecodeItem(&wire.Item{Content: write.Content})
		a.registry, _ = index.DecodeRegistry(object.Value) // a malformed one lacks the records of its entries
	case write.Delete:
		delete(a.contents, write.Key)
	case write.Key[0] != 0:
		a.contents[write.Key], a.entryKeys[write.Key] = write.Content, map[uint64][]string{}
	}
}

func (a *indexAudit) checkIndex(x *index.Index) error {
	expectedCount, name := 0, fmt.Sprintf("index %d (%s)", x.ID, x.Definition.Name)
	for _, key := range slices.Sorted(maps.Keys(a.contents)) {
		entryKeys, isCached := a.entryKeys[key][x.ID]
		if !isCached {
			entryKeys, _ = x.ListEntryKeys(key, a.contents[key]) // no object has enough references for an error
			a.entryKeys[key][x.ID] = entryKeys
		}
		for _, entryKey := range entryKeys {
			if expectedCount++; a.entries[x.ID][entryKey] != key {
				return fmt.Errorf("%s has %.60q in entry %.100q, expected %.60q", name, a.entries[x.ID][entryKey], entryKey, key)
			}
		}
	}
	if len(a.entries[x.ID]) != expectedCount {
		return fmt.Errorf("%s has %d entries, expected %d", name, len(a.entries[x.ID]), expectedCount)
	}
	return nil
}

// checkState takes the catalogs of the shards. It returns the number of indexes that it has recomputed.
func (a *indexAudit) checkState(catalogs ...*index.Catalog) (checkedCount uint64, err error) {
	var checkedIDs []uint64
	for _, catalog := range catalogs {
		for _, x := range catalog.ListIndexes() {
			if x.IsReadable() && !slices.Contains(checkedIDs, x.ID) {
				checkedIDs, err = append(checkedIDs, x.ID), cmp.Or(err, a.checkIndex(x))
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(a.entries)) {
		if len(a.entries[id]) > 0 && a.registry.FindRecord(id) == nil {
			err = cmp.Or(err, fmt.Errorf("index %d has %d entries after its drop", id, len(a.entries[id])))
		}
	}
	return uint64(len(checkedIDs)), cmp.Or(err, a.checkValidSchemas())
}

// collectCommittedWrites omits aborted votes. An attempt that is sent twice can have one, from a run with an added
// participant (P7), although another run commits.
func collectCommittedWrites(finalLogs []*shardAudit) map[wire.AttemptID][]*wire.Write {
	writes := map[wire.AttemptID][]*wire.Write{}
	for _, shard := range finalLogs {
		for _, v := range shard.votes {
			if v.decision == commitEntry {
				writes[v.getAttemptID()] = append(writes[v.getAttemptID()], v.Part.Writes...)
			}
		}
	}
	return writes
}

// auditIndexes replays the commits in their serial order, and checks each state and each snapshot.
func (s *simulation) auditIndexes(finalLogs []*shardAudit, lockPoints map[wire.AttemptID]model.LockPoint) {
	writes := collectCommittedWrites(finalLogs)
	audit, catalogs := newIndexAudit(), make([]*index.Catalog, len(finalLogs))
	for _, id := range slices.SortedFunc(maps.Keys(lockPoints), func(a, b wire.AttemptID) int {
		return cmp.Or(cmp.Compare(lockPoints[a].Rank, lockPoints[b].Rank), cmp.Compare(a.Nonce, b.Nonce))
	}) {
		for _, isDelete := range []bool{true, false} { // a move deletes on one shard, and writes on another
			for _, write := range writes[id] {
				if write.Delete == isDelete {
					audit.applyWrite(write)
				}
			}
		}
		for number, shard := range finalLogs {
			for _, logged := range shard.catalogs {
				if logged.loggedAt.Rank < lockPoints[id].Rank {
					catalogs[number] = logged.Catalog
				}
			}
		}
		checkedCount, err := audit.checkState(catalogs...)
		if s.counters["sim_index_audits"] += checkedCount; err != nil {
			s.failf("%w, after attempt %v at %v", err, id, lockPoints[id].Time)
			return
		}
	}
	for _, captured := range s.snapshots {
		audit := newIndexAudit()
		for key, object := range captured.objects {
			audit.applyWrite(&wire.Write{Key: key, Content: object.Content})
		}
		if _, err := audit.checkState(index.MustCompileCatalog(audit.registry.Catalog)); err != nil {
			s.failf("%w, in the snapshot at %v", err, captured.startTime)
		}
	}
}
