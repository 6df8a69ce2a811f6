package mixedload

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// LiveQueryAudit records the frames of one live query.
type LiveQueryAudit struct {
	// Options selects the objects. The caller starts the watch after NewLiveQueryAudit has returned.
	Options txn.WatchOptions

	worker          *Worker
	query           model.LiveQuery
	precedingCommit wire.AttemptID
	copies          map[model.Key]model.Member
	members         []model.Member
}

// NewLiveQueryAudit chooses a random query. Its first frame must include precedingCommit, unless that is zero.
func (w *Worker) NewLiveQueryAudit(precedingCommit wire.AttemptID) *LiveQueryAudit {
	a := &LiveQueryAudit{worker: w, precedingCommit: precedingCommit, copies: map[model.Key]model.Member{}}
	r := w.random
	if r.drawBool(0.5) { // equal queries on one server share their state
		r = newRandom(w.load.config.Seed + r.Uint64N(2))
	}
	if w.load.indexes != nil && r.drawBool(0.5) {
		a.drawRange(r)
	} else {
		drawElement(r, a.drawTraversal, a.drawTraversal, a.drawTargets, a.drawRange)(r)
	}
	if len(a.query.Counters) == 0 && !a.Options.Count && r.drawBool(0.5) {
		a.drawCounters(r)
	}
	w.load.liveQueries = append(w.load.liveQueries, a)
	return a
}

func (a *LiveQueryAudit) drawCounters(r random) {
	a.query.Counters = r.Perm(model.CounterCount)[r.IntN(model.CounterCount):]
	for _, counter := range a.query.Counters {
		a.Options.Counters = append(a.Options.Counters, drawElement(r, a.worker.load.codec.counterNames[counter]...))
	}
}

func drawRootlessTraversal(r random) model.Traverse {
	return model.Traverse{Label: drawElement[uint8](r, 0, 0, 2), Depth: r.IntN(4), Limit: drawElement(r, 0, 0, 2, 5)}
}

func (a *LiveQueryAudit) drawTraversal(r random) {
	c := a.worker.load.codec
	read := drawRootlessTraversal(r)
	for range 1 + r.IntN(3) {
		read.Roots = append(read.Roots, drawElement(r, c.listKeys()...))
	}
	a.query.Reads, a.Options.Traversal = []model.Operation{read}, new(c.encodeTraversal(read))
}

// drawTargets selects keys and prefixes, which are a live query only with counters.
func (a *LiveQueryAudit) drawTargets(r random) {
	c := a.worker.load.codec
	prefixProbability := drawElement(r, 0, 0.3, 1)
	for _, key := range r.Perm(len(c.names))[r.IntN(len(c.names)):] {
		if r.drawBool(prefixProbability) && !keyspace.IsMovable(c.names[key]) {
			a.Options.Prefixes = append(a.Options.Prefixes, c.prefixes[key])
		} else {
			a.Options.Keys = append(a.Options.Keys, c.names[key])
		}
	}
	for _, name := range slices.Sorted(slices.Values(a.Options.Keys)) {
		a.query.Reads = append(a.query.Reads, model.Get{Keys: []model.Key{c.decodeKey(name)}})
	}
	for _, prefix := range slices.Sorted(slices.Values(a.Options.Prefixes)) {
		a.query.Reads = append(a.query.Reads, model.Scan{Range: c.selectRange(prefix, "")})
	}
	a.drawCounters(r)
}

// drawRange selects a range of an index or of a tag. It selects a traversal if the run has neither.
func (a *LiveQueryAudit) drawRange(r random) {
	l := a.worker.load
	drawer := &run{load: l, random: r}
	var query txn.Query
	var read model.Query
	switch key := drawer.drawKey(); {
	case l.indexes != nil && r.drawBool(0.8):
		query, read = drawElement(r, drawIndexQuery, drawIndexQuery, drawIndexQuery, drawUniqueQuery)(drawer, key)
		l.countEvent("live_index_queries")
	case keyspace.IsMovable(l.codec.names[key]):
		a.drawTraversal(r)
		return
	default:
		query, read = drawer.drawKeyQuery(l.codec.prefixes[key])
	}
	query.Reverse, query.Limit = r.drawBool(0.4), drawElement(r, 0, 1, 1, 2, 3)
	read.IsReverse, read.GetRank, read.Description = query.Reverse, l.codec.getRank, fmt.Sprintf("%.40v", query)
	switch r.IntN(5) {
	case 0:
		a.query.Traversal = new(drawRootlessTraversal(r))
		a.Options.Traversal = new(l.codec.encodeTraversal(*a.query.Traversal))
		l.countEvent("live_query_roots")
	case 1:
		if summand := l.findSummand(query); summand != nil && r.drawBool(0.7) {
			query.Limit, read.GetSummand, a.Options.Sum = 0, summand, summedFields[query.Index]
		}
		read.Counts, read.Limit, a.Options.Count = true, query.Limit, true
		l.countEvent("live_totals")
	}
	a.query.Reads, a.query.Limit, a.Options.Query = []model.Operation{read}, query.Limit, &query
}

// IsIndexMissing reports whether err is that of a query whose index need not exist.
func (a *LiveQueryAudit) IsIndexMissing(err error) bool {
	return errors.Is(err, txn.ErrInvalid) && a.Options.Query != nil && a.worker.load.indexes.mayLackIndex(*a.Options.Query)
}

// ApplyFrame records the result to which frame leads.
func (a *LiveQueryAudit) ApplyFrame(frame txn.Frame) {
	l, c := a.worker.load, a.worker.load.codec
	if frame.Initial != (len(a.query.Frames) == 0) {
		c.failf("frame %d of a live query has Initial = %t", len(a.query.Frames), frame.Initial)
	}
	for _, name := range frame.Removed {
		delete(a.copies, c.decodeKey(name))
	}
	for _, changed := range c.decodeObjects(frame.Objects) {
		a.copies[changed.Key] = model.Member{Copy: changed, Counters: a.copies[changed.Key].Counters}
	}
	for _, counter := range frame.Counters {
		key := c.decodeKey(counter.Key)
		member := a.copies[key]
		member.Counters[a.query.Counters[slices.Index(a.Options.Counters, counter.Name)]] = counter.Value
		a.copies[key] = member
	}
	a.members = nil
	for _, name := range frame.Members {
		if member, found := a.copies[c.decodeKey(name)]; found {
			a.members = append(a.members, member)
		}
	}
	if len(a.members) != len(frame.Members) || len(a.members) != len(a.copies) {
		c.failf("a live query has the members %.40q, but its frames have left the objects %v", frame.Members, slices.Sorted(maps.Keys(a.copies)))
	}
	if frame.Totals != nil {
		a.members = append(a.members, model.NewTotalsMember(c.packTotals(*frame.Totals)))
	}
	a.query.Frames = append(a.query.Frames, model.LiveFrame{Time: l.config.GetTime(), Members: a.members})
	l.countEvent("live_frames")
	if len(frame.Removed) > 0 {
		l.countEvent("live_removals")
	}
}

// CheckCurrent returns nil if the frames so far lead to the current result.
func (a *LiveQueryAudit) CheckCurrent() error {
	c := a.worker.load.codec
	return a.worker.client.Run(txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
		stored, err := tx.GetMany(c.names...)
		if err != nil {
			return err
		}
		objects := make([]model.Object, len(stored))
		for key, current := range c.decodeObjects(stored) {
			objects[key].Body = current.Body
		}
		for _, member := range a.query.Evaluate(objects) {
			for i, counter := range a.query.Counters {
				if objects[member.Key].Counters[counter], err = tx.GetCounter(c.names[member.Key], a.Options.Counters[i]); err != nil {
					return err
				}
			}
		}
		if current := a.query.Evaluate(objects); len(a.query.Frames) == 0 || !slices.EqualFunc(a.members, current, model.Member.Equal) {
			return fmt.Errorf("a live query shows %v after %d frames, expected the current %v", a.members, len(a.query.Frames), current)
		}
		return nil
	})
}
