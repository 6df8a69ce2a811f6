package link

import "testing"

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
