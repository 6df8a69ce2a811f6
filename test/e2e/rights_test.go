package e2e

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

func TestSecondOperationDoesNotAuthorizeAdminRequest(t *testing.T) {
	c := startSecuredCluster(t)
	conn, err := c.dial(t, 0, c.issueToken(t, "alice"))
	requireNoError(t, err)
	fields := new(wire.Request).ProtoReflect().Descriptor().Fields()
	admin, err := (&wire.AdminRequest{GetLayout: true}).MarshalVT()
	requireNoError(t, err)
	admin = protowire.AppendBytes(protowire.AppendTag(nil, fields.ByName("admin").Number(), protowire.BytesType), admin)
	for index := range fields.Len() {
		field := fields.Get(index)
		other := append(protowire.AppendTag(nil, field.Number(), protowire.VarintType), 1)
		if field.Message() != nil || field.Kind() == protoreflect.StringKind {
			other = append(protowire.AppendTag(nil, field.Number(), protowire.BytesType), 0)
		}
		for _, encoded := range [][]byte{slices.Concat(admin, other), slices.Concat(other, admin)} {
			request := &wire.Request{Id: 1}
			request.ProtoReflect().SetUnknown(encoded)
			response, err := conn.Call(newStepContext(t), c.servers[0].address, request)
			if _, isRefused := errors.AsType[*transport.RefusedError](err); !isRefused {
				requireNoError(t, err)
			}
			if response.GetAdmin() != nil {
				t.Errorf("a request with admin and %s was executed without the admin right", field.Name())
			}
		}
	}
}
