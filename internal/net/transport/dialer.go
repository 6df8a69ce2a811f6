package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Dialer opens client connections.
type Dialer struct {
	Token         string
	IsMaintenance bool // see wire.Hello
	Options       Options
	// CheckWelcome, if set, returns an error for a server that the caller cannot use.
	CheckWelcome func(*wire.Welcome) error
}

// Handshake is a client connection that a server has accepted.
type Handshake struct {
	Conn     *Conn
	Welcome  *wire.Welcome
	Address  string        // as it was passed to Dial
	Duration time.Duration // from the start of the TCP handshake to the Welcome
}

// Close closes the connection.
func (h Handshake) Close() { h.Conn.Close() }

// Dial is Dialer.Dial with only a token, which may be empty, and options.
func Dial(ctx context.Context, address, token string, options Options) (*Conn, *wire.Welcome, error) {
	handshake, err := Dialer{Token: token, Options: options}.Dial(ctx, address)
	return handshake.Conn, handshake.Welcome, err
}

// Dial connects to the server at address. If its host name has several IP addresses, the first usable server
// wins. If the server refuses, the error has a *RefusedError. ctx bounds only the handshake.
func (d Dialer) Dial(ctx context.Context, address string) (Handshake, error) {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	endpoints, err := resolveEndpoints(ctx, address)
	if err != nil {
		return Handshake{}, err
	}
	handshake, failures := RaceAddresses(ctx, endpoints, DefaultStagger, func(ctx context.Context, endpoint string) (Handshake, error) {
		return d.dialEndpoint(ctx, address, endpoint)
	}, Handshake.Close)
	return handshake, errors.Join(failures...)
}

func (d Dialer) dialEndpoint(ctx context.Context, address, endpoint string) (Handshake, error) {
	startedAt := time.Now()
	socket, err := openSocket(ctx, endpoint)
	if err != nil {
		return Handshake{}, err
	}
	hello := &wire.Hello{ProtocolVersion: wire.ProtocolVersion, Token: d.Token, IsMaintenance: d.IsMaintenance}
	conn, welcome, err := sendHello(ctx, socket, address, hello, d.Options)
	if err != nil {
		return Handshake{}, err
	}
	if expected := d.Options.ClusterID; expected != 0 && welcome.ClusterId != 0 && welcome.ClusterId != expected {
		err = NewWrongClusterError(address, welcome.ClusterId, expected)
	} else if d.CheckWelcome != nil {
		err = d.CheckWelcome(welcome)
	}
	if err != nil {
		conn.Close()
		return Handshake{}, err
	}
	return Handshake{Conn: conn, Welcome: welcome, Address: address, Duration: time.Since(startedAt)}, nil
}

// NewWrongClusterError reports that the server at address is not in the expected cluster.
func NewWrongClusterError(address string, actual, expected uint64) error {
	return wrongClusterError(fmt.Sprintf("server %s belongs to cluster %016x, expected %016x", address, actual, expected))
}

// ErrWrongCluster matches the errors of NewWrongClusterError.
var ErrWrongCluster = errors.New("the server belongs to another cluster")

type wrongClusterError string

func (e wrongClusterError) Error() string { return string(e) }
func (wrongClusterError) Unwrap() error   { return ErrWrongCluster }

// hasHostName reports whether the HOST of a HOST:PORT address is a name, which may lead to several servers.
func hasHostName(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && host != "" && net.ParseIP(host) == nil
}

// resolveEndpoints returns each IP:PORT of a HOST:PORT address, in random order.
func resolveEndpoints(ctx context.Context, address string) ([]string, error) {
	if !hasHostName(address) {
		return []string{address}, nil
	}
	host, port, _ := net.SplitHostPort(address) // hasHostName has parsed it
	ips, err := net.DefaultResolver.LookupIPAddr(ctx, host)
	if err != nil {
		return nil, err
	}
	endpoints := make([]string, 0, len(ips))
	for _, index := range rand.Perm(len(ips)) {
		endpoints = append(endpoints, net.JoinHostPort(ips[index].String(), port))
	}
	return endpoints, nil
}

// visitEndpoints calls visit concurrently for each IP:PORT of addresses, and returns its first error. It skips
// the names that do not resolve.
func visitEndpoints(
	ctx context.Context, addresses []string, visit func(ctx context.Context, address, endpoint string) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, address := range addresses {
		group.Go(func() error {
			endpoints, _ := resolveEndpoints(ctx, address)
			for _, endpoint := range endpoints {
				group.Go(func() error { return visit(ctx, address, endpoint) })
			}
			return nil
		})
	}
	return group.Wait()
}

func openSocket(ctx context.Context, endpoint string) (net.Conn, error) {
	return (&net.Dialer{Control: configureSocket}).DialContext(ctx, "tcp", endpoint)
}
