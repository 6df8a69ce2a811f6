package txn

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// This file has what a server needs to run its clients' calls as transactions of one Engine.

// Rights restricts a transaction to fewer keys than its Engine may use.
type Rights interface {
	CanRead(key string) bool
	CanWrite(key string) bool
	CanReadRange(start, end string) bool
	ListReadablePrefixes() []string
}

// buildCallerRights returns the rights for a request whose keys only the front end finds, or nil if t has all of its Engine.
func (t *Tx) buildCallerRights() *wire.ReadRights {
	if t.options.Rights == nil {
		return nil
	}
	return &wire.ReadRights{Prefixes: t.options.Rights.ListReadablePrefixes()}
}

func (t *Tx) checkReadRight(key string) error {
	if rights := t.options.Rights; rights != nil && !rights.CanRead(key) {
		return fmt.Errorf("%w: the caller may not read key %q", ErrPermissionDenied, key)
	}
	return nil
}

func (t *Tx) checkWriteRight(key string) error {
	if rights := t.options.Rights; rights != nil && !rights.CanWrite(key) {
		return fmt.Errorf("%w: the caller may not write key %q", ErrPermissionDenied, key)
	}
	return nil
}

func (t *Tx) checkScanRight(start, end string) error {
	if rights := t.options.Rights; rights != nil && !rights.CanReadRange(start, end) {
		return fmt.Errorf("%w: the caller may not scan keys from %q to %q", ErrPermissionDenied, start, end)
	}
	return nil
}

// HoldsLock reports whether the current run of t has an advisory lock.
func HoldsLock(t *Tx) bool { return t.lock != nil }

// ExcludeFromRunTime discounts a wait that a run under an advisory lock would not have. A slow run joins no batch.
func ExcludeFromRunTime(t *Tx, wait time.Duration) {
	t.callTime += wait
	t.sequence.excludedTime += wait
}

// GetExcludedTime returns the sum of those waits, over all runs of t.
func GetExcludedTime(t *Tx) time.Duration { return t.sequence.excludedTime }

// maxStepTime is the most that one request, or the gap between two, adds to GetRunClock. A function may not compute for
// longer, so the excess is a pause of the process, an outage, or a very large read.
const maxStepTime = time.Second

// GetRunClock returns a time that is monotonic within the current run of t. It stops during those waits, and after maxStepTime of one step.
func GetRunClock(t *Tx) time.Duration {
	now := t.engine.runtime.GetMonotonicTime()
	gap := now - t.startedAt - t.callTime - t.lastCallRunTime
	return now - t.sequence.excludedTime - t.stallTime - max(gap-maxStepTime, 0)
}

// GetMaxRunDelay returns how long the run of t may wait for the means to run. By default, that leaves it a third of its time.
func GetMaxRunDelay(t *Tx) time.Duration {
	remaining, _ := t.engine.runtime.GetRemainingTime(t.ctx)
	return chooseMaxQueueDelay(t.ctx, t.engine.runtime, cmp.Or(t.options.MaxQueueDelay, remaining/3*2))
}

// ReleaseAdmission lets another transaction start in place of t, until ResumeAdmission. Any goroutine may call them.
func ReleaseAdmission(t *Tx) { t.releaseSlot() }

// ResumeAdmission undoes ReleaseAdmission.
func ResumeAdmission(t *Tx) { t.resumeSlot() }

// LocateKey returns the shard that holds key, and asks expectedShard first. The result is a hint: key does not
// join the read set, but a later read of it in this run needs no request.
func LocateKey(t *Tx, key string, expectedShard uint32) (shard uint32, err error) {
	directory := keyspace.FindShard(key, t.sessionServer.ShardCount)
	if !keyspace.IsMovable(key) {
		return directory, nil
	}
	if expectedShard != directory {
		t.nearbyLocation = wire.EncodeLocation(expectedShard)
	}
	if location, found := t.findLocalLocation(key); found && wire.DecodeLocation(location, directory) == expectedShard {
		return expectedShard, nil
	}
	err = t.fetchItems([]itemName{{key: key}}, readOptions{isTransient: true, isForUpdate: t.getSequence() == nil}, func(item *wire.Item) {
		shard = wire.DecodeLocation(item.Location, directory)
		t.prefetched.addAll([]*wire.Item{item.CloneVT()})
	})
	return shard, t.endRunOnError(err)
}

// findLocalLocation is findLocalBody that keeps no copy of the object.
func (t *Tx) findLocalLocation(key string) (location uint32, found bool) {
	arena := t.memory.arena
	t.memory.arena = buffer.Arena{}
	local, origin := t.findLocalBody(key, keyspace.HashKey(key))
	t.memory.arena.Reset()
	t.memory.arena, t.memory.sequencedItem = arena, wire.Item{}
	return local.location, origin != sourceNone
}

// ConvertError reverses ConvertFailure. It returns nil if err wraps no error that has a wire.Code.
func ConvertError(err error) *wire.Failure {
	if bound, found := errors.AsType[*BoundError](err); found {
		return &wire.Failure{Code: wire.Code_CODE_BOUND, Key: bound.Key, Counter: bound.Counter, Message: bound.Message}
	}
	if violation, found := errors.AsType[*UniqueViolationError](err); found {
		return violation.buildFailure()
	}
	for _, code := range slices.Sorted(maps.Keys(errorsByCode)) {
		if sentinel := errorsByCode[code]; errors.Is(err, sentinel) {
			failure := &wire.Failure{Code: code}
			if refusal, found := errors.AsType[*ObjectError](err); found {
				failure.Key, err = refusal.Key, refusal // the text of a wrapper may describe other objects
			}
			if unreachable, found := errors.AsType[*unreachableError](err); found && code == wire.Code_CODE_UNAVAILABLE {
				failure.UnreachableReplicas = unreachable.replicas
			}
			failure.Message = strings.ToValidUTF8(strings.TrimPrefix(err.Error(), sentinel.Error()+": "), "\uFFFD")
			return failure
		}
	}
	return nil
}
