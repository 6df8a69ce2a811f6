package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The owner's commit is lost with its session server. A client that is given the attempt then commits another write under its ID.
func TestHolderOfAnAttemptCannotCommitInItsName(t *testing.T) {
	t.Parallel()
	s := startSingleLeaderCluster(t)
	owner := s.addClient(0)
	owner.sessionServers = s.servers[2:]
	runTask := func(function func(*task)) {
		for running := s.startTask(function); !running.isFinished; {
			s.runFor(time.Millisecond)
		}
	}
	var err error
	runTask(func(running *task) {
		err = (&caller{owner, running, time.Second}).Run(txn.Options{}, s.putValue("old", 0))
		s.servers[2].processes[0].pause(time.Hour)
		err = errors.Join(err, (&caller{owner, running, 20 * time.Millisecond}).Run(txn.Options{}, s.putValue("new", 0)))
	})
	pending, isPending := errors.AsType[*txn.PendingError](err)
	if !isPending {
		t.Fatalf("got %v, expected a pending attempt", err)
	}
	s.killServer(s.servers[2], false, time.Hour)

	holder, id := s.addClient(0), txn.GetAttemptID(pending.Attempt)
	holder.sessionServers, s.sentCalls = s.servers[:1], map[uint64]*sentCall{}
	part := &wire.Part{Shard: 0, Writes: []*wire.Write{{Key: s.findKey(0), Delete: true}}}
	commit := &wire.Commit{AttemptTime: id.Time, AttemptNonce: id.Nonce, Transaction: 1, Parts: []*wire.Part{part}}
	call := &wire.CallRequest{AttemptTime: id.Time, AttemptNonce: id.Nonce, Name: "x", Key: s.findKey(0)}
	if failure := s.exchangeRequest(t, holder, &wire.Request{Operation: &wire.Request_Commit{Commit: commit}}).Failure; failure.GetCode() != wire.Code_CODE_INVALID {
		t.Errorf("the commit without the secret gave %v, expected CODE_INVALID", failure)
	}
	if failure := s.exchangeRequest(t, holder, &wire.Request{Operation: &wire.Request_Call{Call: call}}).Failure; failure.GetCode() != wire.Code_CODE_INVALID {
		t.Errorf("the call without the secret gave %v, expected CODE_INVALID", failure)
	}

	var isCommitted bool
	runTask(func(running *task) { isCommitted, err = holder.engine.Resolve(running, pending.Attempt) })
	if isCommitted || err != nil {
		t.Fatalf("an attempt that reached no shard resolves to %v, %v; expected false, nil", isCommitted, err)
	}
}

func TestCommitNeedsTheSecretOfARecentID(t *testing.T) {
	t.Parallel()
	s := startSingleLeaderCluster(t)
	c := s.addClient(0)
	s.runFor(wire.MaxTimestampOffset + 2*time.Second)
	now := s.maxClusterTime
	old := now - uint64((wire.MaxTimestampOffset + time.Second).Microseconds())
	for _, test := range []struct {
		name                string
		time, nonce, secret uint64
		expected            wire.Code
	}{
		{"random nonce", now, 1, 0, wire.Code_CODE_INVALID},
		{"own secret", now, wire.DeriveNonce(wire.CommitAttempt, now, 1), 1, wire.Code_CODE_UNSPECIFIED},
		{"other secret", now, wire.DeriveNonce(wire.CommitAttempt, now, 2), 3, wire.Code_CODE_INVALID},
		{"ID of a call", now, wire.DeriveNonce(wire.CallAttempt, now, 4), 4, wire.Code_CODE_INVALID},
		{"old ID", old, wire.DeriveNonce(wire.CommitAttempt, old, 5), 5, wire.Code_CODE_ATTEMPT_TIME},
	} {
		part := &wire.Part{Shard: 0, Writes: []*wire.Write{{Key: s.findKey(0), Delete: true}}}
		commit := &wire.Commit{AttemptTime: test.time, AttemptNonce: test.nonce, AttemptSecret: test.secret, Transaction: 1, Parts: []*wire.Part{part}}
		failure := s.exchangeRequest(t, c, &wire.Request{Operation: &wire.Request_Commit{Commit: commit}}).Failure
		if failure.GetCode() != test.expected || strings.Contains(failure.GetMessage(), "low watermark") {
			t.Errorf("%s: got %v, expected %v from the front end", test.name, failure, test.expected)
		}
	}
}
