//go:build !wasip1

package qgraph

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// ErrOutdatedVersion reports that a change of a schema has had no effect, because of its SchemaOptions.ExpectedVersion.
var ErrOutdatedVersion = txn.ErrIndexRequestOutdated

// SetSchema declares or replaces the JSON Schema of the objects whose keys start with prefix, and returns once it is in
// force. From then on, a write of a value that does not fit fails with ErrInvalid. The servers then check the existing
// objects, and ListSchemas has the result. An equal schema is checked again if it has violations, and is otherwise left
// as it is. It needs the admin right.
//
// If the request gets no answer, the error's message says that the outcome is unknown. The request may then take effect
// until another SetSchema or DropSchema of that prefix succeeds.
func (c *Client) SetSchema(ctx context.Context, prefix, document string, options SchemaOptions) error {
	_, err := c.session.Engine.ChangeSchema(ctx, &wire.SchemaRequest{Set: &wire.Schema{Prefix: prefix, Document: document}}, options.ExpectedVersion)
	return err
}

// DropSchema removes the schema of prefix, and returns once no shard enforces it. The error is ErrNotFound if there is none.
// It needs the admin right. Its outcome can be unknown, like that of SetSchema.
func (c *Client) DropSchema(ctx context.Context, prefix string, options SchemaOptions) error {
	_, err := c.session.Engine.ChangeSchema(ctx, &wire.SchemaRequest{Drop: &prefix}, options.ExpectedVersion)
	return err
}

// ListSchemas returns the schemas whose prefixes the client may read.
func (c *Client) ListSchemas(ctx context.Context) (SchemaList, error) {
	listed, err := c.session.Engine.FetchSchemas(ctx)
	if err != nil {
		return SchemaList{}, err
	}
	list := SchemaList{Version: txn.FormatSchemaVersion(listed)}
	for _, status := range listed.Schemas {
		exported := SchemaStatus{
			Prefix: status.Schema.Prefix, Document: status.Schema.Document, State: SchemaState(status.State.FormatName()), Progress: status.Progress,
			ObjectCount: status.Findings.GetObjectCount(), ViolationCount: status.Findings.GetViolationCount(),
		}
		for _, violation := range status.Findings.GetViolations() {
			exported.Violations = append(exported.Violations, SchemaViolation{violation.Key, violation.Path, violation.Message})
		}
		list.Schemas = append(list.Schemas, exported)
	}
	return list, nil
}
