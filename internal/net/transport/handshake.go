package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/connlimit"
)

const (
	// HandshakeTimeout bounds Dial and Accept.
	HandshakeTimeout = 5 * time.Second

	// maxTokenBytes allows a token of an identity provider about 1,200 groups.
	maxTokenBytes   = 64 << 10
	maxHelloBytes   = maxTokenBytes + 1<<10
	maxWelcomeBytes = 1 << 20
)

// RefusedError is a Failure that a server sent in a Welcome or in answer to CallAdmin.
type RefusedError struct {
	Address string
	Failure *wire.Failure
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("server %s refused: %s", e.Address, e.Failure.Message)
}

// Version1Error reports a server that runs by the rules of cluster version 1.
type Version1Error struct {
	Address   string
	ClusterID uint64
}

func (e *Version1Error) Error() string { return "server " + e.Address + " " + version1Message }

// Unwrap makes e a refusal that no retry ends.
func (e *Version1Error) Unwrap() error {
	return &RefusedError{Address: e.Address, Failure: wire.NewFailure(wire.Code_CODE_INVALID, "it %s", version1Message)}
}

const version1Message = "runs at cluster version 1; first upgrade every server to release b69ded6, " +
	"or stop all servers and then start them with this release"

// Listen opens a TCP listener whose connections inherit low retransmission timeouts. Pass each
// connection to Accept.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: configureSocket}
	config.SetMultipathTCP(false) // Go's default for listeners; it rejects the options of configureSocket
	return config.Listen(ctx, "tcp", address)
}

// sendHello performs the dialing side's handshake on stream, which it closes after an error. The host of address
// is the name that a TLS server must have.
func sendHello(
	ctx context.Context, stream net.Conn, address string, hello *wire.Hello, options Options,
) (*Conn, *wire.Welcome, error) {
	if len(hello.Token) > maxTokenBytes {
		_ = stream.Close() // nothing was sent
		return nil, nil, &RefusedError{Address: address, Failure: wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED,
			"the token has %d bytes; the limit is %d", len(hello.Token), maxTokenBytes)}
	}
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	if stream = wrapSocket(stream); options.TLS != nil {
		stream = newTLSClient(stream, address, options.TLS)
	}
	conn, welcome := NewConn(stream, options), new(wire.Welcome)
	err := conn.runWithContext(ctx, func() error {
		if err := conn.Send(hello); err != nil {
			return err
		}
		_, err := conn.receive(welcome, maxWelcomeBytes)
		return err
	})
	switch {
	case errors.Is(err, io.EOF) && options.TLS == nil:
		err = fmt.Errorf("handshake with %s: %w (if the server uses TLS, the client needs its certificate authority)", address, err)
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, ErrFrameTooLarge):
		err = fmt.Errorf("handshake with %s: %w (the address must be a server's --listen, not its --http-listen)", address, err)
	case err != nil:
		err = fmt.Errorf("handshake with %s: %w", address, err)
	case welcome.Failure != nil:
		err = &RefusedError{Address: address, Failure: welcome.Failure}
	case welcome.ProtocolVersion != wire.ProtocolVersion:
		err = &RefusedError{Address: address, Failure: newVersionFailure(wire.ProtocolVersion, welcome.ProtocolVersion)}
	case hello.Peer == nil && welcome.ShardCount != 0 && !welcome.HasAdvisoryLocks:
		err = &Version1Error{Address: address, ClusterID: welcome.ClusterId}
	default:
		if options.OnDial != nil {
			options.OnDial(conn)
		}
		return conn, welcome, nil
	}
	conn.Close()
	return nil, nil, err
}

// newTLSClient is used instead of tls.Dialer so that the connect timeout does not cover the TLS
// handshake, which is slow on a busy server.
func newTLSClient(socket net.Conn, address string, config *tls.Config) net.Conn {
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // the dialer has parsed it
	}
	return tls.Client(socket, config)
}

func newVersionFailure(clientVersion, serverVersion uint32) *wire.Failure {
	return wire.NewFailure(wire.Code_CODE_INVALID, "the client uses protocol version %d and the server version %d", clientVersion, serverVersion)
}

// runWithContext runs exchange, and closes the connection if ctx ends first.
func (c *Conn) runWithContext(ctx context.Context, exchange func() error) error {
	stop := context.AfterFunc(ctx, c.Close)
	err := exchange()
	if !stop() {
		return ctx.Err()
	}
	return err
}

// Accept reads the Hello of an incoming connection and checks its version. It blocks for at most
// HandshakeTimeout, and closes socket if it fails. The caller then calls Mesh.AcceptPeer if
// hello.Peer is set, and otherwise Conn.SendWelcome or Conn.Refuse.
func Accept(ctx context.Context, socket net.Conn, options Options) (*Conn, *wire.Hello, error) {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	if socket = wrapSocket(socket); options.TLS != nil {
		socket = cmp.Or(options.Handshakes, connlimit.NewHandshakeLimiter(1)).StartServer(socket, options.TLS)
	}
	conn, hello := NewConn(socket, options), new(wire.Hello)
	conn.setRejection(func(failure *wire.Failure) Message {
		failure.Message += "; expected the Hello of qgraph's own protocol, without HTTP"
		return &wire.Welcome{ProtocolVersion: wire.ProtocolVersion, Failure: failure}
	})
	err := conn.runWithContext(ctx, func() error {
		_, err := conn.receive(hello, maxHelloBytes)
		return err
	})
	conn.setRejection(nil)
	if err == nil && hello.ProtocolVersion != wire.ProtocolVersion {
		failure := newVersionFailure(hello.ProtocolVersion, wire.ProtocolVersion)
		conn.Refuse(failure)
		err = errors.New(failure.Message)
	}
	if err != nil {
		conn.Close()
		socket.Close() // releases the permit of options.Handshakes, and cannot block after conn.Close
		return nil, nil, fmt.Errorf("handshake with %s: %w", socket.RemoteAddr(), err)
	}
	if hello.Peer == nil && options.Injector != nil {
		options.Injector.AttachClient(conn)
	}
	return conn, hello, nil
}

// SendWelcome completes the handshake of an accepted connection. It sets welcome.ProtocolVersion.
func (c *Conn) SendWelcome(welcome *wire.Welcome) error {
	welcome.ProtocolVersion = wire.ProtocolVersion
	return c.Send(welcome)
}

// Refuse answers the Hello of an accepted connection with failure, and closes the connection.
func (c *Conn) Refuse(failure *wire.Failure) {
	_ = c.SendWelcome(&wire.Welcome{Failure: failure}) // fails only if the connection is closed already
	c.FlushAndClose()
}
