package frontend

import (
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestCallRefusalsOfEveryCodeHideUnreadableKeys(t *testing.T) {
	request := &wire.CallRequest{Name: "pay", Key: "own"}
	canRead := func(key string) bool { return strings.HasPrefix(key, "public/") }
	for number := range wire.Code_name {
		if wire.Code(number) == wire.Code_CODE_IDEMPOTENCY_KEY_REUSED { // it names no object
			continue
		}
		failure := wire.NewFailure(wire.Code(number), "%q cannot use %q, %q and %q", "pay", "own", "public/1", "secret/1")
		expected := `"pay" cannot use "own", "public/1" and (hidden)`
		if failure.Code == wire.Code_CODE_BOUND {
			failure.Key, expected = "secret/1", "an add to a counter that the caller may not read leaves its bounds"
		}
		if actual := hideUnreadableKeys(hideUnreadableObject(failure, canRead), request, canRead).Message; actual != expected {
			t.Errorf("%v: got %s, expected %s", failure.Code, actual, expected)
		}
	}
}
