package server

import (
	"errors"
	"io/fs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// forgetStateName is the file with an encoded wire.ForgetState, followed by its CRC-32C.
const forgetStateName = "forget-state"

// loadForgetState returns nil if the directory has no state for the server's cluster. Like an empty disk, a
// damaged file costs only this server's part in an agreement that is in progress.
func (s *Server) loadForgetState() *wire.ForgetState {
	state := new(wire.ForgetState)
	err := s.directory.readMessage(forgetStateName, state)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("ignoring an unreadable file", "path", s.directory.getPath(forgetStateName), "error", err)
	}
	if err != nil || state.ClusterId != s.GetLayout().ClusterId {
		return nil
	}
	return state
}

// saveForgetState returns once state is durable. A failed write stops the server (S14).
func (s *Server) saveForgetState(state *wire.ForgetState) error {
	state = state.CloneVT()
	state.ClusterId = s.GetLayout().ClusterId
	return s.saveMessage(forgetStateName, state)
}

// handleForgetProposal handles AdminRequest.forget_proposal, and fills in response.
func (s *Server) handleForgetProposal(proposal *wire.ForgetProposal, response *wire.AdminResponse) *wire.Failure {
	running := s.controller.Load()
	if running == nil {
		return s.newNotRunningFailure()
	}
	state, err := running.HandleForgetProposal(proposal)
	if err != nil {
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	response.ForgetState, response.Layout = state, s.GetLayout()
	return nil
}
