package transport

import (
	"math"
	"math/rand/v2"
	"net"
	"time"
)

const (
	defaultMinRetransmissionTimeout = 200 * time.Millisecond
	cutRecheckInterval              = 10 * time.Millisecond
	segmentBytes                    = 1448 // the TCP payload of a 1500-byte packet

	// A delayedReader stops reading, as a full receive window would, at either limit.
	maxDelayedFrames = 256
	maxDelayedBytes  = 4 << 20
)

// delayLine decides when the frames of one direction of a connection pass.
type delayLine struct {
	injector              *Injector
	isClient              bool
	retransmissionTimeout time.Duration
	wakeup                chan struct{}
}

func (i *Injector) newDelayLine(conn *Conn, isClient bool) *delayLine {
	return &delayLine{
		injector:              i,
		isClient:              isClient,
		retransmissionTimeout: 2*i.conditions.Latency + i.conditions.Jitter + getMinRetransmissionTimeout(conn.socket),
		wakeup:                make(chan struct{}, 1),
	}
}

// drawDueTime returns when a frame of size bytes that enters now may pass, or zero for at once.
// Frames pass in order, so a late one stalls those behind it.
func (l *delayLine) drawDueTime(size int) time.Duration {
	conditions := &l.injector.conditions
	delay := conditions.Latency + l.injector.state.Load().ExtraDelay
	if conditions.Jitter > 0 {
		delay += rand.N(conditions.Jitter)
	}
	if conditions.Loss > 0 && rand.Float64() >= math.Pow(1-conditions.Loss, float64(1+size/segmentBytes)) {
		// A retransmission can be lost too, which doubles the timeout.
		timeout := l.retransmissionTimeout
		for delay += timeout; timeout < time.Second && rand.Float64() < conditions.Loss; delay += timeout {
			timeout *= 2
		}
	}
	if delay == 0 {
		return 0
	}
	return getMonotonicTime() + delay
}

func (l *delayLine) isDue(due time.Duration) bool {
	if l.isClient && l.injector.state.Load().CutClients {
		return false
	}
	return due == 0 || due <= getMonotonicTime()+timerSlack
}

// getRecheckTime returns when to call isDue again, for a caller that cannot wait for a change of faults.
func (l *delayLine) getRecheckTime(due time.Duration) time.Duration {
	if l.isClient && l.injector.state.Load().CutClients {
		return getMonotonicTime() + cutRecheckInterval
	}
	return due
}

// countDue returns the length of the prefix of frames that may pass.
func (l *delayLine) countDue(frames []queuedFrame) int {
	for index, frame := range frames {
		if !l.isDue(frame.due) {
			return index
		}
	}
	return len(frames)
}

// waitUntilDue returns true once isDue holds, or false if done is closed first.
func (l *delayLine) waitUntilDue(due time.Duration, done <-chan struct{}) bool {
	for !l.isDue(due) {
		wakeup := l.wakeup
		if state := l.injector.state.Load(); l.isClient && state.CutClients {
			wakeup = state.replaced
		} else {
			l.injector.scheduler.schedule(due, wakeup)
		}
		select {
		case <-wakeup:
		case <-done:
			return false
		}
	}
	return true
}

type delayedPayload struct {
	payload []byte
	err     error
	due     time.Duration
}

// delayedReader reads ahead, so that each frame's delay starts when it arrives.
type delayedReader struct {
	line     *delayLine
	payloads chan delayedPayload
	done     <-chan struct{}
}

func startDelayedReader(conn *Conn, line *delayLine) *delayedReader {
	r := &delayedReader{line: line, payloads: make(chan delayedPayload, maxDelayedFrames), done: conn.done}
	go func() {
		for {
			payload, err := conn.reader.readPayload(conn.options.MaxFrameBytes)
			// A large frame occupies several elements, which bounds the bytes in the channel.
			elementCount := 1 + min(len(payload), maxDelayedBytes)/(maxDelayedBytes/maxDelayedFrames)
			element := delayedPayload{payload, err, line.drawDueTime(len(payload))}
			for range elementCount {
				select {
				case r.payloads <- element:
					element = delayedPayload{}
				case <-r.done:
					return
				}
			}
			if err != nil {
				return
			}
		}
	}()
	return r
}

func (r *delayedReader) readPayload() ([]byte, error) {
	for {
		select {
		case element := <-r.payloads:
			if element.payload == nil && element.err == nil {
				continue // the padding of a large frame
			}
			if !r.line.waitUntilDue(element.due, r.done) {
				return nil, net.ErrClosed
			}
			return element.payload, element.err
		case <-r.done:
			return nil, net.ErrClosed
		}
	}
}
