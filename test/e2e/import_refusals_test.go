package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestImportSkipsOnlyTheRowsThatServersRefuse(t *testing.T) {
	const rowCount, heavyLine, undatedLine = 400, 100, 300
	c, path := startSchemaCluster(t), filepath.Join(t.TempDir(), "rows.jsonl")
	expectSuccess(t, "schema", "set", "shipment/", c.schemaPath, c.addressFlag)
	expectSuccess(t, "index", "create", "due", "--prefix=shipment/", "--field=due:time", c.addressFlag)
	var lines []byte
	for line := 1; line <= rowCount; line++ {
		members := `"weightKg":1,"due":"2030-01-08"`
		switch line {
		case heavyLine:
			members = `"weightKg":"heavy"`
		case undatedLine:
			members = `"weightKg":1,"due":"08/01/2030"`
		}
		if line > rowCount/2 { // these rows wait in a temporary file
			members += `,"ref:depot":"depot/1"`
		}
		lines = fmt.Appendf(lines, `{"key":"shipment/%d",%s}`+"\n", line, members)
	}
	requireNoError(t, os.WriteFile(path, lines, 0o600))
	_, stderr, err := runCommand(t, "import", path, c.addressFlag)
	for _, expected := range []string{fmt.Sprint("line ", heavyLine, ": "), fmt.Sprint("line ", undatedLine, ": "), "imported 398 objects and skipped 2 bad rows"} {
		expectText(t, stderr, expected)
	}
	if storedCount := strings.Count(getSortedExport(t, "--prefix=shipment/", c.addressFlag), "\n"); err == nil || storedCount != rowCount-2 {
		t.Errorf("the import returned %v and stored %d objects, expected a failure and %d", err, storedCount, rowCount-2)
	}
}
