package snapshot

// isComplete reports whether every shard is marked, and has chosen the decision of each vote up to
// its marker.
func (m model) isComplete(s *State) bool {
	for shard := range m.scenario[0] {
		h := &s.shards[shard]
		if !h.isMarked {
			return false
		}
		for index := int8(1); index <= h.marker && m.mutation != skipUndecided; index++ {
			transaction := h.log[index].transaction
			if decision := max(m.findCommitEntry(s, shard, transaction), h.findEntry(abortEntry, transaction)); decision == 0 || decision > h.chosen {
				return false
			}
		}
	}
	return true
}

// isRecorded reports whether the shard lists the transaction's commit: it was applied after the pin,
// and its vote is not past the marker.
func (m model) isRecorded(s *State, shard int, transaction int8) bool {
	h, index := &s.shards[shard], m.findCommitEntry(s, shard, transaction)
	return index > h.pin && index <= h.chosen && h.findEntry(voteEntry, transaction) <= h.marker &&
		(m.mutation != ignoreReadOnly || m.getAccess(transaction, shard) != 'r')
}

// mustExclude is the rule, for a commit that the shard has recorded.
func (m model) mustExclude(s *State, shard int, transaction int8, isExcluded [transactionCount]bool) bool {
	for _, other := range m.listParticipants(transaction) {
		if h := &s.shards[other]; h.findEntry(voteEntry, transaction) > h.marker && m.mutation != ignoreOtherMarkers {
			return true
		}
	}
	h := &s.shards[shard]
	voteIndex := h.findEntry(voteEntry, transaction)
	for other := range int8(transactionCount) {
		if isExcluded[other] && m.isRecorded(s, shard, other) &&
			(m.findCommitEntry(s, shard, other) < voteIndex && m.mutation != ignoreLogOrder ||
				h.log[voteIndex].dependency == h.findEntry(voteEntry, other) && m.mutation != ignoreDependencies) {
			return true
		}
	}
	return false
}

// selectCommits returns, by shard, the transactions whose parts are in the backup.
func (m model) selectCommits(s *State) (isIncluded [shardCount][transactionCount]bool) {
	var isExcluded [transactionCount]bool
	for hasChanged := true; hasChanged; hasChanged = hasChanged && m.mutation != excludeInOnePass {
		hasChanged = false
		for shard := range shardCount {
			for index := range s.shards[shard].chosen {
				transaction := s.shards[shard].log[index+1].transaction
				if !isExcluded[transaction] && m.isRecorded(s, shard, transaction) && m.mustExclude(s, shard, transaction, isExcluded) {
					isExcluded[transaction], hasChanged = true, true
				}
			}
		}
	}
	for shard := range shardCount {
		for transaction := range int8(transactionCount) {
			index := m.findCommitEntry(s, shard, transaction)
			isIncluded[shard][transaction] = index != 0 && index <= s.shards[shard].pin || m.isRecorded(s, shard, transaction) && !isExcluded[transaction]
		}
	}
	return isIncluded
}

// findViolation returns the name of a property that the complete backup violates, or "".
func (m model) findViolation(s *State) string {
	isIncluded := m.selectCommits(s)
	var isVisible [transactionCount]bool
	for transaction := range int8(transactionCount) {
		changeCount, includedCount := 0, 0
		for _, shard := range m.listParticipants(transaction) {
			if m.getAccess(transaction, shard) != 'r' {
				if changeCount++; isIncluded[shard][transaction] {
					includedCount++
				}
			}
		}
		switch isVisible[transaction] = includedCount > 0; {
		case isVisible[transaction] && includedCount < changeCount:
			return "the backup has part of a transaction"
		case isVisible[transaction] && !s.hasCommitted[transaction]:
			return "the backup has a transaction that has not committed"
		case s.isRequired[transaction] && !isVisible[transaction]:
			return "the backup lacks a transaction that had committed before it began"
		}
	}
	for earlier := range int8(transactionCount) {
		for later := range int8(transactionCount) {
			if s.hasCommitted[earlier] && !isVisible[earlier] && isVisible[later] && m.precedes(s, earlier, later) {
				return "the backup has a transaction without one that it must follow"
			}
		}
	}
	return ""
}

// precedes reports a conflict in vote order, or an add whose bounds were checked after a decided add.
func (m model) precedes(s *State, earlier, later int8) bool {
	for shard := range shardCount {
		first, second := s.shards[shard].findEntry(voteEntry, earlier), s.shards[shard].findEntry(voteEntry, later)
		access, commitIndex := m.getAccess(earlier, shard), m.findCommitEntry(s, shard, earlier)
		if first != 0 && first < second && (areConflicting(access, m.getAccess(later, shard)) || access == 'a' && commitIndex != 0 && commitIndex < second) {
			return true
		}
	}
	return false
}
