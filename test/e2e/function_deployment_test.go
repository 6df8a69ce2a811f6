package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

const functionImports = `import ("github.com/dalmoor-freight/qgraph"; "github.com/dalmoor-freight/qgraph/function")
func echo(_ *qgraph.Tx, argument []byte) ([]byte, error) { return argument, nil }
`

// writeUserModule returns the directory of a new module that has one file with source.
func writeUserModule(t *testing.T, source string) string {
	return writeModuleWithLibrary(t, "../..", source)
}

func writeModuleWithLibrary(t *testing.T, libraryDirectory, source string) string {
	directory := t.TempDir()
	root, err := filepath.Abs(libraryDirectory)
	requireNoError(t, err)
	files := map[string]string{"source.go": source}
	for _, name := range []string{"go.mod", "go.sum"} {
		content, err := os.ReadFile(filepath.Join(root, name))
		requireNoError(t, err)
		files[name] = string(content)
	}
	const library = "github.com/dalmoor-freight/qgraph"
	files["go.mod"] = strings.Replace(files["go.mod"], library, "example.com/fleet", 1) +
		fmt.Sprintf("require %s v0.0.0\nreplace %[1]s => %s\n", library, root)
	for name, content := range files {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return directory
}

func expectFunctionList(t *testing.T, pattern string, arguments ...string) {
	t.Helper()
	if list := expectSuccess(t, arguments...); !regexp.MustCompile(`^NAME .*\n` + pattern + `$`).MatchString(list) {
		t.Fatalf("got the list\n%s\nexpected %s", list, pattern)
	}
}

func TestFunctionsAreDeployedListedRemovedAndRestored(t *testing.T) {
	c := startSecuredCluster(t)
	addressFlag := "--address=" + c.servers[0].address
	library := writeUserModule(t, "package fleet\n"+functionImports+
		`func init() { function.Register("first", echo); function.Register("second", echo) }`)
	expectFailure(t, "admin right", "function", "deploy", library, addressFlag,
		"--tls-ca", c.issuer.GetTrustPath(), "--token", c.issueToken(t, "carol"))
	for version := range 2 {
		expectOutput(t, fmt.Sprintf("deployed version %d of first, second\n", version+1),
			c.addCredentials("function", "deploy", library, addressFlag)...)
	}
	expectSuccess(t, c.addCredentials("function", "remove", "first", "--address", c.servers[1].address)...)
	expectFailure(t, `no function "third"`, c.addCredentials("function", "remove", "third", addressFlag)...)
	const expectedList = `second +2 .* example.com/fleet\n`
	expectFunctionList(t, expectedList, c.addCredentials("function", "list", "--address", c.servers[2].address)...)

	backupPath := filepath.Join(t.TempDir(), "backup")
	expectSuccess(t, c.addCredentials("backup", backupPath, addressFlag)...)
	targetFlag := formatAddressFlag(clustertest.Start(t, newOneServerConfig("")))
	expectSuccess(t, "restore", backupPath, targetFlag)
	expectFunctionList(t, expectedList, "function", "list", targetFlag)
}

func TestDeployAcceptsAMainPackageAndExplainsMistakes(t *testing.T) {
	addressFlag := formatAddressFlag(clustertest.Start(t, newOneServerConfig("")))
	for _, test := range []struct{ source, message string }{
		{"package fleet\nvar count int = undefinedName", "source.go:2:17: undefined: undefinedName"},
		{"package fleet", "call function.Register in init"},
		{"package main\n" + functionImports + `func main() { _ = function.GetCode(nil) }`, "call function.Register in init"},
	} {
		expectFailure(t, test.message, "function", "deploy", writeUserModule(t, test.source), addressFlag)
	}
	expectFailure(t, "go.mod", "function", "deploy", t.TempDir(), addressFlag)
	program := writeUserModule(t, "package main\n"+functionImports+`func main() { function.Register("echo", echo) }`)
	expectOutput(t, "deployed version 1 of echo\n", "function", "deploy", program, addressFlag)
	t.Setenv("PATH", "")
	expectFailure(t, "needs the Go toolchain", "function", "deploy", program, addressFlag)
}
