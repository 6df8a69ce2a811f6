package standby

import (
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Without a cluster, any request before the refusal would panic.
func TestPromotionBelowVersion3ExpiresNoConsumer(t *testing.T) {
	_, err := promoteAgain(t.Context(), nil, &wire.Layout{ClusterVersion: wire.Version2}, PromotionOptions{AcceptsLoss: true})
	if err == nil || !strings.Contains(err.Error(), "upgrade every server") {
		t.Errorf("got %v, expected a refusal that asks for the upgrade", err)
	}
}
