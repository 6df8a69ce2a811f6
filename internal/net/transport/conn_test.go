package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

const testTimeout = 20 * time.Second

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startListener calls handle for each connection that passes Accept. stop closes the listener.
func startListener(t testing.TB, options Options, handle func(*Conn, *wire.Hello)) (_ net.Listener, stop func()) {
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	requireNoError(t, err)
	var waitGroup sync.WaitGroup
	waitGroup.Go(func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			waitGroup.Go(func() {
				if conn, hello, err := Accept(t.Context(), socket, options); err == nil {
					handle(conn, hello)
				}
			})
		}
	})
	stop = func() {
		_ = listener.Close()
		waitGroup.Wait()
	}
	t.Cleanup(stop)
	return listener, stop
}

// startEchoServer refuses the token "bad", and answers each request with its ID.
func startEchoServer(t testing.TB, options Options) string {
	listener, _ := startListener(t, options, func(conn *Conn, hello *wire.Hello) {
		defer conn.Close()
		if hello.Token == "bad" {
			conn.Refuse(wire.NewFailure(wire.Code_CODE_INVALID, "the token is bad"))
			return
		}
		for err := conn.SendWelcome(&wire.Welcome{ClusterId: 7}); err == nil; {
			var batch wire.RequestBatch
			if err = conn.Receive(&batch); err == nil {
				err = conn.Send(&wire.ResponseBatch{Responses: []*wire.Response{{Id: batch.Requests[0].Id, Admin: &wire.AdminResponse{ServerName: "echo"}}}})
			}
		}
	})
	return listener.Addr().String()
}

func dialEchoServer(t testing.TB, address string) *Conn {
	conn, _, err := Dial(t.Context(), address, "", Options{})
	requireNoError(t, err)
	t.Cleanup(conn.Close)
	return conn
}

func sendRequest(t testing.TB, conn *Conn, id uint64) {
	requireNoError(t, conn.Send(&wire.RequestBatch{Requests: []*wire.Request{{Id: id}}}))
}

func expectResponse(t testing.TB, conn *Conn, id uint64) {
	var batch wire.ResponseBatch
	requireNoError(t, conn.Receive(&batch))
	if batch.Responses[0].Id != id {
		t.Fatalf("got response %d, expected %d", batch.Responses[0].Id, id)
	}
}

func newTestInjector(t testing.TB, conditions Conditions) *Injector {
	injector, err := NewInjector(conditions)
	requireNoError(t, err)
	t.Cleanup(injector.Close)
	return injector
}

func newTestTLS(t testing.TB) (serverTLS, clientTLS *tls.Config) {
	issuer := auth.Issuer{Directory: t.TempDir()}
	requireNoError(t, issuer.CreateAuthority())
	requireNoError(t, issuer.IssueServer("s1", []string{"127.0.0.1"}, time.Hour))
	authenticator, err := auth.NewAuthenticator(auth.Files{CA: issuer.GetTrustPath(), Certificate: issuer.GetServerPath("s1")})
	requireNoError(t, err)
	clientTLS, err = auth.LoadClientTLS(issuer.GetTrustPath(), "")
	requireNoError(t, err)
	return authenticator.GetListenerTLS(), clientTLS
}

// startPoller runs an event loop that never wakes by itself, so a lost wake-up fails the test.
func startPoller(t testing.TB) *Poller { return startLockedPoller(t, new(sync.Mutex)) }

// startLockedPoller holds deliveryMutex during each Deliver.
func startLockedPoller(t testing.TB, deliveryMutex *sync.Mutex) *Poller {
	poller, err := NewPoller()
	requireNoError(t, err)
	var isStopped atomic.Bool
	var loop sync.WaitGroup
	loop.Go(func() {
		defer poller.Close()
		for !isStopped.Load() {
			poller.Wait(0, time.Hour)
			deliveryMutex.Lock()
			poller.Deliver()
			deliveryMutex.Unlock()
		}
	})
	t.Cleanup(func() {
		isStopped.Store(true)
		poller.Wake()
		loop.Wait()
	})
	return poller
}

func TestCallAdminOverTLS(t *testing.T) {
	serverTLS, clientTLS := newTestTLS(t)
	address := startEchoServer(t, Options{TLS: serverTLS})

	response, err := CallAdmin(t.Context(), address, "", Options{TLS: clientTLS}, &wire.AdminRequest{GetLayout: true})
	if err != nil || response.ServerName != "echo" {
		t.Errorf("got %v, %v", response, err)
	}
	if _, _, err := Dial(t.Context(), address, "", Options{}); err == nil {
		t.Error("a TLS server accepted a plain connection")
	}
}

func dialWithHello(ctx context.Context, address string, hello *wire.Hello) (*Conn, *wire.Welcome, error) {
	socket, err := openSocket(ctx, address)
	if err != nil {
		return nil, nil, err
	}
	return sendHello(ctx, socket, address, hello, Options{})
}

func TestHandshakeRefusals(t *testing.T) {
	address := startEchoServer(t, Options{})
	for expected, hello := range map[string]*wire.Hello{
		"the token is bad":    {ProtocolVersion: wire.ProtocolVersion, Token: "bad"},
		"protocol version 99": {ProtocolVersion: 99},
	} {
		_, _, err := dialWithHello(t.Context(), address, hello)
		if _, ok := errors.AsType[*RefusedError](err); !ok || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected a RefusedError with %q", err, expected)
		}
	}
}

func TestDialEndsWithItsContext(t *testing.T) {
	listener, err := Listen(t.Context(), "127.0.0.1:0") // never accepts
	requireNoError(t, err)
	defer func() { _ = listener.Close() }()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, _, err := Dial(ctx, listener.Addr().String(), "", Options{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v, expected context.DeadlineExceeded", err)
	}
}

func TestQueuedFramesShareOneWrite(t *testing.T) {
	left, right := net.Pipe() // a write blocks until it is read
	var counters Counters
	sender, receiver := NewConn(left, Options{Counters: &counters}), NewConn(right, Options{})
	defer receiver.Close()
	for id := range uint64(100) {
		requireNoError(t, sender.Send(&wire.ResponseBatch{Responses: []*wire.Response{{Id: id}}}))
	}
	go sender.FlushAndClose()
	for id := range uint64(100) {
		expectResponse(t, receiver, id)
	}
	<-sender.Done()
	if writes, frames := counters.Writes.Load(), counters.FramesSent.Load(); writes > 2 || frames != 100 {
		t.Errorf("%d frames took %d writes", frames, writes)
	}
}

func TestOneFrameAboveTheQueueLimitLeavesRoomForOthers(t *testing.T) {
	left, right := net.Pipe()
	defer func() { _ = right.Close() }()
	conn := NewConn(left, Options{MaxQueueBytes: 10_000})
	large := &wire.Response{Feed: &wire.FeedResponse{Page: make([]byte, 20_000)}}
	for _, message := range []Message{large, new(wire.PeerBatch), large} {
		requireNoError(t, conn.Send(message))
	}
	if err := conn.Send(new(wire.PeerBatch)); !errors.Is(err, ErrQueueFull) {
		t.Errorf("Send returned %v after two large frames, expected ErrQueueFull", err)
	}
}

func TestFullQueueClosesTheConnection(t *testing.T) {
	left, right := net.Pipe()
	defer func() { _ = right.Close() }()
	conn := NewConn(left, Options{MaxQueueBytes: 10_000})
	var err error
	for count := 0; err == nil && count < 1000; count++ {
		err = conn.Send(new(wire.PeerBatch))
	}
	if receiveErr := conn.Receive(new(wire.PeerBatch)); !errors.Is(err, ErrQueueFull) || !errors.Is(receiveErr, ErrQueueFull) {
		t.Errorf("Send returned %v and Receive %v, expected ErrQueueFull", err, receiveErr)
	}
}

func TestInjectedConditionsDelayBothDirectionsInOrder(t *testing.T) {
	const latency, count = 20 * time.Millisecond, 1000
	injector := newTestInjector(t, Conditions{Latency: latency, Jitter: 5 * time.Millisecond, Loss: 0.02})
	conn := dialEchoServer(t, startEchoServer(t, Options{Injector: injector}))
	start := time.Now()
	for id := range uint64(count) {
		sendRequest(t, conn, id)
	}
	expectResponse(t, conn, 0)
	if elapsed := time.Since(start); elapsed < 2*(latency-timerSlack) {
		t.Errorf("the round trip took %s with a one-way latency of %s", elapsed, latency)
	}
	for id := uint64(1); id < count; id++ {
		expectResponse(t, conn, id)
	}
	if elapsed := time.Since(start); elapsed > count*latency/2 {
		t.Errorf("%d pipelined requests took %s: their delays add up", count, elapsed)
	}
}

func TestLossStallsForARetransmissionTimeout(t *testing.T) {
	line := delayLine{injector: newTestInjector(t, Conditions{Loss: 0.1}), retransmissionTimeout: 100 * time.Millisecond}
	lostCount := 0
	for range 20_000 {
		now := getMonotonicTime()
		if due := line.drawDueTime(100); due != 0 {
			lostCount++
			if due-now < line.retransmissionTimeout {
				t.Fatalf("a lost frame is delayed by only %s", due-now)
			}
		}
	}
	if lostCount < 1700 || lostCount > 2300 { // 7 standard deviations
		t.Errorf("%d of 20000 frames were lost, expected about 2000", lostCount)
	}
}

func TestCutClientsHoldsFramesUntilCleared(t *testing.T) {
	injector := newTestInjector(t, Conditions{})
	putFaults := func(body string) int {
		recorder := httptest.NewRecorder()
		injector.ServeHTTP(recorder, httptest.NewRequest(http.MethodPut, FaultsPath, strings.NewReader(body)))
		return recorder.Code
	}
	conn := dialEchoServer(t, startEchoServer(t, Options{Injector: injector}))
	for body, expected := range map[string]int{`{"cut_clients": true}`: 200, `{"cut": 1}`: 400, `{"extra_delay_ns": -1}`: 400} {
		if code := putFaults(body); code != expected {
			t.Fatalf("PUT %s: got status %d, expected %d", body, code, expected)
		}
	}
	const cutDuration = 100 * time.Millisecond
	start := time.Now()
	time.AfterFunc(cutDuration, func() { putFaults(`{}`) })
	sendRequest(t, conn, 1)
	expectResponse(t, conn, 1)
	if elapsed := time.Since(start); elapsed < cutDuration {
		t.Errorf("a response arrived after %s, during the cut", elapsed)
	}
}

// BenchmarkRoundTrip measures one request and its response. With a latency, ns/op shows its accuracy.
func BenchmarkRoundTrip(b *testing.B) {
	for _, latency := range []time.Duration{0, 500 * time.Microsecond} {
		b.Run("latency="+latency.String(), func(b *testing.B) {
			var options Options
			if latency > 0 {
				options.Injector = newTestInjector(b, Conditions{Latency: latency})
			}
			conn := dialEchoServer(b, startEchoServer(b, options))
			b.ReportAllocs()
			for b.Loop() {
				sendRequest(b, conn, 1)
				expectResponse(b, conn, 1)
			}
		})
	}
}

// BenchmarkPipelined measures one request and its response, with 32 in flight.
func BenchmarkPipelined(b *testing.B) {
	conn := dialEchoServer(b, startEchoServer(b, Options{}))
	for range 32 {
		sendRequest(b, conn, 1)
	}
	for b.Loop() {
		expectResponse(b, conn, 1)
		sendRequest(b, conn, 1)
	}
}
