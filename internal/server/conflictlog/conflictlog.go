// Package conflictlog counts, by key and reason, why a server's clients have recently had to rerun or wait.
package conflictlog

import (
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// A report covers between one and two windows.
	window = 10 * time.Second
	// maxEntryCount bounds a window. Later keys are dropped, but a frequent one is among the first.
	maxEntryCount  = 1024
	maxReportCount = 20

	minSlowCallDuration = 100 * time.Millisecond
)

// ReasonSlowCall is the reason of function calls that took minSlowCallDuration or more, in their queue, runs and commit.
const ReasonSlowCall = "slow call"

type entryKey struct{ key, reason string }

type entry struct {
	count, waitCount   uint64
	waitSum, maxWaitUs uint64
}

// Log is not safe for concurrent use. The zero value is empty. Times are monotonic, and start near 0.
type Log struct {
	current, previous            map[entryKey]*entry
	startedAt, previousStartedAt time.Duration
}

// IsConflict reports whether response is one for RecordResponse.
func IsConflict(response *wire.Response) bool {
	return response.Failure != nil || response.Grant != nil
}

// RecordResponse records the keys that response has refused, or for whose advisory lock it has waited.
func (l *Log) RecordResponse(response *wire.Response, now time.Duration) {
	l.advanceWindow(now)
	for key, reason := range response.Failure.AllConflicts {
		if found := l.findOrAddEntry(key, reason); found != nil {
			found.count++
		}
	}
	// Only the response to a batch's oldest member lists the members.
	if grant := response.Grant; len(grant.GetMembers()) > 0 {
		l.recordWait(grant.Key, wire.ConflictQueued, len(grant.Members), uint64(grant.WaitUs))
	}
}

// RecordCall records a function call for key, if it was slow. Calls wait in their worker, which no response shows.
func (l *Log) RecordCall(key string, startedAt, now time.Duration) {
	if duration := now - startedAt; duration >= minSlowCallDuration {
		l.advanceWindow(now)
		l.recordWait(key, ReasonSlowCall, 1, uint64(duration.Microseconds()))
	}
}

func (l *Log) recordWait(key, reason string, transactionCount int, waitUs uint64) {
	if found := l.findOrAddEntry(key, reason); found != nil {
		found.count, found.waitCount = found.count+uint64(transactionCount), found.waitCount+1
		found.waitSum, found.maxWaitUs = found.waitSum+waitUs, max(found.maxWaitUs, waitUs)
	}
}

func (l *Log) advanceWindow(now time.Duration) {
	switch age := now - l.startedAt; {
	case age >= 2*window:
		*l = Log{startedAt: now, previousStartedAt: now - window}
	case age >= window:
		*l = Log{startedAt: l.startedAt + window, previousStartedAt: l.startedAt, previous: l.current}
	}
}

// findOrAddEntry returns nil for the empty key, and if the window is full.
func (l *Log) findOrAddEntry(key, reason string) *entry {
	found := l.current[entryKey{key, reason}]
	if found == nil && key != "" && len(l.current) < maxEntryCount {
		if found = new(entry); l.current == nil {
			l.current = map[entryKey]*entry{}
		}
		l.current[entryKey{strings.Clone(key), reason}] = found // key may point into a frame
	}
	return found
}

// ListConflicts returns the entries with the longest total wait, and then those with the highest rate.
func (l *Log) ListConflicts(now time.Duration) []*wire.KeyConflict {
	l.advanceWindow(now)
	seconds := max(now-l.previousStartedAt, time.Second).Seconds()
	var conflicts []*wire.KeyConflict
	for _, entries := range []map[entryKey]*entry{l.previous, l.current} {
		for name, sum := range entries {
			conflicts = append(conflicts, &wire.KeyConflict{
				Key: name.key, Reason: name.reason, PerSecond: float64(sum.count) / seconds,
				WaitCount: sum.waitCount, WaitSumUs: sum.waitSum, MaxWaitUs: sum.maxWaitUs,
			})
		}
	}
	conflicts = wire.MergeConflicts(conflicts)
	return conflicts[:min(len(conflicts), maxReportCount)]
}
