package watch

import (
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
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
	versionAnswerCost = maxAnswerCost / targetsPerTick
	// skippedQuestionCost is that of a question that cannot be answered yet, or is no longer subscribed.
	skippedQuestionCost = versionAnswerCost / 4
	// maxReadCount bounds the storage reads in progress, behind which those of commits may queue.
	maxReadCount = 128
	// questionsPerTurn covers the keys of a usual watch.
	questionsPerTurn = 128
	// maxUnreceivedAnswerBytes bounds the answers on their way to one session server, apart from the last.
	maxUnreceivedAnswerBytes = 4 << 20
)

// question is a request for the state of a subscribed key.
type question struct {
	key         string
	sequence    uint64
	detail      Detail
	cut         uint64 // see wire.WatchSubscription.PageCut
	heldVersion uint64 // see wire.WatchSubscription.PageVersion
}

// questionQueue has the questions of one stream for one shard.
type questionQueue struct {
	stream    *stream
	shard     *publishedShard // nil once the stream has left it
	questions []question
	// deferred has those that could not be answered. They follow the others from the next tick on.
	deferred    []question
	isScheduled bool // it is in readyQueues or deferredQueues
}

func (queue *questionQueue) close() { queue.shard, queue.questions, queue.deferred = nil, nil, nil }

// questionScheduler is a part of a Publisher. The queues take turns, so a long one does not delay the others.
type questionScheduler struct {
	readyQueues    []*questionQueue
	deferredQueues []*questionQueue // wait for the next tick
	// answerCost is what the answers since the last tick have cost; see maxAnswerCost.
	answerCost int
	readCount  int // of storage reads in progress
}

func (s *questionScheduler) canAnswer() bool {
	return s.answerCost < maxAnswerCost && s.readCount < maxReadCount
}

func (s *questionScheduler) addQuestion(queue *questionQueue, q question) {
	if queue.questions = append(queue.questions, q); !queue.isScheduled {
		queue.isScheduled, s.readyQueues = true, append(s.readyQueues, queue)
	}
}

func (s *questionScheduler) deferQuestion(queue *questionQueue, q question) {
	s.answerCost += skippedQuestionCost
	if queue.deferred = append(queue.deferred, q); !queue.isScheduled {
		queue.isScheduled, s.deferredQueues = true, append(s.deferredQueues, queue)
	}
}

// addLocationQuestions takes the targets of subscription, which start with its MovedKeys.
func (p *Publisher) addLocationQuestions(s *stream, subscription *wire.WatchSubscription, targets []target) {
	for i, t := range targets {
		if !t.isPrefix {
			q := question{key: t.text, sequence: subscription.Sequence}
			if i < len(subscription.MovedKeys) {
				q.detail = MovedBody
			}
			p.addQuestion(s.shards[subscription.Shard], q)
		}
	}
}

// addPageQuestion ignores a key that is not subscribed. Its stream has then been told that the shard has ended.
func (p *Publisher) addPageQuestion(s *stream, subscription *wire.WatchSubscription) {
	shard, t := p.shards[subscription.Shard], target{text: strings.Clone(subscription.PageKey)}
	if shard == nil || !shard.contains(t, s) {
		return
	}
	q := question{key: t.text, sequence: subscription.Sequence, detail: Page, cut: subscription.PageCut, heldVersion: subscription.PageVersion}
	if q.cut != 0 {
		p.keepHistory()
	}
	if subscription.HasCounters {
		q.detail = PageWithCounters
		shard.counters.add(t, s)
	}
	p.addQuestion(s.shards[subscription.Shard], q)
}

func (p *Publisher) tickQuestions() {
	p.answerCost = max(p.answerCost-maxAnswerCost, 0)
	p.readyQueues, p.deferredQueues = append(p.readyQueues, p.deferredQueues...), nil
	for _, queue := range p.readyQueues {
		queue.questions, queue.deferred = append(queue.questions, queue.deferred...), nil
	}
}

func (p *Publisher) answerQuestions() {
	for len(p.readyQueues) > 0 && p.canAnswer() {
		queue := p.readyQueues[0]
		p.readyQueues = fifo.RemoveAt(p.readyQueues, 0)
		for range questionsPerTurn {
			if len(queue.questions) == 0 || !p.canAnswer() || p.isQueueBlocked(queue) {
				break
			}
			q := queue.questions[0]
			queue.questions = fifo.RemoveAt(queue.questions, 0)
			p.answerQuestion(queue, q)
		}
		switch {
		case len(queue.questions)+len(queue.deferred) == 0:
			queue.questions, queue.isScheduled = nil, false
		case len(queue.questions) == 0 || p.isQueueBlocked(queue):
			p.deferredQueues = append(p.deferredQueues, queue)
		default:
			p.readyQueues = append(p.readyQueues, queue)
		}
	}
}

func (p *Publisher) isQueueBlocked(queue *questionQueue) bool {
	return !p.leaders.IsServing(queue.shard.number) || p.links.IsWindowFull(&queue.stream.answers, maxUnreceivedAnswerBytes)
}

// finishRead follows the storage read for q.
func (p *Publisher) finishRead(shard *publishedShard, queue *questionQueue, q question, err error) {
	if p.shards[shard.number] != shard {
		return
	}
	shard.readCount--
	p.readCount--
	switch {
	case queue.shard == nil:
	case err != nil || p.isQueueBlocked(queue):
		p.deferQuestion(queue, q)
	default:
		p.answerQuestion(queue, q)
	}
}

// answerQuestion puts the answer among the stream's changes, so that exactly the later ones apply to it (H8).
func (p *Publisher) answerQuestion(queue *questionQueue, q question) {
	s, shard, number := queue.stream, queue.shard, queue.shard.number
	if !shard.contains(target{text: q.key}, s) {
		p.answerCost += skippedQuestionCost
		return
	}
	answer, isLoading := p.leaders.ReadWatchedKey(number, q.key, q.detail, func(err error) { p.finishRead(shard, queue, q, err) })
	if isLoading {
		shard.readCount++
		p.readCount++
		return
	}
	if answer == nil {
		p.deferQuestion(queue, q)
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
	p.links.RecordSent(&s.answers, answerBytes)
	p.markUrgent(s)
	p.appendChange(s, answer)
}
