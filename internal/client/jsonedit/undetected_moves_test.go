package jsonedit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestChangedObjectWithoutAnIDKeepsUnknownMembersAtAnotherPath(t *testing.T) {
	type order struct{ Open, Closed []shipmentLine }
	actual := applyEdit(t, `{"Open":[{"Shipment":901,"Sequence":2,"phone":7}]}`, func(value *order) {
		value.Closed, value.Open = value.Open, nil
		value.Closed[0].Sequence = 1
	})
	var violation error
	if actual != refused && !strings.Contains(actual, `"phone":7`) {
		violation = fmt.Errorf("the moved object has lost its phone: %s", actual)
	}
	knownbug.ExpectFailure(t, violation)
}

// Swapping the values of Shipment gives the same encodings, and must keep the phones at their indexes.
func TestMoveThatLeavesIrregularNumbersShiftsNoUnknownMembers(t *testing.T) {
	actual := applyEdit(t, formatLines([]shipmentLine{{901, 15}, {957, 40}, {912, 47}}, 3), func(value *[]shipmentLine) {
		lines := *value
		lines[0], lines[1] = lines[1], lines[0]
		lines[0].Sequence, lines[1].Sequence = 15, 40
	})
	var violation error
	if actual != refused && !strings.Contains(actual, `{"Shipment":957,"Sequence":15,"phone":1}`) {
		violation = fmt.Errorf("shipment 957 lacks its phone: %s", actual)
	}
	knownbug.ExpectFailure(t, violation)
}
