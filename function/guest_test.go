package function_test

import (
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const rootPackage = "github.com/dalmoor-freight/qgraph"

var guestEnvironment = []string{"GOOS=wasip1", "GOARCH=wasm", "GOFLAGS=-trimpath"}

func runGoList(t *testing.T, environment []string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), "go", append([]string{"list"}, arguments...)...)
	command.Env, command.Stderr = append(os.Environ(), environment...), t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(output))
}

// collectExportedNames returns the exported names of a package, with their fields and methods as "Type.Name".
func collectExportedNames(t *testing.T, environment []string, importPath string) map[string]bool {
	imported, err := importer.ForCompiler(token.NewFileSet(), "gc", func(path string) (io.ReadCloser, error) {
		return os.Open(runGoList(t, environment, "-export", "-f", "{{.Export}}", path))
	}).Import(importPath)
	if err != nil {
		t.Fatal(err)
	}
	names := map[string]bool{}
	for _, name := range imported.Scope().Names() {
		object := imported.Scope().Lookup(name)
		if names[name] = object.Exported(); !object.Exported() {
			continue
		}
		for method := range types.NewMethodSet(types.NewPointer(object.Type())).Methods() {
			names[name+"."+method.Obj().Name()] = method.Obj().Exported()
		}
		if structure, isStruct := object.Type().Underlying().(*types.Struct); isStruct {
			for field := range structure.Fields() {
				names[name+"."+field.Name()] = field.Exported()
			}
		}
	}
	return names
}

func TestDeployedFunctionsSeeTheWholeAPI(t *testing.T) {
	for _, importPath := range []string{rootPackage, rootPackage + "/function"} {
		guestNames := collectExportedNames(t, guestEnvironment, importPath)
		for name, isExported := range collectExportedNames(t, nil, importPath) {
			if isExported && !guestNames[name] {
				t.Errorf("the *_wasip1.go files of %s lack %s", importPath, name)
			}
		}
	}
}

func TestDeployedFunctionsDoNotLinkTheClient(t *testing.T) {
	forbidden := regexp.MustCompile(`(?m)^(net|crypto/tls|.*/internal/(wire|txn|session))$`)
	if found := forbidden.FindAllString(runGoList(t, guestEnvironment, "-deps", "."), -1); found != nil {
		t.Errorf("a module links %s", found)
	}
}
