package txn

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A leader can add to a read the objects on its shard that the result refers to. A client asks for those that its
// transactions usually read next, by the label of the reference and its position among those with that label.
const (
	maxFollowedLabels = 4
	// A saved request pays for this many referents (journal/short-path.md).
	referentsPerRequest = 16
	// A score is within plus or minus maxReferentScore, so that it follows a change of the workload.
	maxReferentScore = 8 * referentsPerRequest
	// One transaction in referentSamplingInterval is examined, after as many that all are.
	referentSamplingInterval = 16
)

// referentPredictor learns which references are followed.
type referentPredictor struct {
	selection   atomic.Pointer[referentSelection] // nil until a reference is followed
	sampleCount atomic.Uint64

	mutex  sync.Mutex
	labels []labelScores
}

// referentSelection has the fields of a wire.ReadRequest. It is immutable.
type referentSelection struct {
	labels    []string
	positions []uint32
}

// labelScores has, by position, what the referents of one label would have saved, less what they would have cost.
type labelScores struct {
	label     string
	scores    [wire.MaxReferentPositions]int16
	positions uint32 // a bit for each positive score
}

// recordTransaction takes the random ID of a transaction, and the entries of its first run. A run with a traversal
// is no evidence, because the servers follow a traversal's references without referents.
func (p *referentPredictor) recordTransaction(transactionID uint64, entries []entry) {
	hasDependentRead := len(entries) > 1 && entries[0].readNumber != entries[len(entries)-1].readNumber
	if !hasDependentRead && p.selection.Load() == nil {
		return
	}
	if p.sampleCount.Load() >= referentSamplingInterval && (transactionID>>32)%referentSamplingInterval != 0 {
		return
	}
	p.sampleCount.Add(1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	entries = entries[:min(len(entries), wire.MaxReferentPositions)]
	for i := range entries {
		if entries[i].source == sourceServer {
			p.scoreReferences(&entries[i], entries[i+1:])
		}
	}
	p.publishSelection()
}

// scoreReferences updates the score of each reference of referrer. laterEntries are those added after it.
func (p *referentPredictor) scoreReferences(referrer *entry, laterEntries []entry) {
	var positions [maxFollowedLabels]int
	for label, key := range wire.AllRefs(referrer.body.content) {
		saving := estimateSaving(referrer, key, laterEntries)
		index := slices.IndexFunc(p.labels, func(known labelScores) bool { return known.label == label })
		if index < 0 && saving > 0 {
			if index = p.addLabel(label); index >= 0 {
				positions[index] = countEarlierRefs(referrer.body.content, label, key)
			}
		}
		if index < 0 || positions[index] >= wire.MaxReferentPositions {
			continue
		}
		p.labels[index].addScore(positions[index], saving)
		positions[index]++
	}
}

// estimateSaving returns what key would have saved as a referent of referrer, in referents: its own transfer, and its
// share of the request that fetched it.
func estimateSaving(referrer *entry, key string, laterEntries []entry) int16 {
	for i := range laterEntries {
		e := &laterEntries[i]
		if e.key != key || e.source != sourceServer || e.readNumber <= referrer.readNumber || e.getShard() != referrer.getShard() {
			continue
		}
		var keyCount int16
		for j := range laterEntries {
			if laterEntries[j].readNumber == e.readNumber {
				keyCount++
			}
		}
		return 1 + max((referentsPerRequest-1)/keyCount, 1)
	}
	return 0
}

// countEarlierRefs returns the position of the first reference to key among those with label.
func countEarlierRefs(content []byte, label, key string) (count int) {
	for otherLabel, otherKey := range wire.AllRefs(content) {
		if otherLabel == label && otherKey == key {
			break
		} else if otherLabel == label {
			count++
		}
	}
	return count
}

func (s *labelScores) addScore(position int, saving int16) {
	score := s.scores[position] + saving - 1
	s.scores[position] = min(max(score, -maxReferentScore), maxReferentScore)
	s.positions &^= 1 << position
	if score > 0 {
		s.positions |= 1 << position
	}
}

// addLabel returns the index of label's new scores, or -1 if maxFollowedLabels others are being requested.
func (p *referentPredictor) addLabel(label string) int {
	added := labelScores{label: strings.Clone(label)}
	if len(p.labels) < maxFollowedLabels {
		p.labels = append(p.labels, added)
		return len(p.labels) - 1
	}
	index := slices.IndexFunc(p.labels, func(known labelScores) bool { return known.positions == 0 })
	if index >= 0 {
		p.labels[index] = added
	}
	return index
}

func (p *referentPredictor) publishSelection() {
	var next referentSelection
	for i := range p.labels {
		if known := &p.labels[i]; known.positions != 0 {
			next.labels = append(next.labels, known.label)
			next.positions = append(next.positions, known.positions)
		}
	}
	if next.labels == nil {
		p.selection.Store(nil)
	} else {
		p.selection.Store(&next)
	}
}

// addReferents keeps the referents of a read for the rest of the run. They have no subscription, so they are not cached.
func (t *Tx) addReferents(referents []*wire.Item) {
	const maxKeptReferents = 128
	t.referents = t.referents[max(len(t.referents)-maxKeptReferents, 0):]
	for _, item := range referents {
		if t.referents == nil {
			t.referents = t.memory.referents[:0]
		}
		t.referents = append(t.referents, referent{item.Key, convertItem(item)})
	}
}

// referent is an object that a read has brought along.
type referent struct {
	key  string
	body body
}

// findReferent returns the body of key if a read has brought it along, or nil.
func (t *Tx) findReferent(key string) *body {
	for i := len(t.referents) - 1; i >= 0; i-- {
		if t.referents[i].key == key {
			return &t.referents[i].body
		}
	}
	return nil
}
