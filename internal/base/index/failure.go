package index

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// NewEntryFailure refuses a write of key because of err, which is from DeriveChanges or ListEntryKeys.
func NewEntryFailure(key string, err error) *wire.Failure {
	code := wire.Code_CODE_TOO_LARGE
	if errors.Is(err, ErrUnfitValue) {
		code = wire.Code_CODE_INVALID
	}
	return wire.NewObjectFailure(code, key, "%v", err)
}
