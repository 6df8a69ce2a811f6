package transport

import (
	"context"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// CallAdmin sends one request to the server at address on a connection of its own. If the server
// answers with a Failure, the error is a *RefusedError.
func CallAdmin(ctx context.Context, address, token string, options Options, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	handshake, err := Dialer{Token: token, IsMaintenance: true, Options: options}.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	defer handshake.Close()
	response, err := handshake.Conn.Call(ctx, address, &wire.Request{Id: 1, Operation: &wire.Request_Admin{Admin: request}})
	if err != nil {
		return nil, err
	}
	if response.Admin == nil {
		return new(wire.AdminResponse), nil
	}
	return response.Admin, nil
}

// Call sends request on a client connection to address that has no other request outstanding, and
// waits for the response. A Failure is returned as a *RefusedError; any other error closes the
// connection.
func (c *Conn) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	var batch wire.ResponseBatch
	err := c.runWithContext(ctx, func() error {
		err := c.Send(&wire.RequestBatch{Requests: []*wire.Request{request}})
		for err == nil && len(batch.Responses) == 0 {
			batch.Reset()
			err = c.Receive(&batch)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("request to %s: %w", address, err)
	}
	response := batch.Responses[0]
	if response.Failure != nil {
		return nil, &RefusedError{Address: address, Failure: response.Failure}
	}
	return response, nil
}
