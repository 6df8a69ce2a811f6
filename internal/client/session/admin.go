package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/connpool"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// adminTimeout exceeds the time that a server allows for a change of the layout.
const adminTimeout = 12 * time.Second

// moduleTimeout covers the transfer and compilation of a function module. It leaves bulk.Retry time for another server.
const moduleTimeout = 90 * time.Second

// CallAdmin sends request to the session server once. It uses a separate connection, because a server answers no ping
// on a connection while it handles such a request. After txn.ErrUnavailable, the request may have had its effect.
func (s *Session) CallAdmin(ctx context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	return s.callAdmin(ctx, request, 0)
}

// callAdmin sends request only to the cluster with clusterID, unless that is 0.
func (s *Session) callAdmin(ctx context.Context, request *wire.AdminRequest, clusterID uint64) (*wire.AdminResponse, error) {
	sessionServer, err := s.GetSessionServerConnection(ctx)
	if err == nil && sessionServer.NeedsUpgrade() && s.ChangeSessionServer(ctx, s.GetMonotonicTime()) {
		sessionServer, err = s.GetSessionServerConnection(ctx)
	}
	if err != nil {
		return nil, err
	} else if clusterID != 0 && sessionServer.GetClusterID() != clusterID {
		return nil, txn.NewClusterChangedError(clusterID, sessionServer.GetClusterID())
	}
	callCtx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	handshake, err := s.dialAddress(callCtx, sessionServer.GetAddress(), sessionServer.CheckSameCluster)
	var response *wire.Response
	if err == nil {
		defer handshake.Close()
		if request.Functions.GetDeploy() != nil || request.Functions.GetFindModule() != "" || request.Functions.GetCompileModule() != "" {
			callCtx, cancel = context.WithTimeout(ctx, moduleTimeout)
			defer cancel()
			go s.cancelIfUnresponsive(callCtx, cancel, sessionServer)
		}
		operation := &wire.Request_Admin{Admin: request}
		response, err = handshake.Conn.Call(callCtx, sessionServer.GetAddress(), &wire.Request{Id: 1, Operation: operation})
	}
	if refused, isRefused := errors.AsType[*transport.RefusedError](err); isRefused {
		return nil, txn.ConvertFailure(refused.Failure)
	} else if err != nil {
		sessionServer.GetStream().Close() // the next call uses another server
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w: %s", txn.ErrUnavailable, err.Error()))
	}
	return response.Admin, nil
}

// cancelIfUnresponsive calls cancel once a handshake with server fails or takes adminTimeout, or ctx ends.
func (s *Session) cancelIfUnresponsive(ctx context.Context, cancel context.CancelFunc, server *connpool.Connection) {
	const probeInterval = 3 * time.Second
	defer cancel()
	for s.Sleep(ctx, probeInterval, nil) == nil {
		dialCtx, cancelDial := context.WithTimeout(ctx, adminTimeout)
		handshake, err := s.dialAddress(dialCtx, server.GetAddress(), server.CheckSameCluster)
		cancelDial()
		if err != nil {
			return
		}
		handshake.Close()
	}
}
