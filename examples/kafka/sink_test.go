package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/qgraphtest"
)

const (
	testTopic            = "changes"
	keyCount, roundCount = 20, 30
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// refuseProduce returns a response that fails every partition of request for good.
func refuseProduce(request *kmsg.ProduceRequest) kmsg.Response {
	response := request.ResponseKind().(*kmsg.ProduceResponse)
	for _, topic := range request.Topics {
		refused := kmsg.ProduceResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID}
		for _, partition := range topic.Partitions {
			refused.Partitions = append(refused.Partitions, kmsg.ProduceResponseTopicPartition{Partition: partition.Partition, ErrorCode: kerr.TopicAuthorizationFailed.Code})
		}
		response.Topics = append(response.Topics, refused)
	}
	return response
}

// In every other round the brokers refuse a request, which ends the sink, or close a connection. A reader that skips repeated cursors must
// still get every value of every key, in order.
func TestEveryChangeArrivesInOrderDespiteFailures(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	client := qgraphtest.NewClient(t)
	requireSuccess(t, client.EnableChanges(ctx, qgraph.ChangeRetention{}))
	_, err := client.CreateConsumer(ctx, "kafka", qgraph.ConsumerOptions{Partitions: 4})
	requireSuccess(t, err)
	cluster, err := kfake.NewCluster(kfake.NumBrokers(3), kfake.SeedTopics(6, testTopic))
	requireSuccess(t, err)
	defer cluster.Close()
	options := []kgo.Opt{kgo.SeedBrokers(cluster.ListenAddrs()...), kgo.MetadataMinAge(10 * time.Millisecond), kgo.RetryBackoffFn(func(int) time.Duration { return time.Millisecond })}

	failureCounts := make(chan int)
	go func() {
		failureCount := 0
		for ctx.Err() == nil {
			producer, err := newProducer(testTopic, options...)
			if err == nil {
				err = copyChanges(ctx, client, "kafka", producer)
				producer.Close()
			}
			if errors.Is(err, kerr.TopicAuthorizationFailed) {
				failureCount++
			}
		}
		failureCounts <- failureCount
	}()
	defer func() {
		cancel()
		if failureCount := <-failureCounts; failureCount == 0 {
			t.Error("no refusal has ended the sink")
		}
	}()

	reader, err := kgo.NewClient(append(options, kgo.ConsumeTopics(testTopic), kgo.FetchMaxWait(20*time.Millisecond))...)
	requireSuccess(t, err)
	defer reader.Close()
	cursors, valueCounts, receivedCount := map[string]string{}, map[string]int{}, 0
	checkRecord := func(record *kgo.Record) {
		var received message
		requireSuccess(t, json.Unmarshal(record.Value, &received))
		if key := string(record.Key); received.Cursor > cursors[key] {
			if expected := strconv.Itoa(valueCounts[key]); *received.Object.Value != expected || received.Annotation != "round "+expected {
				t.Fatalf("the next message of %s is %s, expected the value %s", key, record.Value, expected)
			}
			cursors[key], valueCounts[key], receivedCount = received.Cursor, valueCounts[key]+1, receivedCount+1
		}
	}
	for round := range roundCount {
		if round%2 == 0 {
			cluster.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
				if round%4 == 0 {
					return refuseProduce(request.(*kmsg.ProduceRequest)), nil, true
				}
				return nil, errors.New("the broker closes the connection"), true
			})
		}
		requireSuccess(t, client.Update(ctx, func(tx *qgraph.Tx) (err error) {
			for index := range keyCount {
				err = errors.Join(err, tx.Put(fmt.Sprint("shipment/", index), fmt.Append(nil, round)))
			}
			return err
		}, qgraph.WithAnnotation(fmt.Sprint("round ", round))))
		for round%2 == 1 && receivedCount < (round+1)*keyCount {
			fetches := reader.PollFetches(ctx)
			requireSuccess(t, fetches.Err())
			fetches.EachRecord(checkRecord)
		}
	}
}

// The batch exceeds the buffer that the options ask for, as a large one exceeds the default.
func TestNoChangeIsSentAfterARefusedOneOfItsKey(t *testing.T) {
	const changeCount = 100
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	client := qgraphtest.NewClient(t)
	requireSuccess(t, client.EnableChanges(ctx, qgraph.ChangeRetention{}))
	_, err := client.CreateConsumer(ctx, "kafka", qgraph.ConsumerOptions{})
	requireSuccess(t, err)
	for index := range changeCount {
		requireSuccess(t, client.Update(ctx, func(tx *qgraph.Tx) error { return tx.Put("depot", fmt.Append(nil, index)) }))
	}
	cluster, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, testTopic))
	requireSuccess(t, err)
	defer cluster.Close()
	var requestCount atomic.Int32
	cluster.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		if cluster.KeepControl(); requestCount.Add(1) != 2 {
			return nil, nil, false
		}
		return refuseProduce(request.(*kmsg.ProduceRequest)), nil, true
	})
	producer, err := newProducer(testTopic, kgo.SeedBrokers(cluster.ListenAddrs()...), kgo.MaxBufferedRecords(10))
	requireSuccess(t, err)
	defer producer.Close()
	if err := copyChanges(ctx, client, "kafka", producer); !errors.Is(err, kerr.TopicAuthorizationFailed) || requestCount.Load() != 2 {
		t.Errorf("the sink has ended with %v after %d requests, expected the refusal of the second, and no third", err, requestCount.Load())
	}
}
