package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/coder/websocket"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/connlimit"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const (
	// unchargedMessageBytes lets small messages pass while large ones have used up a budget.
	unchargedMessageBytes = 32 << 10
	// chunkBytes takes half of the TypeScript client's default ping timeout on a link of 128 kbit/s.
	chunkBytes = 16 << 10
)

// acceptSocket upgrades request and reads the first message, of at most maxRequestBytes. It then calls
// serve, whose context ends when the gateway closes.
func (g *Gateway) acceptSocket(writer http.ResponseWriter, request *http.Request, serve func(context.Context, *websocket.Conn, []byte)) {
	g.socketCount.Add(1)
	defer g.socketCount.Add(-1)
	// The library's origin check is off because Protect has applied the stricter auth.OriginPolicy.
	socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return // Accept has answered
	}
	defer socket.CloseNow() //nolint:errcheck // fails only if it is closed already
	socket.SetReadLimit(maxRequestBytes)
	ctx, cancel := context.WithTimeout(g.lifetime, transport.HandshakeTimeout)
	first, err := g.watchRequests.readMessage(ctx, socket, false)
	cancel()
	if err != nil {
		return
	}
	// A browser answers pings by itself, also in a background tab, whose timers are throttled.
	ctx, cancel = context.WithCancel(g.lifetime)
	defer startHeartbeat(func() error {
		ctx, cancel := context.WithTimeout(ctx, heartbeatInterval)
		defer cancel()
		_ = socket.Ping(ctx) // a slow reader answers late, and a broken connection fails its next read
		return nil
	}).stop()
	defer cancel()
	serve(g.lifetime, socket, first)
}

// serveSession carries the client protocol over a WebSocket, one message per binary message. The
// TypeScript client uses it, and so has the same transactions, cache invalidation and watches as Go's.
func (g *Gateway) serveSession(writer http.ResponseWriter, request *http.Request) {
	g.acceptSocket(writer, request, func(ctx context.Context, socket *websocket.Conn, hello []byte) {
		conn, welcome := g.answerHello(ctx, request, hello)
		welcome.ProtocolVersion = wire.ProtocolVersion
		encoded, err := welcome.MarshalVT()
		if err == nil {
			err = socket.Write(ctx, websocket.MessageBinary, encoded)
		}
		if conn == nil {
			_ = socket.Close(websocket.StatusPolicyViolation, "refused") // the Welcome has the reason
			return
		}
		defer conn.Close()
		if err == nil {
			g.relayMessages(ctx, socket, conn, request.URL.Query().Has("chunks"))
		}
	})
}

// answerHello returns a nil connection if the Welcome is a refusal.
func (g *Gateway) answerHello(ctx context.Context, request *http.Request, encoded []byte) (*transport.Conn, *wire.Welcome) {
	refuse := func(code wire.Code, format string, arguments ...any) (*transport.Conn, *wire.Welcome) {
		return nil, &wire.Welcome{Failure: wire.NewFailure(code, format, arguments...)}
	}
	var hello wire.Hello
	if wire.Decode(encoded, &hello) != nil || hello.ProtocolVersion != wire.ProtocolVersion {
		return refuse(wire.Code_CODE_INVALID, "the first message must be a Hello of protocol version %d", wire.ProtocolVersion)
	}
	if hello.Peer != nil {
		return refuse(wire.Code_CODE_PERMISSION_DENIED, "the HTTP port does not carry server messages")
	}
	principal, err := g.findPrincipal(request, hello.Token)
	if err != nil {
		return nil, &wire.Welcome{Failure: auth.ConvertRefusal(err)}
	}
	if err := connlimit.GetSlot(request.Context()).Pin(); err != nil { // until the WebSocket is closed
		return refuse(wire.Code_CODE_OVERLOADED, "%v", err)
	}
	conn, welcome, err := g.backend.DialLocal(ctx, principal)
	if refused, isRefused := errors.AsType[*transport.RefusedError](err); isRefused {
		return nil, &wire.Welcome{Failure: refused.Failure}
	} else if err != nil {
		return refuse(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return conn, welcome
}

// relayMessages copies messages in both directions until either side ends.
func (g *Gateway) relayMessages(ctx context.Context, socket *websocket.Conn, conn *transport.Conn, acceptsChunks bool) {
	defer context.AfterFunc(ctx, conn.Close)()
	go func() {
		<-conn.Done()
		_ = socket.CloseNow() // ends a blocked Read or Write
	}()
	// Read and Write get no cancellable context, which would cost a registration per message.
	ctx = context.WithoutCancel(ctx)
	socket.SetReadLimit(transport.DefaultMaxFrameBytes)
	go func() {
		defer conn.Close()
		var message rawMessage
		for conn.Receive(&message) == nil && writeMessage(ctx, socket, message, acceptsChunks) == nil {
		}
	}()
	for {
		payload, err := g.admission.readMessage(ctx, socket, true)
		if errors.Is(err, txn.ErrOverloaded) {
			_ = socket.Close(websocket.StatusTryAgainLater, "the server is receiving too many large messages") // the session ends anyway
		}
		if err != nil || conn.Send((*rawMessage)(&payload)) != nil {
			return
		}
	}
}

// writeMessage sends a large message as a text message with its length, and then in chunks. A browser reports no
// progress within one WebSocket message, so its client could not tell a slow download from a silent server.
func writeMessage(ctx context.Context, socket *websocket.Conn, message []byte, acceptsChunks bool) error {
	if !acceptsChunks || len(message) <= chunkBytes {
		return socket.Write(ctx, websocket.MessageBinary, message)
	}
	err := socket.Write(ctx, websocket.MessageText, []byte(strconv.Itoa(len(message))))
	for chunk := range slices.Chunk(message, chunkBytes) {
		if err == nil {
			err = socket.Write(ctx, websocket.MessageBinary, chunk)
		}
	}
	return err
}

// writeText sends one text message, and gives its reader transferTimeout for each streamChunkBytes.
func writeText(ctx context.Context, socket *websocket.Conn, text []byte) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(transferTimeout, cancel)
	defer timer.Stop()
	if len(text) <= streamChunkBytes {
		return socket.Write(ctx, websocket.MessageText, text)
	}
	writer, err := socket.Writer(ctx, websocket.MessageText)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(text, streamChunkBytes) {
		if _, err := writer.Write(chunk); err != nil {
			return err
		}
		timer.Reset(transferTimeout)
	}
	return writer.Close()
}

// readMessage charges a message's bytes beyond unchargedMessageBytes until it is complete. confirmsProgress is for
// the client protocol; see uploadReader.
func (a *admission) readMessage(ctx context.Context, socket *websocket.Conn, confirmsProgress bool) ([]byte, error) {
	_, reader, err := socket.Reader(ctx)
	if err != nil {
		return nil, err
	}
	start, err := io.ReadAll(io.LimitReader(reader, unchargedMessageBytes))
	if err != nil || len(start) < unchargedMessageBytes {
		return start, err
	}
	timer := time.AfterFunc(transferTimeout, func() { _ = socket.CloseNow() })
	defer timer.Stop()
	if confirmsProgress {
		reader = &uploadReader{Reader: reader, ctx: ctx, socket: socket, timer: timer, confirmedAt: time.Now()}
	}
	share := a.newCharge()
	defer share.releaseBytes()
	body := chargedBody{io.NopCloser(reader), share, ctx, defaultTimeout}
	return io.ReadAll(io.MultiReader(bytes.NewReader(start), body))
}

// rawMessage is a transport.Message that stays encoded.
type rawMessage []byte

func (m *rawMessage) SizeVT() int { return len(*m) }

func (m *rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, *m), nil }

func (m *rawMessage) UnmarshalVTUnsafe(payload []byte) error {
	*m = payload
	return nil
}
