package bench

import (
	"fmt"
	"strings"
)

const (
	timelineRowCount = 12
	// A run of at least minTimelineSeconds has a timeline in its text report.
	minTimelineSeconds = 120
)

// formatTimeline shows the latency and the servers' memory in each of timelineRowCount intervals of the run.
func (r *Report) formatTimeline(text *strings.Builder) {
	series := r.GetMainSeries()
	secondCount := int(series.DurationSeconds)
	if secondCount < minTimelineSeconds || r.Run.Servers == nil {
		return
	}
	const rowFormat = "%10v %10v %8v %8v %8v %14v %11v\n"
	fmt.Fprintf(text, "\n"+rowFormat, "until (s)", "per second", "p50", "p99", "misses", "resident MiB", "cache MiB")
	for row := range timelineRowCount {
		start, end := secondCount*row/timelineRowCount, secondCount*(row+1)/timelineRowCount
		var usage ServerUsage
		for _, sample := range r.Run.Servers.Samples {
			if second := int(sample.Second); second >= start && second <= end {
				usage.Samples = append(usage.Samples, sample)
			}
		}
		summary := series.SummarizeRange(start, end)
		fmt.Fprintf(text, rowFormat, end, int(summary.PerSecond), summary.P50, summary.P99, summary.Misses,
			usage.getMaxGauge("resident_bytes")>>20, usage.getMaxGauge("cache_bytes")>>20)
	}
}
