package standby

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// replyLosingRuntime loses the reply to a commit, and then ends the transaction's context.
type replyLosingRuntime struct {
	txn.Runtime
	cancel context.CancelFunc
}

func (r replyLosingRuntime) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	response, sent, err := r.Runtime.Call(ctx, request, options)
	if request.GetCommit() != nil && err == nil && response.Failure == nil {
		r.cancel()
		return nil, true, context.Canceled
	}
	return response, sent, err
}

func TestSeededFormerPrimaryDoesNotConfirmALostCommit(t *testing.T) {
	north, south := startPair(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := north.config
	config.WrapRuntime = func(inner txn.Runtime) txn.Runtime { return replyLosingRuntime{inner, cancel} }
	client, err := Connect(t.Context(), config)
	requireNoError(t, err)
	defer client.Close()
	err = client.Engine.Run(ctx, txn.Options{}, func(tx *txn.Tx) error { return tx.Put("lost", nil) })
	pending, isPending := errors.AsType[*txn.PendingError](err)
	if !isPending {
		t.Fatalf("the transaction returned %v, expected a pending one", err)
	}

	requirePromotion(t, south, unplannedOptions)
	for !requireLayout(t, north).IsFenced() {
		time.Sleep(switchPollDelay)
	}
	requireNoError(t, Initialize(t.Context(), north, south, true))
	waitUntilSeeded(t, north)
	requirePromotion(t, north, plannedOptions)
	requireNoError(t, north.checkEmpty(t.Context()))
	if committed, err := north.Engine.Resolve(t.Context(), pending.Attempt); !errors.Is(err, txn.ErrOutcomeExpired) {
		t.Errorf("Resolve returned %t and %v, expected %v", committed, err, txn.ErrOutcomeExpired)
	}
}
