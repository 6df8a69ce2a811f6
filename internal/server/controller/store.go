package controller

import (
	"context"
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// ClientStore is the Store of a real cluster.
type ClientStore struct {
	GetSession func(ctx context.Context) (*session.Session, error)
	ShardCount uint32
}

// Update implements Store.
func (s *ClientStore) Update(ctx context.Context, edit func(stored []byte) ([]byte, error)) error {
	client, err := s.GetSession(ctx)
	if err != nil {
		return err
	}
	return EngineStore{Engine: client.Engine, ShardCount: s.ShardCount}.Update(ctx, edit)
}

// EngineStore is a Store on a client that exists already.
type EngineStore struct {
	Engine     *txn.Engine
	ShardCount uint32
	// WriteWithLayout, unless nil, runs in each transaction that replaces the object.
	WriteWithLayout func(*txn.Tx) error
}

// Update implements Store.
func (s EngineStore) Update(ctx context.Context, edit func(stored []byte) ([]byte, error)) error {
	key := keyspace.FindLayoutKey(s.ShardCount)
	return s.Engine.Run(ctx, txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) error {
		object, err := tx.Get(key)
		if err != nil && !errors.Is(err, txn.ErrNotFound) {
			return err
		}
		edited, err := edit(object.Value)
		if err != nil || edited == nil {
			return err
		}
		if s.WriteWithLayout != nil {
			if err := s.WriteWithLayout(tx); err != nil {
				return err
			}
		}
		return tx.Put(key, edited)
	})
}
