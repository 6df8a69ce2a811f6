package storage

import (
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestFirstPageDoesNotWaitForAllUnflushedChanges(t *testing.T) {
	checkFirstPage := func(changeCount int) error {
		f := newPageFixture()
		for index := range changeCount {
			f.Put(Bodies, fmt.Sprint("k", index), []byte("value"))
		}
		if sliceCount := f.preparePage(); sliceCount > 2 {
			return fmt.Errorf("after %d changes, the first page waited for %d slices of indexing, expected at most 2", changeCount, sliceCount)
		}
		return nil
	}
	if err := checkFirstPage(indexSliceLength); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, checkFirstPage(50*indexSliceLength))
}
