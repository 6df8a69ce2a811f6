package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// The owner's commit is lost with its session server. A client that is given the attempt then commits another write under its ID.
func TestHolderOfAnAttemptCannotCommitInItsName(t *testing.T) {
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
	holder.sessionServers = s.servers[:1]
	part := &wire.Part{Shard: 0, Writes: []*wire.Write{{Key: s.findKey(0), Delete: true}}}
	commit := &wire.Commit{AttemptTime: id.Time, AttemptNonce: id.Nonce, Transaction: 1, Parts: []*wire.Part{part}}
	s.exchangeRequest(t, holder, &wire.Request{Operation: &wire.Request_Commit{Commit: commit}})

	var isCommitted bool
	runTask(func(running *task) { isCommitted, err = holder.engine.Resolve(running, pending.Attempt) })
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	if isCommitted {
		violation = errors.New("an attempt that reached no shard resolves as committed")
	}
	knownbug.ExpectFailure(t, violation)
}
