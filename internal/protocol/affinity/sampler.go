package affinity

import (
	"math/rand/v2"
	"time"
)

// One of samplingPeriod transactions is always sampled. Each other sample costs one credit. Time earns a few
// credits, and finding locality earns many, so that nearly all transactions are sampled while that pays.
const (
	samplingPeriod            = 128
	ordinaryCreditsPerSecond  = 2
	contendedCreditsPerSecond = 32
	localityCredits           = 32
	// Where most transactions are on one shard, the others are likely to have a misplaced object.
	localCommitCredits = 1.0 / 32
	maxCredits         = 256
)

// sampler chooses the samples among one class of transactions.
type sampler struct {
	random           *rand.Rand
	creditsPerSecond float64
	credits          float64
	skippedCount     int     // transactions since the last sample
	weight           float64 // the recent number of transactions per sample
}

func newSampler(random *rand.Rand, creditsPerSecond float64) sampler {
	return sampler{random: random, creditsPerSecond: creditsPerSecond, credits: maxCredits, weight: 1}
}

func (s *sampler) shouldSample(maySpendCredit bool) bool {
	const smoothing = 16
	if s.skippedCount++; s.credits >= 1 && maySpendCredit {
		s.credits--
	} else if s.random.IntN(samplingPeriod) != 0 {
		return false
	}
	s.weight += (float64(s.skippedCount) - s.weight) / smoothing
	s.skippedCount = 0
	return true
}

func (s *sampler) addCredits(credits float64) { s.credits = min(s.credits+credits, maxCredits) }

func (s *sampler) advance(elapsed time.Duration) {
	s.addCredits(s.creditsPerSecond * elapsed.Seconds())
}
