package connpool

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/accrual"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// RefusalError says why a cluster serves no application: it has an unfinished restore, or is a standby or fenced.
type RefusalError string

func (e RefusalError) Error() string { return string(e) }

func isRefusal(err error) bool {
	_, found := errors.AsType[RefusalError](err)
	return found
}

// dialTarget says which servers a dial accepts.
type dialTarget struct {
	clusterID uint64 // 0 accepts any cluster, provided that the configured addresses lead to no other
	// successorAddresses are the addresses at which a cluster that was promoted in place of clusterID is accepted too.
	successorAddresses []string
	term               uint64   // of clusterID, when the client last saw it
	ancestorIDs        []uint64 // the same
	// acceptsRestoredSuccessor is set once a whole search has found no server of clusterID. A successor without a term does not fence that.
	acceptsRestoredSuccessor      bool
	rejectsUnhealthySessionServer bool
	excludedServer                uint32 // the ID of the server that the client is leaving, or 0
	isDirect                      bool   // see Connection.IsDirect
}

// newDialTargetLocked returns the target of a search for a session server. leaving is the open connection to
// replace, or nil.
func (p *Pool) newDialTargetLocked(leaving *Connection) dialTarget {
	target := dialTarget{clusterID: p.clusterID}
	if p.config.ClusterID != 0 {
		target.clusterID = p.config.ClusterID
	} else if leaving == nil || leaving.level == accrual.Failed {
		target.successorAddresses, target.term, target.acceptsRestoredSuccessor = p.config.Addresses, p.term, p.failedSearch != nil
		target.ancestorIDs = p.ancestorClusterIDs
	}
	if leaving != nil {
		target.rejectsUnhealthySessionServer = leaving.level != accrual.Failed // a session server that answers is left only for a healthy one
		target.excludedServer = leaving.server
	}
	return target
}

// CheckWelcome returns an error if c cannot use the server that has sent welcome.
func (c *Connection) CheckWelcome(welcome *wire.Welcome) error {
	return c.target.checkWelcome(c.address, welcome)
}

// CheckSameCluster is CheckWelcome for another handshake with the address of c, which must be or have been open.
func (c *Connection) CheckSameCluster(welcome *wire.Welcome) error {
	return dialTarget{clusterID: c.sessionServer.ClusterID}.checkWelcome(c.address, welcome)
}

func (t dialTarget) checkWelcome(address string, welcome *wire.Welcome) error {
	isSuccessor := slices.Contains(t.successorAddresses, address) && welcome.Replaces(t.clusterID, t.term, t.ancestorIDs) &&
		(welcome.Term != 0 || t.acceptsRestoredSuccessor)
	switch {
	case welcome.ClusterId == 0 || welcome.ShardCount == 0:
		return fmt.Errorf("server %s has no cluster yet; run `qgraph init ADDRESS...`", address)
	case welcome.IsRestoring:
		return RefusalError(cmp.Or(welcome.Refusal, wire.UnfinishedRestoreMessage))
	case welcome.ClusterId != t.clusterID && welcome.IsUnpromotedCopy() && slices.Contains(welcome.ListAncestors(), t.clusterID):
		return fmt.Errorf("server %s belongs to a copy of cluster %016x that is not promoted", address, t.clusterID)
	case t.clusterID != 0 && welcome.ClusterId != t.clusterID && !isSuccessor:
		return transport.NewWrongClusterError(address, welcome.ClusterId, t.clusterID)
	case welcome.Server != 0 && welcome.Server == t.excludedServer && !isSuccessor:
		return fmt.Errorf("%s leads to the server that the client is leaving", address)
	case welcome.IsUnhealthySessionServer && t.rejectsUnhealthySessionServer:
		return fmt.Errorf("server %s is isolated, has a high latency or is stopping", address)
	}
	return nil
}

// isDenied reports whether a dial failed because one side does not accept the other's credentials.
func isDenied(err error) bool {
	refused, isRefused := errors.AsType[*transport.RefusedError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || isCertificateExpired(err) || isRefused && refused.Failure.Code == wire.Code_CODE_PERMISSION_DENIED
}

// isCertificateExpired reports whether err is a server's TLS alert certificate_expired. crypto/tls exports no type for
// a received alert, so only its text identifies it.
func isCertificateExpired(err error) bool {
	const certificateExpired tls.AlertError = 45
	operation, found := errors.AsType[*net.OpError](err)
	return found && operation.Err.Error() == certificateExpired.Error()
}

// convertDialError returns the error that callers get for a failed search.
func convertDialError(err error) error {
	switch {
	case isDenied(err):
		return fmt.Errorf("%w: %w", txn.ErrPermissionDenied, err)
	case isRefusal(err):
		return fmt.Errorf("%w: %w", txn.ErrUnavailable, err)
	}
	// The cause is not wrapped: a handshake's timeout must not match the error of a caller's context.
	return fmt.Errorf("%w: no server is reachable: %s", txn.ErrUnavailable, err.Error())
}
