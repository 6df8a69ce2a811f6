package auth

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestCommitWithoutKeysNeedsARightToKeys(t *testing.T) {
	commit := &wire.Request{Operation: &wire.Request_Commit{Commit: &wire.Commit{Parts: []*wire.Part{{}}}}}
	for _, rights := range []Rights{{Monitor: true}, {Call: []string{"*"}}, {Read: []string{"a"}}} {
		if failure := (&Principal{Rights: rights}).CheckRequest(commit); (failure == nil) != (len(rights.Read) > 0) {
			t.Errorf("with the rights %+v, the failure is %v", rights, failure)
		}
	}
}

func TestOnlyWritersResolveTransactionsAndEveryCallerResolvesCalls(t *testing.T) {
	for kind, rightNames := range map[wire.AttemptKind]string{
		wire.CommitAttempt: "write write-elsewhere",
		wire.CallAttempt:   "read write read-elsewhere write-elsewhere call call-elsewhere",
	} {
		resolve := &wire.ResolveRequest{AttemptTime: 1, AttemptNonce: wire.DeriveNonce(kind, 1, 2)}
		checkAllowedRights(t, &wire.Request{Operation: &wire.Request_Resolve{Resolve: resolve}}, rightNames)
	}
}

func TestCallRightAllowsResolvingOwnIdempotencyKeys(t *testing.T) {
	caller := &Principal{Name: "bob", Rights: Rights{Call: []string{"f"}}}
	for key, isAllowed := range map[string]bool{"\x00idempotency/bob/k": true, "\x00idempotency/alice/k": false, "\x00layout": false, "a": false} {
		reads := []*wire.Read{{Key: key}}
		for _, request := range []*wire.Request{
			{Operation: &wire.Request_Read{Read: &wire.ReadRequest{Keys: []string{key}}}},
			{Operation: &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: []*wire.Part{{Reads: reads}}}}},
			{Operation: &wire.Request_Commit{Commit: &wire.Commit{Parts: []*wire.Part{{Reads: reads, Writes: []*wire.Write{{Key: key}}}}}}},
		} {
			if failure := caller.CheckRequest(request); (failure == nil) != isAllowed {
				t.Errorf("%v: failure is %v, expected allowed=%v", request, failure, isAllowed)
			}
		}
	}
}

func TestCallRightStoresOnlyCancellations(t *testing.T) {
	const key = "\x00idempotency/bob/k"
	newCommit := func(write *wire.Write) *wire.Commit {
		return &wire.Commit{Parts: []*wire.Part{{Writes: []*wire.Write{write}}}}
	}
	reads := []*wire.Read{{Key: key}}
	for commit, isAllowed := range map[*wire.Commit]bool{
		newCommit(&wire.Write{Key: key, Content: wire.Encode(&wire.Content{Value: make([]byte, 9)})}):  true,
		newCommit(&wire.Write{Key: key, Content: wire.Encode(&wire.Content{Value: make([]byte, 10)})}): false,
		newCommit(&wire.Write{Key: key, RefEdits: []*wire.RefEdit{{}}}):                                false,
		{Parts: []*wire.Part{{Reads: reads, Adds: []*wire.Add{{Key: key}}}}}:                           false,
		{Parts: []*wire.Part{{Reads: reads}}, GroupChanges: []*wire.GroupChange{{Key: key}}}:           false,
	} {
		caller := &Principal{Name: "bob", Rights: Rights{Call: []string{"f"}}}
		if failure := caller.CheckRequest(&wire.Request{Operation: &wire.Request_Commit{Commit: commit}}); (failure == nil) != isAllowed {
			t.Errorf("%v: failure is %v, expected allowed=%v", commit, failure, isAllowed)
		}
	}
}
