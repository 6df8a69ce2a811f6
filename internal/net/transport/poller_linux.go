package transport

import (
	"errors"
	"maps"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	never = time.Duration(math.MaxInt64)
	// wakeupKey identifies the eventfd in events. Connections have positive keys.
	wakeupKey = 0
)

// Poller lets an event loop read and write its connections itself, so that a frame passes through no
// other goroutine (journal/io-path.md). The loop calls Wait and Deliver in turn, and Close at the end.
// Any goroutine may call Wake and Conn.Attach. While another thread calls Poll, the loop calls WaitActively instead.
type Poller struct {
	epoll, wakeup int
	isWoken       atomic.Bool // Wake has been called since the last Wait
	hasRequests   atomic.Bool
	isSleeping    atomic.Bool // Wake has to write to wakeup
	jobs          jobs

	// Only the loop uses these, or Poll.
	parker        *parker
	isIdle        bool
	isBusyPolling bool
	events        [256]unix.EpollEvent
	readBuffer    []byte
	pending       []*polledConn // have delayed output or undelivered input
	taken         []*polledConn
	readable      []*polledConn
	hasBacklog    bool // a socket had more input than one iteration takes
	sleepTimes    SleepTimes

	mutex    sync.Mutex
	conns    map[int32]*polledConn // nil once closed
	lastKey  int32
	requests []*polledConn
}

// NewPoller returns a Poller without connections.
func NewPoller() (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	wakeup, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(epoll))
	}
	// Edge triggering reports each write, so nothing has to read the counter.
	if err := unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, wakeup, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: wakeupKey}); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_ctl", err), unix.Close(epoll), unix.Close(wakeup))
	}
	parker, err := newParker(epoll)
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll), unix.Close(wakeup))
	}
	return &Poller{
		epoll: epoll, wakeup: wakeup, parker: parker,
		readBuffer: make([]byte, maxReadBufferBytes), conns: map[int32]*polledConn{},
	}, nil
}

// Attach moves a connection from Dial or Accept, on which nothing has been sent since, to poller. Send
// then encodes its message at once. While Receive waits, Poller.Deliver calls handle with each
// frame's payload, which it borrows, on any goroutine. Receive returns only the frames for which handle returns
// false, and the next frame waits for the next Receive. An error closes the connection. An in-process
// connection has no socket to poll, so its Receive keeps returning every frame.
func (c *Conn) Attach(poller *Poller, handle func(payload []byte) (isHandled bool)) {
	raw, isRaw := c.socket.(*rawSocket)
	if !isRaw {
		return
	}
	if err := poller.add(c, raw, handle); err != nil {
		_ = c.fail(err)
	} else if c.isClosed.Load() {
		c.polled.Load().forget() // a concurrent Close may have missed it
	}
}

func (p *Poller) add(c *Conn, raw *rawSocket, handle func([]byte) bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.conns == nil {
		return net.ErrClosed
	}
	for p.lastKey++; p.lastKey <= wakeupKey || p.conns[p.lastKey] != nil; {
		p.lastKey = max(p.lastKey+1, 1)
	}
	socket, err := raw.detach(p.epoll, p.lastKey)
	if err != nil {
		if socket != nil {
			_ = socket.Close() // the connection was closed meanwhile
		}
		return err
	}
	polled := &polledConn{conn: c, poller: p, socket: socket, handle: handle, declined: make(chan []byte, 1)}
	p.conns[p.lastKey] = polled
	c.polled.Store(polled)
	signal(c.wakeup) // ends the writer
	return nil
}

// forget is called when the connection has been closed.
func (p *polledConn) forget() {
	p.poller.mutex.Lock()
	defer p.poller.mutex.Unlock()
	delete(p.poller.conns, p.socket.key)
}

// Wake ends the current or else the next Wait.
func (p *Poller) Wake() {
	if !p.isWoken.Swap(true) {
		p.interruptSleep()
	}
}

// GetWakeupDescriptor returns an eventfd, open until Close. Incrementing it ends the current or else the
// next Wait, unless a Deliver comes first.
func (p *Poller) GetWakeupDescriptor() int { return p.wakeup }

func (p *Poller) interruptSleep() {
	if !p.isSleeping.Load() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if increment := uint64(1); p.conns != nil {
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeup), uintptr(unsafe.Pointer(&increment)), 8) // cannot fail
	}
}

// requestService makes the loop look at conn's output and at whether it is receiving.
func (p *Poller) requestService(conn *polledConn) {
	p.mutex.Lock()
	if p.conns != nil {
		p.requests = append(p.requests, conn)
	}
	p.hasRequests.Store(true)
	p.mutex.Unlock()
	p.interruptSleep()
}

func (p *Poller) takeRequests() {
	if !p.hasRequests.Load() {
		return
	}
	p.mutex.Lock()
	p.hasRequests.Store(false)
	p.requests, p.taken = p.taken[:0], p.requests
	p.mutex.Unlock()
	for _, conn := range p.taken {
		if conn.mayDeliver = conn.isReceiving.Load(); conn.mayDeliver && !conn.isStarted {
			// The handshake may have read beyond its own frame, and so may TLS.
			conn.isStarted = true
			conn.splitInput(conn.conn.reader.takeBuffered(), false)
			conn.readInput(p.readBuffer, false)
		}
		p.addPending(conn)
	}
	clear(p.taken)
}

func (p *Poller) addPending(conn *polledConn) {
	if !conn.isPending {
		conn.isPending = true
		p.pending = append(p.pending, conn)
	}
}

// writePending writes the output that is due, and returns when the next output and input are.
func (p *Poller) writePending() (outputTime, inputTime time.Duration) {
	p.takeRequests()
	outputTime, inputTime = never, never
	kept := p.pending[:0]
	for _, conn := range p.pending {
		nextOutput, nextInput := conn.writeOutput(), conn.getDeliveryTime()
		conn.updateWatch()
		if conn.isPending = min(nextOutput, nextInput) != never && !conn.conn.isClosed.Load(); conn.isPending {
			kept = append(kept, conn)
			outputTime, inputTime = min(outputTime, nextOutput), min(inputTime, nextInput)
		}
	}
	clear(p.pending[len(kept):])
	p.pending = kept
	return outputTime, inputTime
}

// Wait returns when Deliver has work, after Wake, or after timeout. During the first pause of that time
// it ignores input and Wake, so that they accumulate without waking the thread.
func (p *Poller) Wait(pause, timeout time.Duration) {
	p.runOverdueWrites()
	now := getMonotonicTime()
	pauseEnd, deadline := now+min(pause, timeout), now+timeout
	if p.hasBacklog {
		pauseEnd = now
	}
	for {
		outputTime, inputTime := p.writePending()
		now = getMonotonicTime()
		if now+timerSlack < pauseEnd {
			if !p.RunJob() {
				sleepOn(nil, min(pauseEnd, outputTime)-now)
				p.sleepTimes.recordSleep(getMonotonicTime()-now, min(pauseEnd, outputTime)-now)
			}
			continue
		}
		end := min(deadline, inputTime)
		if p.isWoken.Swap(false) || now+timerSlack >= end {
			return
		}
		if !p.jobs.writes.isEmpty() { // helps instead of sleeping
			end = now
		}
		p.isSleeping.Store(true)
		isReady := !p.isWoken.Load() && !p.hasRequests.Load() && p.waitForEvent(min(end, outputTime)-now)
		p.isSleeping.Store(false)
		p.sleepTimes.recordSleep(getMonotonicTime()-now, min(end, outputTime)-now)
		if isReady {
			p.isWoken.Store(false)
			p.takeRequests()
			return
		}
		p.RunJob()
	}
}

// SetIdle chooses a way to wait that uses less CPU if events are rare, and more if they are frequent.
func (p *Poller) SetIdle(isIdle bool) { p.isIdle = isIdle }

// SetBusyPolling makes Wait poll for events instead of sleeping, unless the Poller is idle.
func (p *Poller) SetBusyPolling(isBusyPolling bool) { p.isBusyPolling = isBusyPolling }

// waitForEvent reports whether an event arrived within timeout. It may return false earlier.
func (p *Poller) waitForEvent(timeout time.Duration) bool {
	if p.isIdle {
		return p.parker.wait(timeout)
	}
	if p.isBusyPolling {
		timeout = 0
	}
	return sleepOn([]unix.PollFd{{Fd: int32(p.epoll), Events: unix.POLLIN}}, timeout)
}

// takeEvents returns the events that epoll has, without waiting.
func takeEvents(epoll int, buffer []unix.EpollEvent) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
		uintptr(epoll), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return buffer[:count]
}

// sleepOn reports whether a descriptor became ready within timeout. Unlike epoll_wait, ppoll takes
// timeouts below a millisecond. The kernel adds up to timerSlack to them.
func sleepOn(descriptors []unix.PollFd, timeout time.Duration) bool {
	specification := unix.NsecToTimespec(max(0, timeout-timerSlack).Nanoseconds())
	count, _ := unix.Ppoll(descriptors, &specification, nil) // the caller repeats an interrupted call
	return count > 0
}

// Deliver reads the connections that have input, and calls their handlers. A connection whose Receive
// began after the last Wait is left for the next call.
func (p *Poller) Deliver() { p.deliver(takeEvents(p.epoll, p.events[:])) }

// Poll does the work of Wait and Deliver without waiting, and reports whether there was an event. Another thread may call it
// for the event loop, while that is in neither of those.
func (p *Poller) Poll() bool {
	p.writePending()
	events := takeEvents(p.epoll, p.events[:])
	if slices.ContainsFunc(events, func(event unix.EpollEvent) bool { return event.Fd == wakeupKey }) {
		p.Wake() // see GetWakeupDescriptor
	}
	p.deliver(events)
	return len(events) > 0
}

func (p *Poller) deliver(events []unix.EpollEvent) {
	p.hasBacklog = len(events) == len(p.events)
	for _, conn := range p.pending {
		conn.resumeInput(p.readBuffer)
		conn.deliverInput()
	}
	readable := p.findReadable(events)
	for _, conn := range readable {
		conn.receiveInput(p.readBuffer)
		p.hasBacklog = p.hasBacklog || conn.hasBacklog
		if len(conn.inbox) > 0 || conn.resumeAt != 0 {
			p.addPending(conn)
		}
	}
	clear(readable)
}

// findReadable returns the connections that events ask to read. It makes those pending that need more than a read.
func (p *Poller) findReadable(events []unix.EpollEvent) []*polledConn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readable = p.readable[:0]
	for _, event := range events {
		conn := p.conns[event.Fd]
		if conn == nil {
			continue
		}
		if conn.isStarted && event.Events != unix.EPOLLOUT && conn.inboxBytes < maxDelayedBytes {
			p.readable = append(p.readable, conn)
		}
		if len(conn.inbox) > 0 || event.Events != unix.EPOLLIN {
			p.addPending(conn)
		}
	}
	return p.readable
}

// Close writes the queued frames, waiting at most a second, and closes all connections.
func (p *Poller) Close() {
	for deadline := time.Now().Add(flushTimeout); ; time.Sleep(time.Millisecond) {
		conns := p.closeIfEmpty()
		if len(conns) == 0 {
			break
		}
		for _, conn := range conns {
			conn.closeAfterOutput()
			if conn.writeOutput(); time.Now().After(deadline) {
				conn.conn.Close()
			}
			if conn.conn.isClosed.Load() {
				_ = conn.socket.Close() // before epoll is closed
				conn.forget()
			}
		}
	}
}

// closeIfEmpty releases the descriptors, or else returns the connections that are still open.
func (p *Poller) closeIfEmpty() []*polledConn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.conns) == 0 && p.conns != nil {
		p.conns, p.requests = nil, nil
		_, _, _ = p.parker.close(), unix.Close(p.epoll), unix.Close(p.wakeup)
	}
	return slices.Collect(maps.Values(p.conns))
}
