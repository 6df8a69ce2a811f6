package history

import (
	"sync"
	"sync/atomic"
	"time"
)

// MaxRecorderNumber is the highest number of a Recorder.
const MaxRecorderNumber = 1<<(64-sequenceBits) - 2

// Sink receives a Recorder's events, one at a time. *History and *Writer implement it.
type Sink interface{ AddEvent(Event) }

// Recorder issues IDs and timestamps, and passes events to a Sink. It is safe for concurrent use.
type Recorder struct {
	getTime func() time.Duration
	lastID  atomic.Uint64

	mutex sync.Mutex
	sink  Sink
}

// NewRecorder returns a recorder. Recorders whose histories are merged need different numbers, and
// getTime functions that agree to within Options.MaxClockSkew.
func NewRecorder(number uint32, getTime func() time.Duration, sink Sink) *Recorder {
	recorder := &Recorder{getTime: getTime, sink: sink}
	recorder.lastID.Store(uint64(number) << sequenceBits)
	return recorder
}

// GetTime returns the time on the recorder's clock.
func (r *Recorder) GetTime() time.Duration { return r.getTime() }

// NewID returns an unused ID.
func (r *Recorder) NewID() ID { return ID(r.lastID.Add(1)) }

// StartAttempt returns a new attempt of request, which starts now.
func (r *Recorder) StartAttempt(name string, request ID) *Attempt {
	return &Attempt{ID: r.NewID(), Request: request, Name: name, StartTime: r.getTime()}
}

// RecordAttempt records attempt, which must not change afterwards.
func (r *Recorder) RecordAttempt(attempt *Attempt) { r.addEvent(Event{Attempt: attempt}) }

// RecordOutcome records an answer about attempt id that has just arrived.
func (r *Recorder) RecordOutcome(id ID, committed bool) {
	r.addEvent(Event{Outcome: &Outcome{ID: id, Committed: committed, Time: r.getTime()}})
}

func (r *Recorder) addEvent(event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sink.AddEvent(event)
}
