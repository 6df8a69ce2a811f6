package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// FormatText returns the report for a terminal.
func (r *Report) FormatText() string {
	var text strings.Builder
	settings := r.Settings
	name := settings.Workload
	if settings.Counters {
		name += " with counters"
	}
	if settings.HotUniform {
		name += " (uniform hot depots)"
	}
	fmt.Fprintf(&text, "%s on %d servers, %d shards, F=%d", name, r.ServerCount, r.ShardCount, r.FaultTolerance)
	if UsesFleet(settings.Workload) {
		fmt.Fprintf(&text, "; %d trucks, %d objects", r.DataSet.Trucks, r.DataSet.CountObjects())
	}
	fmt.Fprintf(&text, "\ndriver's machine: %d cores, sync %d us, loopback round trip %d us; injected delay %s, loss %g\n",
		r.Machine.CoreCount, r.Machine.SyncMicroseconds, r.Machine.LoopbackMicroseconds, settings.Latency, settings.Loss)
	if r.Load != nil {
		fmt.Fprintf(&text, "load: %d objects in %.1f s, %.0f objects/s\n", r.Load.ObjectCount, r.Load.Seconds, r.Load.PerSecond)
	}
	if r.Run != nil {
		r.formatRun(&text)
	}
	fmt.Fprintf(&text, "invariants: %s\n", r.Invariants)
	return text.String()
}

func (r *Report) formatRun(text *strings.Builder) {
	if r.Settings.Rate > 0 {
		fmt.Fprintf(text, "run: open loop at %.0f/s", r.Settings.Rate)
	} else {
		fmt.Fprintf(text, "run: closed loop of %d", r.Settings.Concurrency)
	}
	fmt.Fprintf(text, " from %d clients for %.0f s; latencies in ms\n\n", r.Settings.ClientCount, r.GetMainSeries().DurationSeconds)
	r.formatSeries(text)
	r.formatPhases(text)
	r.formatTimeline(text)

	perCommit := r.Run.PerCommit
	fmt.Fprintf(text, "\nper commit: client CPU %.0f us", perCommit["client_cpu_microseconds"])
	if r.Run.Servers != nil {
		fmt.Fprintf(text, ", server CPU %.0f us, %.1f messages, %.2f frames, %.3f syncs, %.2f prepares, %.1f votes applied\n",
			perCommit["cpu_microseconds"], perCommit["messages_sent"], perCommit["frames_sent"], perCommit["log_syncs"], perCommit["prepares_handled"], perCommit["votes_applied"])
		fmt.Fprintf(text, "frames per commit: %s\n", FormatFrameCauses(perCommit))
		fmt.Fprintf(text, "servers' I/O per commit: %.1f wake-ups, %.0f bytes to disk\n",
			perCommit["thread_wakeups"], perCommit["disk_written_bytes"])
		r.formatPlacement(text)
		fmt.Fprintf(text, "peak server memory: %d MiB", r.Run.PeakServerBytes>>20)
	}
	text.WriteString("\n")
	if r.Settings.WatcherCount > 0 {
		fmt.Fprintf(text, "watchers: %d opened in %.1f s\n", r.Settings.WatcherCount, r.Run.WatcherOpeningSeconds)
	}
	if fault := r.Run.Fault; fault != nil {
		fmt.Fprintf(text, "fault: %s %s at %d s; affected transactions stalled %s ms; p99 of the others %s ms before, %s ms during\n",
			fault.Kind, strings.Join(fault.Servers, ","), fault.Second, fault.AffectedStall, fault.UnaffectedP99Before, fault.UnaffectedP99During)
	}
}

// FormatFrameCauses divides the servers' frames by cause. perCommit has their counters.
func FormatFrameCauses(perCommit map[string]float64) string {
	text := fmt.Sprintf("%.2f to clients, %.2f between servers:", perCommit["frames_sent"]-perCommit["batches_sent"], perCommit["batches_sent"])
	for _, name := range slices.Sorted(maps.Keys(perCommit)) {
		if cause, isCause := strings.CutPrefix(name, nodestate.BatchCausePrefix); isCause {
			text += fmt.Sprintf(" %s %.2f,", strings.ReplaceAll(cause, "_", " "), perCommit[name])
		}
	}
	return strings.TrimSuffix(text, ",")
}

func (r *Report) formatPlacement(text *strings.Builder) {
	fmt.Fprintf(text, "placement: %.2f shards per commit, %.0f moves/s", r.Run.ShardsPerCommit, r.Run.MovesPerSecond)
	if settling := r.Run.Settling; settling != nil && settling.IsSettled {
		fmt.Fprintf(text, "; settled after %.0f s and %d commits", settling.Seconds, settling.CommitCount)
	} else if settling != nil {
		text.WriteString("; not settled within --settle-timeout")
	}
	text.WriteString("\n")
}

func (r *Report) formatSeries(text *strings.Builder) {
	var rows, errorLines strings.Builder
	rows.WriteString("\tper second\tp50\tp99\tp99.9\tmax\tworst 1 s p99\tlongest stall\tmisses\tattempts\tcache hits\tmax clock\t\n")
	for _, name := range slices.Sorted(maps.Keys(r.Run.Series)) {
		s := r.Run.Series[name]
		fmt.Fprintf(&rows, "%s\t%.1f\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%.3f\t%.0f%%\t%d\t\n", name, s.PerSecond,
			s.P50, s.P99, s.P999, s.Max, s.WorstSecondP99, s.LongestStall, s.Misses, s.AttemptsPerCommit, 100*s.CacheHitRate, s.MaxClockEntries)
		if isSubset := strings.Contains(name, "_"); !isSubset {
			for _, kind := range slices.Sorted(maps.Keys(s.Errors)) {
				fmt.Fprintf(&errorLines, "%s: %d x %q (p99 of all failures %s ms)\n", name, s.Errors[kind], kind, s.ErrorP99)
			}
		}
	}
	formatTable(text, rows.String())
	text.WriteString(errorLines.String())
}

// formatPhases shows where the main series spent its time, by percentile range.
func (r *Report) formatPhases(text *strings.Builder) {
	profile := r.GetMainSeries().Phases
	if len(profile) == 0 {
		return
	}
	var rows strings.Builder
	fmt.Fprintf(&rows, "\nmean ms\t%s\t\n", strings.Join(generator.PhaseNames[:], "\t"))
	for _, percentiles := range [][2]float64{{40, 60}, {0, 90}, {90, 99}, {99, 100}} {
		fmt.Fprintf(&rows, "p%g to p%g\t", percentiles[0], percentiles[1])
		for _, duration := range profile.ComputeMean(percentiles[0], percentiles[1]) {
			fmt.Fprintf(&rows, "%.2f\t", duration.Seconds()*1000)
		}
		rows.WriteString("\n")
	}
	formatTable(text, rows.String())
}

func formatTable(text *strings.Builder, rows string) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = table.Write([]byte(rows)) // a strings.Builder cannot fail
	_ = table.Flush()
}
