package replay

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// The properties of every state, for every cut and cursor that the rules allow in it.
var (
	ErrSnapshot = errors.New("pages and changes differ from the serial state")
	ErrFeed     = errors.New("the feed differs from the serial order")
)

func (m *model) CheckState(s *state, _ bool) error {
	resolvedTime := min(s.getResolvedTime(0), s.getResolvedTime(1))
	serialOrder, cuts := make([]uint8, 0, transactionCount), make([]uint8, 1, transactionCount+1)
	for transaction := range uint8(len(m.Transactions)) {
		if time := m.getCommitTime(s, transaction); time != 0 && time <= resolvedTime {
			if cuts = append(cuts, time); m.Transactions[transaction] != (Transaction{Kind: Move}) {
				serialOrder = append(serialOrder, transaction)
			}
		}
	}
	m.sortByTime(s, serialOrder)
	for _, cut := range cuts {
		count := 0
		for count < len(serialOrder) && m.getCommitTime(s, serialOrder[count]) <= cut {
			count++
		}
		if !m.isFeedCorrect(s, cut, resolvedTime, serialOrder[count:]) {
			return fmt.Errorf("%w after cursor %d", ErrFeed, cut)
		}
		for key := range uint8(keyCount) {
			expected := object{value: initialValue}
			for _, transaction := range serialOrder[:count] {
				m.executeSerially(transaction, key, &expected)
			}
			if !m.isSnapshotCorrect(s, key, cut, expected) {
				return fmt.Errorf("%w of key %d at time %d", ErrSnapshot, key, cut)
			}
		}
	}
	return nil
}

func (s *state) getResolvedTime(shard uint8) uint8 {
	time := s.shards[shard].clock
	for i := range s.attempts {
		if s.attempts[i].isUndecided(shard) {
			time = min(time, s.attempts[i].voteTimes[shard]-1)
		}
	}
	return time
}

func (m *model) sortByTime(s *state, transactions []uint8) {
	slices.SortFunc(transactions, func(a, b uint8) int {
		return cmp.Or(cmp.Compare(m.getCommitTime(s, a), m.getCommitTime(s, b)), cmp.Compare(a, b))
	})
}

// isFeedCorrect reports whether reading (cursor, resolvedTime] fails, or gives all parts of expected (H7).
func (m *model) isFeedCorrect(s *state, cursor, resolvedTime uint8, expected []uint8) bool {
	var partCounts [transactionCount]int
	delivered := make([]uint8, 0, transactionCount)
	for i := range s.shards {
		replica := &s.shards[i]
		dropped := replica.records[:replica.droppedCount]
		if m.Mutation == HorizonIsLastDroppedTime {
			dropped = dropped[max(len(dropped)-1, 0):]
		}
		if cursor < m.findHighestTime(s, dropped) && m.Mutation != FeedIgnoresHorizon {
			return true
		}
		for _, r := range replica.records[replica.droppedCount:replica.recordCount] {
			isHidden := m.Transactions[r.transaction] == Transaction{Kind: Move} && m.Mutation != FeedShowsMoves
			if time := m.getCommitTime(s, r.transaction); cursor < time && time <= resolvedTime && !isHidden {
				if partCounts[r.transaction]++; partCounts[r.transaction] == 1 {
					delivered = append(delivered, r.transaction)
				}
			}
		}
	}
	if m.Mutation != FeedUsesLogOrder {
		m.sortByTime(s, delivered)
	}
	return slices.Equal(delivered, expected) && !slices.ContainsFunc(delivered, func(transaction uint8) bool {
		return m.isParticipant(s, transaction, 0) && m.isParticipant(s, transaction, 1) && partCounts[transaction] != 2
	})
}

// isSnapshotCorrect reports whether the pages read so far give expected at cut, or no result yet (H8).
// A backup has read all pages. A watcher has some, and waits for another if none has the body.
func (m *model) isSnapshotCorrect(s *state, key, cut uint8, expected object) bool {
	var pageCount, bodyCount uint8
	for shard := key; shard < shardCount; shard++ {
		if o, isUsable := m.replayPage(s, shard, key, cut); isUsable {
			if pageCount++; o.value != 0 {
				if bodyCount++; o != expected {
					return false
				}
			}
		}
	}
	isComplete := pageCount == shardCount-key || pageCount > 0 && m.Mutation == MoveIsShownAsDeletion
	return bodyCount == 1 || !isComplete
}

func (m *model) replayPage(s *state, shard, key, cut uint8) (o object, isUsable bool) {
	replica := &s.shards[shard]
	p := replica.pages[key]
	if !p.isRead || cut < p.time && m.Mutation != CutIsBelowPageTime || p.index < replica.droppedCount && m.Mutation != ReplayIgnoresDroppedRecords {
		return object{}, false
	}
	for _, r := range replica.records[max(p.index, replica.droppedCount):replica.recordCount] {
		switch time := m.getCommitTime(s, r.transaction); {
		case time > cut, time <= p.time && m.Mutation == ReplayStartsAtPageTime:
		case key == 0 && m.Mutation == ChangeLogHasCounterValues && s.attempts[r.transaction].bodyShard == shard:
			p.object = r.result
		default:
			m.applyChange(s, r.transaction, shard, key, &p.object)
		}
	}
	return p.object, true
}
