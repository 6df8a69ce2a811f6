package generator

import (
	"maps"
	"math"
	"slices"
	"time"
)

// PhaseNames labels the elements of Phases. "driver" is the part of the latency that the other phases do not
// cover, chiefly a late start. The others are the fields of qgraph.Timing.
var PhaseNames = [...]string{"driver", "function", "queue", "read", "lock", "commit", "retry"}

// Phases divides the latency of an operation.
type Phases [len(PhaseNames)]time.Duration

// PhaseProfile sums the phases of operations by latency class, so that those of a percentile range can be
// averaged afterwards. A class spans a factor of 2^(1/4), and misses have the highest.
type PhaseProfile map[int]*phaseSum

type phaseSum struct {
	Count  int64  `json:"count"`
	Phases Phases `json:"ns"`
}

func (p *PhaseProfile) record(latency time.Duration, outcome Outcome) {
	phases := outcome.Phases
	if phases == (Phases{}) {
		return
	}
	phases[0] = latency
	for _, duration := range phases[1:] {
		phases[0] -= duration
	}
	if outcome.Err != nil {
		latency = missLatency
	}
	p.add(int(4*math.Log2(float64(max(latency, 1)))), phaseSum{Count: 1, Phases: phases})
}

func (p *PhaseProfile) add(class int, added phaseSum) {
	if *p == nil {
		*p = PhaseProfile{}
	}
	sum := (*p)[class]
	if sum == nil {
		sum = new(phaseSum)
		(*p)[class] = sum
	}
	sum.Count += added.Count
	for index, duration := range added.Phases {
		sum.Phases[index] += duration
	}
}

func (p *PhaseProfile) merge(other PhaseProfile) {
	for class, sum := range other {
		p.add(class, *sum)
	}
}

// ComputeMean returns the mean phases of the operations between two percentiles of latency.
// A class that a percentile divides contributes in proportion.
func (p PhaseProfile) ComputeMean(lowPercentile, highPercentile float64) (mean Phases) {
	var totalCount, rank float64
	for _, sum := range p {
		totalCount += float64(sum.Count)
	}
	lowRank, highRank := totalCount*lowPercentile/100, totalCount*highPercentile/100
	for _, class := range slices.Sorted(maps.Keys(p)) {
		count := float64(p[class].Count)
		if overlap := min(rank+count, highRank) - max(rank, lowRank); overlap > 0 {
			for index, duration := range p[class].Phases {
				mean[index] += time.Duration(float64(duration) * overlap / count / (highRank - lowRank))
			}
		}
		rank += count
	}
	return mean
}
