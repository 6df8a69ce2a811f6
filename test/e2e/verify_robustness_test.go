package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/admin/verify"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestVerifyDoesNotFetchAnObjectOncePerDanglingReference(t *testing.T) {
	const referenceCount, maxSentBytes = 5000, 8 << 20
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 8})
	refs := []qgraph.Ref{{Label: "again", Key: "0"}, {Label: "self", Key: "depot"}}
	for index := range referenceCount {
		refs = append(refs, qgraph.Ref{Label: "load", Key: strconv.Itoa(index)})
	}
	requireNoError(t, connectTo(t, local, 0).Update(newStepContext(t), func(tx *qgraph.Tx) error {
		return errors.Join(tx.Put("depot", nil, refs...), tx.Put("7", nil, qgraph.Ref{Label: "next", Key: "8"}))
	}))
	output := expectSuccess(t, "verify", formatAddressFlag(local))
	for _, expected := range []string{
		fmt.Sprintf("checked %d references: %d are dangling", referenceCount+3, referenceCount+1),
		`"again" from "depot" to "0"`, `"load" from "depot" to "0"`, `"load" from "depot" to "999"`, `"next" from "7" to "8"`,
	} {
		if count := strings.Count(output, expected); count != 1 {
			t.Errorf("the output has %q %d times, expected once", expected, count)
		}
	}
	report, err := local.GetStatus(newStepContext(t))
	requireNoError(t, err)
	if sentBytes := report.Servers[0].Counters["bytes_sent"]; sentBytes > maxSentBytes {
		t.Errorf("the server sent %d bytes, expected at most %d", sentBytes, maxSentBytes)
	}
}

func TestVerifyReconnectsAfterItsServerHasFailed(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 2})
	connected, err := session.Connect(newStepContext(t), session.Config{Addresses: local.GetAddresses()})
	requireNoError(t, err)
	defer connected.Close()
	pool := &transport.Pool{GetOptions: func() transport.Options { return transport.Options{} }}
	defer pool.CloseIdle()
	verifyAfterKills := func(indexes ...int) (verify.Summary, error) {
		for _, index := range indexes {
			requireNoError(t, local.Kill(index))
		}
		waitUntil(t, func() error {
			if address := connected.GetAddress(); address != "" && slices.Contains(indexes, slices.Index(local.GetAddresses(), address)) {
				return fmt.Errorf("the session is still connected to %s", address)
			}
			return nil
		})
		return verify.Run(newStepContext(t), verify.Config{Session: connected, Pool: pool, Report: func(finding string) { t.Log(finding) }})
	}
	first := slices.Index(local.GetAddresses(), connected.GetAddress())
	if summary, err := verifyAfterKills(first); err != nil || summary.ShardCount != 2 {
		t.Errorf("with one server down, got %v and %+v, expected a summary of 2 shards", err, summary)
	}
	if _, err := verifyAfterKills((first+1)%3, (first+2)%3); !errors.Is(err, txn.ErrUnavailable) || !strings.Contains(err.Error(), "no server is reachable") {
		t.Errorf("with all servers down, got %v, expected that no server is reachable", err)
	}
}

// A leader refuses a scan that starts among the entries of a dropped index, or among their tombstones.
func TestVerifyChecksReferencesAfterAnIndexIsDropped(t *testing.T) {
	const objectCount = 6000
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 1})
	client := connectTo(t, local, 0)
	requireNoError(t, client.CreateIndex(newStepContext(t), qgraph.Index{Name: "weight", Prefix: "load/", Fields: []string{"weight"}}))
	requireNoError(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) (err error) {
		for index := range objectCount {
			err = errors.Join(err, tx.Put(fmt.Sprint("load/", index), []byte(`{"weight": 1}`), qgraph.Ref{Label: "first", Key: "load/0"}))
		}
		return err
	}))
	requireNoError(t, client.DropIndex(newStepContext(t), "weight"))
	expected := fmt.Sprintf("checked %d references: 0 are dangling", objectCount)
	if output := expectSuccess(t, "verify", formatAddressFlag(local)); !strings.Contains(output, expected) {
		t.Errorf("the output is %q, expected %q", output, expected)
	}
}
