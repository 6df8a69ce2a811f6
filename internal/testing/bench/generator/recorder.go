package generator

import (
	"errors"
	"math"
	"regexp"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// maxErrorKinds bounds Series.Errors. Further kinds are counted under "other".
const maxErrorKinds = 16

// Recorder collects the outcomes of one run. It is safe for concurrent use.
type Recorder struct {
	schedule Schedule

	mutex  sync.Mutex
	end    time.Time
	series map[string]*Series
}

// NewRecorder returns an empty recorder for a run with the given schedule.
func NewRecorder(schedule Schedule) *Recorder {
	return &Recorder{schedule: schedule, end: schedule.GetEnd(), series: map[string]*Series{}}
}

// Probe records into one series and its subsets.
type Probe struct {
	recorder *Recorder
	all      *Series
	subsets  []*Series
}

// NewProbe adds the series name, and name_subset for each of subsetNames.
func (r *Recorder) NewProbe(name string, subsetNames ...string) *Probe {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	probe := &Probe{recorder: r, all: &Series{}}
	r.series[name] = probe.all
	for index, subsetName := range subsetNames {
		probe.subsets = append(probe.subsets, &Series{})
		r.series[name+"_"+subsetName] = probe.subsets[index]
	}
	return probe
}

// Record adds an operation that was scheduled and finished at the given times.
func (p *Probe) Record(scheduled, finished time.Time, outcome Outcome) {
	start := p.recorder.schedule.GetMeasurementStart()
	timing := operationTiming{scheduled: scheduled.Sub(start), finished: finished.Sub(start)}
	if outcome.Err != nil { // before the lock: under it, the pattern would limit the rate of refusals
		outcome.Err = errors.New(describeErrorKind(outcome.Err))
	}
	p.recorder.mutex.Lock()
	defer p.recorder.mutex.Unlock()
	timing.end = p.recorder.end.Sub(start)
	p.all.record(timing, outcome)
	for index, subset := range p.subsets {
		if outcome.Subsets&(1<<index) != 0 {
			subset.record(timing, outcome)
		}
	}
}

// truncate ends the measurement at now, unless it has ended.
func (r *Recorder) truncate(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Before(r.end) {
		r.end = now
	}
}

// SummarizeSecond returns the figures of one second of the named series so far.
func (r *Recorder) SummarizeSecond(name string, second int) Summary {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if series := r.series[name]; series != nil {
		return series.SummarizeRange(second, second+1)
	}
	return Summary{}
}

// Finish returns the series by name. Nothing may be recorded afterwards.
func (r *Recorder) Finish() map[string]*Series {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	duration := max(0, r.end.Sub(r.schedule.GetMeasurementStart()))
	for _, series := range r.series {
		series.DurationSeconds = duration.Seconds()
		series.noteCompletion(duration)
		series.getSecond(max(0, int(math.Ceil(series.DurationSeconds))-1))
		series.Summarize()
	}
	return r.series
}

// operationTiming holds offsets from the start of the measurement.
type operationTiming struct{ scheduled, finished, end time.Duration }

func (s *Series) record(timing operationTiming, outcome Outcome) {
	if outcome.Err != nil {
		s.countError(outcome.Err.Error(), 1)
	} else {
		s.Acknowledged++
		if timing.finished >= 0 && timing.finished < timing.end {
			s.getSecond(int(timing.finished/time.Second)).Completed++
			s.noteCompletion(timing.finished)
		}
	}
	if timing.scheduled < 0 || timing.scheduled >= timing.end {
		return
	}
	s.Phases.record(timing.finished-timing.scheduled, outcome)
	second := s.getSecond(int(timing.scheduled / time.Second))
	second.Attempts += int64(outcome.Attempts)
	second.Reads += int64(outcome.Reads)
	second.CacheHits += int64(outcome.CacheHits)
	second.MaxClockEntries = max(second.MaxClockEntries, outcome.ClockEntries)
	if outcome.Err != nil {
		second.Misses++
		second.Latency.record(missLatency)
		second.ErrorLatency.record(timing.finished - timing.scheduled)
	} else {
		second.Latency.record(timing.finished - timing.scheduled)
	}
}

func (s *Series) noteCompletion(finished time.Duration) {
	s.LongestStall = max(s.LongestStall, convertToMilliseconds(finished-s.lastCompletion))
	s.lastCompletion = max(s.lastCompletion, finished)
}

func (s *Series) countError(kind string, count int64) {
	if s.Errors == nil {
		s.Errors = map[string]int64{}
	}
	if s.Errors[kind] == 0 && len(s.Errors) >= maxErrorKinds {
		kind = "other"
	}
	s.Errors[kind] += count
}

// variablePartPattern matches the keys, names and numbers of an error message.
var variablePartPattern = regexp.MustCompile(`"[^"]*"|\S*\d\S*`)

// describeErrorKind returns the root cause of err. For a refusal, it adds the rule that has refused.
func describeErrorKind(err error) string {
	if errors.Is(err, txn.ErrOverloaded) {
		return variablePartPattern.ReplaceAllLiteralString(err.Error(), "_")
	}
	return findRootCause(err).Error()
}

func findRootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}
