package qgraph

import (
	"os/exec"
	"reflect"
	"regexp"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// haveSameLayout reports whether a and b differ only in the names of types.
func haveSameLayout(a, b reflect.Type) bool {
	if a == b || a.Kind() != b.Kind() {
		return a == b
	}
	switch a.Kind() {
	case reflect.Slice, reflect.Pointer:
		return haveSameLayout(a.Elem(), b.Elem())
	case reflect.Struct:
		isSame := a.NumField() == b.NumField()
		for i := 0; isSame && i < a.NumField(); i++ {
			isSame = a.Field(i).Name == b.Field(i).Name && haveSameLayout(a.Field(i).Type, b.Field(i).Type)
		}
		return isSame
	default:
		return a.Kind() != reflect.Interface && a.ConvertibleTo(b)
	}
}

func checkLayout[Public, Internal any](t *testing.T) {
	if public, internal := reflect.TypeFor[Public](), reflect.TypeFor[Internal](); !haveSameLayout(public, internal) {
		t.Errorf("%v and %v have different fields, so txn.Reinterpret would corrupt memory", public, internal)
	}
}

func TestPublicTypesMatchInternalTypes(t *testing.T) {
	checkLayout[Object, txn.Object](t)
	checkLayout[Clock, txn.Clock](t)
	checkLayout[WatchOptions, txn.WatchOptions](t)
	checkLayout[Page, txn.Page](t)
	checkLayout[Frame, txn.Frame](t)
	checkLayout[Stats, txn.Stats](t)
}

func TestDocumentationHasNoAliasOfAnInternalType(t *testing.T) {
	documentation, err := exec.CommandContext(t.Context(), "go", "doc", "-all", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, alias := range regexp.MustCompile(`(?m)^type (\w+) = .*`).FindAllSubmatch(documentation, -1) {
		if name := string(alias[1]); name != "TxOption" && name != "Bound" { // these have no field or method
			t.Errorf("`go doc` shows no fields for %q; declare the type in this package, as Traversal is", alias[0])
		}
	}
}
