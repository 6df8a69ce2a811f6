package main

import (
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
