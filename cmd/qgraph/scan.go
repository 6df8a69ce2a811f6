package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// queryFlags are the flags of the commands that select a range.
type queryFlags struct {
	flags      *pflag.FlagSet
	query      qgraph.Query
	equal      []string
	start, end string
}

func addQueryFlags(flags *pflag.FlagSet) *queryFlags {
	q := &queryFlags{flags: flags}
	flags.StringVar(&q.query.Index, "index", "", "read the index `NAME` instead of the keys")
	flags.StringVar(&q.query.RefersTo, "refers-to", "", "select the objects that have a reference to `KEY`; needs an index on '*:ref'")
	flags.StringArrayVar(&q.equal, "equal", nil, "the `VALUE` of the index's first field; repeat it for the next ones")
	flags.StringVar(&q.start, "start", "", "the lowest `VALUE`")
	flags.StringVar(&q.end, "end", "", "a `VALUE` above the highest")
	flags.BoolVar(&q.query.ExcludeStart, "exclude-start", false, "omit the values that equal --start")
	flags.BoolVar(&q.query.IncludeEnd, "include-end", false, "add the values that equal --end")
	flags.BoolVar(&q.query.Reverse, "reverse", false, "start with the highest value")
	flags.IntVar(&q.query.Limit, "limit", 0, "the most results; 0 means no limit")
	return q
}

// buildQuery takes a value of an index as JSON if it is valid JSON, and otherwise as a string.
func (q *queryFlags) buildQuery() (query qgraph.Query, err error) {
	query = q.query
	parseValue := func(text string) any {
		if query.Index == "" {
			return text
		}
		literal, cause := index.ParseArgument(text)
		err = errors.Join(err, cause)
		return json.RawMessage(literal)
	}
	for _, text := range q.equal {
		query.Equal = append(query.Equal, parseValue(text))
	}
	if q.flags.Changed("start") {
		query.Start = parseValue(q.start)
	}
	if q.flags.Changed("end") {
		query.End = parseValue(q.end)
	}
	return query, err
}

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scan [PREFIX]",
		Short: "List, count or sum a range of keys or of an index",
		Long: `Print the objects whose keys start with PREFIX, in key order, as one line of JSON each.

With --index, PREFIX, --start and --end apply to the index's first field without an --equal. A VALUE is
then JSON if it is valid JSON, and otherwise a string: write '"12"' for the string 12. NULL, True, 1,000 and
text in single quotes are refused as ambiguous.

Each page of results is one transaction. For a consistent copy of many objects, use export.`,
		Example: `  qgraph scan shipment/ --keys-only
  qgraph scan --index due --end 2030-01-08T14:00:00Z --limit 20
  qgraph scan --index by-status --equal late --count
  qgraph scan --index board --equal leeds --sum weight
  qgraph scan --refers-to truck/2`,
		Args: cobra.MaximumNArgs(1),
	}
	flags, connection := command.Flags(), addConnectionFlags(command)
	selection := addQueryFlags(flags)
	flags.StringVar(&selection.query.Cursor, "cursor", "", "continue after the results of an earlier scan, which has printed `CURSOR`")
	flags.BoolVar(&selection.query.KeysOnly, "keys-only", false, "print only the keys, as text")
	counts := flags.Bool("count", false, "print only the number of results")
	summedField := flags.String("sum", "", "print only the exact sum of the numbers in the index's `FIELD`")
	timeout := flags.Duration("timeout", time.Minute, "how long to wait for each page")
	command.MarkFlagsMutuallyExclusive("index", "refers-to")
	command.MarkFlagsMutuallyExclusive("count", "sum", "keys-only")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		query, err := selection.buildQuery()
		if err != nil {
			return err
		}
		if len(arguments) > 0 {
			query.Prefix = arguments[0]
		}
		connectContext, cancel := context.WithTimeout(command.Context(), min(*timeout, 10*time.Second))
		defer cancel()
		client, err := connection.connect(connectContext)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, client.Close()) }()
		runView := func(function func(*qgraph.Tx) error) error {
			ctx, cancel := context.WithTimeout(command.Context(), *timeout)
			defer cancel()
			return client.View(ctx, function)
		}
		if flags.Changed("sum") {
			return printSum(command, runView, query, *summedField)
		} else if *counts {
			return printCount(command.OutOrStdout(), runView, query)
		}
		cursor, err := printPages(command.OutOrStdout(), runView, query)
		if cursor != "" {
			command.PrintErrf("for the next results, add --cursor=%s\n", cursor)
		}
		return err
	}
	return command
}

type viewRunner func(func(*qgraph.Tx) error) error

func printCount(output io.Writer, runView viewRunner, query qgraph.Query) error {
	var count int
	err := runView(func(tx *qgraph.Tx) (err error) {
		count, err = tx.Count(query)
		return err
	})
	if err == nil {
		_, err = fmt.Fprintln(output, count)
	}
	return err
}

func printSum(command *cobra.Command, runView viewRunner, query qgraph.Query, field string) error {
	var totals qgraph.Totals
	err := runView(func(tx *qgraph.Tx) (err error) {
		totals, err = tx.Sum(query, field)
		return err
	})
	if err != nil {
		return err
	}
	if otherCount := totals.Count - totals.NumberCount; otherCount > 0 {
		command.PrintErrf("%d of the %d results have no number in %s\n", otherCount, totals.Count, field)
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), totals.Sum)
	return err
}

// printPages returns the cursor after the last page that it has printed, or "" at the end of the range.
func printPages(output io.Writer, runView viewRunner, query qgraph.Query) (cursor string, err error) {
	const firstPageSize, targetPageBytes = 100, 4 << 20
	buffered, limit, pageSize := bufio.NewWriterSize(output, 64<<10), query.Limit, firstPageSize
	for printedCount := 0; limit == 0 || printedCount < limit; {
		if query.Limit = pageSize; limit != 0 {
			query.Limit = min(pageSize, limit-printedCount)
		}
		var page qgraph.Page
		var counters []map[string]int64
		err := runView(func(tx *qgraph.Tx) (err error) {
			page, err = tx.Query(query)
			if err == nil && !query.KeysOnly {
				counters, err = txn.ListCounters((*txn.Tx)(tx), page.Keys)
			}
			return err
		})
		if err != nil {
			return cursor, err
		}
		byteCount := 1
		for position, key := range page.Keys {
			if query.KeysOnly {
				_, _ = fmt.Fprintln(buffered, key) // Flush returns the first error
			} else {
				byteCount += len(page.Objects[position].Value)
				_ = writeObjectJSON(buffered, page.Objects[position], counters[position])
			}
		}
		if err := buffered.Flush(); err != nil || page.Cursor == "" {
			return "", err
		}
		printedCount, cursor, query.Cursor = printedCount+len(page.Keys), page.Cursor, page.Cursor
		pageSize = min(max(len(page.Keys)*targetPageBytes/byteCount, 1), keyspace.MaxKeysPerRead)
	}
	return cursor, nil
}
