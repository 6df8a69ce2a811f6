package callworker

import (
	"context"
	"errors"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

var errClientResolves = errors.New("the client resolves the call")

// recordingRuntime lists each call that a commit carries, with its result, in the part for its retaining shard (C1).
type recordingRuntime struct {
	txn.Runtime
	admission *admission
}

// Call implements txn.Runtime.
func (r recordingRuntime) Call(
	ctx context.Context, request *wire.Request, options txn.CallOptions,
) (response *wire.Response, sent bool, err error) {
	if request.GetResolve() != nil { // this server may be cut off, and the client can ask another
		return nil, false, errClientResolves
	}
	if commit := request.GetCommit(); commit != nil {
		addCallRecords(commit, options.Members)
		r.admission.recordCommit(commit, len(options.Members), func(index int) *call {
			if member := options.Members[index]; member.HasWrites {
				return member.Tag.(*call)
			}
			return nil
		})
	}
	response, sent, err = r.Runtime.Call(ctx, request, options)
	for _, member := range options.Members {
		member.Tag.(*call).recordRefusal(response.GetFailure())
	}
	return response, sent, err
}

func addCallRecords(commit *wire.Commit, members []txn.Member) {
	commit.RetainingShard = new(commit.FindRetainingShard()) // an added part must not change it (P7)
	for _, member := range members {
		if c := member.Tag.(*call); member.HasWrites {
			c.isInAttempt.Store(true)
			part := wire.OpenPart(&commit.Parts, c.request.Shard)
			part.Calls = append(part.Calls, c.buildRecord())
		}
	}
}

func (c *call) buildRecord() *wire.CallRecord {
	record := &wire.CallRecord{AttemptTime: c.request.AttemptTime, AttemptNonce: c.request.AttemptNonce, Result: c.result}
	if len(c.result) > 0 {
		record.CallerHash = c.request.Caller.GetNameHash()
	}
	return record
}

// recordRefusal takes the failure, which may be nil, of an attempt that has carried c.
func (c *call) recordRefusal(failure *wire.Failure) {
	if slices.Contains(failure.GetRefusedCallNonces(), c.request.AttemptNonce) {
		c.isRefused.Store(true)
	}
}
