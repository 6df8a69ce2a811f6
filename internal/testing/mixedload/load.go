// Package mixedload generates random transactions that mix every operation on a few shared objects, and records
// them for package model. Each seed enables a subset of the operations, so that those combine often.
//
// The package starts no goroutine and blocks only inside a Client. It is not safe for concurrent use. A run has
// five phases: SetUp until it succeeds; Step and ResolveNext on many workers; ResolveNext until nothing is left;
// CheckFinalState; Check.
//
// A new operation needs a model.Operation, a method of run that calls the store and records the result
// (calls.go), and an entry in listStatementKinds.
package mixedload

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// Client is one worker's connection to the store. Each call applies a timeout of the implementation's choice.
type Client interface {
	Run(options txn.Options, function func(*txn.Tx) error) error
	Resolve(attempt txn.Attempt) (committed bool, err error)
	// Call runs function on the server that leads key.
	Call(options txn.Options, key string, function Function) ([]byte, error)
	ResolveCall(attempt txn.Attempt) (result []byte, committed bool, err error)
	// TakeSentAttempts returns the attempts whose commit or call was sent since it last returned.
	TakeSentAttempts() []SentAttempt
	// Yield is called between the statements of a transaction function, and may delay it.
	Yield()
	// ShortenTimeout ends the current call of Run within timeout.
	ShortenTimeout(timeout time.Duration)
}

// Config describes the store and the size of the load.
type Config struct {
	Seed       uint64
	ShardCount int
	// CoversAllShards puts objects on every shard, up to model.MaxKeyCount, and reads all of them often.
	CoversAllShards bool
	// FocusesOnFeature always limits the statements to those of one feature, instead of only sometimes.
	FocusesOnFeature bool
	// FocusesOnExistence makes that feature the creation and deletion of objects, and prefers toggles and wide reads.
	FocusesOnExistence bool
	// MaxValueBytes is the size of the largest values. Most values have a few bytes.
	MaxValueBytes int
	// UsesSimilarValues gives all values much text in common, so that leaders log deltas.
	UsesSimilarValues bool
	// UsesSizeLimits allows keys, counter names and numbers of counters at their limits.
	UsesSizeLimits bool
	// MovesObjects leaves most keys without a tag, and lets transactions change their groups.
	MovesObjects bool
	// LinksObjects needs MovesObjects. Most writes then link objects so that they join groups in the same commit.
	LinksObjects bool
	// CallProbability is that of a request that runs as a function call.
	CallProbability float64
	// UsesOnlyBodies omits scans, counters and reference edits, so that a worker can sequence every call (C3).
	UsesOnlyBodies bool
	// UsesIndexes makes the values JSON, for the indexes of Load.ListIndexes.
	UsesIndexes bool
	// UsesSchemas needs UsesIndexes. It makes some values violate StrictSchema.
	UsesSchemas bool
	UsesQueries bool
	// GetTime is the clock of the history.
	GetTime func() time.Duration
	// Counters receives the number of statements and results of each kind, under the names of ListCounters.
	Counters map[string]uint64
}

// Load is the state that the workers of one run share.
type Load struct {
	// IsStrictSchemaEnforced is model.Schema.IsEnforced. With Config.UsesSchemas, it must be set before Check.
	IsStrictSchemaEnforced func(model.LockPoint) bool

	config  Config
	profile profile
	indexes *indexProfile // nil without Config.UsesIndexes
	codec   *codec

	runs        []*run
	snapshots   []*model.Transaction
	watches     []*model.Watch
	liveQueries []*LiveQueryAudit
	pending     []pendingAttempt
	calls       []*functionCall
	callRuns    map[string]*run // by result
	feeds       []*model.Feed

	lastIdempotencyKey int
}

// New draws the keys and the enabled operations from config.Seed.
func New(config Config) *Load {
	r := newRandom(config.Seed)
	drawn := drawProfile(r, config)
	keys := drawKeys(r, config, &drawn)
	l := &Load{config: config, profile: drawn, codec: newCodec(keys, config), callRuns: map[string]*run{}}
	if config.UsesIndexes {
		l.indexes, l.codec.fields = drawIndexProfile(r), map[int]indexedFields{}
	}
	return l
}

func (l *Load) String() string {
	return fmt.Sprintf("%+v, indexes %+v, keys %.40q", l.profile, l.indexes, l.codec.names)
}

// Check judges the run. lockPoints has an entry for exactly those attempts that the store has committed.
func (l *Load) Check(lockPoints map[wire.AttemptID]model.LockPoint) error {
	if l.codec.err != nil {
		return l.codec.err
	}
	history := &model.History{KeyCount: len(l.codec.names), Watches: l.watches, Uniqueness: l.describeUniqueness(), Schema: l.describeSchema(), Feeds: l.feeds}
	for _, r := range l.runs {
		if err := r.checkOutcome(lockPoints); err != nil {
			return fmt.Errorf("%w:\n  %v", err, &r.Transaction)
		}
		if r.LockPoint != nil || r.isValidated {
			history.Transactions = append(history.Transactions, &r.Transaction)
		}
	}
	for _, audit := range l.liveQueries {
		audit.query.MinMicrosecond = lockPoints[audit.precedingCommit].CommitMicrosecond
		history.LiveQueries = append(history.LiveQueries, &audit.query)
	}
	for _, c := range l.calls {
		if err := c.checkOutcome(l); err != nil {
			return err
		}
	}
	l.config.Counters[counterPrefix+"transactions"] += uint64(len(history.Transactions))
	history.Transactions = append(history.Transactions, l.snapshots...)
	return model.Check(history)
}

const counterPrefix = "mixed_"

func (l *Load) countEvent(name string) { l.config.Counters[counterPrefix+name]++ }

// ListCounters returns the counters that a set of seeds must raise to have covered every statement and result.
func ListCounters() (names []string) {
	for _, kind := range listStatementKinds() {
		names = append(names, counterPrefix+kind.name)
	}
	for _, result := range validatedErrors {
		names = append(names, counterPrefix+result.name)
	}
	return append(names, counterPrefix+"replayed", counterPrefix+"resolved", counterPrefix+"index_read",
		counterPrefix+"called", counterPrefix+"resolved_call", counterPrefix+"live_frames", counterPrefix+"live_removals", counterPrefix+"live_index_queries",
		counterPrefix+"index_sums", counterPrefix+"live_totals", counterPrefix+"live_query_roots")
}

type random struct{ *rand.Rand }

func newRandom(seed uint64) random { return random{rand.New(rand.NewPCG(seed, 0))} }

func (r random) drawBool(probability float64) bool { return r.Float64() < probability }

func drawElement[T any](r random, elements ...T) T { return elements[r.IntN(len(elements))] }
