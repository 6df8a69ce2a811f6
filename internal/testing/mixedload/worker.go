package mixedload

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// Worker runs one request at a time.
type Worker struct {
	load     *Load
	client   Client
	random   random
	previous request
}

// NewWorker returns a worker whose choices depend only on seed and on what it reads.
func (l *Load) NewWorker(client Client, seed uint64) *Worker {
	return &Worker{load: l, client: client, random: newRandom(seed)}
}

// SetUp creates about half of the objects. After an error, call it again.
func (w *Worker) SetUp() error {
	return w.runRequest(request{seed: w.load.config.Seed + 1, function: func(r *run) (err error) {
		r.isSetUp = true
		for _, key := range w.load.codec.listKeys() {
			if r.random.drawBool(0.6) {
				err = errors.Join(err, executePut(r, key))
			}
		}
		return err
	}})
}

// Step runs one random request. It returns the client's error, unless that is a result for the model to judge.
func (w *Worker) Step() error {
	if w.previous.function == nil || !w.random.drawBool(w.load.profile.RepeatProbability) {
		w.previous = w.drawRequest()
	}
	if probability := w.load.config.CallProbability; probability > 0 && w.random.drawBool(probability) {
		return w.callFunction(w.previous)
	}
	return w.runRequest(w.previous)
}

func (w *Worker) drawRequest() request {
	const repeatedKeyCount = 4
	l := w.load
	next := request{seed: w.random.Uint64(), function: executeProgram}
	next.isView = w.random.drawBool(l.profile.ViewProbability)
	if !next.isView && w.random.drawBool(l.profile.IdempotencyProbability) {
		// A recent key's first request may have succeeded or failed, be pending, or still run on another worker.
		l.lastIdempotencyKey += w.random.IntN(2)
		next.idempotencyKey = 1 + l.lastIdempotencyKey + w.random.IntN(repeatedKeyCount)
	}
	return next
}

// CheckFinalState reads every body and counter into the history. After an error, call it again.
func (w *Worker) CheckFinalState() error {
	return w.runRequest(request{isView: true, function: func(r *run) error {
		for _, key := range w.load.codec.listKeys() {
			for counter := range model.CounterCount {
				if err := r.getCounter(model.GetCounter{Key: key, Counter: counter}); err != nil {
					return err
				}
			}
		}
		return r.getObjects(w.load.codec.listKeys())
	}})
}

// request is one call of Client.Run.
type request struct {
	function func(*run) error
	// seed gives each run of function the same random choices.
	seed           uint64
	isView         bool
	idempotencyKey int // 0 means none
}

// getAnnotation returns none for every other request.
func (q request) getAnnotation() string {
	if q.seed%2 == 0 {
		return ""
	}
	return fmt.Sprint("user ", q.seed%1000)
}

func (q request) buildOptions(stats *txn.Stats) txn.Options {
	options := txn.Options{ReadOnly: q.isView, IsBackground: q.seed%16 == 1, Annotation: q.getAnnotation(), Stats: stats}
	if q.idempotencyKey != 0 {
		options.IdempotencyKey, options.HasIdempotencyKey = fmt.Sprint("request/", q.idempotencyKey), true
	}
	return options
}

// run is one execution of a request's function.
type run struct {
	model.Transaction
	outcome
	result     string // that the function of a call returns
	load       *Load
	client     Client
	tx         *txn.Tx // nil once the function has returned
	random     random
	isView     bool
	isSetUp    bool
	isFirstRun bool
	hasWrites  bool
}

// startRun records a run whose claim of the idempotency key, if it has one, has the result isReplayed.
func (w *Worker) startRun(q request, isReplayed bool) *run {
	l := w.load
	r := &run{load: l, client: w.client, random: newRandom(q.seed), isView: q.isView}
	r.IsUpdate, r.Annotation = !q.isView, q.getAnnotation()
	r.Name, r.StartTime, r.EndTime = "T"+strconv.Itoa(len(l.runs)), l.config.GetTime(), math.MaxInt64
	r.result = r.Name
	if q.idempotencyKey != 0 {
		r.recordStep(model.ClaimIdempotencyKey{Number: q.idempotencyKey}, model.Result{IsReplayed: isReplayed})
		r.hasWrites = !isReplayed
	}
	l.runs = append(l.runs, r)
	return r
}

// validatedErrors are the errors that reach the application only after a validation of the reads.
var validatedErrors = []struct {
	name    string
	err     error
	refusal model.Refusal
}{
	{"function_error", errFunction, ""},
	{"panic", errPanic, ""},
	{"not_found", txn.ErrNotFound, model.NotFound},
	{"bound_violated", txn.ErrBound, model.BoundViolated},
	{"unique_violated", txn.ErrUniqueViolation, model.UniqueViolated},
	{"schema_violated", errSchemaViolation, model.SchemaViolated},
}

func (w *Worker) runRequest(q request) error {
	var stats txn.Stats
	var last *run
	var previousStartTime time.Duration
	l, startTime := w.load, w.load.config.GetTime()
	err := w.runCatchingPanic(q.buildOptions(&stats), func(tx *txn.Tx) error {
		previous := last
		if previous != nil { // a rerun is the client's statement that the previous run did not commit
			previous.attempts = w.client.TakeSentAttempts()
			previous.recordAnswer(false)
		}
		last = w.startRun(q, false)
		last.tx, last.isFirstRun = tx, previous == nil
		if q.isView && previous != nil { // it may read a set that was refreshed during or after the previous run (V2)
			last.StartTime, last.MaySkipValidation = previousStartTime, true
		}
		previousStartTime = l.config.GetTime()
		defer func() { last.tx, last.ReturnTime = nil, l.config.GetTime() }()
		return q.function(last)
	})
	if stats.Replayed {
		w.recordReplay(q, startTime)
	}
	if last == nil {
		return err
	}
	last.attempts = w.client.TakeSentAttempts()
	if stats.Replayed {
		last.recordAnswer(false)
		return err
	}
	return w.recordResult(last, err)
}

func (w *Worker) recordReplay(q request, startTime time.Duration) {
	replay := w.startRun(q, true)
	replay.StartTime, replay.ReturnTime = startTime, startTime
	replay.recordValidation(false)
	w.load.countEvent("replayed")
}

// recordResult records err as the result of r, and returns it unless the model judges it.
func (w *Worker) recordResult(r *run, err error) error {
	if err == nil {
		r.recordValidation(r.hasWrites)
		return nil
	}
	if pending, isPending := errors.AsType[*txn.PendingError](err); isPending {
		w.load.pending = append(w.load.pending, pendingAttempt{run: r, attempt: pending.Attempt})
		return err
	}
	for _, validated := range validatedErrors {
		if errors.Is(identifySchemaViolation(err), validated.err) {
			r.Refusal = validated.refusal
			r.recordValidation(false)
			w.load.countEvent(validated.name)
			return nil
		}
	}
	r.recordAnswer(false)
	return err
}

// runCatchingPanic returns errPanic if function panics with it.
func (w *Worker) runCatchingPanic(options txn.Options, function func(*txn.Tx) error) (err error) {
	return catchPanic(func() error { return w.client.Run(options, function) })
}

func catchPanic(function func() error) (err error) {
	defer func() {
		if value := recover(); value == errPanic {
			err = errPanic
		} else if value != nil {
			panic(value)
		}
	}()
	return function()
}
