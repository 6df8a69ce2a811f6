package link

import (
	"testing"
	"time"
)

// exchangePings lets peer hear e twice, so that e has echoed one of its batches. It returns the clone
// that peer has told to stop, or 0.
func exchangePings(e, peer *endpoint) (cloneToStop uint64) {
	for range 2 {
		peer.Receive(1, 0, e.buildPing(2))
		reply := peer.flush()
		e.Receive(2, 0, reply)
		cloneToStop = max(cloneToStop, reply.CloneToStop)
	}
	return cloneToStop
}

func TestEveryPeerStopsTheSameOfTwoLiveClones(t *testing.T) {
	for _, incarnations := range [][2]uint64{{11, 12}, {12, 11}} {
		first, second, peer := newEndpoint(1, incarnations[0]), newEndpoint(1, incarnations[1]), newEndpoint(2, 22)
		if stopped := max(exchangePings(first, peer), exchangePings(second, peer)); stopped != 0 {
			t.Fatalf("incarnation %d was told to stop after what may be a restart", stopped)
		}
		if stopped := max(exchangePings(first, peer), exchangePings(second, peer)); stopped != 12 {
			t.Errorf("with incarnations %v, %d was told to stop, expected 12", incarnations, stopped)
		}
	}
}

func TestLateBatchesOfADeadProcessStopNobody(t *testing.T) {
	dead, restarted, peer := newEndpoint(1, 11), newEndpoint(1, 12), newEndpoint(2, 22)
	exchangePings(dead, peer)
	for range 5 {
		if stopped := exchangePings(restarted, peer); stopped != 0 {
			t.Fatalf("incarnation %d was told to stop", stopped)
		}
		peer.Receive(1, 0, dead.buildPing(2))
	}
}

func TestTheCloneThatConnectedLaterStops(t *testing.T) {
	for name, test := range map[string]struct {
		firstSilence time.Duration // of the first process, while the second runs
		stoppedIndex int
	}{"new copy": {0, 1}, "replaced original": {2 * disconnectionTimeout, 0}} {
		for _, incarnations := range [][2]uint64{{11, 12}, {12, 11}} {
			first, second, peer := newEndpoint(1, incarnations[0]), newEndpoint(1, incarnations[1]), newEndpoint(2, 22)
			exchangePings(first, peer)
			for peer.process.Now <= test.firstSilence+time.Millisecond {
				peer.process.Now += 100 * time.Millisecond
				exchangePings(second, peer)
			}
			stopped := max(exchangePings(first, peer), exchangePings(second, peer))
			if expected := incarnations[test.stoppedIndex]; stopped != expected {
				t.Errorf("%s: incarnation %d was told to stop, expected %d", name, stopped, expected)
			}
		}
	}
}

func TestLateBatchOfAStoppedCloneDoesNotStopTheReconnectedSurvivor(t *testing.T) {
	survivor, clone, peer := newEndpoint(1, 11), newEndpoint(1, 12), newEndpoint(2, 22)
	for range 2 {
		exchangePings(survivor, peer)
		exchangePings(clone, peer)
	}
	lateBatch := clone.buildPing(2)
	peer.process.Now += 2 * disconnectionTimeout
	exchangePings(survivor, peer)
	peer.Receive(1, 0, lateBatch)
	if stopped := exchangePings(survivor, peer); stopped != 0 {
		t.Errorf("incarnation %d was told to stop, expected none", stopped)
	}
}
