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
		code := wire.Code(number)
		if code == wire.Code_CODE_IDEMPOTENCY_KEY_REUSED { // it names no object
			continue
		}
		for key, isVisible := range map[string]bool{"": false, "own": false, "secret/1": false, "public/1": true} {
			failure := &wire.Failure{Code: code, Key: key, Counter: "secret", Message: "\"public/1\" is `secret`, or \"secret"}
			actual := redactCallRefusal(failure, request, canRead)
			if actual.Code != code || strings.Contains(actual.String(), "secret") != isVisible {
				t.Errorf("%v about %q: got %v, expected its details to be visible: %t", code, key, actual, isVisible)
			}
			if actual := redactCallRefusal(failure, request, func(string) bool { return true }); actual != failure {
				t.Errorf("%v about %q: a reader of all keys got %v, expected %v", code, key, actual, failure)
			}
		}
	}
}
