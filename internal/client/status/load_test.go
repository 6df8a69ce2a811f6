package status

import (
	"strings"
	"testing"
)

func TestLoadLineNamesItsSource(t *testing.T) {
	for address, expected := range map[string]string{"10.0.0.7:51000": "cores from 10.0.0.7:51000", "": "cores from a server's own work"} {
		if line := (PrincipalLoad{TopClient: address}).formatText(); !strings.HasSuffix(line, expected) {
			t.Errorf("got %q, expected the suffix %q", line, expected)
		}
	}
}
