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
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/advisory"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// exchangeRequest sends request on the connection of c, and runs until its response. A called function does nothing.
func (s *simulation) exchangeRequest(t *testing.T, c *client, request *wire.Request) (response *wire.Response) {
	var err error
	sender := s.startTask(func(running *task) {
		running.deadline = s.now + livenessTimeout
		running.calledFunction = func(*txn.Tx, mixedload.Client, wire.AttemptID) ([]byte, error) { return nil, nil }
		s.recordSentCall(request, wire.AttemptID{})
		response, err = c.getPool().CallRaw(running, request)
	})
	for !sender.isFinished {
		s.runFor(time.Millisecond)
	}
	if err != nil {
		t.Fatal(err)
	}
	return response
}

func (s *simulation) mustCommit(t *testing.T, function func(*txn.Tx) error) {
	if err := s.runTransaction(nil, livenessTimeout, function); err != nil {
		t.Fatal(err)
	}
	s.runFor(time.Second)
}

func TestReferentsDoNotDependOnAForbiddenObject(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t, 1)
	refer := func(key string) txn.Ref { return txn.Ref{Label: "x", Key: key} }
	s.mustCommit(t, func(tx *txn.Tx) error {
		return errors.Join(
			tx.Put("a/{t}/root", nil, refer("b/{t}/forbidden"), refer("a/{t}/child")), tx.Put("a/{t}/parent", nil, refer("a/{t}/root")),
			tx.Put("a/{t}/child", nil, refer("a/{t}/grandchild")), tx.Put("a/{t}/grandchild", nil), tx.Put("a/{t}/hidden", nil))
	})
	c := s.connectRestrictedClient()
	for index, change := range []func(*txn.Tx) error{
		func(tx *txn.Tx) error { return tx.Delete("b/{t}/forbidden") },
		func(tx *txn.Tx) error { return tx.Put("b/{t}/forbidden", nil, refer("a/{t}/hidden")) },
		func(tx *txn.Tx) error { return tx.Put("b/{t}/forbidden", make([]byte, 512<<10)) },
	} {
		s.mustCommit(t, change)
		for key, expected := range map[string][]string{"a/{t}/parent": nil, "a/{t}/root": nil, "a/{t}/child": {"a/{t}/grandchild"}} {
			read := &wire.ReadRequest{Keys: []string{key}, ReferentLabels: []string{"x"}}
			var keys []string
			for _, item := range s.exchangeRequest(t, c, &wire.Request{Operation: &wire.Request_Read{Read: read}}).Referents {
				keys = append(keys, item.Key)
			}
			if !slices.Equal(keys, expected) {
				t.Errorf("after change %d, the referents of %s are %q, expected %q", index, key, keys, expected)
			}
		}
	}
}

func TestCallDoesNotRevealTheShardOfAForbiddenObject(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t, 1)
	c := s.connectRestrictedClient()
	for index := range uint64(8) {
		key := fmt.Sprint("b/", index)
		s.mustCommit(t, func(tx *txn.Tx) error { return errors.Join(tx.Put(key, nil), tx.SetGroup(key, "group")) })
		call := &wire.CallRequest{
			Shard: keyspace.FindShard(key, uint32(s.config.shardCount)),
			Name:  "x", Key: key, Caller: restrictedPrincipal.BuildCaller("x"), IgnoresLocation: index%2 == 0,
		}
		call.SetAttemptID(c.GetClusterTime(), s.random.Uint64())
		response := s.exchangeRequest(t, c, &wire.Request{Operation: &wire.Request_Call{Call: call}})
		if response.Failure != nil || len(response.Redirects) > 0 {
			t.Errorf("the call with key %q gave %v, expected a result without a redirect", key, response)
		}
	}
}

func TestGrantedLocksCountAgainstTheRequestLimit(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t, 1)
	requestLock := func(index int) *wire.Response {
		c := s.addClient(0) // one client may use only a share of the limit
		c.sessionServers = s.servers[:1]
		key := fmt.Sprint("a/", index)
		part := &wire.Part{Shard: keyspace.FindShard(key, uint32(s.config.shardCount)), Writes: []*wire.Write{{Key: key}}}
		lock := &wire.LockRequest{Parts: []*wire.Part{part}, RunUs: uint32(time.Minute.Microseconds())}
		return s.exchangeRequest(t, c, &wire.Request{Operation: &wire.Request_Lock{Lock: lock}})
	}
	limit := s.config.limits.Requests
	for index := range limit {
		if requestLock(index).Grant == nil {
			t.Fatalf("request %d got no lock, although the limit is %d", index, limit)
		}
	}
	if response := requestLock(limit); response.Failure.GetCode() != wire.Code_CODE_OVERLOADED {
		t.Errorf("the request after %d granted locks gave %v, expected CODE_OVERLOADED", limit, response)
	}
	s.runFor(2 * advisory.MaxLease)
	if response := requestLock(limit + 1); response.Grant == nil {
		t.Errorf("the request after the end of the leases gave %v, expected a grant", response)
	}
}

func TestRenewalsDoNotKeepALockForEver(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t, 1)
	c := s.connectRestrictedClient()
	part := &wire.Part{Shard: keyspace.FindShard("a/1", uint32(s.config.shardCount)), Writes: []*wire.Write{{Key: "a/1"}}}
	lock := &wire.LockRequest{Parts: []*wire.Part{part}, RunUs: uint32(time.Minute.Microseconds())}
	grant := s.exchangeRequest(t, c, &wire.Request{Operation: &wire.Request_Lock{Lock: lock}}).Grant
	for range 4 * advisory.MaxLease / time.Second {
		s.exchangeRequest(t, c, &wire.Request{Operation: &wire.Request_Read{Read: &wire.ReadRequest{Keys: []string{"a/2"}, Transaction: grant.Lock}}})
		s.runFor(time.Second)
	}
	var expiredCount uint64
	for p := range s.allProcesses {
		expiredCount += p.getStatus().Counters["expired_locks"]
	}
	if expiredCount != 1 {
		t.Errorf("%d locks have expired, expected the one that was renewed", expiredCount)
	}
}

// The front end locks the objects of group changes before it knows which of them will move.
func TestGroupChangeThatIsNotCommittedReleasesItsLock(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t, 1)
	s.mustCommit(t, func(tx *txn.Tx) error { return errors.Join(tx.Put("a/1", nil), tx.SetGroup("a/1", "group")) })
	c := s.connectRestrictedClient()
	for shard := range uint32(s.config.shardCount) {
		for _, keys := range [][]string{{"a/1"}, {"a/1", "a/absent"}} { // the declared group overrules the change of a/1
			commit := &wire.Commit{Parts: []*wire.Part{{Shard: shard}}}
			commit.SetAttemptID(c.GetClusterTime(), s.random.Uint64())
			commit.Transaction = s.random.Uint64()
			for _, key := range keys {
				commit.GroupChanges = append(commit.GroupChanges, &wire.GroupChange{Key: key, Group: 1})
			}
			response := s.exchangeRequest(t, c, &wire.Request{Operation: &wire.Request_Commit{Commit: commit}})
			if isRefused := response.Failure != nil; isRefused != (len(keys) > 1) {
				t.Fatalf("the group change of %q gave %v", keys, response)
			}
		}
	}
	s.runFor(time.Second)
	for p := range s.allProcesses {
		if count := p.getStatus().Counters["expired_locks"]; count > 0 {
			t.Errorf("%d locks have expired on %v, expected their release", count, p)
		}
	}
}

// Only grants correct a client's estimate of its round trip, which one stall can raise to seconds.
func TestLockIsGrantedDespiteAnInflatedRoundTrip(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t, 1)
	const key = "a/hot"
	part := &wire.Part{Shard: keyspace.FindShard(key, uint32(s.config.shardCount)), Writes: []*wire.Write{{Key: key}}}
	lock := &wire.LockRequest{
		Member: 1, Priority: 1, Parts: []*wire.Part{part}, ContendedKeys: []string{key}, TimeoutMs: 3000, RoundTripUs: 2e6,
	}
	response := s.exchangeRequest(t, s.connectRestrictedClient(), &wire.Request{Operation: &wire.Request_Lock{Lock: lock}})
	if response.Grant == nil {
		t.Errorf("the response has the failure %v, expected a grant", response.Failure)
	}
}

func TestTraversalDoesNotRevealTheShardOfAForbiddenObject(t *testing.T) {
	t.Parallel()
	s := startSmallCluster(t, 1)
	c, rootShard := s.connectRestrictedClient(), keyspace.FindShard("a/{t}/root", uint32(s.config.shardCount))
	for _, shard := range []uint32{rootShard, (rootShard + 1) % uint32(s.config.shardCount)} {
		forbidden := s.findKeyWithPrefix("b", shard)
		s.mustCommit(t, func(tx *txn.Tx) error {
			return errors.Join(tx.Put("a/{t}/root", nil, txn.Ref{Label: "x", Key: "a/{t}/child"}, txn.Ref{Label: "x", Key: forbidden}),
				tx.Put("a/{t}/child", nil), tx.Put(forbidden, nil))
		})
		traverse := &wire.TraverseRequest{Keys: []string{"a/{t}/root"}, Depth: 1}
		response := s.exchangeRequest(t, c, &wire.Request{Operation: &wire.Request_Traverse{Traverse: traverse}})
		if len(response.Items) != 1 || response.Items[0].Key != "a/{t}/root" || !response.Truncated {
			t.Errorf("with the forbidden object on shard %d, got %v, expected only the root", shard, response)
		}
	}
}
