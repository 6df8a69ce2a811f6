package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/dalmoor-freight/qgraph"
)

// maxRecordBytes exceeds the size of every message. The producer would fail a larger one alone, and still send the later ones of its key.
const maxRecordBytes = 16 << 20

// message is the value of a record, whose key is that of the object.
type message struct {
	Cursor     string           `json:"cursor"`
	Time       time.Time        `json:"time"`
	Principal  string           `json:"principal"`
	Annotation string           `json:"annotation,omitempty"`
	IsDeleted  bool             `json:"deleted,omitempty"`
	Object     *body            `json:"object,omitempty"`
	Adds       map[string]int64 `json:"adds,omitempty"`
	Previous   *body            `json:"previous,omitempty"`
}

type body struct {
	Exists bool        `json:"exists"`
	Value  *string     `json:"value,omitempty"`
	Bytes  []byte      `json:"value_base64,omitempty"` // unless the value is UTF-8
	Refs   []reference `json:"refs,omitempty"`
}

type reference struct {
	Label string `json:"label"`
	Key   string `json:"key"`
}

// orderedProducer sends no record after an earlier one of its key has failed.
//
// After a refusal, package kgo fails the records that are buffered for that partition, but sends those that are added
// later. So nothing is sent while a batch is being buffered.
type orderedProducer struct {
	*kgo.Client

	mutex sync.Mutex
	// hasPartitions is set once the topic's metadata has loaded. Until then, records join their buffers during a flush.
	hasPartitions bool
}

// newProducer relies on the defaults of package kgo: it partitions by key, and is idempotent, so its retries keep the order.
func newProducer(topic string, options ...kgo.Opt) (*orderedProducer, error) {
	client, err := kgo.NewClient(append(options,
		kgo.DefaultProduceTopic(topic), kgo.RequiredAcks(kgo.AllISRAcks()), kgo.ProducerBatchMaxBytes(maxRecordBytes),
		kgo.ManualFlushing(), kgo.MaxBufferedRecords(math.MaxInt32), // a consumer's batch is bounded already
	)...)
	return &orderedProducer{Client: client}, err
}

// produceInOrder returns nil once Kafka has acknowledged all records.
func (p *orderedProducer) produceInOrder(ctx context.Context, records []*kgo.Record) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.hasPartitions && len(records) > 0 {
		if err := p.flushRecordsLocked(ctx, records[:1]); err != nil {
			return err
		}
		p.hasPartitions, records = true, records[1:]
	}
	return p.flushRecordsLocked(ctx, records)
}

func (p *orderedProducer) flushRecordsLocked(ctx context.Context, records []*kgo.Record) error {
	results := make(chan error, len(records))
	for _, record := range records {
		p.Produce(ctx, record, func(_ *kgo.Record, err error) { results <- err })
	}
	err := p.Flush(ctx)
	for index := 0; err == nil && index < len(records); index++ {
		err = <-results
	}
	return err
}

// copyChanges acknowledges a batch only once Kafka has acknowledged all its records. It waits while either system is unavailable.
func copyChanges(ctx context.Context, client *qgraph.Client, consumer string, producer *orderedProducer) error {
	return client.Consume(ctx, consumer, qgraph.ConsumeOptions{Limit: 10_000}, func(batch []qgraph.CommittedTransaction) error {
		var records []*kgo.Record
		for _, transaction := range batch {
			for _, change := range transaction.Changes {
				value, err := json.Marshal(message{
					Cursor: transaction.Cursor, Time: transaction.Time.UTC(), Principal: transaction.Principal, Annotation: transaction.Annotation,
					IsDeleted: change.Deleted, Object: convertObject(change.Object), Adds: change.Adds, Previous: convertObject(change.Previous),
				})
				if err != nil {
					return err
				}
				records = append(records, &kgo.Record{Key: []byte(change.Key), Value: value})
			}
		}
		if err := producer.produceInOrder(ctx, records); err != nil {
			return fmt.Errorf("producing %d records, which come again at the next start: %w", len(records), err)
		}
		return nil
	})
}

func convertObject(object *qgraph.Object) *body {
	if object == nil {
		return nil
	}
	converted := &body{Exists: object.Exists}
	if !utf8.Valid(object.Value) {
		converted.Bytes = object.Value
	} else if object.Exists {
		converted.Value = new(string(object.Value))
	}
	for _, ref := range object.Refs {
		converted.Refs = append(converted.Refs, reference{ref.Label, ref.Key})
	}
	return converted
}
