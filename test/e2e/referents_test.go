package e2e

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

func TestReadReturnsOnlyReferentsThatWereAskedForAndMayBeRead(t *testing.T) {
	c := startSecuredCluster(t)
	addresses := []string{c.servers[0].address}
	writer := connect(t, qgraph.Config{Addresses: addresses, TLS: c.clientTLS, Token: c.issueToken(t, "writer")})
	requireNoError(t, writer.Update(newStepContext(t), func(tx *qgraph.Tx) error {
		return errors.Join(
			tx.Put("public/{d}/truck", nil,
				qgraph.Ref{Label: "load", Key: "public/{d}/coils"}, qgraph.Ref{Label: "load", Key: "secret/{d}/gold"},
				qgraph.Ref{Label: "driver", Key: "public/{d}/driver"}, qgraph.Ref{Label: "load", Key: "public/{d}/absent"}),
			tx.Put("public/{d}/coils", nil), tx.Put("secret/{d}/gold", nil), tx.Put("public/{d}/driver", nil))
	}))
	token, err := c.issuer.IssueToken("reader", auth.Rights{Read: []string{"public/"}}, time.Hour)
	requireNoError(t, err)
	reader, err := session.Connect(newStepContext(t), session.Config{Addresses: addresses, TLS: c.clientTLS, Token: token})
	requireNoError(t, err)
	defer reader.Close()
	for positions, expected := range map[uint32][]string{0b101: {"public/{d}/coils"}, 0b111: nil} { // position 1 is forbidden
		read := &wire.ReadRequest{Keys: []string{"public/{d}/truck"}, ReferentLabels: []string{"load"}, ReferentPositions: []uint32{positions}}
		response, err := reader.CallRaw(newStepContext(t), &wire.Request{Operation: &wire.Request_Read{Read: read}})
		requireNoError(t, err)
		var keys []string
		for _, item := range response.Referents {
			keys = append(keys, item.Key)
		}
		if !slices.Equal(keys, expected) || response.Failure != nil {
			t.Errorf("the referents at the positions %b are %q, expected %q; failure: %v", positions, keys, expected, response.Failure)
		}
	}
}
