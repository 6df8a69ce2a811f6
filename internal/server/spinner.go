package server

import "time"

// The constants come from journal/single-client-latency.md.
const (
	// An attempt is sequential if it follows the previous one's sync, and its start within this time.
	maxSequentialGap = 3 * time.Millisecond
	// A sequential attempt adds 1 to the score. Any other, or a core that another thread needs, subtracts
	// spinPenalty, so spinning needs nine sequential attempts in ten.
	spinPenalty  = 9
	minSpinScore = 32
	maxSpinScore = 64
)

// spinner decides when the event loop polls for input instead of sleeping. That shortens a commit by a
// third and uses a whole core. It does so only while each attempt follows the end of the last, as from
// a program that runs one transaction at a time: its throughput is the inverse of the latency.
// Independent arrivals overlap or leave gaps, and so cost no spinning at any rate.
type spinner struct {
	score           int
	lastAttemptTime time.Duration
}

func (s *spinner) recordAttempt(now time.Duration, isOverlapping bool) {
	if isOverlapping || now-s.lastAttemptTime > maxSequentialGap {
		s.lowerScore()
	} else {
		s.score = min(s.score+1, maxSpinScore)
	}
	s.lastAttemptTime = now
}

func (s *spinner) lowerScore() { s.score = max(s.score-spinPenalty, 0) }

// getSpinEnd returns the time until which the event loop should spin.
func (s *spinner) getSpinEnd() time.Duration {
	if s.score < minSpinScore {
		return 0
	}
	return s.lastAttemptTime + maxSequentialGap
}
