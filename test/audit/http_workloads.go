package main

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/dalmoor-freight/qgraph"
)

var httpWorkloads = []func(a *auditor, group int){
	(*auditor).updateRegisterByHTTP, (*auditor).updateRegisterByHTTP, (*auditor).moveTokenByHTTP,
	(*auditor).traverseByHTTP, (*auditor).readCounterByHTTP,
}

// readByHTTP records one read-only call. describe fills in the reads of one that succeeds.
func (a *auditor) readByHTTP(path string, request jsonObject, describe func(*Transaction, *readResponse)) (t *Transaction, response *readResponse) {
	t, response = &Transaction{Workload: "http", Version: a.createVersion(), Start: a.record.getTime(), Outcome: outcomeCommitted}, &readResponse{}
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
		t.Reads = append(t.Reads, describeObject(object))
	}
}

// updateRegisterByHTTP reads some registers, and writes one on the condition that none has changed.
func (a *auditor) updateRegisterByHTTP(int) {
	keys := chooseSome(listRegisters(a.prefix), 3)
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
	item := getTokenPrefix(a.prefix, group&^1)
	request := jsonObject{"prefix": item}
	scan, response := a.readByHTTP("/v1/scan", request, func(t *Transaction, response *readResponse) {
		t.Reads = []Access{describeToken(item, response.listObjects())}
	})
	if !scan.isCommitted() {
		return
	}
	var deletions []jsonObject
	for _, row := range response.Objects {
		deletions = append(deletions, jsonObject{"delete": jsonObject{"key": row.Key}})
	}
	a.commitByHTTP(scan.Reads, Access{Item: item, Location: chooseOne(listKeys(groupSize, "%s", item))},
		[]jsonObject{{"scan": jsonObject{"request": request, "version": response.Version}}}, deletions)
}

func (a *auditor) traverseByHTTP(group int) {
	a.readByHTTP("/v1/traverse", jsonObject{"keys": listTrucks(a.prefix, group), "labels": []string{"load"}}, func(t *Transaction, response *readResponse) {
		t.Reads = describeShipments(listShipments(a.prefix, group), response.listObjects())
	})
}

func (a *auditor) readCounterByHTTP(group int) {
	depot := getDepotKey(a.prefix, group)
	request := jsonObject{"keys": listReceipts(depot), "counters": []jsonObject{{"key": depot, "counter": counterName}}}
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
		_ = streamURL(streaming, http.MethodPost, a.chooseURL("/v1/watch"), jsonObject{"keys": plan.Keys, "prefixes": plan.Prefixes}, func(body *json.Decoder) error {
			for {
				var frame readResponse
				if err := body.Decode(&frame); err != nil || len(frame.Objects) == 0 {
					return err
				}
				for _, object := range frame.listObjects() {
					objects[object.Key] = object
				}
				snapshots.States = append(snapshots.States, plan.describeState(objects))
			}
		})
		cancel()
		a.record.addSnapshots(snapshots)
	}
}

// commitByHTTP applies operations, and then puts a new version of write.Item, at write.Location if that is set.
func (a *auditor) commitByHTTP(reads []Access, write Access, conditions, operations []jsonObject) {
	key := cmp.Or(write.Location, write.Item)
	write.Version = a.createVersion()
	t := &Transaction{
		Workload: "http", Version: write.Version, IdempotencyKey: a.prefix + write.Version, Outcome: outcomeCommitted,
		Reads: reads, Writes: []Access{write}, Start: a.record.getTime(),
	}
	err := a.requestJSON(a.lifetime, min(chooseTimeout(), 3*time.Second), "/v1/commit", jsonObject{
		"idempotencyKey": t.IdempotencyKey, "conditions": conditions,
		"operations": append(operations, jsonObject{"put": jsonObject{"key": key, "value": string(encodeValue(key, write.Version))}}),
	}, &struct{}{})
	t.End = a.record.getTime()
	defer a.record.addTransaction(t)
	if err == nil {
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
