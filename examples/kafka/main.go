// Kafka copies the changes of a qgraph consumer to a Kafka topic, at least once and in each key's order.
package main

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/dalmoor-freight/qgraph"
)

var (
	addresses = flag.String("address", "127.0.0.1:7400", "qgraph servers, separated by commas")
	usesTLS   = flag.Bool("tls", false, "connect to qgraph with TLS and the token in QGRAPH_TOKEN; SSL_CERT_FILE names the authority")
	consumer  = flag.String("consumer", "kafka", "the name of an existing qgraph consumer")
	brokers   = flag.String("brokers", "127.0.0.1:9092", "Kafka brokers, separated by commas")
	topic     = flag.String("topic", "qgraph", "the name of an existing topic")
)

func main() {
	flag.Parse()
	if err := runSink(); !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func runSink() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process
	config := qgraph.Config{Addresses: strings.Split(*addresses, ",")}
	if *usesTLS {
		config.TLS, config.Token = new(tls.Config), os.Getenv("QGRAPH_TOKEN")
	}
	client, err := qgraph.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer client.Close()
	producer, err := newProducer(*topic, kgo.SeedBrokers(strings.Split(*brokers, ",")...), kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelWarn, nil)))
	if err != nil {
		return err
	}
	defer producer.Close()
	return copyChanges(ctx, client, *consumer, producer)
}
