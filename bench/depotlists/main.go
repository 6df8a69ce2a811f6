// Command depotlists times per-depot lists, searches, sums and patches on a running cluster with TLS. run.sh shows its use.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

var (
	addresses      = flag.String("address", "127.0.0.1:7400", "the servers, separated by commas")
	certsDirectory = flag.String("certs", "certs", "the directory of the cluster's authority")
	depotCount     = flag.Int("depots", 20_000, "the number of depots")
	shipmentCount  = flag.Int("shipments", 100, "the shipments of each depot")
	indexName      = flag.String("index", "board", "the index with the fields depot, due and weight")
)

const truckCount, pageSize = 8, 20

func formatDepot(depot int) string { return fmt.Sprint("d", depot) }

func formatTruckKey(depot, truck int) string { return fmt.Sprint("truck/", depot*truckCount+truck) }

func formatShipmentKey(depot, shipment int) string {
	return fmt.Sprint("shipment/", depot**shipmentCount+shipment)
}

func formatCustomer(number int) string { return fmt.Sprint("Müller", number) }

// printInput prints the rows for qgraph import.
func printInput(context.Context) error {
	output := bufio.NewWriterSize(os.Stdout, 1<<20) // Flush returns the first error
	for depot := range *depotCount {
		name := formatDepot(depot)
		_, _ = fmt.Fprintf(output, `{"key":"depot/%d","depot":%q}`+"\n", depot, name)
		for truck := range truckCount {
			_, _ = fmt.Fprintf(output, `{"key":%q,"depot":%q}`+"\n", formatTruckKey(depot, truck), name)
		}
		for shipment := range *shipmentCount {
			_, _ = fmt.Fprintf(output, `{"key":%q,"depot":%q,"due":%d,"weight":%.1f,"words":[%q],"ref:truck":%q}`+"\n",
				formatShipmentKey(depot, shipment), name, rand.Int32(), 2000*rand.Float64(), formatCustomer(rand.IntN(*depotCount)),
				formatTruckKey(depot, rand.IntN(truckCount)))
		}
	}
	return output.Flush()
}

var adminRights = auth.Rights{Admin: true}

// buildRangeRights returns the rights of a dispatcher of depots.
func buildRangeRights(depots []string) auth.Rights {
	where := map[string][]string{}
	for _, depot := range depots {
		where["depot"] = append(where["depot"], strconv.Quote(depot))
	}
	return auth.Rights{Ranges: []auth.Range{{Prefix: "shipment/", Where: where}, {Prefix: "truck/", Where: where}}}
}

// connect returns a client with rights, and the configuration that has its token.
func connect(ctx context.Context, rights auth.Rights) (client *qgraph.Client, config qgraph.Config, err error) {
	issuer := auth.Issuer{Directory: *certsDirectory}
	config.Addresses = strings.Split(*addresses, ",")
	if config.TLS, err = auth.LoadClientTLS(issuer.GetTrustPath(), ""); err != nil {
		return nil, config, err
	}
	if config.Token, err = issuer.IssueToken(fmt.Sprint("user", rand.Int32()), rights, time.Hour); err != nil {
		return nil, config, err
	}
	client, err = qgraph.Connect(ctx, config)
	return client, config, err
}

// formatPercentiles sorts durations, and returns their median and, in brackets, their p99 in milliseconds.
func formatPercentiles(durations []time.Duration) string {
	if slices.Sort(durations); len(durations) == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f (%.1f)", 1000*durations[len(durations)/2].Seconds(), 1000*durations[len(durations)*99/100].Seconds())
}

func main() {
	flag.Parse()
	run := map[string]func(context.Context) error{
		"input": printInput, "calls": timeReads, "ranges": timeReadsInRanges, "writes": timeWrites, "lists": timeLists,
	}[flag.Arg(0)]
	if run == nil {
		log.Fatalf("the argument is %q, expected input, calls, ranges, writes or lists", flag.Arg(0))
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}
