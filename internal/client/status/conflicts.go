package status

import (
	"fmt"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const maxConflictCount = 50

// Conflict describes the reruns or waits that one key has caused in the last 10 to 20 seconds.
type Conflict struct {
	Key string `json:"key"`
	// Reason is that of qgraph.Conflict, or "slow call" for the calls of a key that took 100 ms or more.
	Reason    string  `json:"reason"`
	PerSecond float64 `json:"per_second"`
	// MeanWaitMs and MaxWaitMs are those of each batch's oldest transaction for the reason "queued", or of the slow calls.
	MeanWaitMs float64 `json:"mean_wait_ms"`
	MaxWaitMs  float64 `json:"max_wait_ms"`
}

func summarizeConflicts(answers map[uint32]Answer) []Conflict {
	var reported []*wire.KeyConflict
	for _, answer := range answers {
		reported = append(reported, answer.Status.GetConflicts()...)
	}
	conflicts := []Conflict{}
	for _, sum := range wire.MergeConflicts(reported) {
		if isSystemKey(sum.Key) {
			continue
		}
		meanWaitMs := float64(sum.WaitSumUs) / 1000 / float64(max(sum.WaitCount, 1))
		conflicts = append(conflicts, Conflict{sum.Key, sum.Reason, sum.PerSecond, meanWaitMs, float64(sum.MaxWaitUs) / 1000})
	}
	return conflicts[:min(len(conflicts), maxConflictCount)]
}

// isSystemKey reports whether key is one that no application or operator can read or act on.
func isSystemKey(key string) bool { return strings.HasPrefix(key, keyspace.SystemPrefix) }

func (c Conflict) formatText() string {
	text := fmt.Sprintf("%q: %s, %.1f/s", c.Key, c.Reason, c.PerSecond)
	if c.MaxWaitMs > 0 {
		text += fmt.Sprintf("; waited %.1f ms on average, and at most %.1f ms", c.MeanWaitMs, c.MaxWaitMs)
	}
	return text
}

// Refusals counts the requests that the servers that answer have refused since they started.
type Refusals struct {
	Unavailable uint64 `json:"unavailable"`
	Overloaded  uint64 `json:"overloaded"`
}

func countRefusals(servers []Server) (refusals Refusals) {
	for _, server := range servers {
		refusals.Unavailable += server.Counters["unavailable_refusals"]
		refusals.Overloaded += server.Counters["overload_refusals"] + server.Counters["queue_refusals"]
	}
	return refusals
}
