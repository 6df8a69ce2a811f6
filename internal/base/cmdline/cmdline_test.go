package cmdline

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func TestShellReadsEachArgumentUnchanged(t *testing.T) {
	arguments := []string{
		"truck/1", "", "a b", "it's", `"$HOME"`, "`echo x`", "$(echo x)", "a;b|c&d>e", "*", "~", "#", "{a,b}", "!!", `\n`, "line\nbreak'1",
		"\x1b[2J", "\xff", "\u202e", "Zürich", unboundAddressFlag,
	}
	command := BindAddress(Format(nil, arguments...), []string{"--address", "[::1]:7400", "--tls-ca", "my certs/ca.pem"})
	if strings.ContainsAny(command, "\n\x1b\u202e") {
		t.Errorf("the command %q has a control character", command)
	}
	output, err := exec.CommandContext(t.Context(), "bash", "-c", `qgraph() { printf '%s\0' "$@"; }; `+command).Output()
	expected := append(arguments, "--address", "[::1]:7400", "--tls-ca", "my certs/ca.pem", "")
	if actual := strings.Split(string(output), "\x00"); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("bash read %s as %q with the error %v, expected %q", command, actual, err, expected)
	}
}

func TestBindAddressKeepsTheAddressesOfAnotherCluster(t *testing.T) {
	text := Format([]string{"a:1", "b:2"}, "cluster", "promote") + " or " + FormatInline("index resume-expiry", "old")
	expected := "qgraph cluster promote --address a:1,b:2 or `qgraph index resume-expiry old --address c:3`"
	if actual := BindAddress(text, []string{"--address", "c:3"}); actual != expected {
		t.Errorf("BindAddress returned %q, expected %q", actual, expected)
	}
}
