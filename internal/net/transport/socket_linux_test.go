package transport

import (
	"math"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// dropPackets makes the kernel drop a fraction of the packets that arrive at socket.
func dropPackets(t testing.TB, socket any, fraction float64) {
	const randomNumberOffset = 1<<32 - 0x1000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomNumberOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(fraction * math.MaxUint32), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	var err error
	controlSocket(socket, func(descriptor int) {
		err = unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
	requireNoError(t, err)
}

func TestMeshRecoversFromASilentPartition(t *testing.T) {
	for _, duration := range []time.Duration{300 * time.Millisecond, 1100 * time.Millisecond, 1900 * time.Millisecond, 3 * time.Second, 4300 * time.Millisecond} {
		t.Run(duration.String(), func(t *testing.T) {
			t.Parallel()
			first, second := startPair(t, Options{})
			second.send(1, 1)
			first.expectEvent(t, 2, 1)
			first.send(2, 1) // acknowledges the second server's data, which would otherwise time out
			second.expectEvent(t, 1, 1)
			sockets := []any{first.listener, second.listener, first.mesh.Load().getPeer(2).conn.socket, second.mesh.Load().getPeer(1).conn.socket}
			for _, socket := range sockets {
				dropPackets(t, socket, 1)
			}
			// Only the first server sends, so the second keeps a half-open connection.
			for start := time.Now(); time.Since(start) < duration; time.Sleep(20 * time.Millisecond) {
				first.send(2, 2)
			}
			if len(second.events) > 0 {
				t.Fatal("the partition let a batch or a reset through")
			}
			if duration > 2*peerUserTimeout && first.counters.Resets.Load() == 0 {
				t.Error("the sender kept a connection on which nothing was acknowledged")
			}
			for _, socket := range sockets {
				dropPackets(t, socket, 0)
			}
			healed := time.Now()
			for isRecovered := false; !isRecovered; time.Sleep(10 * time.Millisecond) {
				if first.send(2, 3); time.Since(healed) > testTimeout {
					t.Fatal("no batch arrived after the partition")
				}
				for len(second.events) > 0 {
					isRecovered = (<-second.events).batch.GetSequence() == 3 || isRecovered
				}
			}
			t.Logf("recovered in %s, after %d resets", time.Since(healed).Round(time.Millisecond), first.counters.Resets.Load())
		})
	}
}

// BenchmarkRoundTripUnderLoss reports the tail latency while the kernel drops 1% of the responses.
func BenchmarkRoundTripUnderLoss(b *testing.B) {
	conn := dialEchoServer(b, startEchoServer(b, Options{}))
	dropPackets(b, conn.socket, 0.01)
	var latencies []time.Duration
	for b.Loop() {
		start := time.Now()
		sendRequest(b, conn, 1)
		expectResponse(b, conn, 1)
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)*995/1000].Seconds()*1000, "p99.5-ms")
}
