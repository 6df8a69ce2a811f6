package affinity

import (
	"maps"
	"math/rand/v2"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

const (
	maxPendingSamples = 1024
	sampleTimeout     = time.Second
)

// Environment is what a Placer needs of its front end.
type Environment interface {
	// SendUsageRequest sends request to its shard's leader, or drops it.
	SendUsageRequest(request *wire.ShardRequest)
	// StartMoves reads the objects of batch, calls its SelectMoves, commits it, and calls its Finish.
	StartMoves(batch *Batch)
	// HasSpareCapacity reports whether the scheduler allows another batch.
	HasSpareCapacity() bool
	// IsLeader reports whether this server leads shard.
	IsLeader(shard uint32) bool
}

// Placer is the automatic placement of one front end.
type Placer struct {
	process     *nodestate.State
	environment Environment
	policy      policy
	moves       moveQueue
	joins       joinFinder

	ordinarySampler, contendedSampler sampler
	pendingSamples                    map[uint64]*Sample
	advancedAt                        time.Duration
}

// NewPlacer returns a Placer that moves at most movesPerSecond objects. With 0 it does nothing.
func NewPlacer(state *nodestate.State, environment Environment, movesPerSecond int) *Placer {
	random := rand.New(rand.NewPCG(state.Incarnation, 0))
	return &Placer{
		process: state, environment: environment, moves: newMoveQueue(state, environment, movesPerSecond),
		ordinarySampler:  newSampler(random, ordinaryCreditsPerSecond),
		contendedSampler: newSampler(random, contendedCreditsPerSecond),
		pendingSamples:   map[uint64]*Sample{},
	}
}

// IsEnabled reports whether objects are placed automatically now.
func (p *Placer) IsEnabled() bool {
	return p.moves.movesPerSecond != 0 && !p.process.Layout.IsRestoring()
}

// DrawSample returns the sample of a transaction with the given parts and partitions, or nil. It keeps no memory of either.
func (p *Placer) DrawSample(parts []*wire.Part, partitions []Partition, contention Contention) *Sample {
	shardCount := len(parts)
	for _, partition := range partitions {
		if _, hasPart := wire.FindPart(parts, partition.Shard); !hasPart {
			shardCount++
		}
	}
	if shardCount < 2 {
		p.ordinarySampler.addCredits(localCommitCredits)
		return nil
	}
	if !p.IsEnabled() {
		return nil
	}
	operationCount := 0
	for _, part := range parts {
		operationCount += part.CountOperations()
	}
	if operationCount > maxSampleOperations*min(max(contention.TransactionCount, 1), maxBatchSampleRatio) {
		return nil
	}
	p.moves.recordExtraShards(shardCount - 1)
	chosen := p.getSampler(contention)
	if len(p.pendingSamples) >= maxPendingSamples || !chosen.shouldSample(!p.moves.isBacklogged()) {
		return nil
	}
	if sample := newSample(parts, partitions, chosen.weight, contention); len(sample.parts) > 1 {
		return sample
	}
	chosen.addCredits(1) // its other parts have only system keys
	return nil
}

func (p *Placer) getSampler(contention Contention) *sampler {
	if contention.Key != "" {
		return &p.contendedSampler
	}
	return &p.ordinarySampler
}

// SubmitSample takes a result of DrawSample whose transaction has succeeded.
func (p *Placer) SubmitSample(sample *Sample) {
	if sample == nil {
		return
	}
	p.process.Counters.PlacementSamples++
	id := p.process.DrawID()
	sample.pendingCount, sample.startedAt = len(sample.parts), p.process.Now
	p.pendingSamples[id] = sample
	for _, part := range sample.parts {
		request := &wire.UsageRequest{Keys: make([]string, len(part.members))}
		for index := range part.members {
			request.Keys[index] = part.members[index].key
		}
		p.environment.SendUsageRequest(&wire.ShardRequest{Id: id, Shard: part.shard, Usage: request})
	}
}

// HandleReport takes a response that has a usage report.
func (p *Placer) HandleReport(response *wire.ShardResponse) {
	sample := p.pendingSamples[response.Id]
	if sample == nil {
		return
	}
	for index := range sample.parts {
		if part := &sample.parts[index]; part.shard == response.Shard {
			part.shardRate = response.Usage.ShardRate
			for _, usage := range response.Usage.Usages {
				m := &part.members[usage.KeyIndex]
				m.usage, m.shardRate = usage, response.Usage.ShardRate
			}
		}
	}
	if sample.pendingCount--; sample.pendingCount == 0 {
		delete(p.pendingSamples, response.Id)
		p.applyPolicy(sample)
	}
}

func (p *Placer) applyPolicy(sample *Sample) {
	hasLocality := p.policy.evaluateSample(sample)
	for _, part := range sample.parts {
		update := &wire.UsageRequest{}
		for index := range part.members {
			m := &part.members[index]
			if m.target != nil {
				hasLocality = true
				p.moves.addMove(move{
					key: m.key, source: m.usage.Group, target: m.target.hash, rate: m.usage.Rate,
					contentBytes: int(m.usage.ContentBytes), isUrgent: m.target.isContended || m.isQueueKey,
				})
			}
			if uint64(m.candidates) != m.usage.GetCandidates() {
				update.Keys, update.Candidates = append(update.Keys, m.key), append(update.Candidates, uint64(m.candidates))
			}
		}
		if len(update.Keys) > 0 {
			p.environment.SendUsageRequest(&wire.ShardRequest{Shard: part.shard, Usage: update})
		}
	}
	if hasLocality {
		p.getSampler(sample.contention).addCredits(localityCredits)
	}
}

// AttachMoves adds to commit, a sequencer's batch, the waiting moves of its objects to its shard.
func (p *Placer) AttachMoves(commit *wire.Commit) { p.moves.attachMoves(commit) }

// ExpediteMove ends the delay of the move of key to a contended object, if one is waiting. The objects without a
// group still move together.
func (p *Placer) ExpediteMove(key string) {
	for index := range p.moves.urgent {
		m := &p.moves.urgent[index]
		m.isExpedited = m.isExpedited || m.key == key && m.source != 0
	}
}

// Advance runs the timers and starts moves.
func (p *Placer) Advance() {
	now := p.process.Now
	elapsed := now - p.advancedAt
	p.advancedAt = now
	p.ordinarySampler.advance(elapsed)
	p.contendedSampler.advance(elapsed)
	if now/sampleTimeout != (now-elapsed)/sampleTimeout {
		maps.DeleteFunc(p.pendingSamples, func(_ uint64, s *Sample) bool { return now-s.startedAt > sampleTimeout })
	}
	p.moves.advance(elapsed)
}

// CountQueuedMoves returns the number of objects whose moves are waiting or in progress.
func (p *Placer) CountQueuedMoves() int { return len(p.moves.isQueued) }
