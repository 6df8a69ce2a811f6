package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// One commit of a large dataset has 8 MiB.
const largeObjectCount, largeValueBytes = 32, 256 << 10

func listLargeKeys() (keys []string) {
	for index := range largeObjectCount {
		keys = append(keys, fmt.Sprint("large/", index))
	}
	return keys
}

func buildLargeValue(generation byte) []byte {
	return bytes.Repeat([]byte{generation}, largeValueBytes)
}

func writeLargeDataset(generation byte) func(*txn.Tx) error {
	return applyToKeys(listLargeKeys(), func(tx *txn.Tx, key string) error { return tx.Put(key, buildLargeValue(generation)) })
}

// readLargeDataset fails the run unless all objects have one generation, which it returns.
func (s *simulation) readLargeDataset() (generation byte) {
	var objects []txn.Object
	if err := s.runTransaction(nil, livenessTimeout, func(tx *txn.Tx) (err error) {
		objects, err = tx.GetMany(listLargeKeys()...)
		return err
	}); err != nil || !objects[0].Exists {
		s.failf("the dataset is absent, or its read returned: %w", err)
		return 0
	}
	generation = objects[0].Value[0]
	for _, object := range objects {
		if !bytes.Equal(object.Value, buildLargeValue(generation)) {
			s.failf("%s is not of generation %d, as the first object is", object.Key, generation)
		}
	}
	return generation
}

// Each fault follows an acknowledged commit, and meets the next one or a checkpoint.
func TestCommitsOfEightMebibytesSurvivePowerCutsAndDiskErrors(t *testing.T) {
	t.Parallel()
	runQuietScript(t, 4, func(limits *node.Limits) {
		*limits = node.DefaultLimits(1 << 30)
		limits.CheckpointInterval = 50 * time.Millisecond
	}, func(s *simulation) {
		for round, injectFault := range []func(){s.injectPowerCut, s.injectDiskError, s.injectPowerCut} {
			acknowledged := byte(2 * round)
			if err := s.runTransaction(nil, livenessTimeout, writeLargeDataset(acknowledged)); err != nil {
				s.failf("the commit of generation %d returned: %w", acknowledged, err)
			}
			getResult := s.startTransaction(nil, livenessTimeout, writeLargeDataset(acknowledged+1))
			s.runFor(s.random.drawAround(s.config.getCommitLatency()))
			injectFault()
			var err error
			for isDone := false; !isDone; isDone, err = getResult() {
				s.runFor(pollInterval)
			}
			s.checkClientError(err)
			s.waitForConvergence()
			if generation := s.readLargeDataset(); generation != acknowledged+1 && (err == nil || generation != acknowledged) {
				s.failf("got generation %d after %d was acknowledged and the next commit returned %w", generation, acknowledged, err)
			}
		}
	})
}

// The reads are raw requests, so that no client repeats one.
func TestLargeReadsOfOneConnectionAreNotRefused(t *testing.T) {
	t.Parallel()
	const readCount = 64
	s := startSingleLeaderCluster(t)
	s.mustCommit(t, writeLargeDataset(1))
	c, keys, answeredCount := s.addClient(0), listLargeKeys(), 0
	for index := range readCount {
		s.startTask(func(running *task) {
			read := &wire.ReadRequest{Keys: []string{keys[index%len(keys)]}}
			response, err := c.getPool().CallRaw(running, &wire.Request{Operation: &wire.Request_Read{Read: read}})
			if answeredCount++; err != nil || len(response.Items) != 1 || !bytes.Contains(response.Items[0].Content, buildLargeValue(1)) {
				t.Errorf("read %d returned the error %v and the failure %v, expected its value", index, err, response.GetFailure())
			}
		})
	}
	if s.runFor(time.Second); answeredCount < readCount {
		t.Errorf("%d of %d reads were answered", answeredCount, readCount)
	}
}
