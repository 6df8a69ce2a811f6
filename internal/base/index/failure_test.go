package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestErrorOfAFailedBuildKeepsNoValue(t *testing.T) {
	const key = `a" and index "b": field "c" is ` + "\x01"
	x, err := Compile(&wire.CatalogIndex{Definition: &wire.IndexDefinition{
		Name: "due", Fields: []string{"due:time"}, PartitionCount: 2, EncodingVersion: lastEncoding,
	}})
	if err != nil {
		t.Fatal(err)
	}
	for _, value := range []string{`4711`, `"4711"`, "\"`4711\"", `"4711` + strings.Repeat("x", 200) + `"`} {
		_, err := x.ListEntryKeys(key, wire.Encode(&wire.Content{Value: []byte(`{"due":` + value + `}`)}))
		if err == nil || strings.Contains(err.Error(), "4711") {
			t.Fatalf("%s gives %v, expected an error without it", value, err)
		}
		registry := newRegistry()
		registry.Records = []*wire.IndexRecord{{ // as 65449ab has stored it
			Error: fmt.Sprintf("%v, in object %q and index %q: field %q is %#.100q: %v", ErrUnfitValue, key, "due", "due:time", value, errNoTime),
		}}
		if !registry.RemoveStoredValues() || registry.RemoveStoredValues() || registry.Records[0].Error != err.Error() {
			t.Errorf("the stored error becomes %s, expected %v after one change", registry.Records[0].Error, err)
		}
	}
}
