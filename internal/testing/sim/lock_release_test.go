package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/frontend"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/advisory"
)

var errOwnRefusal = errors.New("the function's own error")

// refusalCase is a way in which a transaction that holds an advisory lock can end without a commit.
type refusalCase struct {
	// function is the end of the run under the lock. That has read an object in the range, and rewritten the locked objects.
	function func(c *depotCluster, tx *txn.Tx) error
	// skipsWrites leaves the locked objects unchanged in that run.
	skipsWrites bool
	// prepare runs between that function and its commit.
	prepare func(c *depotCluster, owner *client)
	// expected is the transaction's result. If prepare is set, the transaction must instead run again.
	expected error
}

// runInTask runs function in another client, from within a task.
func (c *depotCluster) runInTask(function func(*txn.Tx) error) {
	other := c.startOnce("other", function)
	for len(other.latencies) == 0 && c.runningTask.sleep(time.Millisecond) == nil {
	}
}

func hideConditionalObject(c *depotCluster, _ *client) {
	c.runInTask(func(tx *txn.Tx) error { return tx.Put(c.findKeyWithPrefix("c/", 2), []byte(`{"depot":"york"}`)) })
}

const requestsPerClient = 16

func exhaustRequestLimit(c *depotCluster, owner *client) {
	for range requestsPerClient {
		owner.startTask(func(running *task) {
			read := &wire.ReadRequest{Keys: []string{c.findKeyWithPrefix("a/truck", 2)}}
			_, _ = owner.getPool().CallRaw(running, &wire.Request{Operation: &wire.Request_Read{Read: read}}) // only its admission matters
		})
	}
	_ = c.runningTask.sleep(time.Microsecond) // the transaction fails if its task has stopped
}

var slotIndexOfA = &wire.IndexDefinition{Name: "slot", Prefix: "a/slot/", Fields: []string{"slot"}, PartitionCount: 16, IsUnique: true}

// findSlot returns a value whose entry in slotIndexOfA is on shard.
func (c *depotCluster) findSlot(shard uint32) (slot int) {
	for c.listPartitionShards(1, slotIndexOfA, fmt.Sprint(slot))[0] != shard {
		slot++
	}
	return slot
}

var refusalCases = map[string]refusalCase{
	"function error": {expected: errOwnRefusal, function: func(*depotCluster, *txn.Tx) error { return errOwnRefusal }},
	"no writes":      {skipsWrites: true},
	"bound": {expected: txn.ErrBound, function: func(c *depotCluster, tx *txn.Tx) error {
		return tx.Add(c.findKeyWithPrefix("a/truck", 2), "load", 2, txn.Max(1))
	}},
	"reference of an absent object": {expected: txn.ErrNotFound, function: func(c *depotCluster, tx *txn.Tx) error {
		return tx.AddRef(c.findKeyWithPrefix("a/absent", 2), txn.Ref{Label: "x", Key: "a/1"})
	}},
	"group of an absent object": {expected: txn.ErrNotFound, function: func(c *depotCluster, tx *txn.Tx) error {
		return tx.SetGroup(c.findKeyWithPrefix("a/absent", 2), c.findGroup(0))
	}},
	"unique violation": {expected: txn.ErrUniqueViolation, function: func(c *depotCluster, tx *txn.Tx) error {
		return putSlot(tx, c.findKeyWithPrefix("a/slot/second", 0), c.findSlot(2))
	}},
	"unique violation within the commit": {expected: txn.ErrUniqueViolation, function: func(c *depotCluster, tx *txn.Tx) error {
		slot := c.findSlot(0)
		return errors.Join(putSlot(tx, c.findKeyWithPrefix("a/slot/second", 0), slot), putSlot(tx, c.findKeyWithPrefix("a/slot/third", 2), slot))
	}},
	"schema": {expected: txn.ErrInvalid, function: func(c *depotCluster, tx *txn.Tx) error {
		return tx.Put(c.findKeyWithPrefix("a/typed/", 0), []byte("1"))
	}},
	"size after an edit": {expected: txn.ErrTooLarge, function: func(c *depotCluster, tx *txn.Tx) (err error) {
		for index := range 8 {
			err = errors.Join(err, tx.AddRef(c.findKeyWithPrefix("a/full", 2), txn.Ref{Label: "x", Key: fmt.Sprintf("a/%0200d", index)}))
		}
		return err
	}},
	"lost shard of a key": {expected: txn.ErrUnavailable, function: func(c *depotCluster, tx *txn.Tx) error {
		return tx.Put(c.findKeyWithPrefix("a/lost", 1), nil)
	}},
	"lost shard of a group": {expected: txn.ErrUnavailable, function: func(c *depotCluster, tx *txn.Tx) error {
		return tx.SetGroup(c.findKeyWithPrefix("a/truck", 2), c.findGroup(1))
	}},
	"lost shard of an index entry": {expected: txn.ErrUnavailable, function: func(c *depotCluster, tx *txn.Tx) error {
		return putSlot(tx, c.findKeyWithPrefix("a/slot/second", 0), c.findSlot(1))
	}},
	"stale commit":     {prepare: hideConditionalObject},
	"stale validation": {prepare: hideConditionalObject, skipsWrites: true},
	"overload":         {prepare: exhaustRequestLimit},
}

// startRefusalCluster has the objects, the index and the schema of refusalCases. Shard 1 has no majority.
func startRefusalCluster(t *testing.T) *depotCluster {
	c := startClusterWithThreeSeparateShards(t, func(c *config) { c.limits.RequestsPerClient = requestsPerClient })
	c.addLoadClients(1)
	schema := &wire.SchemaRequest{Set: &wire.Schema{Prefix: "a/typed/", Document: `{"type":"object"}`}}
	indexes := &indexAdministration{simulation: c.simulation, pageSize: 4}
	indexes.runToCompletion("the build", &wire.IndexRequest{Create: slotIndexOfA.CloneVT()}, &wire.IndexRequest{Schemas: schema})
	c.mustCommit(t, func(tx *txn.Tx) error {
		return errors.Join(tx.Put(c.findKeyWithPrefix("c/", 2), []byte(rangeValue)), tx.Put(c.findKeyWithPrefix("a/truck", 2), nil),
			tx.Put(c.findKeyWithPrefix("a/full", 2), make([]byte, keyspace.MaxObjectBytes-1000)),
			putSlot(tx, c.findKeyWithPrefix("a/slot/first", 0), c.findSlot(2)))
	})
	c.pauseMajority(time.Hour)
	return c
}

// checkLockRelease makes a transaction conflict until it has an advisory lock on two shards, and then ends its run as test says.
func checkLockRelease(t *testing.T, test refusalCase, hasRangeRight bool) {
	c := startRefusalCluster(t)
	owner := c.addClient(0)
	if owner.sessionServers = c.servers[:1]; hasRangeRight {
		owner.rights = frontend.Identity{CanRead: restrictedPrincipal.CanRead, Ranges: restrictedPrincipal.CompileRanges(), RightsName: "restricted"}
	}
	lockedKeys := []string{c.findKeyWithPrefix("a/depot", 0), c.findKeyWithPrefix("a/depot", 2)}
	c.advance(3 * time.Second)
	grantCount, expiryCount, lockedRunCount := c.sumCounter("lock_grants"), c.sumCounter("expired_locks"), 0
	function := func(tx *txn.Tx) (err error) {
		if c.sumCounter("lock_grants") == grantCount {
			err = rewriteObjects(lockedKeys)(tx)
			c.runInTask(func(tx *txn.Tx) error { return tx.Put(lockedKeys[0], nil) })
			return errors.Join(err, c.runningTask.sleep(30*time.Millisecond)) // for a lease that outlasts test.prepare
		}
		if lockedRunCount++; lockedRunCount == 1 || test.prepare == nil {
			_, err = tx.GetMany(append(lockedKeys, c.findKeyWithPrefix("c/", 2))...)
		}
		if !test.skipsWrites {
			err = errors.Join(err, rewriteObjects(lockedKeys)(tx))
		}
		if test.function != nil {
			err = errors.Join(err, test.function(c, tx))
		}
		if test.prepare != nil && lockedRunCount == 1 {
			test.prepare(c, owner)
		}
		return err
	}
	result := c.startClientStream("refused", []*client{owner}, 1, time.Nanosecond, func() func(*txn.Tx) error { return function })
	c.advance(hotTimeout + advisory.MaxLease)
	if !errors.Is(result.lastError, test.expected) || lockedRunCount == 0 || test.prepare != nil && lockedRunCount == 1 {
		t.Errorf("got %v after %d runs with a lock, expected %v", result.lastError, lockedRunCount, test.expected)
	}
	if count := c.sumCounter("expired_locks") - expiryCount; count > 0 {
		t.Errorf("%d advisory locks were held until they expired, expected a release of each", count)
	}
	c.servers = slices.Delete(c.servers, 3, 6) // the replicas of shard 1
	if err := c.checkIdle(); err != nil {
		t.Error(err)
	}
}

func TestEveryRefusalReleasesItsAdvisoryLock(t *testing.T) {
	t.Parallel()
	for name, test := range refusalCases {
		for _, hasRangeRight := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, range right %t", name, hasRangeRight), func(t *testing.T) {
				t.Parallel()
				checkLockRelease(t, test, hasRangeRight)
			})
		}
	}
}
