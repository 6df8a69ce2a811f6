package callworker

import (
	"context"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Linked is a Function that is compiled into the server. Nothing limits its time or memory, so it must be trusted.
type Linked func(tx *txn.Tx, argument []byte) ([]byte, error)

// Run implements Function.
func (function Linked) Run(ctx context.Context, tx *txn.Tx, _ string, argument []byte) (result []byte, err error) {
	_ = ctx.Done() // function may block; see Config.StartTask
	txn.RecordVersionUse(tx)
	defer time.AfterFunc(txn.MaxSequencedRunTime, func() { txn.YieldSequence(tx) }).Stop()
	defer func() {
		if value := recover(); value != nil {
			err = funcabi.Errorf(funcabi.CodePanic, "the function panicked: %v", value)
		}
	}()
	if result, err = function(tx, argument); len(result) > funcabi.MaxResultBytes {
		err = fmt.Errorf("%w: the result has %d bytes; the limit is %d", txn.ErrTooLarge, len(result), funcabi.MaxResultBytes)
	}
	if err != nil && ctx.Err() == nil {
		return nil, &funcabi.Error{Code: funcabi.GetCode(err, txn.Sentinels), Message: err.Error(), Cause: err}
	}
	return result, err
}

// Release implements Function.
func (Linked) Release() {}
