// Command rangerights opens a live list for each of many dispatchers, by default in a session of its own, on a running cluster with TLS,
// and transfers shipments between their depots. It fails if a frame has another depot's object, or a list ends up wrong.
// It overwrites the keys under "depots/", and creates the index "depots-board".
package main

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

var (
	addresses       = flag.String("address", "127.0.0.1:7400", "the servers, separated by commas")
	certsDirectory  = flag.String("certs", "certs", "the directory of the cluster's authority")
	firstDepot      = flag.Int("first-depot", 0, "the first depot, so that several processes can share a cluster")
	depotCount      = flag.Int("depots", 4000, "the depots of this process")
	dispatcherCount = flag.Int("dispatchers", 6000, "the live lists")
	listsPerSession = flag.Int("lists-per-session", 1, "a divisor of -dispatchers; a session's right has the depots of its lists")
	transferRate    = flag.Int("rate", 200, "transfers per second")
	duration        = flag.Duration("duration", 10*time.Second, "of the transfers")
	usesPrefixRight = flag.Bool("prefix-right", false, "give each dispatcher the whole prefix, for comparison")
)

const (
	keyPrefix         = "depots/"
	indexName         = "depots-board"
	shipmentsPerDepot = 10
	concurrency       = 64
)

func buildQuery(depot int) qgraph.Query { return qgraph.Query{Index: indexName, Equal: []any{depot}} }

func formatKey(depot, number int) string { return fmt.Sprint(keyPrefix, depot, "-", number) }

func putShipment(tx *qgraph.Tx, key string, depot int) error {
	return tx.Put(key, fmt.Appendf(nil, `{"depot": %d, "at": %d, "note": %q}`, depot, time.Now().UnixMicro(), strings.Repeat("x", 150)))
}

func connect(ctx context.Context, config *tls.Config, number int, rights auth.Rights) (*qgraph.Client, error) {
	token, err := auth.Issuer{Directory: *certsDirectory}.IssueToken(fmt.Sprint("user", *firstDepot, "-", number), rights, time.Hour)
	if err != nil {
		return nil, err
	}
	servers := strings.Split(*addresses, ",")
	return qgraph.Connect(ctx, qgraph.Config{
		Addresses: servers[number%len(servers):][:1], DisableDiscovery: true, TLS: config, Token: token, CacheBytes: 64 << 10,
	})
}

// runConcurrently calls run for each number below count.
func runConcurrently(count int, run func(number int) error) error {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for number := range count {
		group.Go(func() error { return run(number) })
	}
	return group.Wait()
}

// samples collects durations from several goroutines.
type samples struct {
	mutex  sync.Mutex
	values []time.Duration
}

func (s *samples) add(value time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.values = append(s.values, value)
}

func (s *samples) print(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Sort(s.values); len(s.values) > 0 {
		log.Printf("%s: %d samples, median %v, p99 %v\n", name, len(s.values),
			s.values[len(s.values)/2].Round(10*time.Microsecond), s.values[len(s.values)*99/100].Round(10*time.Microsecond))
	}
}

type dispatcher struct {
	*qgraph.Client
	depot   int
	members atomic.Pointer[[]string]
}

// followList returns after the first frame, and records the delay of each later object.
func (d *dispatcher) followList(ctx context.Context, delays *samples) error {
	watcher, err := d.Watch(ctx, qgraph.WatchOptions{Query: new(buildQuery(d.depot))})
	if err != nil {
		return err
	}
	takeFrame := func() error {
		frame, err := watcher.Next(ctx)
		for _, object := range frame.Objects {
			if gjson.GetBytes(object.Value, "depot").Raw != strconv.Itoa(d.depot) {
				return fmt.Errorf("the list of depot %d has %s", d.depot, object.Value)
			} else if !frame.Initial {
				delays.add(time.Since(time.UnixMicro(gjson.GetBytes(object.Value, "at").Int())))
			}
		}
		d.members.Store(new(slices.Clone(frame.Members)))
		return err
	}
	if err := takeFrame(); err != nil {
		return err
	}
	go func() {
		for {
			if err := takeFrame(); err != nil {
				log.Fatal(err)
			}
		}
	}()
	return nil
}

// checkList compares the live list with a query, and reads one object by its key.
func (d *dispatcher) checkList(ctx context.Context, queries, reads *samples) error {
	var page qgraph.Page
	start := time.Now()
	err := d.View(ctx, func(tx *qgraph.Tx) (err error) {
		page, err = tx.Query(buildQuery(d.depot))
		return err
	})
	for queries.add(time.Since(start)); err == nil && !slices.Equal(page.Keys, *d.members.Load()); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > 30*time.Second {
			return fmt.Errorf("the list of depot %d is %v, expected %v", d.depot, *d.members.Load(), page.Keys)
		}
	}
	if start = time.Now(); err == nil && len(page.Keys) > 0 {
		err = d.View(ctx, func(tx *qgraph.Tx) error {
			_, err := tx.Get(page.Keys[0])
			return err
		})
		reads.add(time.Since(start))
	}
	return err
}

func transferShipments(ctx context.Context, admin *qgraph.Client) error {
	var transfers errgroup.Group
	drawDepot := func() int { return *firstDepot + rand.IntN(*depotCount) }
	for start, count := time.Now(), 0; time.Since(start) < *duration; count++ {
		time.Sleep(time.Until(start.Add(time.Duration(count) * time.Second / time.Duration(*transferRate))))
		transfers.Go(func() error {
			key, depot := formatKey(drawDepot(), rand.IntN(shipmentsPerDepot)), drawDepot()
			return admin.Update(ctx, func(tx *qgraph.Tx) error { return putShipment(tx, key, depot) })
		})
	}
	return transfers.Wait()
}

func loadDepots(ctx context.Context, admin *qgraph.Client) error {
	if err := admin.CreateIndex(ctx, qgraph.Index{Name: indexName, Prefix: keyPrefix, Fields: []string{"depot"}, PartitionBy: "depot"}); err != nil {
		return err
	}
	return runConcurrently(*depotCount, func(offset int) error {
		return admin.Update(ctx, func(tx *qgraph.Tx) (err error) {
			for number := range shipmentsPerDepot {
				err = errors.Join(err, putShipment(tx, formatKey(*firstDepot+offset, number), *firstDepot+offset))
			}
			return err
		}, qgraph.WithMaxQueueDelay(qgraph.UnlimitedQueueDelay))
	})
}

func run(ctx context.Context) error {
	config, err := auth.LoadClientTLS(auth.Issuer{Directory: *certsDirectory}.GetTrustPath(), "")
	if err != nil {
		return err
	}
	admin, err := connect(ctx, config, *firstDepot / *depotCount, auth.Rights{Admin: true})
	if err == nil {
		err = loadDepots(ctx, admin)
	}
	if err != nil {
		return err
	}
	log.Printf("loaded %d depots", *depotCount)
	var openings, delays, queries, reads samples
	dispatchers := make([]dispatcher, *dispatcherCount)
	err = runConcurrently(len(dispatchers) / *listsPerSession, func(number int) error {
		sharing, start := dispatchers[number**listsPerSession:][:*listsPerSession], time.Now()
		var depots []string
		for i := range sharing {
			sharing[i].depot = *firstDepot + (number**listsPerSession+i)%*depotCount
			depots = append(depots, strconv.Itoa(sharing[i].depot))
		}
		rights := auth.Rights{Ranges: []auth.Range{{Prefix: keyPrefix, Where: map[string][]string{"depot": depots}}}}
		if *usesPrefixRight {
			rights = auth.Rights{Read: []string{keyPrefix}}
		}
		client, err := connect(ctx, config, number, rights)
		for i := 0; i < len(sharing) && err == nil; i, start = i+1, time.Now() {
			sharing[i].Client = client
			err = sharing[i].followList(ctx, &delays)
			openings.add(time.Since(start))
		}
		return err
	})
	if openings.print("first frame"); err == nil {
		err = transferShipments(ctx, admin)
	}
	if delays.print("from a transfer's start to its frame"); err == nil {
		err = runConcurrently(len(dispatchers), func(number int) error { return dispatchers[number].checkList(ctx, &queries, &reads) })
	}
	queries.print("query")
	reads.print("read by key")
	return err
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}
