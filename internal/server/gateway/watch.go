package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/coder/websocket"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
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
	sessionServer, err := opened.GetSessionServer(ctx)
	if err != nil {
		return err
	}
	options, err := convertWatchRequest(request)
	if err != nil {
		return err
	}
	watcher, err := opened.Engine.Watch(ctx, options)
	if err != nil {
		return err
	}
	defer watcher.Close()
	for {
		frame, err := watcher.Next(ctx)
		if err == nil {
			err = send(newEpoch(sessionServer.ClusterID).convertFrame(frame))
		}
		if err != nil {
			return err
		}
	}
}

func convertWatchRequest(request *qgraphv1.WatchRequest) (options txn.WatchOptions, err error) {
	options = txn.WatchOptions{
		Keys: request.Keys, Prefixes: request.Prefixes, Counters: request.Counters,
		Interval: time.Duration(request.IntervalMs) * time.Millisecond,
	}
	if t := request.Traversal; t != nil {
		options.Traversal = &txn.Traversal{Roots: t.Keys, Labels: t.Labels, Depth: resolveDepth(t.Depth), Limit: int(t.Limit)}
	}
	if request.Query != nil {
		options.Query = new(txn.Query)
		*options.Query, err = convertQuery(request.Query)
	}
	return options, err
}

func (e epoch) convertFrame(frame txn.Frame) *qgraphv1.WatchResponse {
	response := &qgraphv1.WatchResponse{
		Initial: frame.Initial, Objects: e.convertObjects(frame.Objects...), MembersChanged: frame.MembersChanged, Removed: frame.Removed,
	}
	if frame.MembersChanged {
		response.Members = frame.Members
	}
	for _, counter := range frame.Counters {
		response.Counters = append(response.Counters, &qgraphv1.Counter{Key: counter.Key, Counter: counter.Name, Value: counter.Value})
	}
	return response
}

// Watch sends a response without objects as its heartbeat, because proxies do not count HTTP/2 pings as activity.
func (s service) Watch(ctx context.Context, request *qgraphv1.WatchRequest, stream *connect.ServerStream[qgraphv1.WatchResponse]) error {
	disableProxyBuffering(stream.ResponseHeader())
	hasSentInitial := false
	beats := startHeartbeat(func() error {
		if !hasSentInitial { // the first response must have every object
			return nil
		}
		return stream.Send(new(qgraphv1.WatchResponse))
	})
	defer beats.stop()
	return s.streamWatch(ctx, getPrincipal(ctx), request, func(response *qgraphv1.WatchResponse) error {
		return beats.runWrite(func() error {
			hasSentInitial = true
			return stream.Send(response)
		})
	})
}

// streamJSON runs the watch that encoded describes, writes each frame as one line of JSON, and returns why it ended.
func (g *Gateway) streamJSON(ctx context.Context, httpRequest *http.Request, encoded []byte, write func([]byte) error) *connect.Error {
	var request qgraphv1.WatchRequest
	if err := (jsonCodec{}).Unmarshal(encoded, &request); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	principal, release, err := g.authenticateStream(httpRequest, request.Token)
	if err == nil {
		defer release()
		err = g.streamWatch(ctx, principal, &request, func(response *qgraphv1.WatchResponse) error {
			line, err := jsonCodec{}.Marshal(response)
			if err != nil {
				return err
			}
			return write(line)
		})
	}
	failure, _ := errors.AsType[*connect.Error](err)
	return failure
}

// encodeFailure returns the last line of a stream.
func encodeFailure(failure *connect.Error) []byte {
	line, _ := json.Marshal(map[string]map[string]string{"error": {"code": failure.Code().String(), "message": failure.Message()}}) // strings always encode
	return append(line, '\n')
}

func (g *Gateway) serveWatchGet(writer http.ResponseWriter, request *http.Request) {
	if request.Header.Get("Upgrade") == "" {
		g.serveWatchEvents(writer, request)
	} else {
		g.serveWatchSocket(writer, request)
	}
}

// serveWatchSocket takes a WatchRequest as the first message, and answers with text messages.
func (g *Gateway) serveWatchSocket(writer http.ResponseWriter, request *http.Request) {
	g.acceptSocket(writer, request, maxWatchRequestBytes, func(ctx context.Context, socket *websocket.Conn, encoded []byte) {
		ctx = socket.CloseRead(ctx)
		write := func(line []byte) error {
			ctx, cancel := context.WithTimeout(ctx, transferTimeout)
			defer cancel()
			return socket.Write(ctx, websocket.MessageText, line)
		}
		_ = write(encodeFailure(g.streamJSON(ctx, request, encoded, write))) // fails only if the caller has gone
		_ = socket.Close(websocket.StatusNormalClosure, "")                  // the last message has the reason
	})
}

// serveWatchLines answers a POST with JSON Lines. Its heartbeat is a space, which starts the next line.
func (g *Gateway) serveWatchLines(writer http.ResponseWriter, request *http.Request) {
	encoded, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxWatchRequestBytes))
	if err != nil {
		writeError(writer, request, connect.NewError(connect.CodeInvalidArgument, err))
		return
	}
	write, stop := startHTTPStream(writer, "application/jsonl", " ")
	defer stop()
	_ = write(encodeFailure(g.streamJSON(request.Context(), request, encoded, write))) // fails only if the caller has gone
}
