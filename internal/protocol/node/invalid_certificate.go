package node

import (
	"cmp"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
)

// A server with an invalid certificate keeps its links, but opens and accepts no connection. Its controller could change no
// layout, and another server's would not see the shards that it leads, so it gives up its leadership. Certificates that were
// issued together expire together, and the last valid one must not get all shards. So only the first F degraded servers do
// that, and the leader of controllerShard while fewer than F replicas of that shard are degraded.

const controllerShard = 0

type certificateState struct {
	invalidSince       time.Duration // 0 while the certificate is valid
	hasLedWhileInvalid bool          // controllerShard; the server stays degraded, or the shard would return to it
}

// SetCertificateValid reports whether other servers accept this one's certificate for a new connection.
func (n *Node) SetCertificateValid(isValid bool) {
	if isValid {
		n.certificate = certificateState{}
	} else {
		n.certificate.invalidSince = cmp.Or(n.certificate.invalidSince, n.process.Now)
	}
}

// HasInvalidCertificate reports whether the last argument of SetCertificateValid was false.
func (n *Node) HasInvalidCertificate() bool { return n.certificate.invalidSince != 0 }

// checkCertificate reports whether the server must be degraded because of its certificate.
func (n *Node) checkCertificate() (isDegraded bool) {
	state, layout := &n.certificate, n.process.Layout
	// The servers decide in the order of their IDs, so that each knows its predecessors' decisions.
	if !n.HasInvalidCertificate() || n.process.Now-state.invalidSince < time.Duration(layout.FindPosition(n.process.Server))*timeouts.Poll {
		return false
	}
	if n.IsLeader(controllerShard) && n.countDegradedPeers(layout.Shards[controllerShard].Servers) < int(layout.FaultTolerance) {
		state.hasLedWhileInvalid = true
	}
	return state.hasLedWhileInvalid || n.CountDegradedPredecessors() < int(layout.FaultTolerance)
}

func (n *Node) countDegradedPeers(servers []uint32) (count int) {
	for _, server := range servers {
		if server != n.process.Server && n.links.IsAlive(server) && n.links.IsDegraded(server) {
			count++
		}
	}
	return count
}
