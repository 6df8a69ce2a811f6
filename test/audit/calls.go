package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

const deploymentInterval = 20 * time.Second

// revisions are the subdirectories of options.functionDirectory.
var revisions = []string{"first", "second"}

// callFunction runs request by Call, and records t with the accesses that its result lists.
func (a *auditor) callFunction(client *qgraph.Client, t *Transaction, request workload.Request) Outcome {
	ctx, cancel := context.WithTimeout(a.lifetime, t.Timeout)
	defer cancel()
	var stats qgraph.Stats
	argument, _ := json.Marshal(request) // strings and numbers always encode
	decodeResult := func(result []byte) {
		previous := t.Version
		if err := json.Unmarshal(result, &t.Accesses); err != nil || previous != "" && previous != t.Version {
			t.Anomaly = fmt.Sprintf("result %.64q after version %q: %v", result, previous, err)
		}
	}
	t.Client, t.Start = a.getClientNumber(client), a.record.getTime()
	key := workload.ListRegisters(a.prefix)[request.Group%2]
	if request.CallID%2 == 0 { // so that every server runs calls
		key = fmt.Sprint(a.prefix, "call/", request.CallID)
	}
	result, err := client.Call(ctx, workload.FunctionName, key, argument, listOptions(t, &stats)...)
	t.End, t.Outcome = a.record.getTime(), classifyResult(err, stats.Replayed)
	if failure, ok := errors.AsType[*function.Error](err); ok && t.Outcome == outcomeValidated {
		_ = json.Unmarshal([]byte(failure.Message), &t.Accesses) // a truncated message leaves no reads to check
	} else if err != nil {
		t.Error = err.Error()
	} else {
		decodeResult(result)
	}
	if pending, ok := errors.AsType[*qgraph.PendingError](err); ok {
		a.resolveTwice(t, func(ctx context.Context) (bool, error) {
			result, committed, err := a.chooseOtherClient(client).ResolveCall(ctx, pending.Attempt)
			if committed && err == nil {
				decodeResult(result)
			}
			return committed, err
		})
	}
	a.record.addTransaction(t)
	return t.Outcome
}

// deployNextRevision records one deployment.
func (a *auditor) deployNextRevision() error {
	deployment := Deployment{Revision: revisions[len(a.record.Deployments)%len(revisions)]}
	deployment.Start = a.record.getTime()
	directory := filepath.Join(a.options.functionDirectory, deployment.Revision)
	_, err := runQgraph(a.lifetime, a.options, "function", "deploy", directory)
	deployment.End, deployment.HasSucceeded = a.record.getTime(), err == nil
	a.record.Deployments = append(a.record.Deployments, deployment)
	return err
}

func (a *auditor) runDeployments(ctx context.Context) {
	for sleepFor(ctx, min(deploymentInterval, a.options.duration/2)) {
		_ = a.deployNextRevision() // a deployment needs a majority of the servers
	}
}

// checkRevisions checks that no call ran a revision that a successful deployment had replaced before its start.
// The exception is a split that has kept the deployment from some servers since then.
func (c *checker) checkRevisions() {
	for _, t := range c.record.Transactions {
		if t.Revision == "" || !t.hasCurrentReads() {
			continue
		}
		c.checkCount[promiseDeployed]++
		isAllowed := false
		for _, deployment := range c.record.Deployments {
			if deployment.Revision == t.Revision && deployment.Start < t.getOutcomeTime() {
				isAllowed = true
			} else if deployment.HasSucceeded && deployment.End < t.Start &&
				!c.record.isSplitThroughout(Interval{deployment.End, t.Start}) {
				isAllowed = false
			}
		}
		if !isAllowed {
			c.addViolation(promiseDeployed, "%v ran revision %q; deployments: %v", t, t.Revision, c.record.Deployments)
		}
	}
}
