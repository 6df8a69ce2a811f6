package frontend

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// checkCommitSecret refuses a commit under an ID that may be another attempt's (S16), and removes the secret from commit.
func (h *Frontend) checkCommitSecret(commit *wire.Commit) *wire.Failure {
	id, secret := wire.AttemptID{Time: commit.AttemptTime, Nonce: commit.AttemptNonce}, commit.AttemptSecret
	commit.AttemptSecret = 0
	return h.checkSecret(wire.CommitAttempt, id, secret)
}

// checkCallSecret is checkCommitSecret for a call.
func (h *Frontend) checkCallSecret(call *wire.CallRequest) *wire.Failure {
	id, secret := wire.AttemptID{Time: call.AttemptTime, Nonce: call.AttemptNonce}, call.AttemptSecret
	call.AttemptSecret = 0
	return h.checkSecret(wire.CallAttempt, id, secret)
}

func (h *Frontend) checkSecret(kind wire.AttemptKind, id wire.AttemptID, secret uint64) *wire.Failure {
	if id.Nonce != wire.DeriveNonce(kind, id.Time, secret) {
		return wire.NewFailure(wire.Code_CODE_INVALID,
			"attempt_nonce is not derived from attempt_secret; upgrade a client of release 141b739 or earlier")
	}
	// An idle shard does not raise its low watermark, which would leave unlimited time to search for a secret.
	if now := h.process.GetClusterTime(); now-min(now, id.Time) > uint64(wire.MaxTimestampOffset.Microseconds()) {
		return wire.NewFailure(wire.Code_CODE_ATTEMPT_TIME, "attempt time %d is too far behind the cluster time", id.Time)
	}
	return nil
}
