package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const (
	settingAnnotation = "qgraph-setting"
	configFlag        = "config"
)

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
			if value := os.Getenv(variable); value != "" && !flag.Changed && err == nil {
				if err = flags.Set(flag.Name, value); err != nil {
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

// applyConfigFile reads a YAML mapping from flag names to values or lists of values.
func applyConfigFile(flags *pflag.FlagSet, path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var settings map[string]yaml.Node
	if err := yaml.Unmarshal(data, &settings); err != nil {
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
			if value.Kind != yaml.ScalarNode {
				return fmt.Errorf("line %d: %s needs a value of type %s", value.Line, name, flag.Value.Type())
			}
			if err := flags.Set(name, value.Value); err != nil {
				return fmt.Errorf("line %d: %w", value.Line, err)
			}
		}
	}
	return nil
}

// byteSize is a flag value such as 512MiB or 4GB.
type byteSize int

func (s *byteSize) Set(text string) error {
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount > 1<<50 {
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
