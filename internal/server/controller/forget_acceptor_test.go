package controller

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Each status has that state, so a server that waited for its stalled disk would seem to be down.
func TestForgetStateIsReadableDuringASave(t *testing.T) {
	const timeout = 20 * time.Second // reached only on a failure
	var acceptor forgetAcceptor
	acceptor.state.Store(new(wire.ForgetState))
	acceptor.save = func(*wire.ForgetState) error {
		states := make(chan *wire.ForgetState, 1)
		go func() { states <- acceptor.getState() }()
		select {
		case state := <-states:
			if len(state.Deferred) > 0 {
				t.Errorf("got the state %v before it is durable", state)
			}
		case <-time.After(timeout):
			t.Error("getState waits for the save")
		}
		return nil
	}
	if _, err := acceptor.editState(func(state *wire.ForgetState) { state.Deferred = []uint32{1} }); err != nil || len(acceptor.getState().Deferred) != 1 {
		t.Errorf("after the save, got the state %v and the error %v", acceptor.getState(), err)
	}
}
