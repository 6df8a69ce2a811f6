package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// parseServerFlags returns a function that gives the resulting value of a flag.
func parseServerFlags(t *testing.T, configText string, arguments ...string) (func(name string) string, error) {
	path := filepath.Join(t.TempDir(), "qgraph.yaml")
	if err := os.WriteFile(path, []byte(configText), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("QGRAPH_CONFIG", path)
	flags := newServerCommand().Flags()
	if err := flags.Parse(arguments); err != nil {
		t.Fatal(err)
	}
	return func(name string) string { return flags.Lookup(name).Value.String() }, applySettings(flags)
}

func TestFlagOverridesEnvironmentOverridesFile(t *testing.T) {
	t.Setenv("QGRAPH_NAME", "environment")
	t.Setenv("QGRAPH_DATA_DIR", "environment")
	getValue, err := parseServerFlags(t, "name: file\ndata-dir: file\nzone: 010\nmemory: 512MiB\n", "--name", "flag")
	if err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]string{"name": "flag", "data-dir": "environment", "zone": "010", "memory": "512 MiB", "listen": defaultAddress} {
		if value := getValue(name); value != expected {
			t.Errorf("%s is %q, expected %q", name, value, expected)
		}
	}
}

func TestBadSettingsNameTheirSource(t *testing.T) {
	for configText, expected := range map[string]string{
		"name: a\ndatadir: b": `line 2: unknown setting "datadir"`,
		"memory: much":        "expected a size",
		"zone: [a, b]":        "zone needs a value of type string",
		"- a":                 "qgraph.yaml",
	} {
		if _, err := parseServerFlags(t, configText); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got %v, expected an error with %q", configText, err, expected)
		}
	}
	t.Setenv("QGRAPH_CPUS", "many")
	if _, err := parseServerFlags(t, ""); err == nil || !strings.Contains(err.Error(), "QGRAPH_CPUS") {
		t.Errorf("got %v, expected an error that names QGRAPH_CPUS", err)
	}
}
