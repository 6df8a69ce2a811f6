package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryRepeatedFlagIsAListOrAServerSettingOrRefused(t *testing.T) {
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		flags := commands[0].LocalFlags()
		flags.VisitAll(func(flag *pflag.Flag) {
			err := checkCommandLine(flags, []string{"--" + flag.Name + "=1", "--" + flag.Name + "=2"})
			if _, isList := flag.Value.(pflag.SliceValue); (isList || commands[0].CommandPath() == "qgraph server") != (err == nil) {
				t.Errorf("%s --%s twice: got %v", commands[0].CommandPath(), flag.Name, err)
			}
		})
	}
}

func TestFlagsWithoutEffectAreRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	// No case has a valid address or cluster size, so none connects or starts a server if its check is missing.
	for commandLine, expected := range map[string]string{
		"import --address=x --key-field a --key-field b":    "--key-field is given twice",
		"import --address=x --key-field a --key-template b": "key-template",
		"import --address=x --key-field=":                   "--key-field is empty",
		"export --address=x a --cursor-file ./a":            "would replace the export",
		"export --address=x --format xml":                   "expected jsonl, csv or raw-csv",
		"watch a --address=x --interval=-1s":                "not negative",
		"init --address=x --shards 010":                     "leading zeros",
		"init y --address=x":                                "--address has no effect",
		"restore --check /dev/null --address=x":             "--address has no effect",
		"bench hot --address=x --latency 1ms":               "--latency has no effect",
		"bench hot --servers=0 --token a":                   "--token has no effect",
		"bench hot --servers=0 --rate 5 --concurrency 2":    "--concurrency has no effect",
		"bench hot --servers=0 --fault-at 1s":               "--fault-at has no effect",
		"bench hot --servers=0 --shipments 5 --fleet tiny":  "must precede",
		"bench hot --servers=0 --part 1/2,2/2":              "expected I/N",
		"chaos --address=x --faults kill":                   "--faults has no effect",
		"certs token a --admin --read b":                    "--read has no effect",
		"certs revoke a --tls-cert b":                       "--tls-cert has no effect",
	} {
		if err := newRootCommand(strings.Fields(commandLine)...).ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("qgraph %s: got %v, expected an error with %q", commandLine, err, expected)
		}
	}
}
