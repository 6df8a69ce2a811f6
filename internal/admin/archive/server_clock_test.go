package archive

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func backdateTransactions(transactions []*wire.FeedTransaction, lag time.Duration) {
	for _, transaction := range transactions {
		transaction.WallTimeUs -= lag.Microseconds()
	}
}

// checkExactOrAmbiguous returns an error if the restore of second succeeds with another state.
func (h *history) checkExactOrAmbiguous(second int) error {
	state, err := h.readState(getTime(second), DefaultMemoryBytes)
	if err == nil && !maps.EqualFunc(state, h.states[second], wire.Equal) {
		return fmt.Errorf("the state is not that of second %d, and there is no error", second)
	} else if err != nil && !strings.Contains(err.Error(), "is ambiguous") {
		h.t.Fatal(err)
	}
	return nil
}

func TestServerClockThatIsBehindAddsNoCommitsInALongInterruption(t *testing.T) {
	h := newHistory(t)
	backdateTransactions(h.transactions, 20*time.Second)
	h.putFull(0)
	h.putRanges(0, 10, 55, 56, 57)
	requireNoError(t, h.checkExactOrAmbiguous(30))
}

func TestServerClockThatIsBehindOnlyWithinAnInterruptionAddsNoCommits(t *testing.T) {
	h := newHistory(t)
	backdateTransactions(h.transactions[31:50], 20*time.Second)
	h.putFull(0)
	h.putRanges(0, 10, 55, 56, 57)
	knownbug.ExpectFailure(t, h.checkExactOrAmbiguous(30))
}

func TestServerClockLagSelectsTheStateOfAnAmbiguousTime(t *testing.T) {
	h := newHistory(t)
	backdateTransactions(h.transactions, 20*time.Second)
	h.putFull(0)
	h.putRanges(0, 10, 55, 56, 57)
	h.expectError(getTime(30), "--server-clock-lag 19s") // each transaction follows a cut by 998 ms
	for lag, expectedSecond := range map[time.Duration]int{20 * time.Second: 30, 0: 50} {
		point, err := h.FindPoint(t.Context(), getTime(30))
		requireNoError(t, err)
		point.SetServerClockLag(lag)
		state := map[string]*wire.SnapshotObject{}
		replay := &Replay{Point: point, MemoryBytes: 1000, Progress: backup.SilentProgress{}}
		requireNoError(t, replay.ReadObjects(t.Context(), "", "", func(objects []*wire.SnapshotObject) error {
			for _, object := range objects {
				state[object.Key] = object
			}
			return nil
		}))
		if !maps.EqualFunc(state, h.states[expectedSecond], wire.Equal) {
			t.Errorf("with a lag of %v: got %v, expected the state of second %d", lag, state, expectedSecond)
		}
	}
}

func TestDelayedCommitsAfterAnInterruptionAreNoClockLag(t *testing.T) {
	h := newHistory(t)
	backdateTransactions(h.transactions[56:58], 40*time.Second)
	h.putFull(0)
	h.putRanges(0, 10, 55, 56, 57, 58)
	h.expectState(getTime(30), 30)
}
