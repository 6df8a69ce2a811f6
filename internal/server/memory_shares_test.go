package server

import (
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// No share depends on the use of another, so large commits, views, watches and HTTP calls can fill theirs at the same time.
func TestSharesOfLargeLoadsFitInTheMemoryTogether(t *testing.T) {
	checkShares := func(memoryBytes int) error {
		const httpShareCount = 3
		shares, limits := divideMemory(memoryBytes), node.DefaultLimits(memoryBytes)
		commitBytes := shares.incomingFrameBytes + shares.slowFrameBytes + limits.CommitBytes + limits.UnchosenLogBytes + limits.LogBytes
		readBytes := shares.outputBytes + httpShareCount*shares.httpBytes + limits.WatchBytes
		if byteCount := executableBytes + limits.RequestBytes + commitBytes + readBytes; byteCount > memoryBytes {
			return fmt.Errorf("a server admits %d MiB without any cache, expected at most its %d MiB", byteCount>>20, memoryBytes>>20)
		}
		return nil
	}
	if err := checkShares(DefaultMemoryBytes); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, checkShares(256<<20))
}
