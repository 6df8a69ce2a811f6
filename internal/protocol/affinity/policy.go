package affinity

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// The constants come from journal/automatic-placement.md.
const (
	// A sample adds to a group's score its members per member of the object's own group, from 1 to maxGain. A
	// transaction on one shard subtracts localPenalty, and a sample without the group clears the score.
	maxGain      = 3
	localPenalty = 2 * maxGain
	// A score is also cleared after a gap in which maxGapSamples samples of the object were expected.
	maxGapSamples = 8
	// An object moves at this score, or at commonMoveScore to a minority, to a common group, or with many others.
	// Each return to its previous group doubles both, up to maxDoublings times.
	moveScore       = 4
	commonMoveScore = 12
	maxDoublings    = 4

	// A group is common if it occurs in one of commonFraction of a front end's recent samples.
	commonFraction = 16
	// A group is hotter than another at this multiple of its rate.
	hotterRatio = 2

	// A group with more than this multiple of an object's rate is shared by too many objects to attract it.
	maxCommonUnwrittenRatio = 2
	maxSingleUnwrittenRatio = 64
	maxCommonWrittenRatio   = 256
	maxContendedRatio       = 1024

	// A shard with busyShardRate accesses per second takes no objects from one with 1/busyShardRatio of that,
	// except the companions of a contended object.
	busyShardRate  = 20_000
	busyShardRatio = 4

	maxMovedObjectBytes = 128 << 10
)

// group is the members of a sample that have the same group. An object without a group has that of its key's
// hash, which lies on its directory shard, so others can join it while it stays.
type group struct {
	hash        uint64
	memberCount int
	rate        float32    // of its busiest member
	mode        accessMode // the strongest of its members
	shardRate   float32
	isCommon    bool
	isFixed     bool // a member cannot move
	isContended bool // transactions queue for a member
	// hasPartition is set if the transaction changes index entries that lie with the group for good. It may have no member.
	hasPartition bool
}

func (g *group) isHotterThan(other *group) bool { return g.rate > hotterRatio*other.rate }

// isPreferredTo orders the candidates of an object.
func (g *group) isPreferredTo(other *group) bool {
	switch {
	case g.hasPartition != other.hasPartition:
		return g.hasPartition
	case g.isFixed != other.isFixed && !g.isHotterThan(other) && !other.isHotterThan(g):
		return g.isFixed
	case g.memberCount != other.memberCount:
		return g.memberCount > other.memberCount
	case g.isHotterThan(other) || other.isHotterThan(g):
		return g.rate > other.rate
	}
	return g.hash > other.hash
}

// isSharedFor reports whether g is used with too many other objects to attract the members of source.
func (g *group) isSharedFor(source *group) bool {
	switch {
	case g.hasPartition && (!g.isCommon || source.isCommon):
		return false
	case g.memberCount == 0:
		return true // the partition of a value that many transactions have, such as a status
	case g.isCommon && g.isFixed && !g.isContended && !source.isCommon:
		return true // such as a tagged index, of which every transaction uses another entry
	case g.isCommon && g.mode == modeWrite && g.isContended:
		return g.rate > maxContendedRatio*source.rate
	case g.isCommon && g.mode == modeWrite:
		return g.rate > maxCommonWrittenRatio*source.rate
	case g.isCommon:
		return g.rate > maxCommonUnwrittenRatio*source.rate
	case g.memberCount == 1 && g.mode == modeRead:
		return g.rate > maxSingleUnwrittenRatio*source.rate
	}
	return false
}

func (g *group) isOverloadedFor(m *member) bool {
	return !g.isContended && g.shardRate > max(busyShardRate, busyShardRatio*m.shardRate)
}

// canAttract reports whether the direction from m's group to g is the right one. A hot object stays, and if it
// is changed, its companions come to it even if they are the majority.
func (g *group) canAttract(m *member) bool {
	if g.isOverloadedFor(m) {
		return false
	}
	source := m.group
	if source.hasPartition || g.hasPartition { // entries cannot move, so even a hot object comes, unless other values share it
		return !source.hasPartition && (g.isCommon || !source.isCommon)
	}
	if source.isHotterThan(g) && (source.mode != modeRead || m.usage.Rate > hotterRatio*g.rate) {
		return false
	}
	return g.isHotterThan(source) && g.mode != modeRead || g.isPreferredTo(source)
}

// policy decides from samples which objects move.
type policy struct {
	recentGroups frequencyTable
}

// evaluateSample sets the candidates and the target of each member. It reports whether the sample is
// evidence of locality that placement does not reflect yet.
func (p *policy) evaluateSample(sample *Sample) (hasLocality bool) {
	groups := p.collectGroups(sample)
	for m := range sample.allMembers {
		// A batch counts as one access, so other samples would take the objects of a queue for idle ones.
		if m.isMovable() && (!m.usage.IsContended || m.isQueueKey) {
			hasLocality = m.chooseTarget(groups, sample) || hasLocality
		}
	}
	return hasLocality
}

// collectGroups sets the group of each member, and returns those that may attract others.
func (p *policy) collectGroups(sample *Sample) (groups []*group) {
	groupsByHash := map[uint64]*group{}
	var contended *group
	p.recentGroups.startSample()
	for m := range sample.allMembers {
		name := m.key
		if tag, isTagged := keyspace.FindTag(name); isTagged {
			name = tag
		}
		hash := cmp.Or(m.usage.Group, keyspace.HashKey(name))
		if m.group = groupsByHash[hash]; m.group == nil {
			m.group = &group{hash: hash, shardRate: m.shardRate, isCommon: p.recentGroups.recordGroup(hash)}
			groupsByHash[hash], groups = m.group, append(groups, m.group)
		}
		if sample.contention.Key != "" { // a batch makes all its objects look contended
			m.usage.IsContended = m.isQueueKey
		}
		m.group.memberCount++
		m.group.isFixed = m.group.isFixed || !m.isMovable()
		m.group.isContended = m.group.isContended || m.usage.IsContended
		m.group.rate, m.group.mode = max(m.group.rate, m.usage.Rate), max(m.group.mode, m.mode)
		if m.isQueueKey {
			m.group.rate = max(m.group.rate, m.usage.Rate*float32(sample.contention.TransactionCount))
			contended = m.group
		}
	}
	for _, part := range sample.parts {
		for _, hash := range part.partitionGroups {
			if groupsByHash[hash] == nil {
				groupsByHash[hash] = &group{hash: hash, shardRate: part.shardRate, isCommon: p.recentGroups.recordGroup(hash)}
				groups = append(groups, groupsByHash[hash])
			}
			groupsByHash[hash].hasPartition = true
		}
	}
	if contended != nil { // a batch makes its objects look equally busy, but the lock tells which one must stay
		return slices.DeleteFunc(groups, func(g *group) bool { return g != contended && !g.hasPartition })
	}
	return groups
}

func (m *member) isMovable() bool {
	return keyspace.IsMovable(m.key) && !m.usage.IsDeclared && m.usage.ContentBytes <= maxMovedObjectBytes
}

// candidate is a group with its score before the current sample.
type candidate struct {
	*group
	score int
}

// chooseCandidates returns the groups with the highest scores, and then the preferred ones. An unused element is nil.
func (m *member) chooseCandidates(groups []*group, weight float64) (chosen [candidateCount]candidate) {
	penalty := int(localPenalty * float64(m.usage.LocalCount) / weight)
	if float64(m.usage.AccessCount) > maxGapSamples*weight { // most of its transactions are of the other class
		penalty = maxScore
	}
	for _, g := range groups {
		if g == m.group || g.isSharedFor(m.group) {
			continue
		}
		next := candidate{g, max(candidateSet(m.usage.Candidates).getScore(g.hash)-penalty, 0)}
		for index := 0; index < len(chosen) && next.group != nil; index++ {
			if chosen[index].group == nil || m.prefersCandidate(next, chosen[index]) {
				chosen[index], next = next, chosen[index]
			}
		}
	}
	return chosen
}

func (m *member) prefersCandidate(first, second candidate) bool {
	switch canAttract := first.canAttract(m); {
	case canAttract != second.canAttract(m):
		return canAttract
	case first.score != second.score && first.memberCount <= second.memberCount:
		return first.score > second.score
	}
	return first.isPreferredTo(second.group)
}

// chooseTarget is evaluateSample for one member.
func (m *member) chooseTarget(groups []*group, sample *Sample) (hasLocality bool) {
	for _, c := range m.chooseCandidates(groups, sample.weight) {
		if c.group == nil {
			break
		}
		score := c.score + min(max(c.memberCount/m.group.memberCount, 1), maxGain)
		if c.hasPartition {
			score = c.score + maxGain
		}
		m.candidates = m.candidates.addGroup(c.hash, score)
		if !c.canAttract(m) {
			continue
		}
		hasLocality = hasLocality || m.isUnlikelyRepeat(c)
		if score >= m.getMoveScore(c.group, groups) && (m.target == nil || c.isPreferredTo(m.target)) {
			m.target = c.group
		}
	}
	// Other transactions of a batch may use the container too, which then comes to the queue. Each move to it would refuse a batch.
	if m.followsContainer() && (sample.contention.TransactionCount <= 1 || m.container.group.isContended) {
		m.target = m.container.group
	}
	if m.target == nil && m.usage.Group == 0 && m.group.memberCount >= maxGain && !m.usage.IsContended {
		m.target = m.group // it stays, but its reads then name the shard, where clients look for its companions
	}
	return hasLocality
}

// isUnlikelyRepeat reports whether m would rarely meet c again by chance.
func (m *member) isUnlikelyRepeat(c candidate) bool {
	switch {
	case m.usage.ReversalCount > 0:
		return false
	case c.isCommon:
		return c.score >= moveScore
	}
	// Two consecutive transactions prove little: one may add an object to a container, and the next remove it.
	return c.score > 1 || c.score == 1 && m.usage.AccessCount > 1
}

func (m *member) getMoveScore(target *group, groups []*group) int {
	isRival := func(other *group) bool { return other != target && other.memberCount >= maxGain }
	sourceCount := m.group.memberCount
	isMerger := sourceCount >= maxGain && target.memberCount < maxGain*sourceCount
	switch doublingCount := min(m.usage.ReversalCount, maxDoublings); {
	case target.isContended && m.usage.Group == 0 && m.mode == modeWrite:
		return moveScore // it is not placed yet, and holds up a queue
	case target.isCommon || !target.hasPartition && (target.memberCount < sourceCount || isMerger):
		return commonMoveScore << doublingCount
	case m.usage.Group == 0 && sourceCount == 1 && target.memberCount > 1 && !slices.ContainsFunc(groups, isRival):
		return maxGain // its present shard is arbitrary, so one transaction with an established group suffices
	default:
		return moveScore << doublingCount
	}
}

const (
	frequencyWindow = 256 // samples
	minCommonCount  = 4
)

// frequencyTable counts the groups of the recent samples.
type frequencyTable struct {
	// counts has the counters of a count-min sketch with two hash functions. All are halved after each window.
	counts      [1 << 15]uint16
	sampleCount int
}

func (t *frequencyTable) startSample() {
	if t.sampleCount++; t.sampleCount >= 2*frequencyWindow {
		t.sampleCount /= 2
		for index := range t.counts {
			t.counts[index] /= 2
		}
	}
}

// recordGroup counts a group of the current sample, and reports whether it is common.
func (t *frequencyTable) recordGroup(hash uint64) bool {
	first, second := &t.counts[hash>>49], &t.counts[hash>>32%uint64(len(t.counts))]
	count := min(*first, *second) + 1
	*first, *second = max(*first, count), max(*second, count)
	return count >= minCommonCount && int(count)*commonFraction >= t.sampleCount
}
