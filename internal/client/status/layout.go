package status

import (
	"context"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// fetchedLayout is a layout, and the closed connection that it came from.
type fetchedLayout struct {
	layout            *wire.Layout
	declaredAddresses map[uint32]string
	source            transport.Handshake
}

// FetchLayout returns the layout of the first server among addresses that answers with one. It fails if the
// addresses lead to different clusters, unless Options.ClusterID selects one.
func (c Caller) FetchLayout(ctx context.Context, addresses ...string) (*wire.Layout, error) {
	fetched, err := c.fetchFirstLayout(ctx, addresses)
	return fetched.layout, err
}

func (c Caller) fetchFirstLayout(ctx context.Context, addresses []string) (fetchedLayout, error) {
	if len(addresses) == 0 {
		return fetchedLayout{}, errors.New("no server address was given")
	}
	fetched, failures := transport.RaceAddresses(ctx, addresses, transport.DefaultStagger, c.fetchLayoutFrom, func(fetchedLayout) {})
	if failures != nil {
		return fetchedLayout{}, errors.Join(failures...)
	}
	if c.Options.ClusterID == 0 {
		dialer := transport.Dialer{Token: c.Token, Options: c.Options}
		if err := dialer.CheckSingleCluster(ctx, fetched.source, addresses); err != nil {
			return fetchedLayout{}, err
		}
	}
	return fetched, nil
}

func (c Caller) fetchLayoutFrom(ctx context.Context, address string) (fetchedLayout, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	dialer := transport.Dialer{Token: c.Token, IsMaintenance: true, Options: c.Options}
	dialer.CheckWelcome = func(welcome *wire.Welcome) error {
		if welcome.ClusterId == 0 {
			return fmt.Errorf("%s: %w", address, ErrNoCluster)
		}
		return nil
	}
	handshake, err := dialer.Dial(ctx, address)
	if err != nil {
		return fetchedLayout{}, err
	}
	defer handshake.Close()
	request := &wire.Request{Id: 1, Operation: &wire.Request_Admin{Admin: &wire.AdminRequest{GetLayout: true}}}
	response, err := handshake.Conn.Call(ctx, address, request)
	if err == nil && response.GetAdmin().GetLayout() == nil {
		err = fmt.Errorf("%s: %w", address, ErrNoCluster)
	}
	return fetchedLayout{response.GetAdmin().GetLayout(), response.GetAdmin().GetDeclaredAddresses(), handshake}, err
}
