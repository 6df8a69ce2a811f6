package standby

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// A standby stores most objects under the primary's keys. Those of shadowedKeys it stores under shadowPrefix: it builds its
// own indexes, and has neither a feed nor consumers until its promotion.
const shadowPrefix = keyspace.StandbyPrefix + "primary/"

var shadowedKeys = []string{index.RegistryKey, wire.RetentionKey, keyspace.ConsumerTableKey}

// translateKey returns the standby's key for one of the primary, or "" if the standby has no such object.
func translateKey(key string) string {
	switch {
	case !strings.HasPrefix(key, keyspace.SystemPrefix):
		return key
	case slices.Contains(shadowedKeys, key):
		return shadowPrefix + key
	case keyspace.IsReplicatedKey(key) && key != keyspace.ConsumerDefinitionsKey:
		return key
	}
	return ""
}

// editMetadata raises the version of the metadata in any case, so that servers load the entities that an applier has written.
func (s controlStore) editMetadata(ctx context.Context, edit metadata.Edit) error {
	for {
		err := bulk.Retry(func() error {
			version, err := metadata.ReadVersion(ctx, s.Engine)
			if err != nil {
				return err
			}
			_, err = metadata.Update(ctx, s.Engine, &wire.MetadataCondition{ExpectedVersion: version}, func(tx *txn.Tx, draft *wire.Metadata) error {
				if err := s.checkOwner(tx); err != nil {
					return err
				}
				return edit(tx, draft)
			})
			return err
		})
		if !errors.Is(err, metadata.ErrOutdated) {
			return err
		}
	}
}

// publishMetadata also ends the standby's own feed, which would have the applier's transactions.
func (s controlStore) publishMetadata(ctx context.Context) error {
	return s.editMetadata(ctx, func(_ *txn.Tx, draft *wire.Metadata) error {
		draft.SetChangeRetention(nil)
		return nil
	})
}

// shadowOwnSettings is for a former primary, whose settings are also those of its successor. It may be repeated.
func (s controlStore) shadowOwnSettings(ctx context.Context) error {
	return s.editMetadata(ctx, func(tx *txn.Tx, draft *wire.Metadata) error {
		if _, isRetaining := draft.Get(wire.RetentionKind, wire.RetentionName); !isRetaining {
			return nil // an earlier call has ended the feed
		}
		objects, err := tx.GetMany(shadowedKeys...)
		for i, object := range objects {
			err = errors.Join(err, tx.Put(shadowPrefix+shadowedKeys[i], object.Value))
		}
		draft.SetChangeRetention(nil)
		return errors.Join(err, replaceConsumers(tx, nil))
	})
}

// startOwnFeed gives the standby the primary's retention, and returns a cursor that precedes every later commit.
func (s controlStore) startOwnFeed(ctx context.Context) (cursor string, _ error) {
	err := s.editMetadata(ctx, func(tx *txn.Tx, draft *wire.Metadata) error {
		value, err := readValue(tx, shadowPrefix+wire.RetentionKey)
		if draft.SetChangeRetention(wire.NewDefaultRetention()); len(value) > 0 {
			draft.SetChangeRetention(wire.DecodeChangeRetention(value))
		}
		return err
	})
	if err == nil {
		_, err = s.callAdmin(ctx, &wire.AdminRequest{PublishMetadata: true})
	}
	if err != nil {
		return "", err
	}
	return s.fetchLatestCursor(ctx)
}

func (c *Cluster) fetchLatestCursor(ctx context.Context) (cursor string, err error) {
	err = bulk.Retry(func() error {
		page, err := c.getFeed().ReadPage(ctx, &wire.ReadFeedRequest{After: feedcursor.Latest})
		cursor = page.GetCursor()
		return err
	})
	return cursor, err
}

func readConsumerTable(tx *txn.Tx, key string) (*wire.ConsumerTable, error) {
	value, err := readValue(tx, key)
	if err != nil {
		return nil, err
	}
	table := new(wire.ConsumerTable)
	return table, wire.Decode(value, table)
}

// replaceConsumers keeps the table's version, so that no delayed request about a consumer applies.
func replaceConsumers(tx *txn.Tx, consumers []*wire.Consumer) error {
	table, err := readConsumerTable(tx, keyspace.ConsumerTableKey)
	if err != nil {
		return err
	}
	table.Consumers = consumers
	return tx.Put(keyspace.ConsumerTableKey, wire.Encode(table))
}

// adoptConsumers gives the standby the primary's consumers. Those of completeNames continue at cursor. It returns the
// others, which are expired: no cursor of the standby has the transactions that they have yet to process.
func adoptConsumers(tx *txn.Tx, completeNames []string, cursor string) (expired []*wire.Consumer, _ error) {
	table, err := readConsumerTable(tx, shadowPrefix+keyspace.ConsumerTableKey)
	if err != nil {
		return nil, err
	}
	var adopted []*wire.Consumer
	for _, source := range slices.DeleteFunc(table.Consumers, (*wire.Consumer).GetIsBackup) {
		consumer := backup.NewExpiredConsumer(source)
		if adopted = append(adopted, consumer); slices.Contains(completeNames, consumer.Name) {
			consumer.Cursor = cursor
		} else {
			expired = append(expired, consumer)
		}
	}
	own, err := readConsumerTable(tx, keyspace.ConsumerTableKey)
	if err != nil {
		return nil, err
	}
	own.Consumers = adopted
	own.InheritVersions(table)
	return expired, tx.Put(keyspace.ConsumerTableKey, wire.Encode(own))
}

// expireOwnConsumers returns the consumers that it has expired. Those of backups and standbys read only this cluster, and continue.
func expireOwnConsumers(tx *txn.Tx) (expired []*wire.Consumer, _ error) {
	table, err := readConsumerTable(tx, keyspace.ConsumerTableKey)
	if err != nil {
		return nil, err
	}
	for index, consumer := range table.Consumers {
		if !consumer.IsBackup {
			table.Consumers[index] = backup.NewExpiredConsumer(consumer)
			expired = append(expired, table.Consumers[index])
		}
	}
	return expired, replaceConsumers(tx, table.Consumers)
}
