package qgraph_test

import (
	"os/exec"
	"regexp"
	"testing"
)

func TestClientDoesNotLinkServerPackages(t *testing.T) {
	dependencies, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	if !regexp.MustCompile(`(?m)/internal/txn$`).Match(dependencies) {
		t.Fatalf("go list printed no dependency on internal/txn:\n%s", dependencies)
	}
	forbidden := regexp.MustCompile(`(?m)^.*(cockroachdb/|prometheus/|connectrpc\.com|spf13/|/internal/(server|node|storage|wal)$).*$`)
	if found := forbidden.FindAll(dependencies, -1); found != nil {
		t.Errorf("package qgraph links %s", found)
	}
}
