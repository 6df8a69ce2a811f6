package main

import (
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/spf13/pflag"
)

var (
	integerTypes = []string{"int", "int64", "uint", "uint32", "uint64"}
	octalNumber  = regexp.MustCompile(`^\+?0[0-9_]`)
	// negativeOrNaN matches what no numeric flag accepts.
	negativeOrNaN = regexp.MustCompile(`(?i)^(-|\+?(nan|inf))`)
)

// overrideAnnotation marks a flag whose last value overrides the earlier ones.
const overrideAnnotation = "override"

// allowOverrides lets a service definition append flags to a shared command line.
func allowOverrides(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) { _ = flags.SetAnnotation(flag.Name, overrideAnnotation, []string{}) }) // the flag exists
}

// checkCommandLine refuses arguments that flags has parsed with a loss, such as two values for a flag that keeps one.
func checkCommandLine(flags *pflag.FlagSet, arguments []string) error {
	parser, values := pflag.NewFlagSet("", pflag.ContinueOnError), map[string]string{}
	parser.AddFlagSet(flags)
	parser.Usage = func() {}
	parser.SetOutput(io.Discard)
	return parser.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		if previous, isRepeated := values[flag.Name]; isRepeated && !isList && flag.Annotations[overrideAnnotation] == nil && previous != value {
			return fmt.Errorf("--%s is given twice, as %q and %q, but takes one value", flag.Name, previous, value)
		}
		values[flag.Name] = value
		return checkNumber(flag, value)
	})
}

// checkNumber refuses a value of a numeric flag that is negative, not finite, or would be read as octal.
func checkNumber(flag *pflag.Flag, value string) error {
	typeName := flag.Value.Type()
	switch isInteger := slices.Contains(integerTypes, typeName); {
	case isInteger && octalNumber.MatchString(value):
		return fmt.Errorf("--%s is %s, expected a number without leading zeros", flag.Name, value)
	case (isInteger || typeName == "duration" || typeName == "float64") && negativeOrNaN.MatchString(value):
		return fmt.Errorf("--%s is %s, but must be finite and not negative", flag.Name, value)
	}
	return nil
}

// refuseFlags fails if one of names is on the command line. condition completes "--NAME has no effect".
func refuseFlags(flags *pflag.FlagSet, condition string, names ...string) error {
	for _, name := range names {
		if flags.Changed(name) && flags.Lookup(name).Annotations[sourceAnnotation] == nil {
			return fmt.Errorf("--%s has no effect %s", name, condition)
		}
	}
	return nil
}

// checkClusterChoice checks the flags of a command that starts a local cluster unless it has --address.
func checkClusterChoice(flags *pflag.FlagSet) error {
	if !flags.Changed("address") {
		return refuseFlags(flags, "without --address", credentialFlagNames...)
	}
	return refuseFlags(flags, "on the existing cluster that --address or QGRAPH_ADDRESS names",
		"servers", "data-dir", "base-port", "shards", "fault-tolerance", "latency", "jitter", "loss", "server-memory",
		"server-cpus", "enable-fault-injection", "server-flag", "tls", "pin-servers", "faults")
}
