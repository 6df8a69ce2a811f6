package sim

import (
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// checkPreviousValues takes the feed since the start of a cluster that keeps the previous values of all keys. Each must be the body
// that the earlier transactions have left.
func checkPreviousValues(feed []*wire.FeedTransaction) (checkedCount uint64, _ error) {
	contents := map[string][]byte{}
	for _, t := range feed {
		for _, change := range t.Changes {
			var expected *wire.PreviousBody
			if content, exists := contents[change.Key]; change.IsWritten || change.IsDeleted {
				expected, checkedCount = &wire.PreviousBody{Exists: exists, Content: content}, checkedCount+1
				delete(contents, change.Key)
			}
			if (expected == nil) != (change.Previous == nil) || expected != nil && !wire.Equal(expected, change.Previous) {
				return 0, fmt.Errorf("the change of %q at cursor %s has the previous body %.200v, expected %.200v", change.Key, t.Cursor, change.Previous, expected)
			}
			if change.IsWritten {
				contents[change.Key] = change.Content
			}
		}
	}
	return checkedCount, nil
}
