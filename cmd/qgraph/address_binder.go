package main

import (
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
)

// multiClusterCommands can print the messages of another cluster than that at --address.
var multiClusterCommands = []string{"qgraph standby", "qgraph cluster promote", "qgraph bench", "qgraph chaos", "qgraph demo", "qgraph certs"}

// addressBinder gives the connection flags of command to the commands that its messages recommend. Each Write has whole messages.
type addressBinder struct {
	output  io.Writer
	command *cobra.Command
}

func (b addressBinder) Write(data []byte) (int, error) {
	text, path := string(data), b.command.CommandPath()
	isMultiCluster := slices.ContainsFunc(multiClusterCommands, func(prefix string) bool { return strings.HasPrefix(path, prefix) })
	if !isMultiCluster && b.command.Flags().Lookup("address") != nil {
		text = cmdline.BindAddress(text, listConnectionArguments(b.command))
	}
	if _, err := io.WriteString(b.output, text); err != nil {
		return 0, err
	}
	return len(data), nil
}

// listConnectionArguments returns the value of --address, and the TLS flags that are on the command line. A token is secret.
func listConnectionArguments(command *cobra.Command) []string {
	flags := command.Flags()
	arguments := []string{"--address", strings.Join(flags.Lookup("address").Value.(pflag.SliceValue).GetSlice(), ",")}
	for _, name := range []string{"tls-ca", "tls-cert"} {
		if flag := flags.Lookup(name); flags.Changed(name) && flag.Annotations[sourceAnnotation] == nil {
			arguments = append(arguments, "--"+name, flag.Value.String())
		}
	}
	return arguments
}
