package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/protocol/frontend"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// Clients with range rights read beside the mixed workload. Their views are serializable, and show no other object (A1).
func TestRangeRightsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	counters := runSeeds(t, max(*seedCount/20, 1), func(seed uint64, trace io.Writer) Result {
		s := newSimulation(seed, trace)
		s.config.enableGenerator(newConfigRandom(seed, 3))
		s.config.mixedLoad.UsesIndexes, s.config.mixedLoad.MaxValueBytes = true, min(s.config.mixedLoad.MaxValueBytes, 70<<10)
		return s.runScript(func() {
			for rank := range mixedload.RangeValueCount {
				s.startRangeReader(rank)
			}
			s.runFor(s.config.faultPhase)
		})
	})
	objectCount, denialCount := counters["mixed_range_objects"], counters["mixed_range_denials"]
	if t.Logf("%d objects and %d denials", objectCount, denialCount); *seedCount >= defaultSeedCount && min(objectCount, denialCount) == 0 {
		t.Error("expected both objects and denials")
	}
}

func (s *simulation) startRangeReader(rank int) {
	const viewCount = 40
	principal := &auth.Principal{Rights: auth.Rights{
		Ranges: []auth.Range{{Prefix: mixedload.RangePrefix, Where: map[string][]string{mixedload.RangeField: {fmt.Sprint(rank)}}}},
	}}
	w := &worker{caller: caller{client: s.addClient(drawElement(s.random, 0, 1<<20)), timeout: time.Second}}
	w.client.rights = frontend.Identity{CanRead: principal.CanRead, Ranges: principal.CompileRanges(), RightsName: fmt.Sprint(rank)}
	w.task = w.client.startTask(func(t *task) {
		reader := s.workload.(*mixedWorkload).NewWorker(&w.caller, s.random.Uint64())
		for !s.isLoadEnding && !t.isStopped {
			s.checkClientError(reader.ReadRange(rank))
			_ = t.sleep(min(s.random.drawAround(s.config.faultPhase/viewCount), time.Second)) // the loop checks isStopped
		}
	})
	s.workers = append(s.workers, w)
}
