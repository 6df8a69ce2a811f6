package qgraph_test

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const modulePath = "github.com/dalmoor-freight/qgraph"

// layerByGroup is the table of docs/architecture.md.
var layerByGroup = map[string]int{
	"base": 0, "storage": 1, "net": 1, "protocol": 2, "client": 2, "server": 3, "admin": 3, "testing": 4,
}

type listedPackage struct {
	ImportPath, Dir  string
	Imports, GoFiles []string
}

func listPackages(t *testing.T, arguments ...string) (packages []listedPackage) {
	t.Helper()
	arguments = append([]string{"list", "-json=ImportPath,Dir,Imports,GoFiles"}, arguments...)
	output, err := exec.CommandContext(t.Context(), "go", arguments...).Output()
	if err != nil {
		t.Fatal(err)
	}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed listedPackage
		if err := decoder.Decode(&listed); err != nil {
			t.Fatal(err)
		}
		packages = append(packages, listed)
	}
	if len(packages) == 0 {
		t.Fatalf("go %v listed no package", arguments)
	}
	return packages
}

// findGroup returns the directory below internal/ that contains importPath, or "" for any other package.
func findGroup(importPath string) string {
	rest, isInternal := strings.CutPrefix(importPath, modulePath+"/internal/")
	if !isInternal {
		return ""
	}
	group, _, _ := strings.Cut(rest, "/")
	return group
}

// findViolatedRule returns the rule that forbids importer to import imported, or "".
func findViolatedRule(importer, imported string) string {
	from, to := findGroup(importer), findGroup(imported)
	mayUseTesting := from == "testing" || strings.HasPrefix(importer, modulePath+"/cmd/") || strings.HasPrefix(importer, modulePath+"/test/")
	switch {
	case to == "testing" && !mayUseTesting:
		return "only tests and the command import internal/testing"
	case from == "" || from == to:
		return ""
	case imported == modulePath && from != "testing":
		return "only internal/testing imports the public client"
	case to != "" && layerByGroup[to] >= layerByGroup[from]:
		return "a package imports only its own group or a lower layer"
	case from == "protocol" && (to == "net" || impureImport.MatchString(imported)):
		return "internal/protocol has no I/O, lock or entropy"
	}
	return ""
}

// impureImport omits sync/atomic, which executors use for the few counters that they share.
var impureImport = regexp.MustCompile(`^(os|net|syscall|sync|context|crypto/rand|log)$|^(os|net|golang.org/x/sys)/|/storage/(pebblestore|wal)$`)

func TestLayersImportOnlyDownwards(t *testing.T) {
	for _, listed := range listPackages(t, "./...") {
		group := findGroup(listed.ImportPath)
		if _, hasLayer := layerByGroup[group]; group != "" && !hasLayer {
			t.Errorf("%s is in no layer", listed.ImportPath)
		}
		for _, imported := range listed.Imports {
			if rule := findViolatedRule(listed.ImportPath, imported); rule != "" {
				t.Errorf("%s imports %s, but %s", listed.ImportPath, imported, rule)
			}
		}
	}
}

func TestLayerRulesRejectEachViolation(t *testing.T) {
	const internal = modulePath + "/internal/"
	for _, edge := range [][2]string{
		{internal + "net/auth", internal + "client/txn"},
		{internal + "client/txn", internal + "protocol/node"},
		{internal + "server", modulePath},
		{modulePath + "/qgraphtest", internal + "testing/sim"},
		{internal + "protocol/node", internal + "net/transport"},
		{internal + "protocol/node", internal + "storage/pebblestore"},
		{internal + "protocol/paxos", "sync"},
	} {
		if findViolatedRule(edge[0], edge[1]) == "" {
			t.Errorf("%s may import %s", edge[0], edge[1])
		}
	}
}

// The simulator replays a seed exactly only if these packages get time, randomness and concurrency from their caller.
func TestLayersOfTheCoreAreDeterministic(t *testing.T) {
	impureCall := regexp.MustCompile(`^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$|^rand\.(N$|Int|Uint|Float|Perm|Shuffle)`)
	files := token.NewFileSet()
	for _, listed := range listPackages(t, "./internal/protocol/...") {
		for _, name := range listed.GoFiles {
			file, err := parser.ParseFile(files, filepath.Join(listed.Dir, name), nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			for node := range ast.Preorder(file) {
				switch node := node.(type) {
				case *ast.GoStmt, *ast.ChanType:
					t.Errorf("%s: internal/protocol uses a goroutine or channel", files.Position(node.Pos()))
				case *ast.SelectorExpr:
					if qualifier, ok := node.X.(*ast.Ident); ok && impureCall.MatchString(qualifier.Name+"."+node.Sel.Name) {
						t.Errorf("%s: internal/protocol uses %s.%s", files.Position(node.Pos()), qualifier.Name, node.Sel.Name)
					}
				}
			}
		}
	}
}

func TestClientDoesNotLinkServerPackages(t *testing.T) {
	dependencies := listPackages(t, "-deps", ".", "./function")
	if !slices.ContainsFunc(dependencies, func(p listedPackage) bool { return findGroup(p.ImportPath) == "client" }) {
		t.Fatal("go list printed no dependency on internal/client")
	}
	forbidden := regexp.MustCompile(`cockroachdb/|prometheus/|connectrpc\.com|spf13/|opentelemetry|wazero|/internal/(server|protocol|storage|admin)\b`)
	for _, dependency := range dependencies {
		if forbidden.MatchString(dependency.ImportPath) {
			t.Errorf("package qgraph links %s", dependency.ImportPath)
		}
	}
}
