package main

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var updatesReference = flag.Bool("update", false, "rewrite the generated part of docs/commands.md")

const (
	referencePath   = "../../docs/commands.md"
	referenceMarker = "<!-- The rest is generated: go test ./cmd/qgraph -update -->\n"
)

// referenceWriter formats the help of commands as Markdown.
type referenceWriter struct {
	strings.Builder
	// firstCommands has, for each table row of a flag, the first command that listed it.
	firstCommands map[string]string
}

func formatLink(commandPath string) string {
	return fmt.Sprintf("[`%s`](#%s)", commandPath, strings.ReplaceAll(commandPath, " ", "-"))
}

func formatFlagRow(flag *pflag.Flag) string {
	valueName, usage := pflag.UnquoteUsage(flag)
	defaultValue := ""
	if !strings.Contains(" 0 0s false [] ", " "+flag.DefValue+" ") && flag.DefValue != "" {
		defaultValue = "`" + strings.Trim(flag.DefValue, "[]") + "`"
	}
	for _, variable := range flag.Annotations[settingAnnotation] {
		usage += " (`" + variable + "`)"
	}
	return fmt.Sprintf("| `%s` | %s | %s |\n", strings.TrimSpace("--"+flag.Name+" "+valueName), defaultValue, strings.ReplaceAll(usage, "|", `\|`))
}

// writeFlags refers to an earlier command for the flags that are described there.
func (w *referenceWriter) writeFlags(command *cobra.Command) {
	var rows, earlierCommands []string
	repeatedNames := map[string][]string{}
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		row := formatFlagRow(flag)
		switch first, isRepeated := w.firstCommands[row]; {
		case flag.Hidden:
		case isRepeated:
			if repeatedNames[first] == nil {
				earlierCommands = append(earlierCommands, first)
			}
			repeatedNames[first] = append(repeatedNames[first], "`--"+flag.Name+"`")
		default:
			w.firstCommands[row], rows = command.CommandPath(), append(rows, row)
		}
	})
	if len(rows) > 0 {
		w.WriteString("\n| flag | default | meaning |\n|---|---|---|\n" + strings.Join(rows, ""))
	}
	for _, first := range earlierCommands {
		fmt.Fprintf(w, "\nAs in %s: %s.\n", formatLink(first), strings.Join(repeatedNames[first], ", "))
	}
}

func (w *referenceWriter) writeCommand(command *cobra.Command, heading string) {
	description := command.Long
	if description == "" {
		description = command.Short + "."
	}
	fmt.Fprintf(w, "\n%s %s\n\n`%s`\n\n%s\n", heading, command.CommandPath(), strings.TrimSuffix(command.UseLine(), " [flags]"), description)
	if command.Example != "" {
		fmt.Fprintf(w, "\n```sh%s\n```\n", strings.ReplaceAll("\n"+command.Example, "\n  ", "\n"))
	}
	w.writeFlags(command)
	for _, subcommand := range command.Commands() {
		w.writeCommand(subcommand, heading+"#")
	}
}

func formatReference() string {
	cobra.EnableCommandSorting = false
	defer func() { cobra.EnableCommandSorting = true }()
	commands, writer := newRootCommand().Commands(), referenceWriter{firstCommands: map[string]string{}}
	writer.WriteString("\n## Index\n\n| command | does |\n|---|---|\n")
	for _, command := range commands {
		fmt.Fprintf(&writer, "| %s | %s |\n", formatLink(command.CommandPath()), command.Short)
	}
	for _, command := range commands {
		writer.writeCommand(command, "##")
	}
	return writer.String()
}

func TestReferenceMatchesHelp(t *testing.T) {
	page, err := os.ReadFile(referencePath)
	introduction, generated, found := strings.Cut(string(page), referenceMarker)
	if err != nil || !found {
		t.Fatalf("%s has no line %q (%v)", referencePath, referenceMarker, err)
	}
	if expected := formatReference(); *updatesReference {
		if err := os.WriteFile(referencePath, []byte(introduction+referenceMarker+expected), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if generated != expected {
		t.Error("docs/commands.md differs from the commands' help; run `go test ./cmd/qgraph -update`")
	}
}

func TestExampleConfigFileIsAccepted(t *testing.T) {
	example, err := os.ReadFile("../../deploy/qgraph.yaml")
	if err != nil {
		t.Fatal(err)
	}
	getValue, err := parseServerFlags(t, strings.Replace(string(example), "# join:", "join:", 1))
	if err != nil || getValue("listen") != ":7400" || getValue("join") != "[s1.example.com:7400,s2.example.com:7400]" {
		t.Errorf("listen is %q and join %q (%v)", getValue("listen"), getValue("join"), err)
	}
}
