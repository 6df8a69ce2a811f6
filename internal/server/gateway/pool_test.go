package gateway

import (
	"context"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// refusingBackend reports the principal of each session, and refuses it.
type refusingBackend struct {
	Backend
	principals chan *auth.Principal
}

func (b refusingBackend) DialLocal(_ context.Context, principal *auth.Principal) (*transport.Conn, *wire.Welcome, error) {
	select {
	case b.principals <- principal:
	default:
	}
	return nil, nil, &transport.RefusedError{Failure: wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED, "refused by the test")}
}

func TestCallWithoutAuthenticationHasNoCaller(t *testing.T) {
	backend := refusingBackend{principals: make(chan *auth.Principal, 1)}
	pool := &sessionPool{backend: backend, sessions: map[string]*pooledSession{}}
	if _, err := pool.acquire(t.Context(), auth.Anonymous); err == nil {
		t.Fatal("the refused session was opened")
	}
	if caller := (<-backend.principals).BuildCaller("function"); caller != nil {
		t.Errorf("the caller is %v, expected none", caller)
	}
}
