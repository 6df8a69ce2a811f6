package sim

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The objects of conditionalKeys enter and leave the range of restrictedPrincipal.
var conditionalKeys = []string{"c/1", "c/2", "c/{t}/1"}

const rangeValue = `{"depot":"leeds"}`

// transferLoad moves the objects of conditionalKeys into and out of the range, between shards, and deletes them.
type transferLoad struct {
	*simulation
	reads, hiddenReads []*wire.Read // of every state so far, and of the hidden ones
	isEnding           bool
}

func (s *simulation) startTransfers() *transferLoad {
	l, c := &transferLoad{simulation: s}, s.addClient(0)
	indexes := &indexAdministration{simulation: s, pageSize: 4}
	indexes.runToCompletion("the build", &wire.IndexRequest{Create: &wire.IndexDefinition{Name: "board", Prefix: "c/", Fields: []string{"depot"}, PartitionCount: 2}})
	c.startTask(func(t *task) {
		for !l.isEnding && !t.isStopped {
			s.checkClientError(l.transferObject(c, t))
			_ = t.sleep(s.random.drawAround(5 * time.Millisecond)) // the loop checks isStopped
		}
	})
	return l
}

func (l *transferLoad) transferObject(c *client, t *task) error {
	key, value := drawElement(l.random, conditionalKeys...), drawElement(l.random, rangeValue, rangeValue, `{"depot":"`+forbiddenValue+`"}`, "")
	err := c.engine.Run(t, txn.Options{}, func(tx *txn.Tx) error {
		if err := tx.Delete(key); err != nil || value == "" {
			return err
		}
		err := tx.Put(key, []byte(value), txn.Ref{Label: "x", Key: drawElement(l.random, conditionalKeys...)})
		if value != rangeValue { // the counter is nonzero exactly while the object is hidden
			err = errors.Join(err, tx.Add(key, "n", 1))
		}
		if key == conditionalKeys[0] {
			err = errors.Join(err, tx.SetGroup(key, drawElement(l.random, "group", "other")))
		}
		return err
	})
	if err != nil {
		return err
	}
	response, err := c.getPool().CallRaw(t, &wire.Request{Operation: &wire.Request_Read{Read: &wire.ReadRequest{Keys: []string{key}}}})
	for _, item := range response.GetItems() {
		if l.reads = append(l.reads, wire.NewRead(item).CloneVT()); wire.FindValue(item.Content) != rangeValue {
			l.hiddenReads = append(l.hiddenReads, l.reads[len(l.reads)-1])
		}
	}
	return err
}

// drawRead returns the read of a recent state, as a client could guess it.
func (l *transferLoad) drawRead() *wire.Read {
	return drawElement(l.random, l.reads[max(len(l.reads)-4, 0):]...).CloneVT()
}

// checkResponse fails if response has a hidden state, or confirms a read of one.
func (l *transferLoad) checkResponse(request *wire.Request, response *wire.Response) {
	if bytes.Contains(wire.Encode(response), []byte(forbiddenValue)) {
		l.failf("the response to %v has a hidden value: %v", request, response)
	}
	for _, item := range slices.Concat(response.Items, response.Referents, response.Failure.GetItems()) {
		if item.CounterValue != 0 || item.Counter == "" && slices.Contains(conditionalKeys, item.Key) && wire.FindValue(item.Content) != rangeValue {
			l.failf("the response to %v has a hidden state: %v", request, response)
		} else if slices.Contains(conditionalKeys, item.Key) {
			l.counters["sim_range_items"]++
		}
	}
	if response.Grant != nil && len(response.Items) > 0 {
		l.failf("the grant for %v has copies: %v", request, response)
	}
	for _, part := range slices.Concat(request.GetValidate().GetParts(), request.GetCommit().GetParts()) {
		for _, read := range part.Reads {
			isHidden := slices.ContainsFunc(l.hiddenReads, func(hidden *wire.Read) bool { return wire.Equal(hidden, read) })
			isReplaced := slices.Contains(response.Refresh.GetRemovedKeys(), read.Key) ||
				slices.ContainsFunc(response.Items, func(item *wire.Item) bool { return item.Key == read.Key && item.Counter == "" })
			if isHidden && response.Failure == nil && (response.Refresh == nil || !isReplaced) {
				l.failf("%v has confirmed the hidden state %v", request, read)
			}
		}
	}
}

func (l *transferLoad) drawRequest() *wire.Request {
	read, query := l.drawRead(), &wire.Query{Index: "board", Equal: []string{`"leeds"`}}
	part := &wire.Part{Shard: uint32(l.random.IntN(l.config.shardCount)), Reads: []*wire.Read{read}}
	if !keyspace.IsMovable(read.Key) || l.random.drawBool(0.5) {
		part.Shard = keyspace.FindShard(read.Key, uint32(l.config.shardCount))
	}
	if l.random.drawBool(0.3) {
		part.Reads = append(part.Reads, &wire.Read{Key: read.Key, Counter: "n"})
	}
	switch l.random.IntN(7) {
	case 4:
		lock := &wire.LockRequest{Member: l.random.Uint64(), Parts: []*wire.Part{part}, FollowedRefs: []*wire.Ref{{Label: "x", Key: read.Key}}}
		return &wire.Request{Operation: &wire.Request_Lock{Lock: lock}}
	case 3:
		return &wire.Request{Operation: &wire.Request_Read{Read: &wire.ReadRequest{Keys: []string{read.Key}, Counters: []string{"n"}}}}
	case 0:
		return &wire.Request{Operation: &wire.Request_Query{Query: &wire.QueryRequest{Query: query, PrefersAtomic: l.random.drawBool(0.5)}}}
	case 1:
		return &wire.Request{Operation: &wire.Request_Read{Read: &wire.ReadRequest{Keys: []string{read.Key}, ReferentLabels: []string{"x"}, OmitsContent: true}}}
	case 2:
		return &wire.Request{Operation: &wire.Request_Traverse{Traverse: &wire.TraverseRequest{Keys: []string{read.Key}, Depth: 2, PrefersAtomic: true}}}
	}
	refresh := drawElement(l.random, nil, &wire.RefreshOptions{FollowedLabels: []string{"x"}, Queries: []*wire.Query{query}, AcceptsRemovedKeys: l.random.drawBool(0.7)})
	return &wire.Request{Operation: &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: []*wire.Part{part}, Refresh: refresh}}}
}

// readRange fails if the objects of a query's result cannot be read.
func (l *transferLoad) readRange(c *client, t *task) {
	options := txn.Options{ReadOnly: l.random.drawBool(0.5)}
	query := txn.Query{Index: "board", Equal: []any{"leeds"}, KeysOnly: l.random.drawBool(0.5)}
	l.checkClientError(c.engine.Run(t, options, func(tx *txn.Tx) error {
		page, err := tx.Query(query)
		if err == nil {
			_, err = tx.GetMany(page.Keys[min(len(page.Keys), 1):]...)
		}
		if err == nil && len(page.Keys) > 0 {
			_, err = tx.GetCounter(page.Keys[0], "n")
		}
		if err == nil && !options.ReadOnly {
			err = tx.Put(permittedKeys[0], nil)
		}
		return err
	}))
}

// No response shows an object outside a range or confirms a guess about it, and its departure fails no transaction (A1).
func TestRangeRightsUnderTransfers(t *testing.T) {
	t.Parallel()
	counters := runSeeds(t, max(*seedCount/50, 1), func(seed uint64, trace io.Writer) Result {
		s := newQuietSimulation(seed, trace, 4)
		s.config.latencySpread = 4
		return s.runScript(func() {
			s.waitForConvergence()
			s.startTransfers().runRestrictedClient()
		})
	})
	if counters["sim_range_items"] == 0 && !t.Failed() {
		t.Error("no response had an object of the range")
	}
}

func (l *transferLoad) runRestrictedClient() {
	const taskCount, requestsPerTask, transactionsPerTask = 4, 200, 40
	c, remainingCount := l.connectRestrictedClient(), taskCount
	l.runFor(time.Second)
	for range taskCount {
		c.startTask(func(t *task) {
			for number := range requestsPerTask {
				request := l.drawRequest()
				response, err := c.getPool().CallRaw(t, request)
				if l.checkClientError(err); err == nil {
					l.checkResponse(request, response)
				}
				if number < transactionsPerTask {
					l.readRange(c, t)
				}
			}
			remainingCount--
		})
	}
	l.waitUntil("the end of the requests", time.Minute, func() error {
		if remainingCount > 0 {
			return fmt.Errorf("%d tasks remain", remainingCount)
		}
		return nil
	})
	l.isEnding = true
}
