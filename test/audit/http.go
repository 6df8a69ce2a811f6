package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

type jsonObject = map[string]any

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}

// httpError is the body of an error response.
type httpError struct {
	Code, Message string
	Details       []struct{ Debug struct{ Outcome string } }
}

func (e *httpError) Error() string { return e.Code + ": " + e.Message }

// requestJSON posts request, or gets path if request is nil, on a random server.
func (a *auditor) requestJSON(ctx context.Context, timeout time.Duration, path string, request, response any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	method, body := http.MethodGet, []byte(nil)
	if request != nil {
		method = http.MethodPost
		body, _ = json.Marshal(request) // maps, slices and strings always encode
	}
	url := "http://" + chooseOne(a.status.Servers).HTTPAddress + path
	httpRequest, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	httpResponse, err := httpClient.Do(httpRequest)
	if err != nil {
		return err
	}
	defer httpResponse.Body.Close()
	if httpResponse.StatusCode == http.StatusOK {
		return json.NewDecoder(httpResponse.Body).Decode(response)
	}
	failure := &httpError{}
	if err := json.NewDecoder(httpResponse.Body).Decode(failure); err != nil {
		return fmt.Errorf("%s: status %d: %w", url, httpResponse.StatusCode, err)
	}
	return failure
}

// callHTTP reads some registers, and writes one on the condition that none has changed.
func (a *auditor) callHTTP() {
	keys := chooseSome(listRegisters(a.prefix), 3)
	get := &Transaction{Workload: "http", Version: a.createVersion(), Start: a.record.getTime(), Outcome: outcomeCommitted}
	var response struct {
		Objects []struct{ Key, Value, Version string }
	}
	err := a.requestJSON(a.lifetime, 3*time.Second, "/v1/get", jsonObject{"keys": keys}, &response)
	get.End = a.record.getTime()
	defer a.record.addTransaction(get)
	if err != nil {
		get.Outcome, get.Error = outcomeRefused, err.Error()
		return
	}
	var conditions []jsonObject
	for _, object := range response.Objects {
		get.Reads = append(get.Reads, Access{Item: object.Key, Version: object.Value})
		conditions = append(conditions, jsonObject{"key": object.Key, "version": object.Version})
	}
	a.commitHTTP(get.Reads, conditions, keys[0])
}

func (a *auditor) commitHTTP(reads []Access, conditions []jsonObject, key string) {
	version := a.createVersion()
	t := &Transaction{
		Workload: "http", Version: version, IdempotencyKey: a.prefix + version, Outcome: outcomeCommitted,
		Reads: reads, Writes: []Access{{Item: key, Version: version}}, Start: a.record.getTime(),
	}
	err := a.requestJSON(a.lifetime, min(chooseTimeout(), 3*time.Second), "/v1/commit", jsonObject{
		"idempotencyKey": t.IdempotencyKey, "conditions": conditions,
		"operations": []jsonObject{{"put": jsonObject{"key": key, "value": version}}},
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
