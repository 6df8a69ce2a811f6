package index

import (
	"math/bits"
	"slices"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

type visitor = func(explore.Step, state)

func (m *model) VisitSuccessors(s *state, visit visitor) {
	for transaction := range uint8(len(s.attempts)) {
		if s.attempts[transaction].phase == unplanned && int(transaction) < len(m.Writers) {
			for catalog := range s.publishedCatalog + 1 {
				next := *s
				next.attempts[transaction] = m.planWrite(s, m.Writers[transaction], catalog)
				visit(explore.NewStep("T%d is planned with catalog %d", transaction, catalog), next)
			}
		}
		for shard := range uint8(shardCount) {
			m.visitVote(s, transaction, shard, visit)
			m.visitDecision(s, transaction, shard, visit)
		}
	}
	if !s.hasBuildFailed {
		m.visitCatalogChanges(s, visit)
		m.visitListings(s, visit)
		m.visitBackfill(s, visit)
	}
}

// planWrite is the front end (H10). Its reads ignore locks, and may be stale by the time of the votes.
func (m *model) planWrite(s *state, operation Operation, catalog uint8) attempt {
	a, key := attempt{phase: voting, catalog: catalog}, operation.Key
	body, directory, group := s.stored.findBody(key), getRecordItem(key, key), getRecordItem(1-key, key)
	oldValue := a.readItem(&s.stored, body)
	switch {
	case oldValue == Absent && (body == group || operation.IsMove):
		return attempt{phase: finished}
	case operation.IsMove && body == group:
		a.writeItem(group, Absent)
		a.writeItem(directory, oldValue)
		return a
	case operation.IsMove:
		a.writeItem(group, oldValue)
		a.writeItem(directory, forwarding)
		return a
	case oldValue == Absent && operation.IsInGroup:
		a.writeItem(group, operation.Value)
		a.writeItem(directory, forwarding)
	case operation.Value == Absent:
		a.writeItem(body, Absent)
		a.writeItem(directory, Absent)
	default:
		a.writeItem(body, operation.Value)
	}
	if catalog == undefined || catalog == dropped || oldValue == operation.Value {
		return a
	}
	if item := getEntryItem(oldValue); hasEntry(oldValue) {
		if a.writeItem(item, a.readItem(&s.stored, item)&^(1<<key)); m.IsUnique && m.Mutation == UniqueEntryIsDeletedForAnyKey {
			a.writeItem(item, 0)
		}
	}
	if hasEntry(operation.Value) && !m.insertEntry(s, &a, key, operation.Value) {
		return attempt{phase: finished}
	}
	return a
}

// insertEntry returns false for a violation of uniqueness.
func (m *model) insertEntry(s *state, a *attempt, key, value uint8) bool {
	keys := a.readItem(&s.stored, getEntryItem(value))
	a.writeItem(getEntryItem(value), keys|1<<key)
	return !m.IsUnique || keys&^(1<<key) == 0
}

// isLocked reports whether an undecided vote conflicts with reading readItems or writing writtenItems.
func (s *state) isLocked(readItems, writtenItems uint8) bool {
	for i := range s.attempts {
		for shard := range uint8(shardCount) {
			holder := &s.attempts[i]
			conflicts := holder.writtenItems&(readItems|writtenItems) | holder.readItems&writtenItems
			if hasBit(holder.lockedShards, shard) && conflicts&getShardItems(shard) != 0 {
				return true
			}
		}
	}
	return false
}

func (m *model) isPrepareValid(s *state, transaction, shard uint8) bool {
	a, shardItems := &s.attempts[transaction], getShardItems(shard)
	if a.catalog < s.catalogs[shard] && m.Mutation != ShardAcceptsOlderCatalog || s.isLocked(a.readItems&shardItems, a.writtenItems&shardItems) {
		return false
	}
	// Without validation a shard still checks that it has the body (P3).
	checksOnlyLocation := shard != indexShard &&
		(transaction == backfillIndex && m.Mutation == BackfillIsNotValidated || transaction != backfillIndex && m.Mutation == OldValueIsNotValidated)
	for item := range uint8(itemCount) {
		hasBody := s.stored[item] != Absent && s.stored[item] != forwarding
		if hasBit(a.readItems&shardItems, item) && s.stored[item] != a.readValues[item] && (!checksOnlyLocation || !hasBody) {
			return false
		}
	}
	return true
}

func (m *model) visitVote(s *state, transaction, shard uint8, visit visitor) {
	current, pendingShards := &s.attempts[transaction], uint8(0)
	if current.phase != voting {
		return
	}
	for participant := range uint8(shardCount) {
		if (current.readItems|current.writtenItems)&getShardItems(participant) != 0 && !hasBit(current.lockedShards, participant) {
			pendingShards |= 1 << participant
		}
	}
	if !hasBit(pendingShards, shard) {
		return
	}
	next := *s
	a := &next.attempts[transaction]
	if !m.isPrepareValid(s, transaction, shard) {
		next.finishAttempt(transaction) // an abort reaches all shards at once
		visit(explore.NewStep("T%d is refused on %d", transaction, shard), next)
		return
	}
	if a.lockedShards |= 1 << shard; m.Mutation != VoteDoesNotRaiseCatalog {
		next.catalogs[shard] = max(s.catalogs[shard], a.catalog)
	}
	if pendingShards == 1<<shard {
		a.phase, a.catalog, a.readValues = committed, 0, items{}
		if a.applyWrites(&next.committed, 1<<itemCount-1); transaction == backfillIndex {
			next.pendingKeys &^= (a.readItems | a.readItems>>keyCount) & (1<<keyCount - 1)
		}
	}
	visit(explore.NewStep("T%d gets a vote on %d", transaction, shard), next)
}

func (m *model) visitDecision(s *state, transaction, shard uint8, visit visitor) {
	if s.attempts[transaction].phase != committed || !hasBit(s.attempts[transaction].lockedShards, shard) {
		return
	}
	next := *s
	a := &next.attempts[transaction]
	a.applyWrites(&next.stored, getShardItems(shard))
	if a.lockedShards &^= 1 << shard; a.lockedShards == 0 {
		next.finishAttempt(transaction)
	}
	visit(explore.NewStep("T%d is decided on %d", transaction, shard), next)
}

// finishAttempt resets an attempt, so that equivalent states are equal. Only the builder makes another.
func (s *state) finishAttempt(transaction uint8) {
	if s.attempts[transaction] = (attempt{}); transaction != backfillIndex {
		s.attempts[transaction].phase = finished
	}
}

func (m *model) visitCatalogChanges(s *state, visit visitor) {
	for shard := range uint8(shardCount) {
		if s.catalogs[shard] < s.publishedCatalog {
			next := *s
			next.catalogs[shard] = s.publishedCatalog
			visit(explore.NewStep("%d logs catalog %d", shard, s.publishedCatalog), next)
		}
	}
	switch {
	case s.publishedCatalog == dropped:
	case slices.Min(s.catalogs[:]) < s.publishedCatalog && m.Mutation != VersionIsPublishedEarly:
	case s.publishedCatalog == building && (s.listedShards != 1<<indexShard-1 || s.pendingKeys != 0):
	default:
		next := *s
		if next.publishedCatalog++; next.publishedCatalog == unreadable && m.Mutation == DropTakesOneVersion {
			next.publishedCatalog = dropped
		}
		visit(explore.NewStep("catalog %d is published", next.publishedCatalog), next)
	}
}

// visitListings lists the keys of one directory. A listing waits for prepared writes (S7).
func (m *model) visitListings(s *state, visit visitor) {
	for shard := range uint8(indexShard) {
		switch {
		case hasBit(s.listedShards, shard), s.catalogs[shard] < building:
		case slices.Min(s.catalogs[:]) < building && m.Mutation != BackfillStartsBeforeAllShardsHaveCatalog:
		case s.isLocked(1<<getRecordItem(shard, shard), 0) && m.Mutation != BackfillIgnoresUndecidedVotes:
		case s.isLocked(getShardItems(shard), 0) && m.Mutation == BackfillListsBodies:
		default:
			next := *s
			next.listedShards |= 1 << shard
			for key := range uint8(keyCount) {
				value, isListed := s.stored[getRecordItem(shard, key)], key == shard
				if m.Mutation == BackfillListsBodies {
					isListed = value != forwarding
				}
				if value != Absent && isListed {
					next.pendingKeys |= 1 << key
				}
			}
			visit(explore.NewStep("the builder lists %d", shard), next)
		}
	}
}

// visitBackfill runs one transaction for a pending key. One without a write is a view, and is validated at once.
func (m *model) visitBackfill(s *state, visit visitor) {
	if s.pendingKeys == 0 || s.attempts[backfillIndex].phase != unplanned {
		return
	}
	next, a, key := *s, attempt{phase: voting, catalog: building}, uint8(bits.TrailingZeros8(s.pendingKeys))
	switch value := a.readItem(&s.stored, s.stored.findBody(key)); {
	case hasEntry(value) && m.insertEntry(s, &a, key, value):
		next.attempts[backfillIndex] = a
	case s.isLocked(a.readItems|1<<getRecordItem(key, key), 0):
		return
	case hasEntry(value):
		next.hasBuildFailed = true
	default:
		next.pendingKeys &^= 1 << key
	}
	visit(explore.NewStep("the builder reads key %d", key), next)
}
