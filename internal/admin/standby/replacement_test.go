package standby

import (
	"context"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func TestPromotionContinuesAnUnfinishedReplacement(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	newDefinition := func(lifetimeSeconds uint32) *wire.IndexDefinition {
		return &wire.IndexDefinition{Name: "events", Prefix: "event/", Fields: []string{"at:time"}, PartitionCount: 2, EncodingVersion: 1, ExpireAfterSeconds: &lifetimeSeconds}
	}
	_, standby := startPair(t)
	// A build on the primary could end before any cut, so the test stores the cut's registry itself.
	requireNoError(t, standby.runTransaction(ctx, func(tx *txn.Tx) error {
		return tx.Put(shadowRegistryKey, wire.Encode(&wire.IndexRegistry{
			LastId: 2, Catalog: new(wire.IndexCatalog),
			Records: []*wire.IndexRecord{{Id: 1, Definition: newDefinition(1)}, {Id: 2, Definition: newDefinition(3600), ReplacedId: 1}},
		}))
	}))
	requirePromotion(t, standby, unplannedOptions)
	statuses, err := standby.waitForIndexes(ctx, func(status *wire.IndexStatus) bool { return status.State != wire.IndexState_INDEX_STATE_READY })
	if err != nil || len(statuses) != 1 || statuses[0].Definition.GetExpireAfterSeconds() != 3600 || statuses[0].IsExpiryPaused {
		t.Errorf("the indexes are %v, with the error %v, expected only the replacement, with a running expiry", statuses, err)
	}
}
