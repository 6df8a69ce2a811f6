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
