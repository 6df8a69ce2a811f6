//go:build !wasip1

package qgraph

import (
	"context"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// CreateIndex declares an index, and returns once it is ready. Writers go on meanwhile, and the build continues
// if ctx ends. It changes nothing if an equal index exists, and fails with ErrInvalid if a different one has the name.
// If existing objects violate a unique index, the error is a *UniqueViolationError. An ambiguous field or condition, and an
// existing value that does not fit, give ErrInvalid. It needs the admin right.
//
// If the request gets no answer, the error's message says that the outcome is unknown. The request may then take effect
// until another CreateIndex or DropIndex of that name succeeds, or a DropIndex of it returns ErrNotFound.
func (c *Client) CreateIndex(ctx context.Context, declared Index) (err error) {
	definition := &wire.IndexDefinition{
		Name: declared.Name, Prefix: declared.Prefix, Fields: declared.Fields, Conditions: declared.Where,
		IsUnique: declared.Unique, PartitionCount: declared.Partitions, PartitionBy: declared.PartitionBy,
	}
	if declared.ExpireAfter != nil {
		if definition.ExpireAfterSeconds, err = index.ConvertLifetime(*declared.ExpireAfter); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	_, err = c.session.Engine.CreateIndex(ctx, definition, nil)
	return exportError(err)
}

// ListIndexes returns the indexes whose prefixes the client may read, in order of creation.
func (c *Client) ListIndexes(ctx context.Context) ([]IndexStatus, error) {
	listed, err := c.session.Engine.ListIndexes(ctx)
	var statuses []IndexStatus
	for _, status := range listed {
		statuses = append(statuses, IndexStatus{
			Index: exportIndex(status.Definition),
			State: IndexState(status.State.FormatName()), Progress: status.Progress, ObjectCount: status.ObjectCount, Error: status.Error,
			ExpiryPaused: status.IsExpiryPaused, Warning: status.Warning,
		})
	}
	return statuses, err
}

func exportIndex(d *wire.IndexDefinition) Index {
	exported := Index{
		Name: d.Name, Prefix: d.Prefix, Fields: d.Fields, Where: d.Conditions, Unique: d.IsUnique,
		Partitions: d.PartitionCount, PartitionBy: d.PartitionBy,
	}
	if d.ExpireAfterSeconds != nil {
		exported.ExpireAfter = new(time.Duration(*d.ExpireAfterSeconds) * time.Second)
	}
	return exported
}

// DropIndex removes an index, and returns once no writer maintains it. The error is ErrNotFound if there is none.
// It needs the admin right. Its outcome can be unknown, like that of CreateIndex.
func (c *Client) DropIndex(ctx context.Context, name string) error {
	return c.session.Engine.DropIndex(ctx, name)
}
