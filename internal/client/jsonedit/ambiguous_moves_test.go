package jsonedit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestEditsThatResembleMovesAreNotRefused(t *testing.T) {
	type revision struct {
		Version int
		State   string
	}
	type jobs = map[string]struct{ State string }
	type region struct{ Drivers, Depots []stop }
	for name, actual := range map[string]string{
		"edit and append": applyEdit(t, `[{"Version":1,"State":"old"},{"Version":2,"State":"old"},{"Version":3,"State":"current","x":1}]`,
			func(value *[]revision) { *value = []revision{{1, "old"}, {2, "old"}, {3, "old"}, {4, "current"}} }),
		"removal and edit": applyEdit(t, `{"a":{"State":"running","x":1},"b":{"State":"waiting"}}`,
			func(value *jobs) { *value = jobs{"b": {"running"}} }),
		"unrelated object with the same ID": applyEdit(t, `{"Drivers":[{"id":"1","x":1}]}`,
			func(value *region) { *value = region{Depots: []stop{{ID: "1"}}} }),
	} {
		var violation error
		if actual == refused {
			violation = fmt.Errorf("%s: refused, although nothing has moved", name)
		}
		knownbug.ExpectFailure(t, violation)
	}
}

func TestSwappedMapValuesKeepTheirUnknownMembers(t *testing.T) {
	actual := applyEdit(t, `{"x":{"id":"a","phone":1},"y":{"id":"b","phone":2}}`, func(value *map[string]stop) {
		(*value)["x"], (*value)["y"] = (*value)["y"], (*value)["x"]
	})
	var violation error
	if actual != refused && !strings.Contains(actual, `{"id":"a","phone":1}`) {
		violation = fmt.Errorf("stop a lacks its phone: %s", actual)
	}
	knownbug.ExpectFailure(t, violation)
}
