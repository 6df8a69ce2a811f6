package sim

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A shard's undecided votes and outcome records have no limit that fits a frame.
func TestTransferSplitsItsMetadata(t *testing.T) {
	t.Parallel()
	const chunkBytes, maxMetadataBytes = 16, 64
	configure := func(c *config) {
		configureSize(3, 1, 1)(c)
		c.limits.TransferChunkBytes, c.limits.TransferBufferBytes = chunkBytes, 1<<10
	}
	scenario{configure: configure, counters: []string{"checkpoints_installed", "sim_metadata_parts"}, script: func(s *simulation) {
		s.waitForConvergence()
		s.runFor(time.Second)
		checkChunks := func(batch *wire.PeerBatch) (matches bool) {
			for _, chunk := range batch.CheckpointChunks {
				if size := len(chunk.MetadataPart) + len(chunk.Metadata); size > maxMetadataBytes {
					s.failf("a chunk has %d bytes of metadata, expected at most %d", size, maxMetadataBytes)
				}
				s.counters["sim_metadata_parts"] += uint64(min(len(chunk.MetadataPart), 1))
			}
			return false
		}
		s.triggers = []*trigger{{step: protocolStep{"chunk", checkChunks}}}
		s.rejoinOnDisk(s.listOtherServers(s.waitForLeader(0).server)[0], newDisk(s.layout))
	}}.run(t)
}
