package transport

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// uploadFrame sends a frame in ten chunks a second, and returns the receiver's result.
func uploadFrame(t *testing.T, budget *Budget, valueBytes, bytesPerSecond int) error {
	message := &wire.Content{Value: make([]byte, valueBytes)}
	frame, err := appendFrame(nil, message, message.SizeVT())
	requireNoError(t, err)
	sender, receiver := net.Pipe()
	conn := NewConn(receiver, Options{FrameTimeout: 30 * time.Second})
	conn.GuardClient(budget)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer conn.Close()
	senders.Go(func() { _, _ = io.Copy(io.Discard, sender) })
	senders.Go(func() {
		for chunk := range slices.Chunk(frame, bytesPerSecond/10) {
			if _, err := sender.Write(chunk); err != nil {
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
	return conn.Receive(new(wire.Content))
}

func TestSlowFramesDoNotDelayFastOnes(t *testing.T) {
	const limitBytes, maxDelay = 8 << 20, 2500 * time.Millisecond
	for _, test := range []struct{ senderCount, slowBytes, bytesPerSecond, fastBytes, minFinishedCount int }{
		{3, 8 << 20, 250_000, 3 << 20, 3},
		{12, 1 << 20, 100_000, 900_000, 12},
		{30, 1 << 20, 200_000, 900_000, 10},
	} {
		bubble.Run(t, func(t *testing.T) {
			budget, results := new(Budget), make(chan error, test.senderCount)
			budget.SetLimits(limitBytes, 0)
			for range test.senderCount {
				go func() { results <- uploadFrame(t, budget, test.slowBytes, test.bytesPerSecond) }()
			}
			for len(results) < test.senderCount {
				time.Sleep(time.Second)
				startTime := time.Now()
				if err := uploadFrame(t, budget, test.fastBytes, 1<<30); err != nil || time.Since(startTime) > maxDelay {
					t.Errorf("%+v: a fast frame returned %v after %v, expected nil within %v", test, err, time.Since(startTime), maxDelay)
				}
				if usedBytes, maxBytes := budget.GetUsedBytes(), limitBytes+2*test.slowBytes; usedBytes > maxBytes {
					t.Errorf("%+v: the frames hold %d bytes, expected at most %d", test, usedBytes, maxBytes)
				}
			}
			finishedCount := 0
			for range test.senderCount {
				if err := <-results; err == nil {
					finishedCount++
				} else if !errors.Is(err, errSlowFrameEvicted) {
					t.Errorf("%+v: a slow frame returned %v", test, err)
				}
			}
			if t.Log(finishedCount); finishedCount < test.minFinishedCount || budget.GetUsedBytes() != 0 {
				t.Errorf("%+v: %d slow frames arrived, and %d bytes remain charged", test, finishedCount, budget.GetUsedBytes())
			}
		})
	}
}

func TestSlowFramesWithinTheirLimitArriveConcurrently(t *testing.T) {
	const senderCount, valueBytes, bytesPerSecond, maxTime = 6, 8 << 20, 1 << 20, 16 * time.Second
	bubble.Run(t, func(t *testing.T) {
		budget, startTime := new(Budget), time.Now()
		budget.SetLimits(8<<20, senderCount*valueBytes)
		var uploads sync.WaitGroup
		for range senderCount {
			uploads.Go(func() {
				if err := uploadFrame(t, budget, valueBytes, bytesPerSecond); err != nil || time.Since(startTime) > maxTime {
					t.Errorf("a frame returned %v after %v, expected nil within %v", err, time.Since(startTime), maxTime)
				}
			})
		}
		uploads.Wait()
	})
}
