package sim

import (
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// A client of release 141b739 draws a random nonce, and sends no secret. Its commit is lost before it reaches a server,
// and a client that is given the attempt's text commits another write under its ID.
func TestHolderOfAReleasedClientsAttemptCannotCommitInItsName(t *testing.T) {
	s := startSingleLeaderCluster(t)
	s.mustCommit(t, s.putValue("old", 0))
	id := wire.AttemptID{Time: s.maxClusterTime, Nonce: 0x0123456789abcdef}
	var attempt txn.Attempt
	text := fmt.Sprintf("%s.%016x.%s", id, s.servers[0].processes[0].node.GetLayout().ClusterId, base64.RawURLEncoding.EncodeToString([]byte{0}))
	if err := attempt.UnmarshalText([]byte(text)); err != nil || id.NeedsSecret() {
		t.Fatalf("%q gave the error %v, expected an attempt on shard 0 that needs no secret", text, err)
	}

	part := &wire.Part{Shard: 0, Writes: []*wire.Write{{Key: s.findKey(0), Delete: true}}}
	commit := &wire.Commit{AttemptTime: id.Time, AttemptNonce: id.Nonce, Transaction: 1, Parts: []*wire.Part{part}}
	s.exchangeRequest(t, s.addClient(0), &wire.Request{Operation: &wire.Request_Commit{Commit: commit}})

	var isCommitted bool
	var err, violation error
	s.runTask(func(owner *client, running *task) { isCommitted, err = owner.engine.Resolve(running, attempt) })
	if err != nil {
		t.Fatal(err)
	} else if isCommitted {
		violation = fmt.Errorf("attempt %s reached no server, and resolves as committed", attempt)
	}
	knownbug.ExpectFailure(t, violation)
}
