package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
)

func TestRecommendedCommandsGetTheConnectionFlags(t *testing.T) {
	t.Setenv("QGRAPH_ADDRESS", "production:7400")
	t.Setenv("QGRAPH_TLS_CERT", "operator.pem")
	for line, expected := range map[string]string{
		"index list": "--address production:7400",
		"restore file --address a:1,b:2 --tls-ca $ca --token secret": "--address a:1,b:2 --tls-ca '$ca'",
		"standby follow --address a:1":                               "--address CLUSTER_ADDRESS",
	} {
		command, arguments, err := newRootCommand().Find(strings.Fields(line))
		if err != nil || command.ParseFlags(arguments) != nil || applySettings(command.Flags()) != nil {
			t.Fatalf("cannot parse %q", line)
		}
		var output strings.Builder
		command.SetErr(addressBinder{&output, command})
		if command.PrintErr(cmdline.FormatInline("status")); output.String() != "`qgraph status "+expected+"`" {
			t.Errorf("%q recommends %s, expected the flags %s", line, output.String(), expected)
		}
	}
}

// Help texts are exempt, because they are about no particular cluster.
func TestMessagesNameTheClusterOfEachCommand(t *testing.T) {
	root, files, citation := newRootCommand(), token.NewFileSet(), regexp.MustCompile("`qgraph ([^`]*)")
	checkNode := func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.KeyValueExpr:
			key, isIdentifier := node.Key.(*ast.Ident)
			return !isIdentifier || key.Name != "Long"
		case *ast.BasicLit:
			for _, match := range citation.FindAllStringSubmatch(node.Value, -1) {
				command, _, _ := root.Find(strings.Fields(match[1]))
				isNamed := strings.Contains(match[1], "--address") || strings.Contains(match[1], "ADDRESS")
				if command.Flag("address") != nil && !isNamed {
					t.Errorf("%s: %s` would run on the cluster of QGRAPH_ADDRESS; format it with package cmdline", files.Position(node.Pos()), match[0])
				}
			}
		}
		return true
	}
	for _, directory := range []string{".", "../../internal"} {
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case slices.Contains([]string{"testing", "testdata"}, entry.Name()):
				return fs.SkipDir
			case !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go"):
				return nil
			}
			file, err := parser.ParseFile(files, path, nil, 0)
			if err == nil {
				ast.Inspect(file, checkNode)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
