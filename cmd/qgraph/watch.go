package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dalmoor-freight/qgraph"
)

// watchFlags are the flags that select what to watch.
type watchFlags struct {
	options   qgraph.WatchOptions
	traversal qgraph.Traversal
	selection *queryFlags
}

func addWatchFlags(flags *pflag.FlagSet) *watchFlags {
	w := &watchFlags{selection: addQueryFlags(flags)}
	flags.StringArrayVar(&w.options.Prefixes, "prefix", nil, "also watch all keys with this `PREFIX`, which contains a {tag}; repeat it for several")
	flags.IntVar(&w.traversal.Depth, "depth", 0, "also watch the objects that are up to this many references from a KEY, or from an object of the range")
	flags.StringArrayVar(&w.traversal.Labels, "label", nil, "with --depth, follow only the references with this `LABEL`; repeat it for several")
	flags.StringArrayVar(&w.options.Counters, "counter", nil, "also watch the counter `NAME` of every object; repeat it for several")
	flags.BoolVar(&w.options.Count, "count", false, "watch only the number of the range's results")
	flags.StringVar(&w.options.Sum, "sum", "", "watch only that number, and the exact sum of the index's `FIELD`")
	flags.DurationVar(&w.options.Interval, "interval", 25*time.Millisecond, "the least time between frames")
	return w
}

func (w *watchFlags) buildOptions(keys []string) (options qgraph.WatchOptions, err error) {
	query, err := w.selection.buildQuery()
	if err != nil {
		return options, err
	}
	options = w.options
	if options.Keys = keys; w.selection.flags.Changed("depth") {
		options.Keys, options.Traversal, w.traversal.Roots = nil, &w.traversal, keys
		if len(keys) > 0 { // otherwise the limit is that of the roots
			w.traversal.Limit, query.Limit = query.Limit, 0
		}
	}
	isRange := !reflect.ValueOf(query).IsZero() ||
		len(options.Prefixes) > 0 && (options.Count || options.Sum != "" || options.Traversal != nil)
	switch {
	case options.Interval == 0: // the client would use its default
		err = errors.New("--interval is 0, expected a positive duration")
	case w.selection.flags.Changed("sum") && options.Sum == "":
		err = errors.New("--sum is empty, expected a field of the index")
	case options.Traversal == nil && len(w.traversal.Labels) > 0:
		err = errors.New("--label needs --depth")
	case isRange && (len(keys) > 0 || len(options.Prefixes) > 1):
		err = errors.New("a watch of a range takes no KEY, and at most one --prefix")
	case isRange:
		query.Prefix = strings.Join(options.Prefixes, "")
		options.Query, options.Prefixes = &query, nil
	case len(keys)+len(options.Prefixes) == 0:
		err = errors.New("watch needs a KEY, a --prefix or an --index")
	}
	return options, err
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch KEY...",
		Short: "Print objects, and then their changes until interrupted",
		Long: `Print the objects, and then each that changes: its key, a tab, and its quoted value or "absent".
A key is quoted if it has a control character or starts with a quote.
A counter's line has NAME=VALUE after the tab, and that of an object that is no longer selected has "removed".
An empty line ends each frame. After a frame, the printed objects are a consistent snapshot.

The flags of scan select a range instead, with --prefix as its PREFIX. Whenever its keys or their order
change, one line lists them all, each after a tab. With --depth, the range's objects are the roots, and --limit
applies to them. With --count or --sum, a frame is one line: the count, and then a tab and any sum.`,
		Example: `  qgraph watch truck/1 truck/2
  qgraph watch --prefix 'load/{depot7}/' --json
  qgraph watch depot/7 --depth 2 --label truck --label load --counter free_kg
  qgraph watch --index due --limit 20
  qgraph watch --index board --equal leeds --limit 20 --depth 1 --label truck
  qgraph watch --index board --equal leeds --sum weight`,
	}
	connection, selection := addConnectionFlags(command), addWatchFlags(command.Flags())
	asJSON := command.Flags().Bool("json", false, "print a JSON line per object, with \"exists\": false for an absent one, per counter, and per change of the selected keys")
	frameCount := command.Flags().Uint("frames", 0, "exit after this many frames; 0 means never")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options, err := selection.buildOptions(arguments)
		if err != nil {
			return err
		}
		client, err := connection.connect(command.Context())
		if err != nil {
			return err
		}
		err = printFrames(command.Context(), client, options, *frameCount, func(frame qgraph.Frame) error {
			buffer := bufio.NewWriter(command.OutOrStdout()) // keeps the first write error, which Flush returns
			if *asJSON {
				writeFrameJSON(buffer, frame)
			} else {
				writeFrameText(buffer, frame, options.Query != nil)
			}
			_ = buffer.WriteByte('\n')
			return buffer.Flush()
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

func writeFrameText(buffer *bufio.Writer, frame qgraph.Frame, listsMembers bool) {
	if totals := frame.Totals; totals != nil {
		_, _ = fmt.Fprintln(buffer, strings.TrimSpace(fmt.Sprintf("%d\t%s", totals.Count, totals.Sum)))
	}
	if listsMembers && frame.MembersChanged && len(frame.Members) > 0 {
		for _, key := range frame.Members {
			_, _ = buffer.WriteString("\t" + formatKey(key))
		}
		_ = buffer.WriteByte('\n')
	}
	writeLine := func(key, text string) { _, _ = fmt.Fprintf(buffer, "%s\t%s\n", formatKey(key), text) }
	for _, key := range frame.Removed {
		writeLine(key, "removed")
	}
	for _, object := range frame.Objects {
		if object.Exists {
			writeLine(object.Key, strconv.Quote(string(object.Value)))
		} else {
			writeLine(object.Key, "absent")
		}
	}
	for _, counter := range frame.Counters {
		writeLine(counter.Key, fmt.Sprintf("%s=%d", formatKey(counter.Name), counter.Value))
	}
}

func writeFrameJSON(buffer *bufio.Writer, frame qgraph.Frame) {
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	if totals := frame.Totals; totals != nil && totals.Sum == "" {
		_ = encoder.Encode(map[string]any{"count": totals.Count})
	} else if totals != nil {
		_ = encoder.Encode(map[string]any{"count": totals.Count, "numberCount": totals.NumberCount, "sum": totals.Sum})
	} else if frame.MembersChanged {
		_ = encoder.Encode(map[string][]string{"members": frame.Members, "removed": append([]string{}, frame.Removed...)})
	}
	for _, object := range frame.Objects {
		_ = writeObjectJSON(buffer, object, nil)
	}
	for _, counter := range frame.Counters {
		_ = encoder.Encode(map[string]any{"key": counter.Key, "counter": counter.Name, "value": counter.Value})
	}
}
