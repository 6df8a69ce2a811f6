package gateway

import (
	"errors"
	"math"
	"testing"

	"google.golang.org/protobuf/types/known/structpb"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Only gRPC can send these numbers.
func TestQueryValueThatJSONLacksIsRefused(t *testing.T) {
	for _, number := range []float64{math.NaN(), math.Inf(1), math.Inf(-1)} {
		if value, err := convertQueryValue(structpb.NewNumberValue(number)); !errors.Is(err, txn.ErrInvalid) {
			t.Errorf("%v is converted to %v with the error %v, expected %v", number, value, err, txn.ErrInvalid)
		}
	}
}
