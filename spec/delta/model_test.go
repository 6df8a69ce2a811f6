package delta

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

func TestRulesHold(t *testing.T) {
	stateCount, err := explore.CheckModel(Model{})
	if t.Logf("%d states", stateCount); err != nil {
		t.Error(err)
	}
}

func TestEveryMutationIsCaught(t *testing.T) {
	for _, mutation := range []Mutation{
		usePreparedBase, ignoreUnchosenCommit, expandAtCommit, skipUncachedBase, skipUnreadableBase,
		saveItemsFirst, installWithOldIndex, repairKeepsIndex, omitVersionCheck,
	} {
		if _, err := explore.CheckModel(Model{mutation}); err == nil {
			t.Errorf("mutation %q violates no property", mutation)
		}
	}
}
