package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

var errServerStopping = fmt.Errorf("%w: the server is stopping; open the watch on another", txn.ErrUnavailable)

// streamWatch passes frames to send until it fails. The result is a *connect.Error. It clears request.
func (g *Gateway) streamWatch(ctx context.Context, principal *auth.Principal, request *qgraphv1.WatchRequest, send func(*qgraphv1.WatchResponse) error) error {
	options, err := convertWatchRequest(request)
	if request.Reset(); err != nil { // an open watch must not pin repeated keys or unknown fields
		return convertError(err)
	}
	return convertError(g.runWhileValid(ctx, principal, txn.ErrPermissionDenied, func(ctx context.Context) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(g.lifetime, func() { cancel(errServerStopping) })()
		err := g.runWatcher(ctx, cancel, principal, &options, send)
		return cmp.Or(context.Cause(ctx), err)
	}))
}

// runWatcher calls cancel, which must end ctx, if the watch stalls. It clears options.
func (g *Gateway) runWatcher(
	ctx context.Context, cancel context.CancelCauseFunc, principal *auth.Principal, options *txn.WatchOptions, send func(*qgraphv1.WatchResponse) error,
) error {
	share := newWatchCharge(g.watchBudget)
	defer share.releaseBytes()
	ctx = context.WithValue(ctx, chargeKey{}, share)
	opened, err := openSession(ctx, g.backend, principal, 0)
	if err != nil {
		return err
	}
	defer opened.Close()
	sessionServer, err := opened.GetSessionServer(ctx)
	if err != nil {
		return err
	}
	watcher, err := opened.Engine.Watch(ctx, *options)
	if *options = (txn.WatchOptions{}); err != nil {
		return err
	}
	defer watcher.Close()
	watcher.SetConcurrentRunner(session.RunConcurrently)
	watcher.LimitObjectBytes(maxReadBytes)
	progress := &watchProgress{isCurrent: watcher.IsCurrent, share: share}
	go func() { cancel(progress.detectStall(ctx)) }()
	for {
		frame, err := watcher.Next(ctx)
		if err != nil {
			return err
		}
		response := newEpoch(sessionServer.ClusterID).convertFrame(frame)
		progress.frameCount.Add(1)
		share.setBytes(0, proto.Size(response))
		if share.reservation.runTransfer(func() { err = send(response) }); err != nil {
			return err
		}
		share.releaseBytes()
	}
}

func convertWatchRequest(request *qgraphv1.WatchRequest) (options txn.WatchOptions, err error) {
	options = txn.WatchOptions{
		Keys: request.Keys, Prefixes: request.Prefixes, Counters: request.Counters, Count: request.Count, Sum: request.Sum,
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
	if frame.Totals != nil {
		response.Totals = convertTotals(*frame.Totals)
	}
	for _, counter := range frame.Counters {
		response.Counters = append(response.Counters, &qgraphv1.Counter{Key: counter.Key, Counter: counter.Name, Value: counter.Value})
	}
	return response
}

// Watch sends a response without objects as its heartbeat, because proxies do not count HTTP/2 pings as activity.
func (s service) Watch(ctx context.Context, request *qgraphv1.WatchRequest, stream *connect.ServerStream[qgraphv1.WatchResponse]) error {
	principal, err := s.authenticate(ctx.Value(requestKey{}).(*http.Request), request.Token)
	if err != nil {
		return err
	}
	disableProxyBuffering(stream.ResponseHeader())
	hasSentInitial := false
	beats := startHeartbeat(func() error {
		if !hasSentInitial { // the first response must have every object
			return nil
		}
		return stream.Send(new(qgraphv1.WatchResponse))
	})
	defer beats.stop()
	return s.streamWatch(ctx, principal, request, func(response *qgraphv1.WatchResponse) error {
		return beats.runWrite(func() error {
			hasSentInitial = true
			return stream.Send(response)
		})
	})
}

// decodeWatchRequest charges encoded while it is decoded, because its sender may have no credential.
func (g *Gateway) decodeWatchRequest(encoded []byte, request *qgraphv1.WatchRequest) *connect.Error {
	share := g.watchRequests.newCharge()
	defer share.releaseBytes()
	if err := share.addRequestBytes(len(encoded)); err != nil && len(encoded) > unchargedMessageBytes {
		return connect.NewError(connect.CodeResourceExhausted, err)
	}
	if err := (jsonCodec{}).Unmarshal(encoded, request); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}

// streamJSON runs the watch that encoded describes, writes each frame as one line of JSON, and returns why it ended.
func (g *Gateway) streamJSON(ctx context.Context, httpRequest *http.Request, encoded []byte, write func([]byte) error) *connect.Error {
	var request qgraphv1.WatchRequest
	if failure := g.decodeWatchRequest(encoded, &request); failure != nil {
		return failure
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
	g.acceptSocket(writer, request, func(ctx context.Context, socket *websocket.Conn, encoded []byte) {
		ctx = socket.CloseRead(context.WithoutCancel(ctx)) // the socket outlives the gateway, for the last message
		write := func(line []byte) error { return writeText(ctx, socket, line) }
		_ = write(encodeFailure(g.streamJSON(ctx, request, encoded, write))) // fails only if the caller has gone
		_ = socket.Close(websocket.StatusNormalClosure, "")                  // the last message has the reason
	})
}

// serveWatchLines answers a POST with JSON Lines. Its heartbeat is a space, which starts the next line.
func (g *Gateway) serveWatchLines(writer http.ResponseWriter, request *http.Request) {
	encoded, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
	if err != nil {
		code := connect.CodeInvalidArgument
		if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge || errors.Is(err, txn.ErrOverloaded) {
			code = connect.CodeResourceExhausted
		}
		writeError(writer, request, connect.NewError(code, err))
		return
	}
	write, stop := startHTTPStream(writer, "application/jsonl", " ")
	defer stop()
	_ = write(encodeFailure(g.streamJSON(request.Context(), request, encoded, write))) // fails only if the caller has gone
}
