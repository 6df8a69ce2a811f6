package node

import "testing"

func TestRequestsAndUnsyncedEntriesFollowTheMemory(t *testing.T) {
	for _, memoryBytes := range []int{336 << 20, 1 << 30, 16 << 30} {
		if limits := DefaultLimits(memoryBytes); 2*limits.RequestBytes+limits.UnsyncedLogBytes > memoryBytes/6 {
			t.Errorf("RequestBytes is %d and UnsyncedLogBytes %d, with %d bytes of memory", limits.RequestBytes, limits.UnsyncedLogBytes, memoryBytes)
		}
	}
}
