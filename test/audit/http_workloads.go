package main

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

var httpWorkloads = []func(a *auditor, group int){
	(*auditor).updateRegisterByHTTP, (*auditor).updateRegisterByHTTP, (*auditor).moveTokenByHTTP,
	(*auditor).traverseByHTTP, (*auditor).readCounterByHTTP,
}

// readByHTTP records one read-only call. describe fills in the reads of one that succeeds.
func (a *auditor) readByHTTP(path string, request jsonObject, describe func(*Transaction, *readResponse)) (t *Transaction, response *readResponse) {
	t = &Transaction{Workload: "http", Start: a.record.getTime(), Outcome: outcomeCommitted}
	t.Version, response = a.createVersion(), &readResponse{}
	err := a.requestJSON(a.lifetime, 3*time.Second, path, request, response)
	if t.End = a.record.getTime(); err != nil {
		t.Outcome, t.Error = outcomeRefused, err.Error()
	} else {
		describe(t, response)
	}
	a.record.addTransaction(t)
	return t, response
}

func describeRows(t *Transaction, response *readResponse) {
	for _, object := range response.listObjects() {
		t.Reads = append(t.Reads, workload.DescribeObject(object))
	}
}

// updateRegisterByHTTP reads some registers, and writes one on the condition that none has changed.
func (a *auditor) updateRegisterByHTTP(int) {
	keys := workload.ChooseSome(workload.ListRegisters(a.prefix), 3)
	get, response := a.readByHTTP("/v1/get", jsonObject{"keys": keys}, describeRows)
	if !get.isCommitted() {
		return
	}
	var conditions []jsonObject
	for _, row := range response.Objects {
		conditions = append(conditions, jsonObject{"key": row.Key, "version": row.Version})
	}
	a.commitByHTTP(get.Reads, Access{Item: keys[0]}, conditions, nil)
}

// moveTokenByHTTP moves a token on the condition that its range is unchanged.
func (a *auditor) moveTokenByHTTP(group int) {
	item := workload.GetTokenPrefix(a.prefix, group&^1)
	request := jsonObject{"prefix": item}
	scan, response := a.readByHTTP("/v1/scan", request, func(t *Transaction, response *readResponse) {
		t.Reads = []Access{workload.DescribeToken(item, response.listObjects())}
	})
	if !scan.isCommitted() {
		return
	}
	var deletions []string
	for _, row := range response.Objects {
		deletions = append(deletions, row.Key)
	}
	a.commitByHTTP(scan.Reads, Access{Item: item, Location: workload.ChooseOne(workload.ListKeys(workload.GroupSize, "%s", item))},
		[]jsonObject{{"scan": jsonObject{"request": request, "version": response.Version}}}, deletions)
}

func (a *auditor) traverseByHTTP(group int) {
	a.readByHTTP("/v1/traverse", jsonObject{"keys": workload.ListTrucks(a.prefix, group), "labels": []string{"load"}}, func(t *Transaction, response *readResponse) {
		t.Reads = workload.DescribeShipments(workload.ListShipments(a.prefix, group), response.listObjects())
	})
}

func (a *auditor) readCounterByHTTP(group int) {
	depot := workload.GetDepotKey(a.prefix, group)
	request := jsonObject{"keys": workload.ListReceipts(depot), "counters": []jsonObject{{"key": depot, "counter": workload.CounterName}}}
	a.readByHTTP("/v1/get", request, func(t *Transaction, response *readResponse) {
		describeRows(t, response)
		t.Counters = map[string]int64{depot: response.Counters[0].Value}
	})
}

// recordHTTPWatches records one stream of /v1/watch after another until ctx ends. A stream may end at any time.
func (a *auditor) recordHTTPWatches(ctx context.Context) {
	plan := a.createWideWatch()
	for sleepFor(ctx, time.Second) {
		snapshots, objects := &Snapshots{Source: "http watch", Start: a.record.getTime()}, map[string]qgraph.Object{}
		streaming, cancel := context.WithTimeout(ctx, 4*time.Second)
		_ = a.options.web.streamURL(streaming, http.MethodPost, a.chooseURL("/v1/watch"), jsonObject{"keys": plan.Keys, "prefixes": plan.Prefixes}, func(body *json.Decoder) error {
			for {
				var frame readResponse
				if err := body.Decode(&frame); err != nil || len(frame.Objects) == 0 {
					return err
				}
				for _, object := range frame.listObjects() {
					objects[object.Key] = object
				}
				snapshots.States = append(snapshots.States, plan.describeState(watchState{objects: objects}))
			}
		})
		cancel()
		a.record.addSnapshots(snapshots)
	}
}

// commitByHTTP deletes deletedKeys, and then puts a new version of write.Item, at write.Location if that is set.
func (a *auditor) commitByHTTP(reads []Access, write Access, conditions []jsonObject, deletedKeys []string) {
	key := cmp.Or(write.Location, write.Item)
	write.Version = a.createVersion()
	var operations []jsonObject
	changes := map[string]string{}
	for _, deleted := range deletedKeys {
		operations = append(operations, jsonObject{"delete": jsonObject{"key": deleted}})
		changes[strings.TrimPrefix(deleted, a.prefix)] = workload.ChangeDeleted
	}
	changes[strings.TrimPrefix(key, a.prefix)] = write.Version
	t := &Transaction{
		Workload: "http", IdempotencyKey: a.prefix + write.Version, Outcome: outcomeCommitted,
		Accesses: workload.Accesses{Version: write.Version, Reads: reads, Writes: []Access{write}, Changes: changes},
		Start:    a.record.getTime(),
	}
	err := a.requestJSON(a.lifetime, min(chooseTimeout(), 3*time.Second), "/v1/commit", jsonObject{
		"idempotencyKey": t.IdempotencyKey, "conditions": conditions,
		"operations": append(operations, jsonObject{"put": jsonObject{"key": key, "value": string(workload.EncodeValue(key, write.Version))}}),
	}, &struct{}{})
	t.End = a.record.getTime()
	defer a.record.addTransaction(t)
	if err == nil {
		if rand.N(4) == 0 {
			a.reuseKeyByHTTP(t.IdempotencyKey)
		}
		return
	}
	t.Outcome, t.Error = outcomeRefused, err.Error()
	if failure, ok := err.(*httpError); ok && len(failure.Details) > 0 && failure.Details[0].Debug.Outcome == "OUTCOME_NOT_COMMITTED" {
		return
	}
	t.Outcome = outcomePending
	a.resolveTwice(t, func(ctx context.Context) (bool, error) {
		var response struct{ Committed bool }
		err := a.requestJSON(ctx, 3*time.Second, "/v1/resolve", jsonObject{"idempotencyKey": t.IdempotencyKey}, &response)
		return response.Committed, err
	})
}

// reuseKeyByHTTP sends a different request with an idempotencyKey that has committed. It must not succeed.
func (a *auditor) reuseKeyByHTTP(idempotencyKey string) {
	t := &Transaction{Workload: "http", IdempotencyKey: idempotencyKey, Outcome: outcomeReplayed}
	t.Version, t.Start = a.createVersion(), a.record.getTime()
	key := workload.ListRegisters(a.prefix)[0]
	put := jsonObject{"put": jsonObject{"key": key, "value": string(workload.EncodeValue(key, t.Version))}}
	request := jsonObject{"idempotencyKey": idempotencyKey, "operations": []jsonObject{put}}
	if err := a.requestJSON(a.lifetime, 3*time.Second, "/v1/commit", request, &struct{}{}); err != nil {
		t.Outcome, t.Error = outcomeRefused, err.Error()
	}
	t.End = a.record.getTime()
	a.record.addTransaction(t)
}
