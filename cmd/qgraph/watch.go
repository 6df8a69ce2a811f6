package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph"
)

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch KEY...",
		Short: "Print objects, and then their changes until interrupted",
		Long: "Print the objects, and then each that changes: its key, a tab, and its quoted value or \"absent\".\n" +
			"An empty line ends each frame. After a frame, the printed objects are a consistent snapshot.",
		Example: "  qgraph watch truck/1 truck/2\n  qgraph watch --prefix 'load/{depot7}/' --json",
	}
	var options qgraph.WatchOptions
	connection := addConnectionFlags(command)
	command.Flags().StringArrayVar(&options.Prefixes, "prefix", nil, "also watch all keys with this `PREFIX`, which contains a {tag}; repeat it for several")
	command.Flags().DurationVar(&options.Interval, "interval", 100*time.Millisecond, "the least time between frames")
	asJSON := command.Flags().Bool("json", false, "print a JSON line per object, with \"exists\": false for an absent one")
	frameCount := command.Flags().Uint("frames", 0, "exit after this many frames; 0 means never")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.Keys = arguments; len(options.Keys)+len(options.Prefixes) == 0 {
			return errors.New("watch needs a KEY or a --prefix")
		}
		client, err := connection.connect(command.Context())
		if err != nil {
			return err
		}
		err = printFrames(command.Context(), client, options, *frameCount, func(frame qgraph.Frame) error {
			return writeFrame(command.OutOrStdout(), frame, *asJSON)
		})
		if command.Context().Err() != nil { // a signal is the normal end
			err = nil
		}
		return errors.Join(err, client.Close())
	}
	return command
}

func printFrames(ctx context.Context, client *qgraph.Client, options qgraph.WatchOptions, frameCount uint, write func(qgraph.Frame) error) error {
	watcher, err := client.Watch(ctx, options)
	for count := uint(0); err == nil && (frameCount == 0 || count < frameCount); count++ {
		var frame qgraph.Frame
		if frame, err = watcher.Next(ctx); err == nil {
			err = write(frame)
		}
	}
	return err // closing the client ends the watch
}

// writeFrame buffers the frame. The buffer keeps the first write error, which Flush returns.
func writeFrame(output io.Writer, frame qgraph.Frame, asJSON bool) error {
	buffer := bufio.NewWriter(output)
	for _, object := range frame.Objects {
		switch {
		case asJSON:
			_ = writeObjectJSON(buffer, object)
		case object.Exists:
			_, _ = fmt.Fprintf(buffer, "%s\t%s\n", object.Key, strconv.Quote(string(object.Value)))
		default:
			_, _ = fmt.Fprintf(buffer, "%s\tabsent\n", object.Key)
		}
	}
	_ = buffer.WriteByte('\n')
	return buffer.Flush()
}
