package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

const (
	epochLength  = time.Second // the inserts use new keys in each epoch
	maxBurstSize = 24

	methodView, methodUpdate, methodCall = "View", "Update", "Call"
)

// listWeightedWorkloads returns the name of each workload that is not skipped, as often as its weight.
func listWeightedWorkloads(o options) (names []string) {
	for _, kind := range workload.Kinds {
		if o.isEnabled(kind.Name) {
			names = append(names, slices.Repeat([]string{kind.Name}, kind.Weight)...)
		}
	}
	return names
}

// runWorker makes its share of options.rate requests a second until ctx ends.
func (a *auditor) runWorker(ctx context.Context) {
	names := listWeightedWorkloads(a.options)
	for sleepFor(ctx, rand.N(2*time.Duration(a.options.workerCount)*time.Second/time.Duration(a.options.rate))) {
		name, group := workload.ChooseOne(names), rand.N(workload.GroupCount)
		request, method := a.chooseRequest(name, group)
		switch variant := rand.N(100); {
		case variant < 5 && request.IsWrite && !request.Fails:
			a.repeatIdempotently(ctx, request, method)
		case variant >= 95:
			workload.ChooseOne(httpWorkloads)(a, group)
		case variant == 50:
			a.sendBurst(name, group)
		default:
			a.sendRequest(a.chooseClient(), &Transaction{Method: method, Timeout: chooseTimeout()}, request)
		}
	}
}

func (a *auditor) chooseRequest(name string, group int) (request workload.Request, method string) {
	request = workload.Request{
		Prefix: a.prefix, Workload: name, Group: group, Epoch: int(a.record.getTime() / epochLength),
		IsWrite: rand.N(5) < 3, Fails: rand.N(20) == 0, CallID: a.lastVersion.Add(1),
	}
	request.Moves = request.IsWrite && rand.N(40) == 0 && a.options.isEnabled("moves")
	switch {
	case rand.N(8) == 0 && a.options.isEnabled("calls"):
		return request, methodCall
	case request.IsWrite || rand.N(8) == 0:
		return request, methodUpdate
	}
	return request, methodView
}

// sendRequest runs request once by t.Method, and records t. Half of the failing functions panic.
func (a *auditor) sendRequest(client *qgraph.Client, t *Transaction, request workload.Request) Outcome {
	if t.Workload = request.Workload; t.Method == methodCall {
		return a.callFunction(client, t, request)
	}
	return a.callTransaction(client, t, func(r *workload.Run) error {
		r.Request = request
		err := r.Execute()
		if errors.Is(err, workload.ErrFunction) && rand.N(2) == 0 {
			panic(workload.ErrFunction)
		}
		return err
	})
}

// sendBurst starts many transactions on one client at once, so that it commits them in batches. They mix the
// workload name with those that use the hot register of group.
func (a *auditor) sendBurst(name string, group int) {
	client := a.chooseClient()
	names := slices.DeleteFunc([]string{"hot", "hot", "skew", "skew", name}, func(name string) bool {
		return !a.options.isEnabled(name)
	})
	var senders sync.WaitGroup
	for range 2 + rand.N(maxBurstSize-1) {
		request, method := a.chooseRequest(workload.ChooseOne(names), group)
		senders.Go(func() { a.sendRequest(client, &Transaction{Method: method, Timeout: chooseTimeout()}, request) })
	}
	senders.Wait()
}

// repeatIdempotently sends one request from two clients at once, each of which repeats it after an error.
func (a *auditor) repeatIdempotently(ctx context.Context, request workload.Request, method string) {
	key := a.prefix + a.createVersion()
	var senders sync.WaitGroup
	for range 2 {
		senders.Go(func() {
			for timeout := time.Millisecond << rand.N(6); timeout < callTimeout && ctx.Err() == nil; timeout *= 8 {
				t := &Transaction{Method: method, Timeout: timeout, IdempotencyKey: key}
				outcome := a.sendRequest(a.chooseClient(), t, request)
				if outcome == outcomeCommitted || outcome == outcomeReplayed {
					return
				}
			}
		})
	}
	senders.Wait()
}
