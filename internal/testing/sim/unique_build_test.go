package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// duplicateCount objects have the same plate. Each has its own directory, and so its own transaction of the builder.
const duplicateCount = 2

var plateIndex = &wire.IndexDefinition{Name: "plate", Prefix: "truck/", Fields: []string{"plate"}, IsUnique: true, PartitionCount: 2}

func (s *simulation) putDuplicates(tx *txn.Tx) (err error) {
	for number := range duplicateCount {
		err = errors.Join(err, tx.Put(fmt.Sprint("truck/", number), fmt.Appendf(nil, `{"plate":"AB-1","position":%d}`, s.random.IntN(1000))))
	}
	return err
}

func configureDuplicates(c *config) {
	c.shardCount, c.transactionCount = 4, 10
}

func (s *simulation) expectFailedBuild(indexes *indexAdministration, requests ...*wire.IndexRequest) {
	if statuses := indexes.runToCompletion("the build", requests...); len(statuses) != 1 || statuses[0].Violation == nil {
		s.failf("the indexes are %v, expected one with a unique violation", statuses)
	}
}

// conflictingBuilder makes the builder's commits of entries conflict, until its transactions can share an advisory lock.
type conflictingBuilder struct {
	*client
	writer           *client
	lockRequestCount int
}

func (b *conflictingBuilder) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	s := b.simulation
	writesEntry := func(part *wire.Part) bool {
		return slices.ContainsFunc(part.Writes, func(write *wire.Write) bool { return index.IsEntryKey(write.Key) })
	}
	if lock := request.GetLock(); slices.ContainsFunc(lock.GetParts(), writesEntry) && lock.GrantCount > 0 {
		b.lockRequestCount++
		for b.lockRequestCount < duplicateCount && s.runningTask.sleep(10*time.Microsecond) == nil {
		}
	} else if slices.ContainsFunc(request.GetCommit().GetParts(), writesEntry) && b.lockRequestCount < duplicateCount {
		s.checkClientError(b.writer.engine.Run(ctx, txn.Options{}, s.putDuplicates))
	}
	if request.GetCommit().GetIsBatch() {
		s.counters["sim_builder_batches"]++
	}
	return b.client.Call(ctx, request, options)
}

func TestUniqueBuildFailsIfItsTransactionsShareABatch(t *testing.T) {
	t.Parallel()
	scenario{configure: configureDuplicates, counters: []string{"sim_builder_batches"}, script: func(s *simulation) {
		s.checkClientError(s.runTransaction(nil, 0, s.putDuplicates))
		builder, indexes := &conflictingBuilder{client: s.addClient(0), writer: s.addClient(0)}, &indexAdministration{simulation: s, pageSize: 4}
		builder.engine = txn.NewEngine(builder)
		building := builder.startTask(func(t *task) {
			_, err := indexes.sendRequest(builder.client, t, &wire.IndexRequest{Create: plateIndex})
			for hasWork := true; hasWork && err == nil; {
				hasWork, err = indexes.newBuilder(builder.client).Step(t)
			}
			s.checkClientError(err)
		})
		for !building.isFinished {
			s.runFor(pollInterval)
		}
		s.expectFailedBuild(indexes)
	}}.run(t)
}

func TestUniqueBuildOverHotDuplicatesEnds(t *testing.T) {
	t.Parallel()
	scenario{configure: configureDuplicates, script: func(s *simulation) {
		const buildCount, writerCount = 3, 6
		s.checkClientError(s.runTransaction(nil, 0, s.putDuplicates))
		isWriting := true
		for range writerCount {
			c := s.addClient(0)
			c.startTask(func(t *task) {
				for isWriting && t.sleep(s.random.drawAround(time.Millisecond)) == nil {
					s.checkClientError(c.engine.Run(t, txn.Options{}, s.putDuplicates))
				}
			})
		}
		for range buildCount {
			s.expectFailedBuild(&indexAdministration{simulation: s, pageSize: 4}, &wire.IndexRequest{Create: plateIndex})
		}
		isWriting = false
	}}.run(t)
}
