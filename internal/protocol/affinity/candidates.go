package affinity

const (
	candidateCount  = 2
	fingerprintBits = 24
	scoreBits       = 8
	candidateBits   = fingerprintBits + scoreBits
	maxScore        = 1<<scoreBits - 1
)

// candidateSet packs up to candidateCount groups, each as a fingerprint and a score.
type candidateSet uint64

func getFingerprint(group uint64) candidateSet { return candidateSet(group >> (64 - fingerprintBits)) }

// getScore returns 0 if group is no candidate.
func (s candidateSet) getScore(group uint64) int {
	for ; s != 0; s >>= candidateBits {
		if s&(1<<candidateBits-1)>>scoreBits == getFingerprint(group) {
			return int(s & maxScore)
		}
	}
	return 0
}

func (s candidateSet) addGroup(group uint64, score int) candidateSet {
	return s<<candidateBits | getFingerprint(group)<<scoreBits | candidateSet(min(score, maxScore))
}
