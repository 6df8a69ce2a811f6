package mutation

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// SwitchVariable is the environment variable that names the active bug of a build with WriteSwitchedOverlay.
const SwitchVariable = "PLANTED_BUG"

// guard is a statement that runs a function's body with one bug, and returns.
type guard struct {
	offset    int // in the original source: the start of the function's body
	statement string
}

// WriteSwitchedOverlay returns an argument for "go build -overlay" that compiles all bugs into one program.
// Each function with a bug gets a copy of its body with that bug, which runs only if SwitchVariable names it.
func WriteSwitchedOverlay(t *testing.T, bugs []Bug) (overlayPath string) {
	t.Helper()
	guardsByPath, sources := map[string][]guard{}, map[string]string{}
	for _, bug := range bugs {
		path, mutated := bug.apply(t)
		original, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		added, packageName, err := bug.newGuard(string(original), mutated)
		if err != nil {
			t.Fatalf("planted bug %s in %s: %v", bug.Name, bug.path, err)
		}
		guardsByPath[path], sources[path] = append(guardsByPath[path], added), string(original)
		sources[filepath.Join(filepath.Dir(path), "planted_bug.go")] =
			fmt.Sprintf("package %s\n\nimport \"os\"\n\nvar plantedBug = os.Getenv(%q)\n", packageName, SwitchVariable)
	}
	for path, guards := range guardsByPath {
		slices.SortStableFunc(guards, func(a, b guard) int { return b.offset - a.offset }) // an insertion moves only later offsets
		for _, g := range guards {
			sources[path] = sources[path][:g.offset] + g.statement + sources[path][g.offset:]
		}
	}
	return writeOverlay(t, sources)
}

// newGuard takes the source of the bug's file without and with the bug.
func (b Bug) newGuard(original, mutated string) (_ guard, packageName string, err error) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, b.path, original, parser.SkipObjectResolution)
	if err != nil {
		return guard{}, "", err
	}
	getOffset := func(position token.Pos) int { return files.Position(position).Offset }
	start := strings.Index(original, b.original)
	for _, declaration := range file.Decls {
		function, isFunction := declaration.(*ast.FuncDecl)
		if !isFunction || function.Body == nil || start < getOffset(function.Body.Pos()) || start+len(b.original) > getOffset(function.End()) {
			continue
		}
		// The copy is a function literal with the same parameters and results, so every name in it keeps its scope.
		literal := mutated[getOffset(function.Type.Params.Pos()) : getOffset(function.End())+len(mutated)-len(original)]
		call := fmt.Sprintf("func%s(%s)", literal, formatArguments(function.Type.Params, func(node ast.Node) string {
			return original[getOffset(node.Pos()):getOffset(node.End())]
		}))
		if function.Type.Results == nil {
			call += "; return"
		} else {
			call = "return " + call
		}
		// The line directives make a compiler error name the bug, and keep the line numbers of all other code.
		statement := fmt.Sprintf("/*line planted bug %s:1*/if plantedBug == %q { %s }; /*line %s:%d*/",
			b.Name, b.Name, call, filepath.Base(b.path), files.Position(function.Body.Pos()).Line)
		return guard{getOffset(function.Body.Pos()) + len("{"), statement}, file.Name.Name, nil
	}
	return guard{}, "", fmt.Errorf("%q is not within the body of one function", b.original)
}

// formatArguments returns the arguments that pass a function's parameters on.
func formatArguments(parameters *ast.FieldList, getSource func(ast.Node) string) string {
	var arguments []string
	for _, field := range parameters.List {
		_, isVariadic := field.Type.(*ast.Ellipsis)
		for index := range max(len(field.Names), 1) {
			switch isNamed := len(field.Names) > 0 && field.Names[index].Name != "_"; {
			case isNamed && isVariadic:
				arguments = append(arguments, field.Names[index].Name+"...")
			case isNamed:
				arguments = append(arguments, field.Names[index].Name)
			case !isVariadic:
				arguments = append(arguments, "*new("+getSource(field.Type)+")")
			}
		}
	}
	return strings.Join(arguments, ", ")
}

// writeOverlay takes the contents of files by their absolute paths.
func writeOverlay(t *testing.T, sources map[string]string) (overlayPath string) {
	t.Helper()
	directory := t.TempDir()
	writeFile := func(name string, content []byte) (path string) {
		path = filepath.Join(directory, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = writeFile(fmt.Sprint(len(replacements), ".go"), []byte(source))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	return writeFile("overlay.json", overlay)
}
