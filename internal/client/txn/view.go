package txn

import (
	"errors"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A view's validation asks the front end to refresh a stale read set (V1). The rerun reads a private copy of the
// result, and needs no validation unless it reads something else (V2).

// viewState is the part of a read-only Tx that outlives a run.
type viewState struct {
	set          consistentSet
	failureCount uint32        // of final validations
	lease        *wire.Release // ends the shared locks that a refresh has kept, or nil
	// earlyValidationBudget is the time that reruns may spend on validating each read outside set at once. A stale
	// read then costs only the part of the function that precedes it.
	earlyValidationBudget time.Duration
	validationTime        time.Duration // of the last validation
}

// viewRun is the part of a run that only a view uses.
type viewRun struct {
	needsValidation  bool         // it has read something outside viewState.set since its last validation
	newRanges        []shardRange // those outside the set
	callCount        int
	followedKeys     []*wire.FollowedKeys
	followedKeyCount int
	limitedScans     []*wire.LimitedScan
	queries          querySet
}

// findConsistentItem returns the item of name in the view's private set. Otherwise the run needs a validation.
func (t *Tx) findConsistentItem(name itemName) *wire.Item {
	item := t.view.set.items[name].Item
	t.needsValidation = t.needsValidation || item == nil
	return item
}

// validateView returns errConflict if the run's reads are stale. isFinal is set if the function has returned.
func (t *Tx) validateView(isFinal bool) error {
	if !t.needsValidation {
		return nil
	}
	view, startedAt := &t.view, t.engine.runtime.GetMonotonicTime()
	err := t.extendSet()
	if errors.Is(err, errConflict) {
		err = t.refreshSet(isFinal)
	}
	view.validationTime = t.engine.runtime.GetMonotonicTime() - startedAt
	if isFinal && errors.Is(err, errConflict) {
		view.failureCount++
		view.earlyValidationBudget = t.locking.runTime / 2
	}
	return err
}

// extendSet adds the run's other reads to the private set, if they were already current at its instant (V4).
// Otherwise it returns errConflict.
func (t *Tx) extendSet() error {
	set := &t.view.set
	if set.marker == nil || len(t.newRanges) > 0 || t.wasDenied() {
		return errConflict
	}
	added := set.collectNewReads(t.entries)
	if added.isEmpty() || len(set.items)+len(added.items) > keyspace.MaxReadObjects {
		return errConflict
	}
	request := &wire.ValidateRequest{Parts: added.buildParts(t.sessionServer.ShardCount), UnchangedSince: set.marker}
	if _, err := t.call(&wire.Request{Operation: &wire.Request_Validate{Validate: request}}); err != nil {
		return err
	}
	for _, item := range added.items {
		set.addItem(item.Item, false)
	}
	t.needsValidation = false
	return nil
}

// refreshSet makes the union of the private set and the run's reads consistent, or empties the set.
func (t *Tx) refreshSet(isFinal bool) error {
	set, request := t.view.set, &wire.ValidateRequest{Refresh: t.buildRefreshOptions(isFinal)}
	t.view.set = consistentSet{}
	if len(set.items)+len(set.ranges)+t.readObjects+len(t.newRanges) > keyspace.MaxReadObjects {
		set = consistentSet{}
	}
	isMerged := !set.isEmpty()
	if isMerged {
		set.addRun(t.entries, t.newRanges, &t.queries)
		request.Parts = set.buildParts(t.sessionServer.ShardCount)
	} else {
		request.Parts = t.buildParts(false)
	}
	if len(request.Parts) == 0 {
		return nil
	}
	result, changes, err := t.fetchChanges(request)
	if isFinal {
		t.releaseLease()
	}
	if err != nil || isFinal && result == nil {
		return err
	}
	if !isMerged {
		set.addRun(t.entries, t.ranges, &t.queries)
	}
	if result != nil {
		set.applyRefresh(result, changes)
	}
	if result.GetLock() != 0 {
		t.view.lease = &wire.Release{Transaction: result.Lock, Shards: result.LockShards}
	}
	t.view.set, t.newRanges, t.needsValidation = set, nil, false
	if result != nil && (t.queries.applyResults(result.Queries) || t.wasDenied() || slices.ContainsFunc(result.RemovedKeys, t.hasEntry)) || t.hasReadAnyOf(changes) {
		return errConflict
	}
	return nil
}

// wasDenied reports whether a denial has ended the run. That may depend on an object (A1) which is not in the read set,
// so it holds only if all reads have stayed current. The object may have left a query's result, and joined it again.
func (t *Tx) wasDenied() bool { return errors.Is(t.runError, ErrPermissionDenied) }

// fetchChanges sends request, and returns all pages of its refresh. result is nil if the reads were current.
func (t *Tx) fetchChanges(request *wire.ValidateRequest) (result *wire.RefreshResult, changes []*wire.Item, err error) {
	for {
		response, err := t.call(&wire.Request{Operation: &wire.Request_Validate{Validate: request}})
		if err != nil {
			return nil, nil, err
		}
		changes = append(changes, response.Items...)
		if response.Refresh.GetContinuation() == 0 {
			return response.Refresh, changes, nil
		}
		next := &wire.ValidateRequest{Refresh: &wire.RefreshOptions{Continuation: response.Refresh.Continuation}}
		for _, part := range request.Parts { // the shards select the same server
			next.Parts = append(next.Parts, &wire.Part{Shard: part.Shard})
		}
		request = next
	}
}

func (t *Tx) hasEntry(key string) bool {
	_, found := t.findEntry(key)
	return found
}

func (t *Tx) hasReadAnyOf(items []*wire.Item) bool {
	scanned := collectRanges(t.ranges)
	return slices.ContainsFunc(items, func(item *wire.Item) bool {
		index, found := t.findEntry(item.Key)
		if item.Counter == "" {
			return found && t.entries[index].hasBody() || scanned.Contains(item.Key)
		}
		return found && t.entries[index].findCounter(item.Counter) != nil
	})
}

// buildRefreshOptions returns nil if the run has too many queries for a refresh.
func (t *Tx) buildRefreshOptions(isFinal bool) *wire.RefreshOptions {
	if len(t.queries.list) > wire.MaxRefreshedQueries {
		return nil
	}
	options := &wire.RefreshOptions{
		RunUs:        uint32(min(t.engine.runtime.GetMonotonicTime()-t.startedAt, time.Hour).Microseconds()),
		FollowedKeys: t.followedKeys, LimitedScans: t.limitedScans, AcceptsRemovedKeys: true,
	}
	for _, answered := range t.queries.list {
		options.Queries = append(options.Queries, answered.query)
	}
	if len(t.followedKeys) == 0 && t.callCount > 1 {
		options.FollowedLabels = t.listFollowedLabels()
	}
	if isFinal {
		options.FailureCount = t.view.failureCount
	}
	return options
}

// listFollowedLabels returns the labels of which most references lead to an object that the run has read, in a sample.
func (t *Tx) listFollowedLabels() (labels []string) {
	const sampleCount = 64
	var balances map[string]int
	for i := 0; i < len(t.entries); i += 1 + len(t.entries)/sampleCount {
		for label, key := range wire.AllRefs(t.entries[i].body.content) {
			if _, isKnown := balances[label]; !isKnown {
				if labels = append(labels, label); balances == nil {
					balances = map[string]int{}
				}
			}
			if _, found := t.findEntry(key); found {
				balances[label]++
			} else {
				balances[label]--
			}
		}
	}
	labels = slices.DeleteFunc(labels, func(label string) bool { return balances[label] < 0 })
	return labels[:min(len(labels), wire.MaxFollowedLabels)]
}

// recordFollowedKeys takes a level of a traversal, from which depth more references are followed.
func (t *Tx) recordFollowedKeys(level, labels []string, depth int) {
	if t.followedKeyCount += len(level) + len(labels); t.options.ReadOnly && t.followedKeyCount <= keyspace.MaxReadObjects {
		t.followedKeys = append(t.followedKeys, &wire.FollowedKeys{
			Keys: level, Labels: slices.Clone(labels), Depth: uint32(min(depth, keyspace.MaxReadObjects)),
		})
	}
}

// recordLimitedScan takes a scan with a limit. The next page of an earlier one extends that.
func (t *Tx) recordLimitedScan(scan *wire.LimitedScan) {
	for _, earlier := range t.limitedScans {
		if earlier.ScannedEnd == scan.Start && earlier.End == scan.End {
			earlier.ScannedEnd = scan.ScannedEnd
			return
		}
	}
	if scan.ScannedEnd < scan.End && len(t.limitedScans) < wire.MaxLimitedScans {
		t.limitedScans = append(t.limitedScans, scan)
	}
}

// endRead ends a read call with the result err. It validates early if the view's budget allows that.
func (t *Tx) endRead(err error) error {
	view := &t.view
	if err != nil || view.earlyValidationBudget <= 0 || !t.needsValidation || view.set.isEmpty() {
		return t.endRunOnError(err)
	}
	runTime := t.engine.runtime.GetMonotonicTime() - t.startedAt
	if runTime+view.validationTime < view.earlyValidationBudget {
		err = t.validateView(false)
		view.earlyValidationBudget -= view.validationTime
		if err != nil {
			view.earlyValidationBudget -= runTime
		}
	}
	return t.endRunOnError(err)
}

func (t *Tx) releaseLease() {
	if t.view.lease != nil {
		t.engine.runtime.PostRelease(t.view.lease)
		t.view.lease = nil
	}
}
