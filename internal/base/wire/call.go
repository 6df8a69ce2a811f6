package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
)

// MaxCallTime is the longest that a server works on one CallRequest.
const MaxCallTime = 10 * time.Second

// maxWorkerRequestBytes does for the transactions of calls what the size of a frame does for those of clients.
const maxWorkerRequestBytes = 64 << 20

// GetAttemptID returns the ID under which the call's outcome is recorded.
func (r *CallRecord) GetAttemptID() AttemptID {
	return AttemptID{Time: r.AttemptTime, Nonce: r.AttemptNonce}
}

// HashPrincipal returns Caller.NameHash, which is never 0.
func HashPrincipal(name string) uint64 {
	digest := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// GetTimeout returns how long a server works on r.
func (r *CallRequest) GetTimeout() time.Duration {
	if r.TimeoutMs == 0 {
		return MaxCallTime
	}
	return min(time.Duration(r.TimeoutMs)*time.Millisecond, MaxCallTime)
}

// GetMaxQueueDelay returns how long the call may wait in each queue.
func (r *CallRequest) GetMaxQueueDelay() time.Duration {
	return queuedelay.Choose(time.Duration(r.MaxQueueDelayMs)*time.Millisecond, r.GetTimeout())
}

// GetMaxQueueDelay returns how long r may wait for its server's event loop, or 0 if it does not say.
func (r *Request) GetMaxQueueDelay() time.Duration {
	if call := r.GetCall(); call != nil {
		return call.GetMaxQueueDelay()
	}
	return time.Duration(r.MaxQueueDelayMs) * time.Millisecond
}

// FindAttempt returns the ID and the retaining shard of a commit or a call. Such a request is sent only once (S3).
func (r *Request) FindAttempt() (id AttemptID, retainingShard uint32, found bool) {
	if call := r.GetCall(); call != nil {
		return AttemptID{Time: call.AttemptTime, Nonce: call.AttemptNonce}, call.Shard, true
	}
	if commit := r.GetCommit(); commit != nil {
		return AttemptID{Time: commit.AttemptTime, Nonce: commit.AttemptNonce}, commit.FindRetainingShard(), true
	}
	return id, 0, false
}

// FindRetainingShard returns the shard that keeps the commit's record until the client acknowledges it (S6, P7).
func (c *Commit) FindRetainingShard() uint32 {
	if c.RetainingShard != nil || len(c.Parts) == 0 {
		return c.GetRetainingShard()
	}
	return c.Parts[0].Shard
}

// ReportsCommit reports whether r, the response to a commit or a call, says that this attempt has committed.
func (r *Response) ReportsCommit() bool {
	return r.Failure == nil && (r.Call == nil || r.Call.IsCommitted)
}

// CheckCall returns the reason why call is malformed or too large, or nil.
func CheckCall(call *CallRequest, shardCount uint32) *Failure {
	c := checker{shardCount: shardCount}
	if err := funcabi.CheckName(call.Name); err != nil {
		c.require(false, err.Error())
	}
	c.checkKey(call.Key)
	c.checkAnnotation(call.Annotation)
	c.checkLimit("argument size in bytes", len(call.Argument), funcabi.MaxArgumentBytes)
	c.checkLimit("idempotency key size in bytes", len(call.GetIdempotencyKey()), keyspace.MaxKeyBytes)
	c.require(call.Shard < shardCount && call.AttemptTime != 0, "call has no attempt time, or its shard does not exist")
	return c.failure
}

// NewCallRedirect refuses a call whose key is on shard.
func NewCallRedirect(key string, shard uint32) *Failure {
	return &Failure{
		Code: Code_CODE_STALE, Message: "the key of the call is on another shard",
		Redirects: []*Redirect{{Read: &Read{Key: key}, Shard: shard}},
	}
}
