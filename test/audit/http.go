package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

type jsonObject = map[string]any

// webClient sends requests to HTTP ports.
type webClient struct {
	client        *http.Client
	scheme, token string
}

// newWebClient uses plain HTTP if config is nil.
func newWebClient(config *tls.Config) webClient {
	transport := &http.Transport{MaxIdleConnsPerHost: 16, TLSClientConfig: config}
	if config == nil {
		return webClient{client: &http.Client{Transport: transport}, scheme: "http://"}
	}
	return webClient{client: &http.Client{Transport: transport}, scheme: "https://"}
}

// httpError is the body of an error response.
type httpError struct {
	Code, Message string
	Details       []struct{ Debug struct{ Outcome string } }
}

func (e *httpError) Error() string { return e.Code + ": " + e.Message }

// jsonRow is an object in a response or an export.
type jsonRow struct {
	Key, Value, Version string
	Refs                []qgraph.Ref
}

func (r jsonRow) toObject() qgraph.Object {
	return qgraph.Object{Key: r.Key, Exists: r.Value != "", Value: []byte(r.Value), Refs: r.Refs}
}

// readResponse is the response of Get, Scan or Traverse, or a frame of Watch.
type readResponse struct {
	Objects  []jsonRow
	Counters []struct {
		Value int64 `json:",string"`
	}
	Version string // of a scan
}

func (r *readResponse) listObjects() (objects []qgraph.Object) {
	for _, row := range r.Objects {
		objects = append(objects, row.toObject())
	}
	return objects
}

func (a *auditor) chooseURL(path string) string {
	return a.options.web.scheme + workload.ChooseOne(a.status.Servers).HTTPAddress + path
}

// requestJSON posts request to a random server.
func (a *auditor) requestJSON(ctx context.Context, timeout time.Duration, path string, request, response any) error {
	return a.options.web.requestURL(ctx, timeout, http.MethodPost, a.chooseURL(path), request, response)
}

func (w webClient) requestURL(ctx context.Context, timeout time.Duration, method, url string, request, response any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return w.streamURL(ctx, method, url, request, func(body *json.Decoder) error { return body.Decode(response) })
}

// streamURL calls readBody if the status is 200.
func (w webClient) streamURL(ctx context.Context, method, url string, request any, readBody func(*json.Decoder) error) error {
	body, _ := json.Marshal(request) // maps, slices and strings always encode
	httpRequest, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if w.token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+w.token)
	}
	httpResponse, err := w.client.Do(httpRequest)
	if err != nil {
		return err
	}
	defer httpResponse.Body.Close()
	if httpResponse.StatusCode == http.StatusOK {
		return readBody(json.NewDecoder(httpResponse.Body))
	}
	failure := &httpError{}
	if err := json.NewDecoder(httpResponse.Body).Decode(failure); err != nil {
		return fmt.Errorf("%s: status %d: %w", url, httpResponse.StatusCode, err)
	}
	return failure
}
