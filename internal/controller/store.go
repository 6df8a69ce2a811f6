package controller

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/txn"
)

// ClientStore is the Store of a real cluster. It connects on first use.
type ClientStore struct {
	Connect    func(ctx context.Context) (*qgraph.Client, error)
	ShardCount uint32

	mutex  sync.Mutex
	client *qgraph.Client
}

// findLayoutKey returns the key of the layout object: the first of a fixed series that is on shard 0.
func findLayoutKey(shardCount uint32) string {
	for tag := 0; ; tag++ {
		if key := fmt.Sprintf("%slayout/{%d}", keyspace.SystemPrefix, tag); keyspace.FindShard(key, shardCount) == systemShard {
			return key
		}
	}
}

// Update implements Store.
func (s *ClientStore) Update(ctx context.Context, edit func(stored []byte) ([]byte, error)) error {
	client, err := s.getClient(ctx)
	if err != nil {
		return err
	}
	key := findLayoutKey(s.ShardCount)
	return client.Update(ctx, func(tx *qgraph.Tx) error {
		object, err := tx.Get(key)
		if err != nil && !errors.Is(err, qgraph.ErrNotFound) {
			return err
		}
		edited, err := edit(object.Value)
		if err != nil || edited == nil {
			return err
		}
		return tx.Put(key, edited)
	}, txn.AllowSystemKeys)
}

func (s *ClientStore) getClient(ctx context.Context) (_ *qgraph.Client, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.client == nil {
		s.client, err = s.Connect(ctx)
	}
	return s.client, err
}

// Close disconnects.
func (s *ClientStore) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.client != nil {
		_ = s.client.Close() // always nil
	}
}
