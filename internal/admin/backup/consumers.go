package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// DecodeConsumerTable takes the object with keyspace.ConsumerTableKey.
func DecodeConsumerTable(object *wire.SnapshotObject) (*wire.ConsumerTable, error) {
	decoded, err := decodeObject(object)
	if err != nil {
		return nil, err
	}
	table := new(wire.ConsumerTable)
	return table, wire.Decode(decoded.Value, table)
}

// restoreConsumers stores each consumer with a cursor of another cluster, so it is expired until its owner resets it. No cursor
// of the restored cluster would be right: the consumer may lack changes that the backup has, or have processed later ones.
func (r *restorer) restoreConsumers(ctx context.Context) error {
	if len(r.metadata.consumers) == 0 && len(r.metadata.consumerTable.GetDeletedNames()) == 0 {
		return nil
	}
	err := r.states.runTransaction(ctx, func(tx *txn.Tx) error {
		if _, err := r.states.readOwnState(tx); err != nil {
			return err
		}
		objects, err := tx.GetMany(keyspace.ConsumerTableKey)
		if err != nil {
			return err
		}
		table := new(wire.ConsumerTable)
		if err := wire.Decode(objects[0].Value, table); err != nil {
			return err
		}
		table.InheritVersions(r.metadata.consumerTable)
		for _, consumer := range r.metadata.consumers {
			table.Consumers = slices.DeleteFunc(table.Consumers, func(c *wire.Consumer) bool { return c.Name == consumer.Name })
			table.Consumers = append(table.Consumers, NewExpiredConsumer(consumer))
		}
		slices.SortFunc(table.Consumers, func(a, b *wire.Consumer) int { return strings.Compare(a.Name, b.Name) })
		return errors.Join(tx.Put(keyspace.ConsumerTableKey, wire.Encode(table)), tx.Put(keyspace.ConsumerDefinitionsKey, nil))
	})
	if err != nil || len(r.metadata.consumers) == 0 {
		return err
	}
	r.progress.Report(DescribeExpiredConsumers("the restored", r.metadata.consumers))
	return nil
}

// DescribeExpiredConsumers returns a message that starts with determiner, and has the commands that reset consumers.
// addresses is as in cmdline.Format.
func DescribeExpiredConsumers(determiner string, consumers []*wire.Consumer, addresses ...string) string {
	message := determiner + " consumers are expired, and deliver nothing; reset each one, and then reload its data from an export:"
	for _, consumer := range consumers {
		message += "\n  " + cmdline.Format(addresses, listResetArguments(consumer)...)
	}
	return message
}

// NewExpiredConsumer replaces the cluster ID, so that the cursor has expired in the backup's own cluster too.
func NewExpiredConsumer(source *wire.Consumer) *wire.Consumer {
	cursor, _, _ := feedcursor.Parse(source.Cursor) // any value will do
	return &wire.Consumer{
		Name: source.Name, Owner: source.Owner, Prefixes: source.Prefixes, IsShared: source.IsShared,
		ExcludedPrefixes: source.ExcludedPrefixes, PartitionCount: source.PartitionCount,
		Cursor: cursor.Format(feedcursor.RestoredClusterID),
	}
}

func listResetArguments(consumer *wire.Consumer) []string {
	arguments := []string{"changes", "consumer", "reset", consumer.Name, "--after", feedcursor.Latest}
	for _, prefix := range consumer.Prefixes {
		arguments = append(arguments, "--prefix", prefix)
	}
	for _, prefix := range consumer.ExcludedPrefixes {
		arguments = append(arguments, "--exclude-prefix", prefix)
	}
	if consumer.PartitionCount > 1 {
		arguments = append(arguments, "--partitions", fmt.Sprint(consumer.PartitionCount))
	}
	if consumer.IsShared {
		arguments = append(arguments, "--shared")
	}
	return arguments
}
