package server

import (
	"fmt"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

const resultBytes = 400 << 10

func newOutputInstance(memoryBytes int) *instance {
	s := &Server{metrics: newMetrics(), logger: slog.New(slog.DiscardHandler)}
	s.output.limitBytes = divideMemory(memoryBytes).outputBytes
	return &instance{server: s, sessions: map[uint32]*session{}}
}

// addPipeSession returns a session whose output waits until the test reads it from the other end.
func addPipeSession(t *testing.T, i *instance) (*session, net.Conn) {
	clientSide, serverSide := net.Pipe()
	s := &session{server: i.server, instance: i, conn: transport.NewConn(serverSide, transport.Options{MaxQueueBytes: maxClientQueueBytes})}
	s.conn.ChargeOutput(&i.server.output.OutputAccount)
	t.Cleanup(s.conn.Close)
	i.sessions[uint32(len(i.sessions))] = s
	return s, clientSide
}

// answerRead reports whether s has sent a result of byteCount, and not deferred it.
func answerRead(t *testing.T, s *session, byteCount int) bool {
	s.recordReads([]*wire.Request{{Id: 1, Operation: &wire.Request_Read{}}})
	batch := &wire.ResponseBatch{Responses: []*wire.Response{{Id: 1, Items: []*wire.Item{{Content: make([]byte, byteCount)}}}}}
	s.deferLargeReads(batch.Responses, s.conn.GetQueuedBytes)
	if err := s.conn.Send(batch); err != nil {
		t.Fatal(err)
	}
	return batch.Responses[0].Failure == nil
}

func TestSlowReadersShareOneOutputBudget(t *testing.T) {
	const clientCount, readCount = 20, 20
	bubble.Run(t, func(t *testing.T) {
		i, sentBytes := newOutputInstance(256<<20), 0
		for range clientCount {
			s, _ := addPipeSession(t, i)
			for index := range readCount {
				if answerRead(t, s, resultBytes) {
					sentBytes += resultBytes
				} else if index == 0 {
					t.Error("the first result of a client was deferred")
				}
			}
		}
		if sentBytes > i.server.output.limitBytes {
			t.Errorf("%d bytes wait for the clients, expected at most %d", sentBytes, i.server.output.limitBytes)
		}
		for _, s := range i.sessions {
			s.conn.Close()
		}
		if usedBytes := i.server.output.GetUsedBytes(); usedBytes != 0 {
			t.Errorf("%d bytes remain charged, expected 0", usedBytes)
		}
	})
}

func TestSlowReadersOfVeryLargeResultsLeaveRoomForOthers(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		i := newOutputInstance(256 << 20)
		for range 3 {
			slow, _ := addPipeSession(t, i)
			answerRead(t, slow, 24<<20)
		}
		large, _ := addPipeSession(t, i)
		if !answerRead(t, large, resultBytes) {
			t.Error("the first result of another client was deferred")
		}
		small, _ := addPipeSession(t, i)
		for index := range 100 {
			if !answerRead(t, small, 4<<10) {
				t.Fatalf("small result %d of another client was deferred", index)
			}
		}
	})
}

// fillOutputBudget gives further clients one large result each, which they do not read, and returns those that got it.
func fillOutputBudget(t *testing.T, i *instance) (stalledSessions []*session) {
	for range 20 {
		if stalled, _ := addPipeSession(t, i); answerRead(t, stalled, 8*resultBytes) {
			stalledSessions = append(stalledSessions, stalled)
		}
	}
	return stalledSessions
}

func TestFullOutputBudgetEvictsOnlyStalledClients(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		i := newOutputInstance(256 << 20)
		slow, slowSide := addPipeSession(t, i)
		for answerRead(t, slow, resultBytes) {
		}
		stalledSessions := fillOutputBudget(t, i)
		startTime := time.Now()
		for i.server.output.isFull() {
			if _, err := slowSide.Read(make([]byte, 100<<10)); err != nil || time.Since(startTime) > 2*maxOutputStall {
				t.Fatalf("the budget is still full after %v, and the slow client has got the error %v", time.Since(startTime), err)
			}
			time.Sleep(time.Second)
			synctest.Wait()
			healthy, _ := addPipeSession(t, i)
			if !answerRead(t, healthy, resultBytes) {
				t.Fatal("the result of a client without a backlog was deferred")
			}
			healthy.conn.Close()
		}
		if slow.isEvicted || !stalledSessions[0].isEvicted || time.Since(startTime) < maxOutputStall {
			t.Errorf("the budget had room after %v, with slow.isEvicted = %v; expected %v and false", time.Since(startTime), slow.isEvicted, maxOutputStall)
		}
	})
}

func TestFirstResultsOfSlowReadersStayWithinTheOutputBudget(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		i := newOutputInstance(256 << 20)
		fillOutputBudget(t, i)
		var violation error
		if usedBytes, maxBytes := i.server.output.GetUsedBytes(), i.server.output.limitBytes+8*resultBytes; usedBytes > maxBytes {
			violation = fmt.Errorf("%d bytes wait for the clients, expected at most %d", usedBytes, maxBytes)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// newUnconnectedSession returns the only session of a server with the default memory.
func newUnconnectedSession() *session {
	return &session{server: newOutputInstance(DefaultMemoryBytes).server}
}
