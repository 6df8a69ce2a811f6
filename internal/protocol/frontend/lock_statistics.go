package frontend

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// The constants come from journal/advisory-locks.md.
const (
	maxLateReads         = 64
	maxTrackedKeys       = 4096
	requestCountHalfLife = time.Second
)

// An object has a backlog for backlogWindow after minBacklogRequests have waited for it at once. Only then does each
// delay limit its throughput, and justify extra CPU time (journal/commit-cpu.md).
const (
	minBacklogRequests = 3
	backlogWindow      = time.Second
)

// keyStatistics describes the recent advisory locks on one contended object, from all sessions.
type keyStatistics struct {
	waitList
	requestCount      int // decays
	backlogEndsAt     time.Duration
	lateReads         []lateRead    // oldest first
	checksShardsUntil time.Duration // see checkOutage
	turn              turnTimer
	averages          turnAverages
}

// lateRead is an object that a run has had to read under its lock. The next grants
// include it, because runs often choose among a few objects that no followed reference predicts.
type lateRead struct {
	key    string
	readAt time.Duration
}

// lockStatistics has the keyStatistics of one front end.
type lockStatistics struct {
	byKey   map[string]*keyStatistics
	decayAt time.Duration
}

// openKey returns the statistics of key. Those of a new key are kept only if the table has fewer than maxKeyCount.
func (s *lockStatistics) openKey(key string, maxKeyCount int) *keyStatistics {
	statistics := s.byKey[key]
	if statistics == nil {
		if statistics = new(keyStatistics); len(s.byKey) < maxKeyCount {
			s.byKey[strings.Clone(key)] = statistics
		}
	}
	return statistics
}

// chooseQueueKey returns the key that request writes and that most requests have written, or "". The transactions on a
// depot and its trucks thus share the depot's queue, also if a refusal has named only a truck.
func (s *lockStatistics) chooseQueueKey(request *lockRequest) (chosenKey string, chosen *keyStatistics) {
	chosen, highestScore := &keyStatistics{}, 0
	for _, part := range request.Parts {
		for _, write := range part.Writes {
			statistics, score := s.countWrite(request, write.Key)
			if score > 0 && cmp.Or(score-highestScore, cmp.Compare(chosenKey, write.Key)) > 0 {
				chosenKey, chosen, highestScore = write.Key, statistics, score
			}
		}
	}
	return chosenKey, chosen
}

// countWrite counts that request writes key. The score ranks key as the request's queue, and is 0 if it cannot be one.
func (s *lockStatistics) countWrite(request *lockRequest, key string) (statistics *keyStatistics, score int) {
	switch {
	case key == request.QueueKey || slices.Contains(request.ContendedKeys, key):
		statistics = s.openKey(key, maxTrackedKeys)
		if statistics.requestCount++; key == request.QueueKey {
			return statistics, math.MaxInt
		}
		return statistics, statistics.requestCount
	case request.itemCount < wideItemCount:
		statistics = s.openKey(key, maxTrackedKeys/4) // the rest is for contended keys
		statistics.requestCount++
		return statistics, statistics.requestCount - 1
	}
	return nil, 0
}

func (s *lockStatistics) decayCounts(now time.Duration) {
	if now < s.decayAt {
		return
	}
	s.decayAt = now + requestCountHalfLife
	maps.DeleteFunc(s.byKey, func(_ string, statistics *keyStatistics) bool {
		statistics.requestCount /= 2
		return statistics.requestCount == 0 && len(statistics.waiters) == 0
	})
}

func (s *keyStatistics) addWaitingRequest(r *lockRequest, now time.Duration) {
	s.addWaiter(r)
	if len(s.waiters) >= minBacklogRequests {
		s.backlogEndsAt = now + backlogWindow
	}
}

func (s *keyStatistics) hasBacklog(now time.Duration) bool {
	return len(s.waiters) >= minBacklogRequests || now < s.backlogEndsAt
}

func (s *keyStatistics) recordLateRead(key string, now time.Duration) {
	s.lateReads = slices.DeleteFunc(s.lateReads, func(read lateRead) bool { return read.key == key })
	s.lateReads = append(s.lateReads[max(len(s.lateReads)-maxLateReads+1, 0):], lateRead{strings.Clone(key), now})
}

// listLateReads returns the keys of the last copyLifetime.
func (s *keyStatistics) listLateReads(now time.Duration) (keys []string) {
	for _, read := range s.lateReads {
		if now < read.readAt+copyLifetime {
			keys = append(keys, read.key)
		}
	}
	return keys
}
