package main

import (
	"os"
	"path/filepath"
	"slices"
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

func TestEveryDocumentAndEmptyListenAddressApply(t *testing.T) {
	t.Setenv("QGRAPH_HTTP_LISTEN", "")
	getValue, err := parseServerFlags(t, "---\nname: a\n---\n---\ntls-ca: ca.pem\n")
	if err != nil || getValue("name") != "a" || getValue("tls-ca") != "ca.pem" || getValue("http-listen") != "" {
		t.Errorf("got name %q, tls-ca %q, http-listen %q and %v", getValue("name"), getValue("tls-ca"), getValue("http-listen"), err)
	}
}

func TestUnknownVariablesAreFound(t *testing.T) {
	environment := []string{"HOME=/", "QGRAPH_TLS_CA=a", "QGRAPH_TLSCA=a", "QGRAPH_TOKEN=a", "QGRAPH_SERVICE_HOST=a", "QGRAPH_PORT=tcp://a:1"}
	if names := findUnknownVariables(newRootCommand(), environment); !slices.Equal(names, []string{"QGRAPH_TLSCA"}) {
		t.Errorf("got %q, expected only QGRAPH_TLSCA", names)
	}
}

func TestBadSettingsNameTheirSource(t *testing.T) {
	for configText, expected := range map[string]string{
		"name: a\ndatadir: b":    `line 2: unknown setting "datadir"`,
		"memory: 1,5GiB":         "comma",
		"zone: a\n---\nzone: b":  "line 3: zone is already set on line 1",
		"zone: a\n---\ntlsca: b": `unknown setting "tlsca"`,
		"data-dir: ~":            "data-dir needs a value",
		"tls-ca: !env CA":        "unsupported tag",
		"cpus: 010":              "leading zeros",
		"replace-after: -1m":     "not negative",
		"memory: much":           "expected a size",
		"zone: [a, b]":           "zone needs a value of type string",
		"- a":                    "qgraph.yaml",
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

func TestSettingsOfTheLastReleaseAreAccepted(t *testing.T) {
	flags := newServerCommand().Flags()
	for _, name := range []string{
		"advertise", "allow-host", "allow-origin", "busy-poll", "checkpoint-interval", "config", "cpus", "data-dir",
		"enable-fault-injection", "enable-profiling", "http-listen", "http-tls-cert", "inject-jitter", "inject-latency",
		"inject-loss", "insecure", "join", "listen", "log-format", "log-level", "max-connections", "memory", "name",
		"replace-after", "tls-ca", "tls-cert", "zone",
	} {
		if flags.Lookup(name) == nil {
			t.Errorf("the server lacks the released setting %s", name)
		}
	}
}

func TestAdvertisedAddressNeedsHostAndPort(t *testing.T) {
	for address, isValid := range map[string]bool{
		"db1:7400": true, "[::1]:7400": true, "10.0.0.1": false, "db1:": false, ":7400": false, "db1:0": false, "db1:74000": false,
	} {
		settings := serverSettings{logFormat: "text"}
		settings.config.DataDirectory, settings.config.AdvertisedAddress = "data", address
		if _, err := settings.buildConfig(os.Stderr); (err == nil) != isValid {
			t.Errorf("--advertise %s gave the error %v", address, err)
		}
	}
}
