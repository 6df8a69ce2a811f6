package watch

import (
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Detail is what a session server asks about a subscribed key.
type Detail uint8

// The details. Each answer says whether the shard has the object (P5).
const (
	VersionOnly Detail = iota
	MovedBody
	Page
	PageWithCounters
)

const (
	// A publisher starts no answer once those of one tick have cost maxAnswerCost. An answer costs its size in bytes.
	maxAnswerCost     = 1 << 20
	storageReadCost   = 8 << 10
	versionAnswerCost = maxAnswerCost / targetsPerTick
	// maxUnreceivedAnswerBytes bounds the answers on their way to one session server, apart from the last.
	maxUnreceivedAnswerBytes = 4 << 20
)

// question is a request for the state of a subscribed key.
type question struct {
	stream      *stream
	key         string
	sequence    uint64
	detail      Detail
	cut         uint64 // see wire.WatchSubscription.PageCut
	heldVersion uint64 // see wire.WatchSubscription.PageVersion
	isLoading   bool
	isDone      bool
}

// addLocationQuestions takes the targets of subscription, which start with its MovedKeys.
func (p *Publisher) addLocationQuestions(s *stream, subscription *wire.WatchSubscription, targets []target) {
	for i, t := range targets {
		if !t.isPrefix {
			q := &question{stream: s, key: t.text, sequence: s.sequence}
			if i < len(subscription.MovedKeys) {
				q.detail = MovedBody
			}
			shard := p.shards[subscription.Shard]
			shard.questions = append(shard.questions, q)
		}
	}
}

// addPageQuestion ignores a key that is not subscribed. Its stream has then been told that the shard has ended.
func (p *Publisher) addPageQuestion(s *stream, subscription *wire.WatchSubscription) {
	shard, t := p.shards[subscription.Shard], target{text: strings.Clone(subscription.PageKey)}
	if shard == nil || !slices.Contains(shard.subscribers[t], s) {
		return
	}
	q := &question{stream: s, key: t.text, sequence: s.sequence, detail: Page, cut: subscription.PageCut, heldVersion: subscription.PageVersion}
	if q.cut != 0 {
		p.keepHistory()
	}
	if subscription.HasCounters {
		if q.detail = PageWithCounters; !slices.Contains(shard.counters.subscribers[t], s) {
			shard.counters.add(t, s)
		}
	}
	shard.questions = append(shard.questions, q)
}

func (shard *publishedShard) isOpen(q *question) bool {
	return !q.isDone && slices.Contains(shard.subscribers[target{text: q.key}], q.stream)
}

// dropQuestions removes the questions that are answered or no longer subscribed.
func (shard *publishedShard) dropQuestions() {
	shard.questions = slices.DeleteFunc(shard.questions, func(q *question) bool {
		q.isDone = !shard.isOpen(q)
		return q.isDone
	})
}

// answerQuestions takes the shards in turn, so that each gets a share of maxAnswerCost.
func (p *Publisher) answerQuestions() {
	p.answerCost = max(p.answerCost-maxAnswerCost, 0)
	for i := 0; i < len(p.shards) && p.answerCost < maxAnswerCost; i++ {
		number, shard := uint32(p.nextAnswerShard), p.shards[p.nextAnswerShard]
		if p.nextAnswerShard++; p.nextAnswerShard == len(p.shards) {
			p.nextAnswerShard = 0
		}
		if shard == nil || len(shard.questions) == 0 {
			continue
		}
		for _, q := range shard.questions {
			if p.answerCost < maxAnswerCost {
				p.answerQuestion(number, shard, q)
			}
		}
		shard.dropQuestions()
	}
}

// answerQuestion puts the answer among the stream's changes, so that exactly the later ones apply to it (H8).
func (p *Publisher) answerQuestion(number uint32, shard *publishedShard, q *question) {
	if !shard.isOpen(q) || q.isLoading || p.shards[number] != shard || !p.leaders.IsServing(number) {
		return
	}
	if p.links.IsWindowFull(&q.stream.answers, maxUnreceivedAnswerBytes) {
		return
	}
	var answer *wire.WatchChange
	answer, q.isLoading = p.leaders.ReadWatchedKey(number, q.key, q.detail, func(err error) {
		if q.isLoading = false; err == nil { // otherwise the next tick tries again
			p.answerQuestion(number, shard, q)
		}
	})
	if q.isLoading {
		p.answerCost += storageReadCost
	}
	if answer == nil {
		return
	}
	if q.cut != 0 && p.history != nil {
		answer = p.history.rewindPage(number, answer, q.cut, p.leaders.GetInheritedTime(number))
	}
	if q.heldVersion != absentVersion && answer.NextShard == nil && getVersion(answer.Item) == q.heldVersion {
		answer.Item = answer.Item.CloneVT() // the history may share it
		answer.Item.Content, answer.Page.OmitsContent = nil, true
	}
	answer.AnsweredSequence = q.sequence
	answerBytes := measureChange(answer)
	if p.answerCost += answerBytes; q.detail == VersionOnly {
		p.answerCost += versionAnswerCost
	}
	p.links.RecordSent(&q.stream.answers, answerBytes)
	q.isDone, q.stream.isUrgent = true, true
	p.appendChange(q.stream, answer)
}
