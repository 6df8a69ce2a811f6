package feedcursor

import (
	"math"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
)

func TestTextsOfSuccessorsSortAfterAllEarlierOnes(t *testing.T) {
	const first = committime.FirstSuccessorTime
	var texts []string
	for _, issued := range []struct {
		cursor    Cursor
		clusterID uint64
	}{
		{Cursor{5, 6, 7, 8}, math.MaxUint64}, {NewAfter(first - 1), math.MaxUint64},
		{Cursor{Time: first}, math.MaxUint64}, {Cursor{first, 0, 0, 1}, 1}, {NewAfter(first), 9}, {Cursor{Time: first + 1}, 2}, {NewAfter(math.MaxInt64), 1},
	} {
		text := issued.cursor.Format(issued.clusterID)
		if cursor, clusterID, err := Parse(text); err != nil || cursor != issued.cursor || clusterID != issued.clusterID {
			t.Errorf("Parse(%q) is %v, %d, %v, expected %v", text, cursor, clusterID, err, issued)
		}
		texts = append(texts, text)
	}
	if !slices.IsSorted(texts) {
		t.Errorf("%q are not sorted", texts)
	}
	const releasedText = "vvvvvvvvvvvvu000000000000k000000000001g000000000003g020"
	if texts[0] != releasedText {
		t.Errorf("got %q, expected the text of cluster version 3, %q", texts[0], releasedText)
	}
	for _, text := range []string{successorMark + NewAfter(5).Format(1), texts[4][1:], successorMark + texts[4]} {
		if cursor, _, err := Parse(text); err == nil {
			t.Errorf("Parse(%q) is %v, expected an error", text, cursor)
		}
	}
}
