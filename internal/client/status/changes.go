package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Changes describes the change feed.
type Changes struct {
	MaxAgeSeconds    float64  `json:"max_age_seconds"`
	MaxBytes         uint64   `json:"max_bytes"`
	PreviousPrefixes []string `json:"previous_prefixes,omitempty"`
	ExcludedPrefixes []string `json:"excluded_prefixes,omitempty"`
	// LargestLogBytes is the size of the largest server's change log, which MaxBytes limits.
	LargestLogBytes uint64 `json:"largest_log_bytes"`
	// CopyingReplicaCount counts the replicas that still lack some retained changes.
	CopyingReplicaCount uint64     `json:"copying_replica_count"`
	Consumers           []Consumer `json:"consumers"`
}

// Consumer is a consumer of the change feed.
type Consumer struct {
	Name string `json:"name"`
	// LagSeconds is the time from its cursor to the cluster's last commit.
	LagSeconds float64 `json:"lag_seconds"`
	IsExpired  bool    `json:"is_expired"`
}

func summarizeChanges(layout *wire.Layout, answers map[uint32]Answer) *Changes {
	if !layout.RetainsChanges() {
		return nil
	}
	changes := &Changes{MaxAgeSeconds: layout.ChangeRetention.GetMaxAge().Seconds(), MaxBytes: layout.ChangeRetention.MaxBytes, Consumers: []Consumer{}}
	changes.PreviousPrefixes, changes.ExcludedPrefixes = layout.ChangeRetention.PreviousPrefixes, layout.ChangeRetention.ExcludedPrefixes
	for _, server := range slices.Sorted(maps.Keys(answers)) {
		status := answers[server].Status
		changes.LargestLogBytes = max(changes.LargestLogBytes, status.GetGauges()["change_log_bytes"])
		changes.CopyingReplicaCount += status.GetGauges()[wire.ChangeGapsGauge]
		if len(changes.Consumers) > 0 {
			continue // a deposed leader may report them too
		}
		for _, c := range status.GetConsumers() {
			changes.Consumers = append(changes.Consumers, Consumer{c.Name, float64(c.LagMs) / 1000, c.IsExpired})
		}
	}
	return changes
}

// HasFinishedRebalancing reports whether the cluster is balanced, and its replicas have copied their change logs.
func (r *Report) HasFinishedRebalancing() bool {
	return r.Rebalancing.IsBalanced && (r.Changes == nil || r.Changes.CopyingReplicaCount == 0)
}

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond).String()
}

// writeText accepts a nil c.
func (c *Changes) writeText(text *strings.Builder) {
	if c == nil {
		return
	}
	fmt.Fprintf(text, "changes: retained for %s; the largest log has %s of %s", formatSeconds(c.MaxAgeSeconds),
		humanize.IBytes(c.LargestLogBytes), humanize.IBytes(c.MaxBytes))
	if len(c.PreviousPrefixes) > 0 {
		fmt.Fprintf(text, "; with previous values for %q", c.PreviousPrefixes)
	}
	if len(c.ExcludedPrefixes) > 0 {
		fmt.Fprintf(text, "; without %q", c.ExcludedPrefixes)
	}
	if c.CopyingReplicaCount > 0 {
		fmt.Fprintf(text, "; %d replicas are still copying theirs", c.CopyingReplicaCount)
	}
	text.WriteString("\n")
	writeLines(text, c.Consumers, func(consumer Consumer) string {
		if consumer.IsExpired {
			return fmt.Sprintf("consumer %s: its cursor has expired", consumer.Name)
		}
		return fmt.Sprintf("consumer %s: %s behind", consumer.Name, formatSeconds(consumer.LagSeconds))
	})
}
