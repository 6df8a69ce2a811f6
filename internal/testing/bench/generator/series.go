package generator

import "time"

// Series is the record of one kind of operation.
type Series struct {
	// Summary covers the measurement. Summarize computes it from Timeline.
	Summary
	// LongestStall is the longest interval in which no operation succeeded.
	LongestStall    Milliseconds `json:"longest_stall_ms"`
	DurationSeconds float64      `json:"duration_s"`
	// Acknowledged and Errors count all operations, those of the warm-up included.
	Acknowledged int64            `json:"acknowledged"`
	Errors       map[string]int64 `json:"errors,omitempty"`
	Timeline     []Second         `json:"timeline"`
	Phases       PhaseProfile     `json:"phases,omitempty"`

	lastCompletion time.Duration
}

// Second holds the operations that were scheduled in one second of the measurement.
type Second struct {
	// Completed counts the operations that succeeded in this second, whenever they were scheduled.
	Completed       int64        `json:"completed"`
	Misses          int64        `json:"misses"`
	P50             Milliseconds `json:"p50_ms"`
	P99             Milliseconds `json:"p99_ms"`
	Max             Milliseconds `json:"max_ms"`
	Attempts        int64        `json:"attempts"`
	Reads           int64        `json:"reads"`
	CacheHits       int64        `json:"cache_hits"`
	MaxClockEntries int          `json:"max_clock_entries"`
	Latency         Histogram    `json:"latency_histogram,omitzero"`
	// ErrorLatency holds the time that each miss took to fail.
	ErrorLatency Histogram `json:"error_latency_histogram,omitzero"`
}

// Summary holds the figures of a range of seconds. Percentiles rank misses last.
type Summary struct {
	Completed         int64        `json:"completed"`
	Misses            int64        `json:"misses"`
	PerSecond         float64      `json:"per_second"`
	P50               Milliseconds `json:"p50_ms"`
	P99               Milliseconds `json:"p99_ms"`
	P999              Milliseconds `json:"p999_ms"`
	Max               Milliseconds `json:"max_ms"`
	WorstSecondP99    Milliseconds `json:"worst_second_p99_ms"`
	ErrorP99          Milliseconds `json:"error_p99_ms"`
	AttemptsPerCommit float64      `json:"attempts_per_commit"`
	CacheHitRate      float64      `json:"cache_hit_rate"`
	MaxClockEntries   int          `json:"max_clock_entries"`
}

func (s *Series) getSecond(index int) *Second {
	for len(s.Timeline) <= index {
		s.Timeline = append(s.Timeline, Second{})
	}
	return &s.Timeline[index]
}

func (s *Second) merge(other *Second) {
	s.Completed += other.Completed
	s.Misses += other.Misses
	s.Attempts += other.Attempts
	s.Reads += other.Reads
	s.CacheHits += other.CacheHits
	s.MaxClockEntries = max(s.MaxClockEntries, other.MaxClockEntries)
	s.Latency.merge(other.Latency)
	s.ErrorLatency.merge(other.ErrorLatency)
}

// Merge adds the series of another process that ran at the same time. The merged LongestStall is
// the longest that either process saw.
func (s *Series) Merge(other *Series) {
	s.LongestStall = max(s.LongestStall, other.LongestStall)
	s.DurationSeconds = max(s.DurationSeconds, other.DurationSeconds)
	s.Acknowledged += other.Acknowledged
	s.Phases.merge(other.Phases)
	for kind, count := range other.Errors {
		s.countError(kind, count)
	}
	for index := range other.Timeline {
		s.getSecond(index).merge(&other.Timeline[index])
	}
	s.Summarize()
}

// Summarize computes Summary and the percentiles of each second.
func (s *Series) Summarize() {
	for index := range s.Timeline {
		second := &s.Timeline[index]
		second.P50, second.P99, second.Max = second.Latency.getPercentile(50), second.Latency.getPercentile(99), second.Latency.getPercentile(100)
	}
	s.Summary = s.SummarizeRange(0, len(s.Timeline))
	s.PerSecond = Divide(float64(s.Completed), s.DurationSeconds)
}

// SummarizeRange returns the figures of the seconds in [start, end).
func (s *Series) SummarizeRange(start, end int) Summary {
	var total Second
	var worstP99 Milliseconds
	start, end = max(start, 0), min(end, len(s.Timeline))
	for index := start; index < end; index++ {
		total.merge(&s.Timeline[index])
		worstP99 = max(worstP99, s.Timeline[index].Latency.getPercentile(99))
	}
	return Summary{
		Completed:         total.Completed,
		Misses:            total.Misses,
		PerSecond:         Divide(total.Completed, int64(end-start)),
		P50:               total.Latency.getPercentile(50),
		P99:               total.Latency.getPercentile(99),
		P999:              total.Latency.getPercentile(99.9),
		Max:               total.Latency.getPercentile(100),
		WorstSecondP99:    worstP99,
		ErrorP99:          total.ErrorLatency.getPercentile(99),
		AttemptsPerCommit: Divide(total.Attempts, total.Latency.countSamples()-total.Misses),
		CacheHitRate:      Divide(total.CacheHits, total.Reads),
		MaxClockEntries:   total.MaxClockEntries,
	}
}

// Divide returns the quotient, or 0 if divisor is not positive: JSON cannot hold NaN or infinity.
func Divide[Number int64 | float64](dividend, divisor Number) float64 {
	if divisor <= 0 {
		return 0
	}
	return float64(dividend) / float64(divisor)
}
