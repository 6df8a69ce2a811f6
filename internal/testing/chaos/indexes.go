package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/verify"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

const (
	indexSeries = "indexed"
	// indexedWritesPerRequest is the rate of the transactions on JSON objects, relative to that of the requests.
	indexedWritesPerRequest = 0.2
	indexedObjectCount      = 2000
	indexChangeInterval     = time.Second
	indexChangeTimeout      = 20 * time.Second
)

// IndexReport counts the work of a run with Config.UsesIndexes.
type IndexReport struct {
	BuildCount int `json:"build_count"`
	// CheckCount counts the comparisons of an index with its recomputation, and EntryCount their entries.
	CheckCount int `json:"check_count"`
	EntryCount int `json:"entry_count"`
}

// indexLoad keeps indexes on the objects of all workloads and on JSON objects of its own, and rebuilds some of them.
type indexLoad struct {
	load                 *load
	session              *session.Session
	prefix               string // of the JSON objects
	permanent, transient []qgraph.Index
}

func newIndexLoad(ctx context.Context, l *load) (*indexLoad, error) {
	config, suffix := l.run.config.Client, fmt.Sprintf("-%08x", rand.Uint32())
	connected, err := session.Connect(ctx, session.Config{Addresses: config.Addresses, TLS: config.TLS, Token: config.Token})
	if err != nil {
		return nil, err
	}
	x := &indexLoad{load: l, session: connected, prefix: l.prefix + "indexed/"}
	x.permanent = []qgraph.Index{
		{Name: "chaos-referrers" + suffix, Prefix: l.prefix, Fields: []string{"*:ref"}},
		{Name: "chaos-slot" + suffix, Prefix: x.prefix, Fields: []string{"slot"}, Unique: true},
	}
	x.transient = []qgraph.Index{
		{Name: "chaos-rank" + suffix, Prefix: x.prefix, Fields: []string{"rank", "next:ref"}, Where: []string{"rank > 0"}},
		{Name: "chaos-load" + suffix, Prefix: l.prefix, Fields: []string{"load:ref"}, Partitions: 4},
		{Name: "chaos-pair" + suffix, Prefix: x.prefix, Fields: []string{"rank", "slot"}, Unique: true},
	}
	return x, x.createIndexes(ctx, x.permanent...)
}

func (x *indexLoad) createIndexes(ctx context.Context, indexes ...qgraph.Index) (err error) {
	for _, index := range indexes {
		err = errors.Join(err, x.load.clients[0].CreateIndex(ctx, index))
	}
	return err
}

// writeObjects changes one or two JSON objects, of which the first few are contended.
func (x *indexLoad) writeObjects(_ context.Context, request generator.Request) generator.Outcome {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	client, seed := x.load.clients[request.Random.IntN(len(x.load.clients))], request.Random.Uint64()
	err := client.Update(ctx, func(tx *qgraph.Tx) error {
		random := rand.New(rand.NewPCG(seed, 0))
		err := x.writeObject(tx, random)
		if random.IntN(2) == 0 {
			err = cmp.Or(err, x.writeObject(tx, random))
		}
		return err
	})
	if errors.Is(err, qgraph.ErrUniqueViolation) || errors.Is(err, qgraph.ErrNotFound) {
		err = nil
	}
	return generator.Outcome{Err: x.load.checkError(err)}
}

func (x *indexLoad) writeObject(tx *qgraph.Tx, random *rand.Rand) error {
	drawKey := func() string { return fmt.Sprint(x.prefix, random.IntN([]int{4, indexedObjectCount}[random.IntN(2)])) }
	key, ref := drawKey(), qgraph.Ref{Label: "next", Key: drawKey()}
	switch random.IntN(10) {
	case 0:
		return tx.Delete(key)
	case 1:
		return tx.AddRef(key, ref)
	case 2:
		return tx.SetGroup(key, fmt.Sprint(random.IntN(100)))
	case 3, 4, 5, 6:
		if _, err := tx.GetMany(key); err != nil {
			return err
		}
	}
	return qgraph.PutJSON(tx, key, map[string]int{"rank": random.IntN(3), "slot": random.IntN(4 * indexedObjectCount)}, ref)
}

func (x *indexLoad) runUntilCancelled(ctx context.Context) {
	for count := 0; sleep(ctx, indexChangeInterval); count++ {
		stepCtx, cancel := context.WithTimeout(ctx, indexChangeTimeout)
		err := x.rebuildAndCheck(stepCtx, x.transient[count%len(x.transient)])
		if cancel(); errors.Is(err, qgraph.ErrUniqueViolation) { // the slots alone are unique
			x.load.run.addFailure(promiseIndexes, err)
		} else if err != nil && ctx.Err() == nil {
			x.load.run.logger.Print("an index was not rebuilt and checked: ", err) // that needs every shard
		}
	}
}

func (x *indexLoad) rebuildAndCheck(ctx context.Context, index qgraph.Index) error {
	if err := x.load.clients[0].DropIndex(ctx, index.Name); err != nil && !errors.Is(err, qgraph.ErrNotFound) {
		return err
	}
	if err := x.createIndexes(ctx, index); err != nil {
		return err
	}
	x.load.run.report.Indexes.BuildCount++
	return x.checkIndexes(ctx)
}

func (x *indexLoad) checkIndexes(ctx context.Context) error {
	r := x.load.run
	summary, err := verify.CheckIndexes(ctx, x.session, func(finding string) { r.addFailure(promiseIndexes, errors.New(finding)) })
	r.report.Indexes.CheckCount += summary.IndexCount
	r.report.Indexes.EntryCount += summary.EntryCount
	return err
}

// finish follows the last fault. It checks all indexes, and drops them.
func (x *indexLoad) finish(ctx context.Context) {
	err := retryUntilSuccess(ctx, func() error { return cmp.Or(x.createIndexes(ctx, x.transient...), x.checkIndexes(ctx)) })
	for _, index := range append(x.permanent, x.transient...) {
		err = errors.Join(err, x.load.clients[0].DropIndex(ctx, index.Name))
	}
	if err != nil {
		x.load.run.addFailure(promiseIndexes, fmt.Errorf("build, check and drop the indexes after the last fault: %w", err))
	}
}
