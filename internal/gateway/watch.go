package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/coder/websocket"
	"google.golang.org/protobuf/types/known/structpb"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/auth"
	"github.com/dalmoor-freight/qgraph/internal/txn"
)

const maxWatchRequestBytes = 1 << 20

// streamWatch passes frames to send until it fails. The result is a *connect.Error.
func (g *Gateway) streamWatch(ctx context.Context, principal *auth.Principal, request *qgraphv1.WatchRequest, send func(*qgraphv1.WatchResponse) error) error {
	share := &charge{admission: &g.admission}
	defer share.resetReadBytes()
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, chargeKey{}, share))
	defer cancel(nil)
	defer context.AfterFunc(g.lifetime, func() { cancel(txn.ErrClosed) })()
	defer g.authenticator.WatchValidity(principal, func(err error) { cancel(fmt.Errorf("%w: %w", txn.ErrPermissionDenied, err)) })()
	err := g.runWatcher(ctx, principal, request, func(response *qgraphv1.WatchResponse) error {
		defer share.resetReadBytes()
		return send(response)
	})
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return convertError(err)
}

func (g *Gateway) runWatcher(ctx context.Context, principal *auth.Principal, request *qgraphv1.WatchRequest, send func(*qgraphv1.WatchResponse) error) error {
	opened, err := openSession(ctx, g.backend, principal, 0)
	if err != nil {
		return err
	}
	defer opened.Close()
	home, err := opened.GetHome(ctx)
	if err != nil {
		return err
	}
	options := txn.WatchOptions{Keys: request.Keys, Prefixes: request.Prefixes, Interval: time.Duration(request.IntervalMs) * time.Millisecond}
	watcher, err := opened.Engine.Watch(ctx, options)
	if err != nil {
		return err
	}
	defer watcher.Close()
	for {
		frame, err := watcher.Next(ctx)
		if err == nil {
			err = send(&qgraphv1.WatchResponse{Initial: frame.Initial, Objects: newEpoch(home.ClusterID).convertObjects(frame.Objects...)})
		}
		if err != nil {
			return err
		}
	}
}

func (s service) Watch(ctx context.Context, request *qgraphv1.WatchRequest, stream *connect.ServerStream[qgraphv1.WatchResponse]) error {
	return s.streamWatch(ctx, getPrincipal(ctx), request, stream.Send)
}

// streamJSON runs the watch that encoded describes, and writes each frame and finally the error as
// one line of JSON.
func (g *Gateway) streamJSON(ctx context.Context, encoded []byte, authenticate func(token string) (*auth.Principal, error), write func([]byte) error) {
	writeMessage := func(message any) error {
		line, err := jsonCodec{}.Marshal(message)
		if err != nil {
			return err
		}
		return write(line)
	}
	var request qgraphv1.WatchRequest
	err := jsonCodec{}.Unmarshal(encoded, &request)
	if err != nil {
		err = connect.NewError(connect.CodeInvalidArgument, err)
	} else if principal, refusal := authenticate(request.Token); refusal != nil {
		err = connect.NewError(connect.CodeUnauthenticated, refusal)
	} else {
		err = g.streamWatch(ctx, principal, &request, func(response *qgraphv1.WatchResponse) error { return writeMessage(response) })
	}
	failure, _ := errors.AsType[*connect.Error](err)
	if message, err := structpb.NewStruct(map[string]any{"error": map[string]any{"code": failure.Code().String(), "message": failure.Message()}}); err == nil {
		_ = writeMessage(message) // fails only if the caller has gone
	}
}

// serveWatchSocket takes a WatchRequest as the first message, and answers with text messages.
func (g *Gateway) serveWatchSocket(writer http.ResponseWriter, request *http.Request) {
	g.acceptSocket(writer, request, maxWatchRequestBytes, func(ctx context.Context, socket *websocket.Conn, encoded []byte) {
		ctx = socket.CloseRead(ctx)
		authenticate := func(token string) (*auth.Principal, error) { return g.authenticator.Authenticate(request.TLS, token) }
		g.streamJSON(ctx, encoded, authenticate, func(line []byte) error {
			ctx, cancel := context.WithTimeout(ctx, transferTimeout)
			defer cancel()
			return socket.Write(ctx, websocket.MessageText, line)
		})
		_ = socket.Close(websocket.StatusNormalClosure, "") // the last message has the reason
	})
}

// serveWatchLines answers a POST with JSON Lines, for curl.
func (g *Gateway) serveWatchLines(writer http.ResponseWriter, request *http.Request) {
	encoded, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxWatchRequestBytes))
	if err != nil {
		writeError(writer, request, connect.NewError(connect.CodeInvalidArgument, err))
		return
	}
	writer.Header().Set("Content-Type", "application/jsonl")
	ctx, controller := request.Context(), http.NewResponseController(writer)
	g.streamJSON(ctx, encoded, func(string) (*auth.Principal, error) { return getPrincipal(ctx), nil }, func(line []byte) error {
		_ = controller.SetWriteDeadline(time.Now().Add(transferTimeout)) // if it fails, so does Write
		_, err := writer.Write(line)
		return errors.Join(err, controller.Flush(), controller.SetWriteDeadline(time.Time{}))
	})
}
