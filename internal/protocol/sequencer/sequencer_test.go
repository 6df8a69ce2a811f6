package sequencer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/rwset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const keyCount = 6

// storedObject is a number, or an absence.
type storedObject struct {
	version  uint64
	value    int
	isAbsent bool
}

// modelTransaction reads some keys, and adds 1 to, overwrites or deletes some of them.
type modelTransaction struct {
	Transaction
	operations []rwset.Access // without versions and contents
	seen       map[string]storedObject
	outcomes   []Outcome
	isApplied  bool
}

// model is an Environment with a store that validates attempts. It delivers all events in a random order.
type model struct {
	*testing.T
	random       *rand.Rand
	sequencer    *Sequencer
	now          time.Duration
	events       []func()
	store        map[string]storedObject
	lastVersion  uint64
	heldLocks    int
	largestBatch int
	hasFaults    bool
	// refusals has the failures of the next attempts.
	refusals []*wire.Failure
}

func getShard(key string) uint32 { return uint32(key[0]-'0') % 2 }

func (m *model) drawBool(probability float64) bool { return m.random.Float64() < probability }

func (m *model) schedule(event func()) { m.events = append(m.events, event) }

func (m *model) readItem(key string) *wire.Item {
	stored := m.store[key]
	return &wire.Item{Key: key, Version: stored.version, Absent: stored.isAbsent, Content: []byte(strconv.Itoa(stored.value))}
}

func (m *model) writeObject(key string, content []byte, isDelete bool) {
	value, _ := strconv.Atoi(string(content)) // 0 for a deletion
	m.store[key] = storedObject{m.lastVersion, value, isDelete}
}

func (m *model) drawTransaction() *modelTransaction {
	t := &modelTransaction{}
	for _, index := range m.random.Perm(keyCount)[:1+m.random.IntN(3)] {
		key, kind := strconv.Itoa(index), m.random.IntN(20)
		t.operations = append(t.operations, rwset.Access{
			Key: key, KeyHash: keyspace.HashKey(key), Shard: getShard(key), IsRead: kind != 0, IsPut: kind < 14, IsDelete: kind == 14,
		})
	}
	t.Transaction = Transaction{Owner: t, Key: t.operations[0].Key, MaxQueueDelay: time.Second, LatestStart: time.Hour}
	return t
}

// StartRun reads one key per event.
func (m *model) StartRun(sequenced *Transaction) {
	t := sequenced.Owner.(*modelTransaction)
	t.seen = map[string]storedObject{}
	accesses, fetched := slices.Clone(t.operations), []*wire.Item(nil)
	var readNext func(index int)
	readNext = func(index int) {
		if index == len(accesses) {
			m.sequencer.FinishRun(sequenced, accesses, fetched, m.now)
			return
		}
		access, item := &accesses[index], new(wire.Item)
		if access.IsRead && m.sequencer.FindBody(sequenced, access.Key, access.KeyHash, item) == NotFound {
			if item = m.readItem(access.Key); access.Shard != 0 && m.sequencer.DefersRead(sequenced) {
				m.sequencer.DeferRun(sequenced, m.now)
				m.schedule(func() {
					m.sequencer.FinishFetch(sequenced, []*wire.Item{item}, !m.hasFaults || m.drawBool(0.95), m.now)
				})
				return
			} else if access.Shard != 0 {
				m.sequencer.Yield(sequenced, m.now)
				fetched = append(fetched, item)
			}
		}
		value, _ := strconv.Atoi(string(item.Content))
		if access.IsRead {
			access.Version, access.IsAbsent, t.seen[access.Key] = item.Version, item.Absent, storedObject{value: value, isAbsent: item.Absent}
		}
		if access.IsPut {
			access.Content = []byte(strconv.Itoa(value + 1))
		}
		m.schedule(func() { readNext(index + 1) })
	}
	m.schedule(func() { readNext(0) })
}

// StartAttempt applies the members one by one, and compares that with the merged attempt (C3).
func (m *model) StartAttempt(b *Batch) {
	parts, _ := b.BuildParts(&wire.IndexingBuilder{})
	if b.Lock != nil && b.AttemptCount == 1 {
		m.heldLocks--
	}
	m.schedule(func() {
		var shards []uint32
		response := &wire.Response{Failure: m.findFailure(parts)}
		for _, part := range parts {
			shards = append(shards, part.Shard)
		}
		if response.Failure == nil {
			m.applyBatch(b, parts)
			response.Versions = slices.Repeat([]uint64{m.lastVersion}, len(parts))
		}
		if m.hasFaults && m.drawBool(0.05) {
			response = &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_IN_DOUBT}}
		} else if m.hasFaults && m.drawBool(0.05) {
			response.Versions = nil
		}
		m.schedule(func() { m.sequencer.FinishAttempt(b, shards, response, m.now) })
	})
}

func (m *model) findFailure(parts []*wire.Part) *wire.Failure {
	if len(m.refusals) > 0 {
		failure := m.refusals[0]
		m.refusals = m.refusals[1:]
		return failure
	}
	for _, part := range parts {
		for _, read := range part.Reads {
			if stored := m.store[read.Key]; read.Version != stored.version || read.Absent != stored.isAbsent {
				return &wire.Failure{Code: wire.Code_CODE_STALE, StaleKeys: []string{read.Key}}
			}
		}
	}
	if !m.hasFaults || m.drawBool(0.85) {
		return nil
	}
	return []*wire.Failure{
		{Code: wire.Code_CODE_RETRY}, {Code: wire.Code_CODE_LOCKED, NeedsLock: true}, {Code: wire.Code_CODE_RETRY, HasWrongEntries: true},
	}[m.random.IntN(3)]
}

func (m *model) applyBatch(b *Batch, parts []*wire.Part) {
	m.lastVersion++
	m.largestBatch = max(m.largestBatch, len(b.Members))
	before := maps.Clone(m.store)
	for _, member := range b.Members {
		t := member.Owner.(*modelTransaction)
		if t.isApplied {
			m.Fatal("the writes of a transaction have committed twice")
		}
		t.isApplied = member.HasWrites()
		for key, seen := range t.seen {
			if stored := m.store[key]; seen.value != stored.value || seen.isAbsent != stored.isAbsent {
				m.Fatalf("a member has read %+v for key %s, expected %+v", seen, key, stored)
			}
		}
		for _, access := range member.Accesses {
			if access.HasChange() {
				m.writeObject(access.Key, access.Content, access.IsDelete)
			}
		}
	}
	expected := m.store
	m.store = before
	for _, part := range parts {
		for _, write := range part.Writes {
			m.writeObject(write.Key, write.Content, write.Delete)
		}
	}
	if !maps.Equal(m.store, expected) {
		m.Fatalf("the attempt has stored %v, expected %v", m.store, expected)
	}
}

func (m *model) RequestLock(lock *Lock) {
	m.schedule(func() {
		var grant *wire.LockGrant
		var items []*wire.Item
		if !m.hasFaults || m.drawBool(0.9) {
			grant = &wire.LockGrant{Lock: 1, LeaseUs: 50_000}
			m.heldLocks++
			for _, part := range lock.Request.Parts {
				for _, read := range part.Reads {
					items = append(items, m.readItem(read.Key))
				}
			}
		}
		m.schedule(func() { m.sequencer.FinishLockRequest(lock, grant, items, m.now) })
	})
}

func (m *model) ReleaseLock(*wire.LockGrant) { m.heldLocks-- }

func (m *model) Finish(sequenced *Transaction, outcome Outcome) {
	t := sequenced.Owner.(*modelTransaction)
	if t.outcomes = append(t.outcomes, outcome); outcome != InDoubt && t.isApplied != (outcome == Committed && t.HasWrites()) {
		m.Fatalf("got the outcome %d for a transaction with isApplied = %v", outcome, t.isApplied)
	}
}

// deliverEvents runs until no event is left. With faults, time passes in steps that expire the timers.
func (m *model) deliverEvents() {
	for len(m.events) > 0 {
		index := m.random.IntN(len(m.events))
		event := m.events[index]
		m.events = slices.Delete(m.events, index, index+1)
		if m.now += 10 * time.Microsecond; m.hasFaults && m.drawBool(0.01) {
			m.now += time.Duration(m.random.IntN(200)) * time.Millisecond
			m.sequencer.Advance(m.now)
		}
		event()
	}
}

// Without faults Advance is never called, so no progress depends on a timer.
func TestRandomSchedulesAreSerializableAndLeaveNothingBehind(t *testing.T) {
	largestBatch := 0
	for seed := range uint64(2000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &model{T: t, random: rand.New(rand.NewPCG(seed, 0)), store: map[string]storedObject{}, lastVersion: 1, hasFaults: seed%2 == 0}
			m.sequencer = New(0, m)
			for index := range keyCount {
				m.writeObject(strconv.Itoa(index), nil, false)
			}
			var transactions []*modelTransaction
			var arrive func()
			arrive = func() {
				for range 1 + m.random.IntN(3) {
					transactions = append(transactions, m.drawTransaction())
					m.sequencer.Add(&transactions[len(transactions)-1].Transaction, m.now)
				}
				if m.drawBool(0.2) { // another writer
					m.lastVersion++
					m.writeObject(strconv.Itoa(m.random.IntN(keyCount)), []byte("100"), false)
				}
				if len(transactions) < 40 {
					m.schedule(func() { m.schedule(func() { m.schedule(arrive) }) })
				}
			}
			m.schedule(arrive)
			m.deliverEvents()
			for _, transaction := range transactions {
				if len(transaction.outcomes) != 1 || !m.hasFaults && transaction.outcomes[0] != Committed {
					t.Fatalf("a transaction in state %d has the outcomes %v", transaction.state, transaction.outcomes)
				}
			}
			s := m.sequencer
			if counts := [...]int{len(s.queues), len(s.queuesByKey), s.overlay.bodies.Len(), s.overlay.readers.Len(), m.heldLocks}; counts != [5]int{} {
				t.Fatalf("%v queues, keys, bodies, readers and locks are left", counts)
			}
			largestBatch = max(largestBatch, m.largestBatch)
		})
	}
	if largestBatch < 10 {
		t.Errorf("the largest batch had %d members, expected at least 10", largestBatch)
	}
}

func TestRepeatedRefusalsDetachATransactionOnlyIfItMayHaveCausedThem(t *testing.T) {
	for _, test := range []struct {
		name         string
		failure      *wire.Failure
		refusalCount int
		expected     Outcome
	}{
		{"transient aborts", &wire.Failure{Code: wire.Code_CODE_RETRY}, maxRetries - 1, Committed},
		{"endless aborts", &wire.Failure{Code: wire.Code_CODE_RETRY}, maxRetries, Detached},
		{"its key", &wire.Failure{Code: wire.Code_CODE_RETRY, Key: "0"}, 2, Detached},
		{"its shard", &wire.Failure{Code: wire.Code_CODE_RETRY, UnavailableShard: new(uint32(0))}, 2, Detached},
		{"its size", &wire.Failure{Code: wire.Code_CODE_TOO_LARGE}, 2, Detached},
	} {
		t.Run(test.name, func(t *testing.T) {
			m := &model{T: t, random: rand.New(rand.NewPCG(1, 0)), store: map[string]storedObject{}, lastVersion: 1}
			m.sequencer, m.refusals = New(0, m), slices.Repeat([]*wire.Failure{test.failure}, test.refusalCount)
			transaction := &modelTransaction{operations: []rwset.Access{{Key: "0", KeyHash: keyspace.HashKey("0"), IsPut: true}}}
			transaction.Transaction = Transaction{Owner: transaction, Key: "0", MaxQueueDelay: time.Second, LatestStart: time.Hour}
			m.sequencer.Add(&transaction.Transaction, m.now)
			m.deliverEvents()
			if !slices.Equal(transaction.outcomes, []Outcome{test.expected}) || len(m.refusals) > 0 {
				t.Errorf("got the outcomes %v with %d refusals left, expected %d with none", transaction.outcomes, len(m.refusals), test.expected)
			}
		})
	}
}

func TestBatchCountsTheOverwrittenPutsThatItLists(t *testing.T) {
	const valueBytes = 60 << 10
	for listsWrites, expectedCount := range map[bool]int{true: maxBatchBytes/valueBytes + 1, false: maxBatchMembers} {
		s, b := New(0, nil), &Batch{queue: new(queue)}
		for !b.isFull() {
			put := rwset.Access{Key: "0", KeyHash: keyspace.HashKey("0"), IsPut: true, Content: make([]byte, valueBytes)}
			s.addMember(b, &Transaction{Accesses: []rwset.Access{put}, ListsWrites: listsWrites}, true)
		}
		if len(b.Members) != expectedCount {
			t.Errorf("with ListsWrites = %v, a full batch has %d members, expected %d", listsWrites, len(b.Members), expectedCount)
		}
	}
}
