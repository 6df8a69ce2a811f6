package qgraph

import (
	"context"
	"errors"
)

// See client_wasip1.go.

var ErrOutdatedVersion = errors.New("qgraph: the expected version is outdated")

func (*Client) SetSchema(context.Context, string, string, SchemaOptions) error { return errNoClient }
func (*Client) DropSchema(context.Context, string, SchemaOptions) error        { return errNoClient }
func (*Client) ListSchemas(context.Context) (SchemaList, error)                { return SchemaList{}, errNoClient }
