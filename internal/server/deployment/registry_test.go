package deployment

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/functionstore"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/metadatacache"
)

func TestOnlyIsolatedServersRunAnOlderVersionAfterDeployReturns(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		random := rand.New(rand.NewPCG(1, 2))
		expectedLabels := slices.Repeat([]string{"no function"}, serverCount)
		expectLabels := func(newestLabel string) {
			for index := range serverCount {
				if !c.isIsolated(index) {
					expectedLabels[index] = newestLabel
				}
				c.expectLabel(index, "f", expectedLabels[index])
			}
		}
		label := expectedLabels[0]
		for version := range 40 {
			order := random.Perm(serverCount)
			c.isolated.Clear()
			for _, index := range order[:random.IntN(3)] {
				c.isolated.Store(index, true)
			}
			c.exchangeBatches()
			expectLabels(label)
			label = fmt.Sprint("v", version)
			startedAt := time.Now()
			if failure := c.deployCode(order[2], label+" f"); failure != nil || time.Since(startedAt) > 2*metadatacache.ExchangeTimeout {
				t.Fatalf("deploy returned %v after %v", failure, time.Since(startedAt))
			}
			if restarted := random.IntN(2 * serverCount); restarted < serverCount {
				c.startServer(restarted, c.getServer(restarted).files)
			}
			expectLabels(label)
		}
		c.expectStoredModules(label + " f")
	})
}

func TestCallsWaitOnlyOnceForAVersionThatNoReachableServerHas(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.requireSuccess(c.deployCode(0, "v1 f"))
		c.isolated.Store(4, true)
		for _, maxWait := range []time.Duration{2 * metadatacache.ExchangeTimeout, 0} {
			startedAt := time.Now()
			c.getServer(0).Metadata.ObserveVersion(5, 2)
			if c.expectLabel(0, "f", "v1"); time.Since(startedAt) > maxWait {
				t.Errorf("a call waited for %v, expected at most %v", time.Since(startedAt), maxWait)
			}
		}
	})
}

func TestFailedDeploymentChangesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.requireSuccess(c.deployCode(0, "v1 f"))
		if failure := c.deployCode(0, "refused-by-3 f"); failure.GetCode() != wire.Code_CODE_INVALID || !strings.Contains(failure.Message, "too much memory") {
			t.Errorf("got %v, expected the refusal of s3", failure)
		}
		c.isolated.Store(0, true)
		if failure := c.deployCode(0, "v2 f"); failure.GetCode() != wire.Code_CODE_UNAVAILABLE {
			t.Errorf("got %v without the metadata's shard", failure)
		}
		c.isolated.Clear()
		c.editLayout(func(layout *wire.Layout) { layout.Restore = &wire.Restore{Id: 1} })
		if failure := c.deployCode(0, "v3 f"); !strings.Contains(failure.GetMessage(), "restore") {
			t.Errorf("got %v during a restore", failure)
		}
		time.Sleep(2 * stagingRetention)
		c.expectLabelEverywhere("f", "v1")
		c.expectStoredModules("v1 f")
		for index := range serverCount {
			if names, _ := c.getServer(index).files.List(); len(names) != 1 || c.getServer(index).EstimateCodeBytes() != 1 {
				t.Errorf("server %d has the files %q, expected one module", index, names)
			}
		}
	})
}

func TestDeploymentWaitsForTheCompilationOfEveryServerThatAnswers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.requireSuccess(c.deployCode(0, "slow-at-3 f"))
		startedAt := time.Now()
		if c.expectLabelEverywhere("f", "slow-at-3"); time.Since(startedAt) > 0 {
			t.Errorf("a call waited for %v", time.Since(startedAt))
		}
	})
}

func TestServerWithEmptyOrDamagedFilesCopiesFunctionsWhileTheShardIsDown(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.requireSuccess(c.deployCode(0, "v1 kept replaced removed"))
		c.requireSuccess(c.deployCode(1, "v2 replaced"))
		c.requireSuccess(c.removeFunction(2, "removed"))
		c.isShardDown.Store(true)
		damaged := new(memoryFiles)
		for name, data := range c.getServer(4).files.Range {
			damaged.Store(name, []byte(strings.ReplaceAll(string(data.([]byte)), "v1", "v7")))
		}
		startedAt := time.Now()
		c.startServer(3, new(memoryFiles))
		c.startServer(4, damaged)
		c.exchangeBatches()
		c.expectLabelEverywhere("kept", "v1")
		c.expectLabelEverywhere("replaced", "v2")
		if c.expectLabelEverywhere("removed", "no function"); time.Since(startedAt) > 0 {
			t.Errorf("the calls waited for %v", time.Since(startedAt))
		}
	})
}

// As after a restore, no server has a file.
func TestModuleIsReadFromItsObjects(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		deployments := []*wire.FunctionDeployment{
			{Module: compressCode("v1 f"), Names: []string{"f"}}, {Module: compressCode("seeded g"), Names: []string{"g"}},
		}
		objects, valueByName := functionstore.ConvertDeployments(deployments, time.Now())
		c.requireSuccess(c.getServer(0).ChangeMetadata(t.Context(), nil, new(wire.AdminResponse), func(tx functionstore.Tx, draft *wire.Metadata) (err error) {
			for key, value := range objects {
				err = errors.Join(err, tx.Put(key, value))
			}
			for name, value := range valueByName {
				draft.Put(functionstore.Kind, name, value)
			}
			return err
		}))
		c.expectLabelEverywhere("f", "v1")
		// An earlier release has accepted this module.
		if _, err := c.getServer(1).Acquire(t.Context(), "g"); !errors.Is(err, txn.ErrInvalid) || !strings.Contains(err.Error(), "while it is initialized") {
			t.Errorf("got %v, expected a final error with its cause", err)
		}
	})
}

func TestServerIsLoadingWhileAModuleMayStillArrive(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		restartWithoutModules := func() {
			for index := range serverCount {
				c.getServer(index).files.Clear()
			}
			for index := range serverCount {
				c.startServer(index, c.getServer(index).files)
			}
		}
		c.requireSuccess(c.deployCode(0, "v1 f"))
		c.isShardDown.Store(true)
		restartWithoutModules()
		for range 600 {
			if time.Sleep(100 * time.Millisecond); !c.getServer(0).IsLoading() {
				t.Fatal("the server has no module, and is not loading")
			}
		}
		c.isShardDown.Store(false)
		time.Sleep(time.Minute)
		if c.expectLabel(0, "f", "v1"); c.getServer(0).IsLoading() {
			t.Error("the server is loading a module that it has")
		}

		c.mutex.Lock()
		clear(c.objects)
		c.mutex.Unlock()
		restartWithoutModules()
		time.Sleep(maintenanceInterval / 2)
		if c.expectLabel(0, "f", "qgraph: unavailable"); c.getServer(0).IsLoading() {
			t.Error("the server is loading a module that is lost")
		}
	})
}

func TestModuleIsDeletedWithItsLastFunction(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.requireSuccess(c.deployCode(0, "v1 f g"))
		c.requireSuccess(c.deployCode(1, "v2 f"))
		c.expectStoredModules("v1 f g", "v2 f")
		for range 2 { // a repetition succeeds
			c.requireSuccess(c.removeFunction(2, "g"))
		}
		c.expectStoredModules("v2 f")
		if failure := c.removeFunction(2, "h"); !strings.Contains(failure.GetMessage(), `no function "h"`) {
			t.Errorf("got %v for an unknown function", failure)
		}

		// The deployment of a module that is in use outlasts the removal of its function.
		c.isolated.Store(4, true)
		deployed := make(chan *wire.Failure)
		go func() { deployed <- c.deployCode(0, "v2 f") }()
		time.Sleep(time.Millisecond)
		go c.removeFunction(1, "f")
		time.Sleep(time.Millisecond)
		c.expectStoredModules()
		c.requireSuccess(<-deployed)
		c.expectStoredModules("v2 f")
		c.expectLabel(2, "f", "v2")
	})
}

func TestModuleCountIsLimited(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		for index := range maxModuleCount {
			c.requireSuccess(c.deployCode(0, fmt.Sprint("v1 f", index)))
		}
		if failure := c.deployCode(0, "v1 other"); !strings.Contains(failure.GetMessage(), "which is the limit") {
			t.Errorf("got %v, expected the limit", failure)
		}
		c.requireSuccess(c.deployCode(0, "v2 f0"))
	})
}

func TestCallsDoNotWaitWhileAServerIsDown(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.requireSuccess(c.deployCode(0, "v1 f"))
		c.isolated.Store(4, true)
		go c.deployCode(1, "v2 other")
		for range 300 {
			startedAt := time.Now()
			if c.expectLabel(0, "f", "v1"); time.Since(startedAt) > 0 {
				t.Fatalf("a call waited for %v", time.Since(startedAt))
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// Three of five servers are down, and the shard's replicas have moved to the others.
func TestDeploymentNeedsNoReplacedServer(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		for _, index := range []int{2, 3, 4} {
			c.isolated.Store(index, true)
		}
		deployment := &wire.FunctionDeployment{Module: compressCode("v1 f")}
		response, failure := c.sendRequest(0, &wire.FunctionRequest{Operation: &wire.FunctionRequest_Deploy{Deploy: deployment}})
		if failure != nil || len(response.UnconfirmedServers) != 3 {
			t.Fatalf("got %v and %v, expected three unconfirmed servers", response, failure)
		}
		c.expectLabel(1, "f", "v1")
	})
}

func TestListNeedsTheShardOrFPeers(t *testing.T) {
	for _, test := range []struct {
		isolatedCount         int
		isShardDown, isListed bool
	}{{3, false, true}, {2, true, true}, {3, true, false}} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			c.isolated.Store(0, true)
			c.requireSuccess(c.deployCode(1, "v1 f"))
			c.isolated.Clear()
			c.isShardDown.Store(test.isShardDown)
			for index := range test.isolatedCount {
				c.isolated.Store(serverCount-1-index, true)
			}
			response, failure := c.sendRequest(0, &wire.FunctionRequest{Operation: &wire.FunctionRequest_List{List: true}})
			if (failure == nil) != test.isListed || test.isListed && len(response.Functions.Catalog.Entries) != 1 {
				t.Errorf("%+v gave %v and %v", test, response, failure)
			}
		})
	}
}
