package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

// Field numbers of proto/qgraph/wire/v1.
const (
	fieldProtocolVersion, fieldToken        = 1, 2     // Hello
	fieldWelcomeFailure                     = 2        // Welcome
	fieldBatchElement                       = 1        // RequestBatch and ResponseBatch
	fieldID, fieldAdminRequest, fieldRoutes = 1, 8, 30 // Request
	fieldAdminResponse                      = 9        // Response
	fieldGetLayout, fieldGetStatus          = 2, 3     // AdminRequest
)

// ownKey is the one key that every principal may write, and so see in its feed.
const ownKey = "own/0"

var errNoAdminResponse = errors.New("the response has no AdminResponse")

// principal is a token and a client that presents it. It may read the registers, and write keys that nobody uses.
type principal struct {
	name, token string
	client      *qgraph.Client
}

func (a *auditor) createPrincipal(ctx context.Context) (p principal, err error) {
	p.name = fmt.Sprintf("audit-%x", time.Now().UnixMicro())
	output, err := exec.CommandContext(ctx, a.options.binary, "certs", "token", p.name,
		"--dir", a.options.certificateDirectory, "--read", a.prefix+"register/", "--write", a.prefix+"own/").Output()
	if err != nil {
		return p, fmt.Errorf("%s certs token: %w", a.options.binary, err)
	}
	p.token = strings.TrimSpace(string(output))
	config := a.options.getClientConfig()
	config.Token = p.token // takes precedence over the certificate
	p.client, err = qgraph.Connect(ctx, config)
	return p, err
}

// listForbiddenOperations returns operations, by name, for which p has no right. Each returns nil if it was granted.
func (a *auditor) listForbiddenOperations(p principal) map[string]func(context.Context) error {
	readable, secret := workload.ListRegisters(a.prefix)[0], workload.GetDepotKey(a.prefix, 0)
	secretRange, ref := workload.GetTokenPrefix(a.prefix, 0), qgraph.Ref{Label: "forbidden", Key: secret}
	plates, consumer := workload.GetPlateQuery(a.prefix, "plates", 0), a.getConsumerName(false)
	queue := workload.GetQueue(a.prefix, 0, 0)
	operations := map[string]func(context.Context) error{
		"CreateIndex": func(ctx context.Context) error {
			return p.client.CreateIndex(ctx, qgraph.Index{Name: p.name, Prefix: a.prefix + "own/", Fields: []string{"a"}})
		},
		"DropIndex":      func(ctx context.Context) error { return p.client.DropIndex(ctx, plates.Index) },
		"EnableChanges":  func(ctx context.Context) error { return p.client.EnableChanges(ctx, qgraph.ChangeRetention{}) },
		"DisableChanges": p.client.DisableChanges,
		"ReadChanges": func(ctx context.Context) error {
			return getError(p.client.ReadChanges(ctx, qgraph.ChangesOptions{After: a.firstCursor, Prefixes: []string{readable, secret}}))
		},
		"CreateConsumer": func(ctx context.Context) error {
			return getError(p.client.CreateConsumer(ctx, p.name, qgraph.ConsumerOptions{}))
		},
		"ResetConsumer": func(ctx context.Context) error {
			return getError(p.client.ResetConsumer(ctx, consumer, qgraph.ConsumerOptions{Prefixes: []string{readable}}))
		},
		"DeleteConsumer": func(ctx context.Context) error { return p.client.DeleteConsumer(ctx, consumer) },
		"role set": func(ctx context.Context) error {
			return getError(runQgraph(ctx, a.options, "role", "set", p.name, "--group", p.name, "--read", secret, "--token", p.token))
		},
		"export": func(ctx context.Context) error {
			return getError(runQgraph(ctx, a.options, "export", "--prefix", secret, "--token", p.token))
		},
	}
	watches := append(a.listLiveQueries(0), watchPlan{WatchOptions: qgraph.WatchOptions{Keys: []string{readable, secret}}})
	for index, plan := range watches {
		operations[fmt.Sprint("Watch ", index)] = func(ctx context.Context) error {
			watcher, err := p.client.Watch(ctx, plan.WatchOptions)
			if err != nil {
				return err
			}
			defer watcher.Close()
			return getError(watcher.Next(ctx))
		}
	}
	for name, access := range map[string]func(*qgraph.Tx) error{
		"Put":               func(tx *qgraph.Tx) error { return tx.Put(readable, []byte("forbidden")) },
		"Delete":            func(tx *qgraph.Tx) error { return tx.Delete(readable) },
		"Add":               func(tx *qgraph.Tx) error { return tx.Add(readable, "copy0", 1) },
		"AddRef":            func(tx *qgraph.Tx) error { return tx.AddRef(readable, ref) },
		"RemoveRef":         func(tx *qgraph.Tx) error { return tx.RemoveRef(readable, ref) },
		"SetGroup":          func(tx *qgraph.Tx) error { return tx.SetGroup(readable, "forbidden") },
		"Get":               func(tx *qgraph.Tx) error { return getError(tx.Get(secret)) },
		"GetCounter":        func(tx *qgraph.Tx) error { return getError(tx.GetCounter(secret, workload.CounterName)) },
		"Scan":              func(tx *qgraph.Tx) error { return getError(tx.Scan(secretRange, qgraph.ScanOptions{})) },
		"Query":             func(tx *qgraph.Tx) error { return getError(tx.Query(qgraph.Query{Prefix: secretRange})) },
		"Count":             func(tx *qgraph.Tx) error { return getError(tx.Count(qgraph.Query{})) },
		"Query of an index": func(tx *qgraph.Tx) error { return getError(tx.Query(plates)) },
		"Count of an index": func(tx *qgraph.Tx) error { return getError(tx.Count(plates)) },
		"Query of keys": func(tx *qgraph.Tx) error {
			return getError(tx.Query(qgraph.Query{Prefix: a.prefix + "register", KeysOnly: true}))
		},
		"Count of referrers": func(tx *qgraph.Tx) error { return getError(tx.Count(qgraph.Query{RefersTo: readable, Prefix: queue})) },
		"Traverse": func(tx *qgraph.Tx) error {
			return getError(tx.Traverse(qgraph.Traversal{Roots: []string{readable, secret}, Depth: 1}))
		},
	} {
		operations["Update with "+name] = func(ctx context.Context) error {
			return p.client.Update(ctx, func(tx *qgraph.Tx) error {
				return errors.Join(tx.Put(a.prefix+ownKey, nil), access(tx))
			})
		}
		operations["View with "+name] = func(ctx context.Context) error { return p.client.View(ctx, access) }
	}
	for name, isWrite := range map[string]bool{"hot": true, "counters": false, "tokens": false, "references": false, "queues": false, "plates": false} {
		operations["Call of "+name] = func(ctx context.Context) error {
			argument, _ := json.Marshal(workload.Request{Prefix: a.prefix, Workload: name, IsWrite: isWrite})
			return getError(p.client.Call(ctx, workload.FunctionName, readable, argument))
		}
	}
	for path, request := range map[string]jsonObject{
		"/v1/get": {"keys": []string{secret}}, "/v1/traverse": {"keys": []string{secret}},
		"/v1/query": {"index": plates.Index}, "/v1/count": {"prefix": queue},
		"/v1/changes": {"after": "earliest", "prefixes": []string{secret}}, "/v1/changes/receive": {"consumer": consumer},
		"/v1/scan":   {"prefix": secretRange},
		"/v1/commit": {"operations": []jsonObject{{"put": jsonObject{"key": readable, "value": "forbidden"}}}},
	} {
		operations[path] = func(ctx context.Context) error {
			web := a.options.web
			web.token = p.token
			return web.requestURL(ctx, callTimeout, http.MethodPost, a.chooseURL(path), request, &struct{}{})
		}
	}
	routes := encodeNumber(fieldRoutes, 1)
	for _, field := range []protowire.Number{fieldGetLayout, fieldGetStatus} {
		admin := encodeBytes(fieldAdminRequest, encodeNumber(field, 1))
		for _, request := range [][]byte{admin, slices.Concat(admin, routes), slices.Concat(routes, admin)} {
			operations[fmt.Sprintf("AdminRequest in session request %x", request)] = func(ctx context.Context) error {
				return a.requestAdminResponse(ctx, p.token, request)
			}
		}
	}
	return operations
}

func getError[T any](_ T, err error) error { return err }

// recordForbidden tries operation, which must fail.
func (a *auditor) recordForbidden(ctx context.Context, name string, operation func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, a.options.stallLimit)
	defer cancel()
	start, err := a.record.getTime(), operation(ctx)
	period := Interval{start, a.record.getTime()}
	a.record.Forbidden = append(a.record.Forbidden, ForbiddenOperation{period, name, err == nil, fmt.Sprint(err)})
}

// runForbiddenOperations tries each forbidden operation with a principal, revokes it, and tries what it was allowed
// before. It repeats that with new principals until ctx ends.
func (a *auditor) runForbiddenOperations(ctx context.Context) {
	for sleepFor(ctx, time.Second) {
		p, err := a.createPrincipal(ctx)
		if err != nil {
			continue // every server is down
		}
		for name, operation := range a.listForbiddenOperations(p) {
			if sleepFor(ctx, 50*time.Millisecond) {
				a.recordForbidden(ctx, name, operation)
			}
		}
		_, err = runQgraph(ctx, a.options, "certs", "revoke", p.name, "--dir", a.options.certificateDirectory)
		if err == nil && sleepFor(ctx, a.options.stallLimit) {
			a.recordForbidden(ctx, revokedOperation, func(ctx context.Context) error {
				return p.client.Update(ctx, func(tx *qgraph.Tx) error { return tx.Put(a.prefix+ownKey, nil) })
			})
		}
		p.client.Close()
	}
}

const revokedOperation = "Update with a revoked token"

// checkRights checks that no forbidden operation was granted. A server that was down or cut off may learn of a
// revocation some seconds after it returns.
func (c *checker) checkRights(stallLimit time.Duration) {
	for _, operation := range c.record.Forbidden {
		recent := Interval{operation.Start - stallLimit, operation.End}
		if operation.Name == revokedOperation && c.record.hasUnhealthyServer(recent) {
			continue
		}
		if c.checkCount[promiseRights]++; operation.IsGranted {
			c.addViolation(promiseRights, "%s succeeded at %v", operation.Name, operation.Start)
		}
	}
}

func encodeNumber(field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.VarintType), value)
}

func encodeBytes(field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), value)
}

// findMessage returns the first embedded message with the number field.
func findMessage(message []byte, field protowire.Number) (value []byte, found bool) {
	for {
		number, _, length := protowire.ConsumeField(message)
		if length < 0 {
			return nil, false
		}
		if number == field {
			value, _ = protowire.ConsumeBytes(message[protowire.SizeTag(field):])
			return value, true
		}
		message = message[length:]
	}
}

// requestAdminResponse sends the encoded fields of one Request on /v1/session, which allows combinations that no
// client sends. It returns nil if the answer has an AdminResponse.
func (a *auditor) requestAdminResponse(ctx context.Context, token string, request []byte) error {
	options := &websocket.DialOptions{HTTPClient: a.options.web.client}
	socket, _, err := websocket.Dial(ctx, a.chooseURL("/v1/session"), options) //nolint:bodyclose // Dial closes it
	if err != nil {
		return err
	}
	defer socket.CloseNow() //nolint:errcheck // nothing remains to be sent
	exchangeFrames := func(frame []byte) ([]byte, error) {
		if err := socket.Write(ctx, websocket.MessageBinary, frame); err != nil {
			return nil, err
		}
		_, answer, err := socket.Read(ctx)
		return answer, err
	}
	hello := slices.Concat(encodeNumber(fieldProtocolVersion, 1), encodeBytes(fieldToken, []byte(token)))
	welcome, err := exchangeFrames(hello)
	if failure, found := findMessage(welcome, fieldWelcomeFailure); found || err != nil {
		return errors.Join(err, fmt.Errorf("handshake failed: %q", failure))
	}
	batch, err := exchangeFrames(encodeBytes(fieldBatchElement, slices.Concat(encodeNumber(fieldID, 1), request)))
	response, _ := findMessage(batch, fieldBatchElement)
	if _, found := findMessage(response, fieldAdminResponse); !found {
		return errors.Join(err, fmt.Errorf("%w: %.80q", errNoAdminResponse, response))
	}
	return nil
}
