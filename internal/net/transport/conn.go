package transport

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/connlimit"
)

const (
	// DefaultMaxFrameBytes is the default of Options.MaxFrameBytes.
	DefaultMaxFrameBytes = 96 << 20
	// DefaultMaxQueueBytes is the default of Options.MaxQueueBytes.
	DefaultMaxQueueBytes = 80 << 20

	// FrameProgressBytes is how much of a large frame must arrive within each Options.FrameTimeout.
	FrameProgressBytes = 1 << 20

	// queuedFrameOverheadBytes is charged per queued frame, so that empty frames are bounded too.
	queuedFrameOverheadBytes = 128
	// writeChunkBytes is how much the writer marshals before it writes.
	writeChunkBytes = 256 << 10
	// maxPooledBufferBytes keeps the rare, very large write buffer out of the pool.
	maxPooledBufferBytes = 4 << 20
	// flushTimeout bounds FlushAndClose.
	flushTimeout = time.Second
)

// ErrQueueFull reports a connection that was closed because its receiver did not keep up.
var ErrQueueFull = errors.New("send queue is full")

// writeBuffers is shared by all connections, so that an idle one holds no write buffer.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Counters counts traffic. Any number of connections may share one.
type Counters struct {
	FramesSent, BytesSent, Writes atomic.Uint64
	FramesReceived, BytesReceived atomic.Uint64
	Dials, Resets                 atomic.Uint64 // of a Mesh
}

// Options configures a connection. The zero value is valid.
type Options struct {
	// TLS secures the connection. Nil means plain TCP.
	TLS *tls.Config
	// ClusterID, unless 0, makes a client's dial fail if the server belongs to another cluster.
	ClusterID uint64
	// MaxFrameBytes limits a received payload. Zero means DefaultMaxFrameBytes, or 1 GiB in a Mesh.
	MaxFrameBytes int
	// MaxQueueBytes limits unwritten frames, apart from one large one (queueLimit); one frame may cross it. Zero means DefaultMaxQueueBytes.
	MaxQueueBytes int
	// FrameTimeout closes the connection if a frame, or the next FrameProgressBytes of it, take longer to arrive. Zero
	// means no limit.
	FrameTimeout time.Duration
	// OnDial, unless nil, is called with each dialled connection after its handshake.
	OnDial func(*Conn)
	// Counters may be nil.
	Counters *Counters
	// Handshakes limits the TLS handshakes of Accept. Nil means no limit.
	Handshakes *connlimit.HandshakeLimiter
	// Injector adds faults in Accept and in a Mesh. Nil means none.
	Injector *Injector
}

func (o Options) applyDefaults() Options {
	o.MaxFrameBytes = cmp.Or(o.MaxFrameBytes, DefaultMaxFrameBytes)
	o.MaxQueueBytes = cmp.Or(o.MaxQueueBytes, DefaultMaxQueueBytes)
	if o.Counters == nil {
		o.Counters = new(Counters)
	}
	return o
}

type queuedFrame struct {
	encoded *Frame
	size    int
	due     time.Duration // on the clock of getMonotonicTime; zero without injected faults
}

// Conn exchanges frames. One goroutine at a time may call Receive; all other methods are safe for
// concurrent use. The first error in either direction closes the connection.
type Conn struct {
	socket  net.Conn
	stream  net.Conn // socket, or TLS over it
	options Options
	reader  frameReader
	wakeup  chan struct{} // tells the writer that queue or flushing changed
	done    chan struct{}

	// Injected faults, set before the first Send.
	outgoing     *delayLine
	incomingLine *delayLine
	incoming     *delayedReader // started by the first Receive that needs it

	polled   atomic.Pointer[polledConn] // nil until Attach
	isClosed atomic.Bool
	output   outputCharges

	mutex       sync.Mutex
	queue       []queuedFrame
	queuedBytes int // includes the frames that the writer has taken and not yet written
	queueLimit  queueLimit
	flushing    bool
	err         error
	// newRejection builds the answer to a bad frame; nil means none. rejection is the cause once one is sent.
	newRejection func(*wire.Failure) Message
	rejection    error
}

// NewConn starts exchanging frames on stream, without a handshake. It ignores options.TLS and
// options.Injector. Most callers use Dial or Accept instead.
func NewConn(stream net.Conn, options Options) *Conn {
	c := &Conn{
		socket:  connlimit.GetSocket(stream), // closing a tls.Conn can block
		stream:  stream,
		options: options.applyDefaults(),
		reader:  frameReader{source: stream},
		wakeup:  make(chan struct{}, 1),
		done:    make(chan struct{}),
	}
	if timeout := options.FrameTimeout; timeout > 0 {
		expire := func() {
			_ = c.reject(fmt.Errorf("%w: neither its end nor 1 MiB of it arrived within %s", errFrameTimeout, timeout))
		}
		c.reader.startTimer = func() *time.Timer { return time.AfterFunc(timeout, expire) }
	}
	go c.runWriter()
	return c
}

// Send encodes and queues message, which it only borrows. It never blocks. If the queue is full, it
// closes the connection and returns ErrQueueFull. After an error, no byte of message is ever sent.
func (c *Conn) Send(message Message) error {
	if polled := c.polled.Load(); polled != nil {
		return polled.send(message)
	}
	frame, size := NewFrame(), message.SizeVT()
	var err error
	if frame.buffer, err = appendFrame(frame.buffer[:0], message, size); err != nil {
		return c.fail(err)
	}
	return c.enqueue(queuedFrame{encoded: frame, size: size})
}

func (c *Conn) enqueue(frame queuedFrame) error {
	c.mutex.Lock()
	if err := c.err; err != nil || c.flushing {
		c.mutex.Unlock()
		return cmp.Or(err, net.ErrClosed)
	}
	if queuedBytes := c.queuedBytes; !c.queueLimit.admitFrame(frame.size, queuedBytes, c.options.MaxQueueBytes) {
		c.mutex.Unlock()
		return c.fail(fmt.Errorf("%w: %d bytes wait for %s", ErrQueueFull, queuedBytes, c.RemoteAddr()))
	}
	if c.outgoing != nil {
		frame.due = c.outgoing.drawDueTime(frame.size)
	} else if c.queuedBytes == 0 && c.tryWriteLocked(frame.encoded) {
		c.mutex.Unlock()
		return nil
	}
	c.queue = append(c.queue, frame)
	c.queuedBytes += frame.size + queuedFrameOverheadBytes
	c.output.queued.setBytes(c.queuedBytes)
	isFirst := len(c.queue) == 1
	c.mutex.Unlock()
	if isFirst {
		signal(c.wakeup)
	}
	return nil
}

// Receive blocks until the next frame arrives and decodes it into message, which must be empty. The
// message's strings and bytes point into memory that is never reused. The error is io.EOF if the
// other side closed the connection between frames.
func (c *Conn) Receive(message Message) error {
	_, err := c.ReceiveSized(message)
	return err
}

// ReceiveSized is Receive that also returns the payload's size in bytes.
func (c *Conn) ReceiveSized(message Message) (int, error) {
	return c.receive(message, c.options.MaxFrameBytes)
}

func (c *Conn) receive(message Message, maxBytes int) (int, error) {
	var payload []byte
	var err error
	c.output.relayed.setBytes(0)
	if polled := c.polled.Load(); polled != nil {
		payload, err = polled.receiveDeclined()
	} else if c.incomingLine != nil {
		if c.incoming == nil {
			c.incoming = startDelayedReader(c, c.incomingLine)
		}
		payload, err = c.incoming.readPayload()
	} else {
		payload, err = c.reader.readPayload(maxBytes)
	}
	if err != nil {
		return 0, c.reject(err)
	}
	c.countReceivedFrame(payload)
	c.output.relayed.setBytes(len(payload))
	if err := message.UnmarshalVTUnsafe(payload); err != nil {
		return 0, c.reject(fmt.Errorf("%w: cannot decode its %d bytes: %w", ErrCorruptFrame, len(payload), err))
	}
	return len(payload), nil
}

func (c *Conn) countReceivedFrame(payload []byte) {
	c.options.Counters.FramesReceived.Add(1)
	c.options.Counters.BytesReceived.Add(uint64(frameHeaderBytes + len(payload)))
}

// SetProgressHandler makes the receiving goroutine or the Poller call handle when a part of a frame has arrived. It must
// follow Attach, and precede the next Receive.
func (c *Conn) SetProgressHandler(handle func()) {
	if polled := c.polled.Load(); polled != nil {
		polled.setProgressHandler(handle)
	} else {
		c.reader.handleProgress = handle
	}
}

// GetQueuedBytes returns the size of the frames that Send has accepted and the socket has not.
func (c *Conn) GetQueuedBytes() int {
	if polled := c.polled.Load(); polled != nil {
		return polled.getQueuedBytes()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queuedBytes
}

// SetReadDeadline makes Receive fail, which closes the connection, after deadline. Zero means never.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.stream.SetReadDeadline(deadline) }

// RemoteAddr returns the address of the other side.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// GetTLSState returns the state of the TLS session, or nil on plain TCP.
func (c *Conn) GetTLSState() *tls.ConnectionState {
	secured, ok := c.stream.(*tls.Conn)
	if !ok {
		return nil
	}
	state := secured.ConnectionState()
	return &state
}

// Done returns a channel that is closed when the connection is.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Close closes the connection at once and discards queued frames. It may be called repeatedly.
func (c *Conn) Close() { _ = c.fail(net.ErrClosed) }

// FlushAndClose writes the queued frames, waiting at most a second, and closes the connection.
func (c *Conn) FlushAndClose() {
	c.mutex.Lock()
	c.flushing = true
	c.mutex.Unlock()
	signal(c.wakeup)
	if polled := c.polled.Load(); polled != nil {
		polled.closeAfterOutput()
	}
	select {
	case <-c.done:
	case <-time.After(flushTimeout):
		c.Close()
	}
}

// getError returns the error of a connection that is closed or closing.
func (c *Conn) getError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(c.err, net.ErrClosed)
}

// fail closes the connection, and returns the first error that did so.
func (c *Conn) fail(cause error) error {
	c.mutex.Lock()
	if err := c.err; err != nil {
		c.mutex.Unlock()
		return err
	}
	cause = cmp.Or(c.rejection, cause)
	c.err, c.queue = cause, nil
	c.reader.charge.close()
	c.output.queued.close()
	c.output.relayed.close()
	c.isClosed.Store(true)
	c.mutex.Unlock()
	_ = c.socket.Close() // cause is the error to report
	if polled := c.polled.Load(); polled != nil {
		polled.forget()
	}
	close(c.done)
	signal(c.wakeup)
	return cause
}

func (c *Conn) runWriter() {
	var frames []queuedFrame // taken from the queue and not yet written
	writtenBytes := 0
	for {
		c.mutex.Lock()
		if c.queuedBytes -= writtenBytes; writtenBytes > 0 {
			c.output.queued.setBytes(c.queuedBytes)
		}
		frames = append(frames, c.queue...)
		clear(c.queue)
		c.queue = c.queue[:0]
		isFinished := c.err != nil || c.flushing && len(frames) == 0
		c.mutex.Unlock()
		writtenBytes = 0
		switch {
		case c.polled.Load() != nil:
			return
		case isFinished:
			c.Close()
			return
		case len(frames) == 0:
			<-c.wakeup
		case c.outgoing != nil && !c.outgoing.isDue(frames[0].due):
			c.outgoing.waitUntilDue(frames[0].due, c.done)
		default:
			dueCount := len(frames)
			if c.outgoing != nil {
				dueCount = c.outgoing.countDue(frames)
			}
			for _, frame := range frames[:dueCount] {
				writtenBytes += frame.size + queuedFrameOverheadBytes
			}
			if err := c.writeFrames(frames[:dueCount]); err != nil {
				_ = c.fail(err)
				return
			}
			remaining := copy(frames, frames[dueCount:])
			clear(frames[remaining:])
			frames = frames[:remaining]
		}
	}
}

func (c *Conn) writeFrames(frames []queuedFrame) error {
	pooled := writeBuffers.Get().(*[]byte)
	buffer := (*pooled)[:0]
	for index, frame := range frames {
		buffer = append(buffer, frame.encoded.buffer[frame.encoded.writtenBytes:]...)
		frame.encoded.release()
		if len(buffer) < writeChunkBytes && index < len(frames)-1 {
			continue
		}
		c.options.Counters.Writes.Add(1)
		c.options.Counters.BytesSent.Add(uint64(len(buffer)))
		for chunk := range slices.Chunk(buffer, 2*writeChunkBytes) {
			c.output.writeCount.Add(1)
			if _, err := c.stream.Write(chunk); err != nil {
				return err
			}
		}
		buffer = buffer[:0]
	}
	c.options.Counters.FramesSent.Add(uint64(len(frames)))
	if cap(buffer) <= maxPooledBufferBytes {
		*pooled = buffer
	}
	writeBuffers.Put(pooled)
	return nil
}

// signal makes a channel of capacity 1 readable.
func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
