package advisory

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
)

func newOwner(age int) Owner { return Owner{Transaction: uint64(age), Priority: uint64(age)} }

func newWriter(age int, key string) Writer[int] {
	return Writer[int]{Owner: newOwner(age), Part: &wire.Part{Writes: []*wire.Write{{Key: key}}}, Waiter: age}
}

func expectStatus(t *testing.T, subject string, actual, expected Status) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s has the status %d, expected %d", subject, actual, expected)
	}
}

func usesKeyOf[W any](lock, other *Lock[W]) bool {
	return slices.ContainsFunc(other.Keys, func(key string) bool {
		return slices.Contains(lock.Keys, key) || lock.Reads != nil && lock.Reads.HasBody(key)
	})
}

// Transactions lock random keys on a first shard, and then on all others in random order. Only woken requests
// are evaluated, and no lock expires, so a deadlock or a lost wake-up leaves a transaction unfinished.
func TestExclusiveLocksExcludeAndNeverDeadlock(t *testing.T) {
	const shardCount, transactionCount = 3, 6
	type request struct{ transaction, shard int }
	for seed := range uint64(4000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var runnable []request
		var tables [shardCount]Table[request]
		var locks [transactionCount][shardCount]*Lock[request]
		var isFinished [transactionCount]bool
		for shard := range tables {
			tables[shard] = NewTable(func(r request) { runnable = append(runnable, r) })
		}
		for transaction := range transactionCount {
			runnable = append(runnable, request{transaction, transaction % shardCount})
		}
		for len(runnable) > 0 {
			index := random.IntN(len(runnable))
			r := runnable[index]
			runnable = slices.Delete(runnable, index, index+1)
			own, firstShard := &locks[r.transaction], r.transaction%shardCount
			if isFinished[r.transaction] || r.shard != firstShard && (own[firstShard] == nil || !own[firstShard].isGranted) {
				continue
			}
			if own[r.shard] == nil {
				keys := [][]string{{"a"}, {"b"}, {"a", "b"}}[random.IntN(3)]
				own[r.shard] = &Lock[request]{Owner: newOwner(r.transaction), Keys: keys, HasOtherLocks: r.shard != firstShard, Waiter: r}
				if seed%2 == 1 && random.IntN(2) == 0 {
					readKey := []string{"a", "b"}[random.IntN(2)]
					own[r.shard].Reads = readset.New(&wire.Part{Reads: []*wire.Read{{Key: readKey}}})
					own[r.shard].Keys = keys[:random.IntN(2)]
				}
				tables[r.shard].Add(own[r.shard])
			}
			wasGranted, status := own[r.shard].IsGranted(), tables[r.shard].TryGrant(own[r.shard], 0)
			for _, other := range tables[r.shard].granted {
				if status == Granted && other != own[r.shard] && (usesKeyOf(other, own[r.shard]) || usesKeyOf(own[r.shard], other)) {
					t.Fatalf("seed %d: two transactions have one key", seed)
				}
			}
			isFinished[r.transaction] = !slices.ContainsFunc(own[:], func(l *Lock[request]) bool { return l == nil || !l.isGranted })
			if status == Refused || isFinished[r.transaction] {
				clear(own[:])
				for shard := range tables {
					tables[shard].Release(uint64(r.transaction), 0)
				}
				runnable = append(runnable, request{r.transaction, firstShard})
			}
			for shard := 0; status == Granted && !wasGranted && r.shard == firstShard && shard < shardCount; shard++ {
				runnable = append(runnable, request{r.transaction, shard})
			}
		}
		if slices.Contains(isFinished[:], false) || !tables[0].IsEmpty() || len(tables[0].queues) > 0 {
			t.Fatalf("seed %d: the finished transactions are %v, expected all and an empty table", seed, isFinished)
		}
	}
}

func TestSharedLocksDelayWritersWithoutStarvingThem(t *testing.T) {
	table := NewTable(func(int) {})
	acquire := func(lock *Lock[int]) Status { table.Add(lock); return table.TryGrant(lock, time.Second) }
	admit := func(writer Writer[int]) Status { status, _ := table.AdmitWriter(writer, time.Second); return status }
	shared := &wire.Part{Reads: []*wire.Read{{Key: "counted", Counter: "n"}}, Ranges: []*wire.RangeRead{{Start: "a", End: "b"}}}
	expectStatus(t, "an exclusive lock", acquire(&Lock[int]{Owner: newOwner(2), Keys: []string{"a"}}), Granted)
	expectStatus(t, "a reader beside it", acquire(&Lock[int]{Owner: newOwner(3), Shared: readset.New(shared), RequestedAt: 1}), Granted)
	expectStatus(t, "a writer without the lock", admit(newWriter(1, "a")), Refused)
	expectStatus(t, "a writer of a body whose counter is shared", admit(newWriter(1, "counted")), Granted)
	votedElsewhere := newWriter(1, "aa")
	votedElsewhere.HasOtherShards = true
	expectStatus(t, "a writer for which the reader may wait", admit(votedElsewhere), Refused)
	votedElsewhere.Priority = wire.NewQueuePriority(1)
	expectStatus(t, "such a writer from a queue", admit(votedElsewhere), Granted)
	expectStatus(t, "the lock's writer", admit(newWriter(2, "a")), Waiting)
	laterReader := &Lock[int]{Owner: newOwner(4), Shared: readset.New(shared)}
	expectStatus(t, "a later reader", acquire(laterReader), Waiting)
	if expiredCount := table.RemoveExpired(time.Second + AcquisitionTimeout); expiredCount != 1 {
		t.Fatalf("%d locks have expired, expected only the reader's", expiredCount)
	}
	expectStatus(t, "the lock's writer", admit(newWriter(2, "a")), Granted)
	expectStatus(t, "the later reader", table.TryGrant(laterReader, 2*time.Second), Granted)
}

func TestLockedReadsRefuseWritersAndAdmitReaders(t *testing.T) {
	table := NewTable(func(int) {})
	acquire := func(lock *Lock[int]) Status { table.Add(lock); return table.TryGrant(lock, 0) }
	admit := func(writer Writer[int]) Status { status, _ := table.AdmitWriter(writer, 0); return status }
	reads := readset.New(&wire.Part{Ranges: []*wire.RangeRead{{Start: "a", End: "b"}}})
	expectStatus(t, "a reader", acquire(&Lock[int]{Owner: newOwner(1), Reads: reads}), Granted)
	expectStatus(t, "a second reader", acquire(&Lock[int]{Owner: newOwner(2), Reads: reads}), Granted)
	expectStatus(t, "a write outside the range", admit(newWriter(3, "b")), Granted)
	expectStatus(t, "a write inside the range", admit(newWriter(3, "aa")), Refused)
	writer := &Lock[int]{Owner: newOwner(3), Keys: []string{"aa"}}
	expectStatus(t, "its lock", acquire(writer), Waiting)
	expectStatus(t, "a younger reader", acquire(&Lock[int]{Owner: newOwner(4), Reads: reads}), Waiting)
	table.Release(1, 0)
	table.Release(2, 0)
	expectStatus(t, "the writer's lock after the readers", table.TryGrant(writer, 0), Granted)
}

func TestObjectIsHotWhileConflictsContinue(t *testing.T) {
	var keys HotKeys
	const hotConflictCount = 3
	for count := 1; count <= hotConflictCount; count++ {
		if keys.RecordConflict("a", 0); keys.IsHot("a", 0) != (count == hotConflictCount) {
			t.Fatalf("hot is %t after %d conflicts", keys.IsHot("a", 0), count)
		}
	}
	if keys.RecordConflict("a", maxScore); keys.IsHot("a", maxScore) {
		t.Fatal("the object is hot after a single conflict that followed a pause")
	}
}

func TestObjectIsHotOnlyIfManyWritesConflict(t *testing.T) {
	var keys HotKeys
	for _, writesPerConflict := range []int{4, 2, 4} {
		for range 100 {
			keys.RecordConflict("a", 0)
			for range writesPerConflict {
				keys.RecordWrite("a")
			}
		}
		if keys.IsHot("a", 0) != (writesPerConflict == 2) {
			t.Fatalf("hot is %t with %d writes per conflict", keys.IsHot("a", 0), writesPerConflict)
		}
	}
}

// The next lock's run reads what the batch has prepared on another shard, so a wait for it would be a deadlock.
func TestAddOfABatchPassesTheLockThatIsAcquiredBehindIt(t *testing.T) {
	table := NewTable(func(int) {})
	next := &Lock[int]{Owner: newOwner(1), HasOtherLocks: true, Shared: readset.New(&wire.Part{Reads: []*wire.Read{{Key: "a", Counter: "n"}}})}
	table.Add(next)
	expectStatus(t, "the next lock", table.TryGrant(next, 0), Granted)
	for hasLock, expected := range map[bool]Status{true: Granted, false: Waiting} {
		part := &wire.Part{Adds: []*wire.Add{{Key: "a", Counter: "n"}}}
		status, _ := table.AdmitWriter(Writer[int]{Owner: newOwner(2), Part: part, HasLock: hasLock, HasOtherShards: true}, 0)
		expectStatus(t, "the add", status, expected)
	}
}

func TestMovePreemptsOnlyYoungerLocks(t *testing.T) {
	const lockPriority = 5_000_000
	for _, test := range []struct {
		movePriority uint64
		isSlow       bool
		expected     Status
	}{{lockPriority + 1, false, Refused}, {lockPriority - 1, false, Granted}, {lockPriority - 1, true, Refused}, {1, true, Granted}} {
		table, lock := NewTable(func(int) {}), &Lock[int]{Owner: newOwner(lockPriority), Keys: []string{"a"}, IsSlow: test.isSlow}
		table.Add(lock)
		expectStatus(t, "the lock", table.TryGrant(lock, 0), Granted)
		move := newWriter(1, "a")
		move.Priority, move.Part.Writes[0].Relocation = test.movePriority, &wire.Relocation{}
		status, _ := table.AdmitWriter(move, 0)
		expectStatus(t, "the move", status, test.expected)
	}
}
