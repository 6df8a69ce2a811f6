package importer

import (
	"strings"
	"testing"
)

func TestHeldRowsAreImportedIfAFieldFirstAppearsInASkippedRow(t *testing.T) {
	const first, second = `{"key":"a","value":"1"}`, `{"key":"b","value":"2"}`
	const duplicate = `{"key":"b","value":"2","note":"sent again"}`
	for name, test := range map[string]struct {
		input   string
		options Options
	}{
		"bad row":     {first + "\n" + second + "\n" + `{"key":"c","trips":"1,500"}`, Options{CounterFields: []string{"trips"}}},
		"duplicate":   {first + "\n" + second + "\n" + duplicate, Options{IgnoredFields: []string{"note"}}},
		"fatal error": {"[" + first + "," + second + "," + duplicate + ",?", Options{IgnoredFields: []string{"note"}}},
	} {
		if actual := describeRows(test.input, test.options); strings.Count(actual, "a=1\nb=2") != 1 {
			t.Errorf("%s: got %q, expected the objects a and b once", name, actual)
		}
	}
}
