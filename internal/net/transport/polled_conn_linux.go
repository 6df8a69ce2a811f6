package transport

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// maxReadBytesPerEvent bounds what one connection adds to one iteration of the event loop.
const maxReadBytesPerEvent = 512 << 10

// polledConn is the state of a Conn that is attached to a Poller.
type polledConn struct {
	conn     *Conn
	poller   *Poller
	socket   *polledSocket
	handle   func(payload []byte) bool
	declined chan []byte // of capacity 1
	// handleProgress may be nil. The poller calls it after reading a part of a frame.
	handleProgress func()
	// isReceiving is true while Receive waits, and the poller therefore delivers frames.
	isReceiving atomic.Bool

	// Only the poller uses these.
	hasBacklog  bool // the socket had more input than the last read took
	splitter    frameSplitter
	frameTimer  *time.Timer
	inbox       []receivedFrame // read and not yet delivered
	inboxBytes  int
	isAtEnd     bool // the inbox ends with an error
	isStarted   bool
	hasProgress bool          // a part of a frame has arrived since the last deliverInput
	mayDeliver  bool          // isReceiving as of the last Poller.Wait
	resumeAt    time.Duration // 0 unless the current frame waits for its Budget
	isPending   bool          // in poller.pending

	mutex       sync.Mutex
	output      *[]byte // encoded frames, or nil
	writtenEnd  int     // the prefix of output that the socket has
	dueEnd      int     // the prefix of output that may be written
	delays      []frameDelay
	queueLimit  queueLimit
	isRequested bool // the poller will call writeOutput
	isQueued    bool // in the poller's queue of writes
	isWriting   bool // a goroutine is in writeOutputLocked, and will see further output
	isClosing   bool
}

// receivedFrame is a frame, or else the error that ends the input.
type receivedFrame struct {
	splitFrame
	err error
	due time.Duration
}

// frameDelay holds back the frame that follows those of the earlier delays.
type frameDelay struct {
	frameBytes int
	due        time.Duration
}

// send encodes message, and writes it if it is due: from the calling goroutine, unless the poller queues writes.
func (p *polledConn) send(message Message) error {
	p.mutex.Lock()
	wasQueued := p.isQueued
	err := p.sendLocked(message)
	mustQueue := p.isQueued && !wasQueued
	p.mutex.Unlock()
	if mustQueue {
		p.poller.jobs.writes.add(p) // a thread takes it at once, and must not find the mutex locked
		p.poller.jobs.handleJob()
	}
	return err
}

func (p *polledConn) sendLocked(message Message) error {
	c := p.conn
	if p.isClosing || c.isClosed.Load() {
		return c.getError()
	}
	if p.output == nil {
		p.output = writeBuffers.Get().(*[]byte)
		*p.output = (*p.output)[:0]
	}
	size := message.SizeVT()
	if queuedBytes := len(*p.output) - p.writtenEnd; !p.queueLimit.admitFrame(size, queuedBytes, c.options.MaxQueueBytes) {
		return c.fail(fmt.Errorf("%w: %d bytes wait for %s", ErrQueueFull, queuedBytes, c.RemoteAddr()))
	}
	output, err := appendFrame(*p.output, message, size)
	if err != nil {
		return c.fail(err)
	}
	*p.output = output
	c.output.queued.setBytes(len(output) - p.writtenEnd)
	c.options.Counters.FramesSent.Add(1)
	if c.outgoing == nil {
		p.dueEnd = len(output)
	} else {
		p.delays = append(p.delays, frameDelay{frameHeaderBytes + size, c.outgoing.drawDueTime(size)})
	}
	if len(p.delays) == 0 && p.poller.jobs.isQueueing.Load() {
		p.isQueued = true
	} else {
		p.startWritingLocked()
	}
	return nil
}

func (p *polledConn) writeQueuedOutput() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isQueued = false
	p.startWritingLocked()
}

// startWritingLocked writes what is due and fits in the socket, and leaves the rest to the poller.
func (p *polledConn) startWritingLocked() {
	if p.isRequested || p.isWriting {
		return
	}
	if _, isDone := p.writeOutputLocked(); !isDone {
		p.isRequested = true
		p.poller.requestService(p)
	}
}

func (p *polledConn) getQueuedBytes() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getQueuedBytesLocked()
}

func (p *polledConn) getQueuedBytesLocked() int {
	if p.output == nil {
		return 0
	}
	return len(*p.output) - p.writtenEnd
}

// writeOutput is writeOutputLocked for the poller.
func (p *polledConn) writeOutput() (due time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isWriting {
		return never
	}
	due, isDone := p.writeOutputLocked()
	p.isRequested = !isDone
	return due
}

// writeOutputLocked writes the frames that are due, until the socket is full. It releases the mutex during each write, so that
// send never waits for one. It returns when the next delayed frame is due, or never.
func (p *polledConn) writeOutputLocked() (due time.Duration, isDone bool) {
	c := p.conn
	isWritable, err := p.socket.writeUnsent()
	for due = p.releaseDueFramesLocked(); isWritable && err == nil && p.writtenEnd < p.dueEnd; due = p.releaseDueFramesLocked() {
		chunk := (*p.output)[p.writtenEnd:min(p.dueEnd, p.writtenEnd+writeChunkBytes)]
		p.writtenEnd, p.isWriting = p.writtenEnd+len(chunk), true
		p.mutex.Unlock()
		isWritable, err = p.writeChunk(chunk)
		p.mutex.Lock()
		p.isWriting = false
	}
	if err != nil {
		_ = c.fail(err)
		return never, true
	}
	p.dropWrittenLocked()
	c.output.queued.setBytes(p.getQueuedBytesLocked())
	isDone = isWritable && p.output == nil
	if isDone && p.isClosing {
		c.Close()
	}
	return due, isDone
}

// releaseDueFramesLocked advances dueEnd, and returns when the next delayed frame is due, or never.
func (p *polledConn) releaseDueFramesLocked() time.Duration {
	line, dueCount := p.conn.outgoing, 0
	for ; dueCount < len(p.delays) && line.isDue(p.delays[dueCount].due); dueCount++ {
		p.dueEnd += p.delays[dueCount].frameBytes
	}
	p.delays = dropPrefix(p.delays, dueCount)
	if len(p.delays) == 0 {
		return never
	}
	return line.getRecheckTime(p.delays[0].due)
}

func (p *polledConn) writeChunk(chunk []byte) (isWritable bool, err error) {
	c := p.conn
	c.options.Counters.Writes.Add(1)
	c.output.writeCount.Add(1)
	c.options.Counters.BytesSent.Add(uint64(len(chunk)))
	if _, err := c.stream.Write(chunk); err != nil {
		return false, err
	}
	return p.socket.writeUnsent()
}

func (p *polledConn) dropWrittenLocked() {
	switch {
	case p.output == nil || p.writtenEnd < len(*p.output)/2:
	case p.writtenEnd < len(*p.output):
		*p.output = dropPrefix(*p.output, p.writtenEnd)
		p.writtenEnd, p.dueEnd = 0, p.dueEnd-p.writtenEnd
	default:
		if cap(*p.output) <= maxPooledBufferBytes {
			writeBuffers.Put(p.output)
		}
		p.output, p.writtenEnd, p.dueEnd = nil, 0, 0
	}
}

// dropPrefix removes count elements. It keeps the capacity, unless that would move more than count.
func dropPrefix[T any](elements []T, count int) []T {
	if len(elements) > 2*count {
		return elements[count:]
	}
	return elements[:copy(elements, elements[count:])]
}

// closeAfterOutput refuses further frames, and closes the connection once the earlier are written.
func (p *polledConn) closeAfterOutput() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosing = true
	p.startWritingLocked()
}

// receiveDeclined lets the poller deliver frames, until the handler declines one or an error occurs.
func (p *polledConn) receiveDeclined() ([]byte, error) {
	p.isReceiving.Store(true)
	p.poller.requestService(p)
	select {
	case payload := <-p.declined:
		return payload, nil
	case <-p.conn.done:
		return nil, net.ErrClosed
	}
}

// setProgressHandler must precede the first Receive.
func (p *polledConn) setProgressHandler(handle func()) { p.handleProgress = handle }

func (p *polledConn) receiveInput(scratch []byte) {
	p.hasBacklog = !p.readInput(scratch, true)
	p.deliverInput()
}

// readInput reads the socket into scratch. It delivers the frames that are due if isDelivering, and copies the others to the
// inbox. It returns false if the socket has more.
func (p *polledConn) readInput(scratch []byte, isDelivering bool) (isDrained bool) {
	p.socket.readBudget, p.socket.isEmpty = maxReadBytesPerEvent, true
	readBytes, earlierBytes := 0, len(p.splitter.partial)
	for p.resumeAt = 0; !p.isAtEnd; {
		if !p.splitter.reserveInput(p.conn.reader.charge, len(scratch)) {
			p.resumeAt, p.hasProgress = getMonotonicTime()+budgetRetryInterval, true // the sender must not take the wait for a failure
			return true
		}
		count, err := p.conn.stream.Read(scratch)
		readBytes += count
		p.splitInput(scratch[:count], isDelivering)
		if err == errWouldBlock { //nolint:errorlint // never wrapped
			break
		} else if err != nil && p.splitter.isInFrame() {
			p.addToInbox(splitFrame{}, convertEOF(err))
		} else if err != nil {
			p.addToInbox(splitFrame{}, err)
		}
	}
	if len(p.splitter.partial)/FrameProgressBytes > earlierBytes/FrameProgressBytes {
		p.stopFrameTimer()
	}
	if start := p.conn.reader.startTimer; start != nil && p.frameTimer == nil && p.splitter.isInFrame() {
		p.frameTimer = start()
	}
	p.hasProgress = p.hasProgress || readBytes > 0 && p.splitter.isInFrame()
	if p.socket.isEmpty && p.splitter.isInFrame() {
		p.conn.reader.charge.startInputWait()
	}
	return readBytes < maxReadBytesPerEvent/2
}

func (p *polledConn) splitInput(data []byte, isDelivering bool) {
	for len(data) > 0 && !p.isAtEnd {
		frame, rest, err := p.splitter.cutFrame(data, p.conn.options.MaxFrameBytes)
		if data = rest; frame.payload == nil && err == nil {
			break
		}
		if p.addToInbox(frame, err); isDelivering {
			p.deliverFrames()
		}
		if len(p.inbox) > 0 {
			p.inbox[len(p.inbox)-1].takeOwnership()
		}
	}
}

func (p *polledConn) addToInbox(frame splitFrame, err error) {
	p.stopFrameTimer()
	p.conn.reader.charge.release()
	element := receivedFrame{splitFrame: frame, err: err}
	if line := p.conn.incomingLine; line != nil {
		element.due = line.drawDueTime(len(frame.payload))
	}
	p.inbox, p.isAtEnd = append(p.inbox, element), p.isAtEnd || err != nil
	p.inboxBytes += len(frame.payload) + queuedFrameOverheadBytes
}

func (p *polledConn) stopFrameTimer() {
	if p.frameTimer != nil {
		p.frameTimer.Stop()
		p.frameTimer = nil
	}
}

// resumeInput tries again to read a frame that waits for its Budget. TLS may have buffered input, which epoll does not report.
func (p *polledConn) resumeInput(scratch []byte) {
	if p.resumeAt != 0 && p.hasInboxRoom() && getMonotonicTime()+timerSlack >= p.resumeAt {
		p.readInput(scratch, true)
	}
}

func (p *polledConn) hasInboxRoom() bool {
	return p.inboxBytes < maxDelayedBytes && (p.mayDeliver || len(p.inbox) == 0)
}

// deliverInput calls the handlers of frames and of progress.
func (p *polledConn) deliverInput() {
	p.deliverFrames()
	if p.hasProgress && p.handleProgress != nil {
		p.handleProgress()
	}
	p.hasProgress = false
}

// deliverFrames passes the frames that are due to the handler.
func (p *polledConn) deliverFrames() {
	c, count := p.conn, 0
	for ; count < len(p.inbox) && p.mayDeliver && !c.isClosed.Load(); count++ {
		next := p.inbox[count]
		if c.incomingLine != nil && !c.incomingLine.isDue(next.due) {
			break
		}
		p.inbox[count] = receivedFrame{}
		p.inboxBytes -= len(next.payload) + queuedFrameOverheadBytes
		switch {
		case next.err != nil && describeBadFrame(next.err) != nil:
			p.mayDeliver = false
			go c.reject(next.err) //nolint:errcheck // Receive returns the error
		case next.err != nil:
			_ = c.fail(next.err)
		case p.handle(next.payload):
			c.countReceivedFrame(next.payload)
			next.release()
		default:
			p.mayDeliver = false
			p.isReceiving.Store(false)
			next.takeOwnership() // and never releases it
			p.declined <- next.payload
		}
	}
	p.inbox = dropPrefix(p.inbox, count)
}

// getDeliveryTime returns when deliverInput has work, or never.
func (p *polledConn) getDeliveryTime() time.Duration {
	switch line := p.conn.incomingLine; {
	case p.hasProgress:
		return 0
	case len(p.inbox) == 0 && p.resumeAt != 0:
		return p.resumeAt
	case len(p.inbox) == 0 || !p.mayDeliver:
		return never
	case line == nil:
		return 0
	default:
		return line.getRecheckTime(p.inbox[0].due)
	}
}

// updateWatch stops reading while the inbox or the Budget is full, as a full receive window would.
func (p *polledConn) updateWatch() {
	isReading := p.isStarted && !p.isAtEnd && p.resumeAt == 0 && p.hasInboxRoom()
	if !isReading {
		p.stopFrameTimer()
	}
	if err := p.socket.watch(isReading); err != nil {
		_ = p.conn.fail(err)
	}
}
