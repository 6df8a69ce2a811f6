package indexbuilder

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/dalmoor-freight/qgraph/internal/base/schema"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestCheckOfALargeValueWaitsForTheRunningOnes(t *testing.T) {
	const limitBytes = 1000
	bubble.Run(t, func(t *testing.T) {
		checker := newValueChecker(schema.CompileSet(&wire.Schema{Document: `{"type": "number"}`}), limitBytes)
		checker.running.TryAcquire(1)
		var isReported atomic.Bool
		go func() {
			isReported.Store(checker.summarizeViolation(txn.Object{Key: "a", Value: []byte(`"` + strings.Repeat("x", 2*limitBytes) + `"`)}) != nil)
		}()
		if synctest.Wait(); isReported.Load() {
			t.Error("a value above limitBytes was checked beside another")
		}
		checker.running.Release(1)
		if synctest.Wait(); !isReported.Load() {
			t.Error("a value above limitBytes was not checked alone")
		}
	})
}
