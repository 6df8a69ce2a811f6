package mixedload

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// hotKey is the object that transactions prefer.
const hotKey model.Key = 0

// profile is the mix of one run.
type profile struct {
	// The keys are spread over TagCount tags, and the tags over the shards.
	KeyCount, TagCount int
	// SharesDeletionBucket makes each deletion change the version of all absent keys of its shard.
	SharesDeletionBucket bool

	// Reads and Writes are the enabled statements. A kind that occurs twice is twice as likely.
	Reads, Writes []statementKind
	// MaxStatementCount bounds both the reads and the writes of a transaction.
	MaxStatementCount int
	CounterCount      int
	// CounterUnit multiplies all deltas and bounds. A large one makes counters overflow.
	CounterUnit int64

	// The probabilities for one argument of a statement.
	HotKeyProbability, AllKeysProbability, LargeValueProbability float64
	// The probabilities for one request. A hot update reads and writes hotKey after the other reads, which
	// causes batches, reads of prepared values and dependent votes.
	ViewProbability, HotUpdateProbability, ErrorProbability, WaitProbability, IdempotencyProbability float64
	// SingleStatementProbability is that of a request with one statement, and RepeatProbability that of a request
	// that is the same as its worker's previous one.
	SingleStatementProbability, RepeatProbability float64
}

func drawProfile(r random, config Config) profile {
	// largeBytesPerPut is the mean size that large values add to each Put.
	const largeBytesPerPut = 4 << 10
	p := profile{
		KeyCount:                   drawElement(r, 2, 3, 4, 4, 6, 6, 8, 12, 20, 36),
		TagCount:                   drawElement(r, 1, 2, 2, 3, 4, 8),
		SharesDeletionBucket:       r.drawBool(0.5),
		MaxStatementCount:          drawElement(r, 1, 2, 2, 3, 4),
		CounterCount:               drawElement(r, 1, 1, bulkCounter),
		CounterUnit:                drawElement[int64](r, 1, 1, 1, 1<<61),
		HotKeyProbability:          drawElement(r, 0, 0.2, 0.5),
		AllKeysProbability:         drawElement(r, 0, 0.1, 0.5),
		LargeValueProbability:      min(0.2, largeBytesPerPut/float64(config.MaxValueBytes+1)),
		ViewProbability:            drawElement(r, 0.1, 0.3, 0.6),
		HotUpdateProbability:       drawElement(r, 0, 0, 0.5, 0.8),
		ErrorProbability:           drawElement(r, 0, 0.05, 0.2),
		WaitProbability:            drawElement(r, 0, 0, 0, 0.05),
		IdempotencyProbability:     drawElement(r, 0, 0, 0.3),
		SingleStatementProbability: drawElement(r, 0, 0, 0.5),
		RepeatProbability:          drawElement(r, 0, 0.5),
	}
	kinds := slices.DeleteFunc(listStatementKinds(), func(k statementKind) bool {
		return strings.HasPrefix(k.name, "query") && (!config.UsesQueries || config.UsesOnlyBodies)
	})
	if config.CoversAllShards {
		p.TagCount, p.AllKeysProbability = min(config.ShardCount, model.MaxKeyCount), 0.5
		p.KeyCount = max(p.KeyCount, p.TagCount)
	} else if config.UsesOnlyBodies {
		kinds = slices.DeleteFunc(kinds, func(k statementKind) bool {
			return k.features == counterFeature || k.name == "scan" || k.name == "edit_ref"
		})
	} else if r.drawBool(0.4) || config.FocusesOnFeature {
		selected := p.focusOnFeature(r, config)
		kinds = slices.DeleteFunc(kinds, func(k statementKind) bool { return k.features&selected == 0 })
	}
	p.Reads = drawKinds(r, kinds, readClass, drawElement(r, 1, 2, 3, 8))
	if index := slices.IndexFunc(kinds, func(k statementKind) bool { return k.name == "query_index" }); index >= 0 && config.UsesIndexes {
		p.Reads = append(p.Reads, slices.Repeat(kinds[index:index+1], r.IntN(len(p.Reads)+2))...)
	}
	p.Writes = drawKinds(r, kinds, createClass, drawElement(r, 1, 1, 2, 5))
	p.Writes = append(p.Writes, drawKinds(r, kinds, writeClass, r.IntN(5))...)
	if config.FocusesOnExistence { // a worker that repeats a toggle creates and deletes one object
		p.Writes = append(p.Writes, slices.Repeat(selectKinds(kinds, "toggle"), 2*len(p.Writes))...)
		p.Reads = append(p.Reads, slices.Repeat(selectKinds(kinds, "get_many"), 2*len(p.Reads))...)
		p.AllKeysProbability = 0.5
	}
	if config.MovesObjects {
		p.Writes = append(p.Writes, drawKinds(r, kinds, moveClass, 1+r.IntN(len(p.Writes)))...)
	}
	if config.LinksObjects {
		p.preferLinks()
	}
	if config.UsesSizeLimits { // bulk statements are slow to simulate, so they get a low weight
		p.Writes = append(slices.Repeat(p.Writes, max(40/len(p.Writes), 1)), drawKinds(r, kinds, bulkClass, 1)...)
	}
	return p
}

// focusOnFeature draws the only feature of a run, and adjusts p so that its statements interact often.
func (p *profile) focusOnFeature(r random, config Config) feature {
	selected := drawElement(r, existenceFeature, existenceFeature, counterFeature, counterFeature, refFeature)
	if config.FocusesOnExistence {
		selected = existenceFeature
	}
	p.MaxStatementCount, p.TagCount = min(p.MaxStatementCount, 2), 2
	switch selected {
	case existenceFeature: // transactions on different keys share versions
		p.KeyCount, p.SharesDeletionBucket = drawElement(r, 6, 8, 12), true
		p.HotKeyProbability, p.HotUpdateProbability = 0, 0
		p.SingleStatementProbability, p.RepeatProbability = 0.7, 0.6
	case counterFeature: // one object's counter and body change concurrently
		p.CounterCount, p.HotKeyProbability, p.HotUpdateProbability = 1, 0.6, 0.6
	case refFeature: // references form cycles
		p.KeyCount = min(p.KeyCount, 6)
	}
	return selected
}

func selectKinds(kinds []statementKind, name string) []statementKind {
	return slices.DeleteFunc(slices.Clone(kinds), func(k statementKind) bool { return k.name != name })
}

// drawKinds draws count of those kinds that have class, with repetition. It returns nil if there is none.
func drawKinds(r random, kinds []statementKind, class statementClass, count int) (drawn []statementKind) {
	kinds = slices.DeleteFunc(slices.Clone(kinds), func(k statementKind) bool { return k.class != class })
	for len(kinds) > 0 && len(drawn) < count {
		drawn = append(drawn, drawElement(r, kinds...))
	}
	return drawn
}

// The results of a transaction function that fails by itself. The reads that led to them must be valid (S8).
var (
	errFunction = errors.New("the transaction function returned an error")
	errPanic    = errors.New("the transaction function panicked")
)

// executeProgram is the transaction function of a random request.
func executeProgram(r *run) error {
	const waitTimeout = 200 * time.Millisecond
	p := &r.load.profile
	if r.random.drawBool(p.SingleStatementProbability) {
		if r.isView {
			return r.executeStatements(1, p.Reads)
		}
		return r.executeStatements(1, p.Writes)
	}
	readCount := r.random.IntN(p.MaxStatementCount + 1)
	if r.isView {
		readCount++
	}
	if err := r.executeStatements(readCount, p.Reads); err != nil {
		return err
	}
	if !r.isView {
		if err := executeWrites(r); err != nil {
			return err
		}
	}
	switch {
	case r.random.drawBool(p.WaitProbability) && r.isFirstRun && !r.hasWrites:
		if err := executeGet(r, hotKey); err != nil {
			return err
		}
		r.client.ShortenTimeout(waitTimeout)
		return r.tx.Wait()
	case !r.random.drawBool(p.ErrorProbability):
		return nil
	case r.random.drawBool(0.2):
		panic(errPanic)
	}
	return errFunction
}

func executeWrites(r *run) error {
	p := &r.load.profile
	writeCount := 1 + r.random.IntN(p.MaxStatementCount)
	if r.random.drawBool(p.HotUpdateProbability) {
		execute := drawElement(r.random, executeUpdate, executeUpdate, executeUpdate, executeGet)
		if err := execute(r, hotKey); err != nil {
			return err
		}
		writeCount = drawElement(r.random, 0, 0, 1, 1, writeCount)
	}
	if err := r.executeStatements(writeCount, p.Writes); err != nil {
		return err
	}
	return r.executeStatements(drawElement(r.random, 0, 0, 0, 1), p.Reads) // these see the transaction's own writes
}
