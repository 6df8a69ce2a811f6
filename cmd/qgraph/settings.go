package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const (
	settingAnnotation = "qgraph-setting"
	configFlag        = "config"
	// sourceAnnotation is on a flag whose value comes from the environment or the --config file.
	sourceAnnotation = "qgraph-source"
)

// serviceVariable matches the variables that Kubernetes defines for a service whose name starts with qgraph.
var serviceVariable = regexp.MustCompile(`_(SERVICE_HOST$|SERVICE_PORT|PORT_\d+_)`)

// markSettings lets the environment and a --config file set the flags defined so far.
func markSettings(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Annotations == nil {
			flag.Annotations = map[string][]string{}
		}
		flag.Annotations[settingAnnotation] = []string{"QGRAPH_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))}
	})
}

// applySettings gives each marked flag that is not on the command line the value of its environment
// variable, or else of its key in the --config file.
func applySettings(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		for _, variable := range flag.Annotations[settingAnnotation] {
			// An empty variable counts as unset, except where the empty value has a meaning of its own.
			value, isSet := os.LookupEnv(variable)
			if isSet && (value != "" || flag.Name == "http-listen") && !flag.Changed && err == nil {
				if err = applySetting(flags, flag, value, variable); err != nil {
					err = fmt.Errorf("%s: %w", variable, err)
				}
			}
		}
	})
	if flag := flags.Lookup(configFlag); err == nil && flag != nil && flag.Value.String() != "" {
		if err = applyConfigFile(flags, flag.Value.String()); err != nil {
			err = fmt.Errorf("--config %s: %w", flag.Value, err)
		}
	}
	return err
}

func applySetting(flags *pflag.FlagSet, flag *pflag.Flag, value, source string) error {
	flag.Annotations[sourceAnnotation] = []string{source}
	return cmp.Or(flags.Set(flag.Name, value), checkNumber(flag, value))
}

// findUnknownVariables returns the names in environment that start with QGRAPH_ and set no flag of any command.
func findUnknownVariables(root *cobra.Command, environment []string) (names []string) {
	for _, entry := range environment {
		name, value, _ := strings.Cut(entry, "=")
		isService := serviceVariable.MatchString(name) || strings.HasSuffix(name, "_PORT") && strings.Contains(value, "://")
		if strings.HasPrefix(name, "QGRAPH_") && !isService && !readsVariable(root, name) {
			names = append(names, name)
		}
	}
	return names
}

// readsVariable reports whether the variable sets a flag of command or of a subcommand.
func readsVariable(command *cobra.Command, variable string) (isRead bool) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		isRead = isRead || slices.Contains(flag.Annotations[settingAnnotation], variable)
	})
	return isRead || slices.ContainsFunc(command.Commands(), func(c *cobra.Command) bool { return readsVariable(c, variable) })
}

// readConfigFile returns the settings of all the YAML documents in the file.
func readConfigFile(path string) (map[string]yaml.Node, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	settings, decoder := map[string]yaml.Node{}, yaml.NewDecoder(bytes.NewReader(data))
	for {
		var document map[string]yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return settings, nil
		} else if err != nil {
			return nil, err
		}
		for name, node := range document {
			if previous, isRepeated := settings[name]; isRepeated {
				return nil, fmt.Errorf("line %d: %s is already set on line %d", node.Line, name, previous.Line)
			}
			settings[name] = node
		}
	}
}

// applyConfigFile reads YAML mappings from flag names to values or lists of values.
func applyConfigFile(flags *pflag.FlagSet, path string) error {
	settings, err := readConfigFile(path)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		node, flag := settings[name], flags.Lookup(name)
		if flag == nil || flag.Annotations[settingAnnotation] == nil || name == configFlag {
			return fmt.Errorf("line %d: unknown setting %q", node.Line, name)
		}
		if flag.Changed {
			continue
		}
		values := []*yaml.Node{&node}
		if _, isList := flag.Value.(pflag.SliceValue); isList && node.Kind == yaml.SequenceNode {
			values = node.Content
		}
		for _, value := range values {
			if value = cmp.Or(value.Alias, value); value.Kind != yaml.ScalarNode || value.Tag == "!!null" && value.Value != "" {
				return fmt.Errorf("line %d: %s needs a value of type %s", value.Line, name, flag.Value.Type())
			}
			if value.Style&yaml.TaggedStyle != 0 && value.Tag != "!!str" {
				return fmt.Errorf("line %d: %s has the unsupported tag %s", value.Line, name, value.Tag)
			}
			if err := applySetting(flags, flag, value.Value, path); err != nil {
				return fmt.Errorf("line %d: %w", value.Line, err)
			}
		}
	}
	return nil
}

// byteSize is a flag value such as 512MiB or 4GB.
type byteSize int

func (s *byteSize) Set(text string) error {
	if strings.Contains(text, ",") { // ParseBytes would drop it
		return errors.New("a comma in a size is ambiguous; expected a size such as 1.5GiB or 1500MiB")
	}
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount > 1<<50 || byteCount == 0 && strings.ContainsAny(text, "123456789") {
		return fmt.Errorf("expected a size such as 512MiB or 4GiB")
	}
	*s = byteSize(byteCount)
	return nil
}

func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*s))
}

func (*byteSize) Type() string { return "size" }
