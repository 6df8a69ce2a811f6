package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/samplefunctions"
)

func TestEveryOperationGivesTheSameResultsAsOutsideTheSandbox(t *testing.T) {
	f, errUndo, commitCount := newFixture(t), errors.New("undo"), 0
	for seed := range 300 {
		var expected []byte
		err := f.runTransaction(func(tx *txn.Tx) error {
			expected, _ = samplefunctions.Functions["random-operations"]((*qgraph.Tx)(tx), fmt.Append(nil, seed))
			return errUndo
		})
		if err == nil {
			t.Fatal("the native run committed")
		}
		actual, err := f.callFunction("random-operations", strconv.Itoa(seed))
		if actual != string(expected) {
			t.Fatalf("seed %d: got error %v and the trace\n%s\nexpected\n%s", seed, err, actual, expected)
		}
		if err == nil {
			commitCount++
		}
	}
	if commitCount < 100 {
		t.Errorf("only %d runs committed", commitCount)
	}
}

func TestRewrittenCodeGivesTheSameResultsAsNativeCode(t *testing.T) {
	f := newFixture(t)
	for seed := range 50 {
		expected, err := samplefunctions.Functions["exercise-language"](nil, fmt.Append(nil, seed))
		requireNoError(t, err)
		if actual, err := f.callFunction("exercise-language", strconv.Itoa(seed)); actual != string(expected) {
			t.Fatalf("seed %d: got error %v and the trace\n%s\nexpected\n%s", seed, err, actual, expected)
		}
	}
}

func TestAppendsToTheSameReferencesAreIndependent(t *testing.T) {
	const expected = "[{depot 7} { first}] [{depot 7} { second}]"
	f := newFixture(t)
	requireNoError(t, f.runTransaction(func(tx *txn.Tx) error { return tx.Put("template", nil, txn.Ref{Label: "depot", Key: "7"}) }))
	if actual, err := f.callFunction("append-references", "template"); actual != expected {
		t.Errorf("in the sandbox, got %s and the error %v, expected %s", actual, err, expected)
	}
	requireNoError(t, f.runTransaction(func(tx *txn.Tx) error {
		actual, err := samplefunctions.Functions["append-references"]((*qgraph.Tx)(tx), []byte("template"))
		if string(actual) != expected {
			t.Errorf("in a client, got %s, expected %s", actual, expected)
		}
		return err
	}))
}

func TestFailureHasItsCodeAndCommitsNothing(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		argument, code, message string
		cause                   error
	}{
		{"plain", function.CodeFailed, "no code", nil},
		{"coded", "over_capacity", "truck 7: the truck is full", samplefunctions.ErrOverCapacity},
		{"absent", "not_found", `key "absent"`, qgraph.ErrNotFound},
		{"large result", "too_large", "65537 bytes", qgraph.ErrTooLarge},
		{"repeated key", "too_large", "reads more than", qgraph.ErrTooLarge},
		{"ignored query", "invalid", "not valid UTF-8", qgraph.ErrInvalid},
		{"ignored read", "invalid", "key is empty", qgraph.ErrInvalid},
		{"wait", "invalid", "has read nothing", qgraph.ErrInvalid},
		{"tagged group", "invalid", "cannot have a group", qgraph.ErrInvalid},
		{"panic", function.CodePanic, "samplefunctions.go:", nil},
		{"goroutine panic", function.CodePanic, "elsewhere", nil},
		{"loop", function.CodeTimeLimit, "1s", nil},
		{"wide recursion", function.CodeTimeLimit, "1s", nil},
		{"deep recursion", function.CodeStackOverflow, "stack", nil},
		{"sleep", function.CodeTimeLimit, "1s", nil},
		{"block", function.CodeDeadlock, "blocked forever", nil},
		{"exit", function.CodeExit, "last words", nil},
		{"exit 0", function.CodeExit, "os.Exit(0)", nil},
		{"huge slice", function.CodeMemoryLimit, "memory limit", nil},
		{"leak", function.CodeMemoryLimit, " MiB", nil},
	} {
		_, err := f.callFunction("fail", test.argument)
		if function.GetCode(err) != test.code || !strings.Contains(err.Error(), test.message) ||
			test.cause != nil && !errors.Is(err, test.cause) {
			t.Errorf("got code %q and error %v, expected %+v", function.GetCode(err), err, test)
		}
		if sum, err := f.callFunction("add", `{"a":1,"b":2}`); sum != "3" {
			t.Errorf("after %q, another call returned %q and %v", test.argument, sum, err)
		}
	}
	err := f.runTransaction(func(tx *txn.Tx) error {
		_, err := tx.Get("failed")
		return err
	})
	if !errors.Is(err, txn.ErrNotFound) {
		t.Errorf("reading the key that the failed calls wrote: %v", err)
	}
	if engine := f.module.engine; engine.growth.TryAcquire(engine.poolBytes) {
		engine.growth.Release(engine.poolBytes)
	} else {
		t.Error("the failed calls still hold memory")
	}
}

func TestReusedInstanceEqualsTheImage(t *testing.T) {
	f := newFixture(t)
	for _, call := range [][2]string{
		{"remember", "secret"}, {"random-operations", "1"}, {"fail", "panic"}, {"allocate", "1"}, {"allocate", "100"},
		{"remember", strings.Repeat("x", 50_000)}, {"add", "{"}, {"sleep-and-draw", ""}, {"draw-random", ""},
		{"exercise-language", "1"},
	} {
		_, _ = f.callFunction(call[0], call[1])
		idle := f.module.engine.idleInstances
		if len(idle) == 0 {
			t.Fatalf("after %.20q, no instance is idle; has it outgrown allowanceBytes?", call)
		}
		actual := idle[len(idle)-1].memory.data
		if call[1] == "100" && len(actual) <= len(f.module.image.memory) {
			t.Fatalf("after %.20q, the memory has not grown", call)
		}
		expected := make([]byte, len(actual))
		copy(expected, f.module.image.memory)
		for offset := 0; offset < len(actual); offset += 64 {
			if !bytes.Equal(actual[offset:][:64], expected[offset:][:64]) {
				t.Fatalf("after %.20q, the memory differs from the image at offset %d", call, offset)
			}
		}
	}
	if result, err := f.callFunction("remember", "own"); result != "map[alice:own:true]" {
		t.Errorf("got %.100q and %v, expected only the call's own entry", result, err)
	}
}

func TestLargeRunSucceeds(t *testing.T) {
	_, err := newFixture(t).callFunction("allocate", "4000")
	requireNoError(t, err)
}

func TestFunctionUsesTimersAndSecureRandomness(t *testing.T) {
	if result, err := newFixture(t).callFunction("sleep-and-draw", ""); len(result) != 26 {
		t.Errorf("got %q and %v, expected a random text", result, err)
	}
}

func TestScanBeyondTheReadLimitFails(t *testing.T) {
	f := newFixture(t)
	requireNoError(t, f.runTransaction(func(tx *txn.Tx) (err error) {
		for i := range 10 {
			err = errors.Join(err, tx.Put(fmt.Sprint("{large}", i), make([]byte, 1_000_000)))
		}
		return err
	}))
	if _, err := f.callFunction("fail", "scan"); !errors.Is(err, txn.ErrTooLarge) {
		t.Errorf("got %v for 10 MB, expected the limit of 8 MiB", err)
	}
}

func TestCallsDrawDifferentRandomNumbers(t *testing.T) {
	f, drawn := newFixture(t), map[string]bool{}
	for range 100 {
		number, err := f.callFunction("draw-random", "")
		if err != nil || drawn[number] {
			t.Fatalf("got %s again, or the error %v", number, err)
		}
		drawn[number] = true
	}
}

func TestFunctionCannotReadFiles(t *testing.T) {
	f, path := newFixture(t), filepath.Join(t.TempDir(), "file")
	requireNoError(t, os.WriteFile(path, []byte("content"), 0o600))
	for _, path := range []string{path, "sandbox_test.go"} {
		if content, err := f.callFunction("read-file", path); function.GetCode(err) != function.CodeFailed {
			t.Errorf("%s: got %.20q and %v", path, content, err)
		}
	}
}

func TestLoopingCallsLeaveInstancesToOthersAndStopWithTheirContext(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	var loops sync.WaitGroup
	looping := f.module.functions["fail"]
	for range 2 * f.module.engine.poolBytes / f.module.instanceBytes {
		loops.Go(func() {
			_ = f.runTransaction(func(tx *txn.Tx) error {
				_, err := looping.Run(ctx, tx, "", []byte("loop"))
				if !errors.Is(err, context.Canceled) {
					t.Errorf("a looping call ended before the other calls had: %v", err)
				}
				return err
			})
		})
	}
	for looping.runSlots.TryAcquire(1) {
		looping.runSlots.Release(1)
		time.Sleep(time.Millisecond)
	}
	for range 20 {
		_, err := f.callFunction("add", "")
		requireNoError(t, err)
	}
	cancel()
	loops.Wait()
}

func TestLoadRefusesMalformedModules(t *testing.T) {
	for _, code := range []string{"", "#!/bin/sh\n", "\x00asm\x01\x00\x00\x00", "\x00asm\x01\x00\x00\x00\x0a\x05\x01"} {
		if _, err := NewEngine(0).Load(t.Context(), []byte(code), nil); err == nil {
			t.Errorf("loaded %q", code)
		}
	}
}
