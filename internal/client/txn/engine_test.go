package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func rewriteKeys(keys ...string) func(*Tx) error {
	return func(tx *Tx) error {
		if _, err := tx.GetMany(keys...); err != nil {
			return err
		}
		return tx.Put(keys[0], []byte("new"))
	}
}

func TestCommitFailures(t *testing.T) {
	overloaded, unavailable := wire.Code_CODE_OVERLOADED, wire.Code_CODE_UNAVAILABLE
	for name, test := range map[string]struct {
		codes            []wire.Code
		expectedError    error
		expectedAttempts int
	}{
		"stale":                   {[]wire.Code{wire.Code_CODE_STALE}, nil, 2},
		"locked":                  {[]wire.Code{wire.Code_CODE_LOCKED}, nil, 2},
		"long failover":           {slices.Repeat([]wire.Code{wire.Code_CODE_RETRY}, 200), nil, 201},
		"brief overload":          {[]wire.Code{overloaded, overloaded}, nil, 3},
		"lasting overload":        {[]wire.Code{overloaded, overloaded, overloaded}, ErrOverloaded, 3},
		"isolated session server": {[]wire.Code{unavailable}, nil, 2},
		"unavailable shard":       {[]wire.Code{unavailable, unavailable}, ErrUnavailable, 2},
		"bound":                   {[]wire.Code{wire.Code_CODE_BOUND}, ErrBound, 1},
		"not found":               {[]wire.Code{wire.Code_CODE_NOT_FOUND}, ErrNotFound, 1},
		"too large":               {[]wire.Code{wire.Code_CODE_TOO_LARGE}, ErrTooLarge, 1},
		"permission denied":       {[]wire.Code{wire.Code_CODE_PERMISSION_DENIED}, ErrPermissionDenied, 1},
	} {
		t.Run(name, func(t *testing.T) {
			engine, runtime := newScriptedEngine(t)
			runtime.failCommits(test.codes...)
			var stats Stats
			err := engine.Run(t.Context(), Options{Stats: &stats}, rewriteKeys("a"))
			if !errors.Is(err, test.expectedError) || stats.Attempts != test.expectedAttempts {
				t.Fatalf("got %v after %d attempts, expected %v after %d", err, stats.Attempts, test.expectedError, test.expectedAttempts)
			}
			if isAcknowledged := len(runtime.acknowledgements) == 1; isAcknowledged != (err == nil) {
				t.Fatalf("got %d acknowledgements with error %v", len(runtime.acknowledgements), err)
			}
			commits, nonces := collectRequests(runtime, (*wire.Request).GetCommit), map[uint64]bool{}
			for _, commit := range commits {
				if nonces[commit.AttemptNonce] || commit.Transaction != commits[0].Transaction || commit.Priority != commits[0].Priority {
					t.Fatalf("attempt %v repeats a nonce, or changes the transaction ID or priority", commit)
				}
				nonces[commit.AttemptNonce] = true
			}
		})
	}
}

func TestRetryBudgetLimitsOverloadRetries(t *testing.T) {
	const transactionCount = 1000
	engine, runtime := newScriptedEngine(t)
	runtime.intercept = func(*wire.Request) (*wire.Response, error) { return newFailureResponse(wire.Code_CODE_OVERLOADED), nil }
	for range transactionCount {
		if err := engine.Run(t.Context(), Options{}, rewriteKeys("a")); !errors.Is(err, ErrOverloaded) {
			t.Fatalf("got %v, expected ErrOverloaded", err)
		}
	}
	if len(runtime.requests) != transactionCount+budgetBurst {
		t.Fatalf("sent %d requests, expected %d", len(runtime.requests), transactionCount+budgetBurst)
	}
}

func TestLockRequestWaitsForRoomInAFullQueue(t *testing.T) {
	const refusalCount = 10
	engine, runtime := newScriptedEngine(t)
	start := runtime.now
	runtime.setObject("a", "", 1).Hot = true
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		if request.GetLock() == nil || len(collectRequests(runtime, (*wire.Request).GetLock)) > refusalCount {
			return nil, nil
		}
		return &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_OVERLOADED, IsQueueFull: true}}, nil
	}
	err := engine.Run(t.Context(), Options{}, rewriteKeys("a"))
	if elapsed, expected := runtime.now-start, refusalCount*fullQueueBackoff.first/2; err != nil || elapsed < expected {
		t.Fatalf("got %v after %v, expected a commit after at least %v", err, elapsed, expected)
	}
}

func TestTimestampOffsetDoublesWithinLimit(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	var leads []time.Duration
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		if leads = append(leads, time.Duration(request.GetCommit().AttemptTime)*time.Microsecond-runtime.now); len(leads) < 15 {
			return newFailureResponse(wire.Code_CODE_ATTEMPT_TIME), nil
		}
		return nil, nil
	}
	if err := engine.Run(t.Context(), Options{}, func(tx *Tx) error { return tx.Put("a", nil) }); err != nil {
		t.Fatal(err)
	}
	if leads[0] > 0 || leads[4] < time.Second || slices.Max(leads) >= wire.MaxTimestampOffset {
		t.Fatalf("got leads %v", leads)
	}
}

func TestLostCommitIsResolvedBeforeAnyRerun(t *testing.T) {
	for _, committed := range []bool{false, true} {
		engine, runtime := newScriptedEngine(t)
		var events []string
		runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
			switch events = append(events, fmt.Sprint("resolve=", request.GetResolve() != nil)); len(events) {
			case 2, 3:
				return nil, ErrConnectionLost
			case 4:
				return newFailureResponse(wire.Code_CODE_IN_DOUBT), nil
			case 5:
				return &wire.Response{Committed: committed}, nil
			}
			return nil, nil
		}
		err := engine.Run(t.Context(), Options{}, func(tx *Tx) error {
			events = append(events, "run")
			return tx.Put("a", nil)
		})
		expected := []string{"run", "resolve=false", "resolve=true", "resolve=true", "resolve=true"}
		if !committed {
			expected = append(expected, "run", "resolve=false")
		}
		if err != nil || !slices.Equal(events, expected) || len(runtime.acknowledgements) != 1 {
			t.Fatalf("got %v, events %v and %d acknowledgements; expected events %v", err, events, len(runtime.acknowledgements), expected)
		}
	}
}

func TestUnknownOutcomeIsPendingAndNotAcknowledged(t *testing.T) {
	for _, expires := range []bool{false, true} {
		engine, runtime := newScriptedEngine(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
			if request.GetResolve() != nil && expires {
				return newFailureResponse(wire.Code_CODE_OUTCOME_EXPIRED), nil
			} else if request.GetResolve() != nil {
				cancel()
			}
			return newFailureResponse(wire.Code_CODE_IN_DOUBT), nil
		}
		err := engine.Run(ctx, Options{}, func(tx *Tx) error { return errors.Join(tx.Put("a", nil), tx.Put("b", nil)) })
		pending, isPending := errors.AsType[*PendingError](err)
		if !isPending || errors.Is(err, context.Canceled) || errors.Is(err, ErrOutcomeExpired) || len(runtime.acknowledgements) > 0 {
			t.Fatalf("got %v and %d acknowledgements, expected only a PendingError", err, len(runtime.acknowledgements))
		}
		var parsed Attempt
		if err := parsed.UnmarshalText([]byte(pending.Attempt.String())); err != nil || parsed != pending.Attempt || len(parsed.listParticipants()) != 2 {
			t.Fatalf("parsed %v as %v, %v", pending.Attempt, parsed, err)
		}
	}
}

func TestResultOfStaleReadsNeverReachesCaller(t *testing.T) {
	for name, finish := range map[string]func(*Tx) error{
		"nil":   func(*Tx) error { return nil },
		"error": func(*Tx) error { return errors.New("computed from a stale read") },
		"panic": func(*Tx) error { panic("computed from a stale read") },
		"bound": func(tx *Tx) error { return tx.Add("a", "n", 1) },
		"loop": func(tx *Tx) (err error) {
			for err == nil {
				_, err = tx.Get("a")
			}
			return nil // ignoring the error does not commit the run
		},
	} {
		t.Run(name, func(t *testing.T) {
			engine, runtime := newScriptedEngine(t)
			runtime.setObject("a", "stale", 1)
			runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
				if request.GetCommit() != nil {
					return newFailureResponse(wire.Code_CODE_BOUND), nil
				}
				if request.GetValidate() == nil || request.GetValidate().Parts[0].Reads[0].Version == 2 {
					return nil, nil
				}
				return &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_STALE, Items: []*wire.Item{runtime.setObject("a", "current", 2)}}}, nil
			}
			var stats Stats
			err := engine.Run(t.Context(), Options{Stats: &stats}, func(tx *Tx) error {
				if object, err := tx.Get("a"); err != nil || string(object.Value) == "current" {
					return err
				}
				return finish(tx)
			})
			if readCount := len(collectRequests(runtime, (*wire.Request).GetRead)); err != nil || stats.Attempts != 2 || readCount != 1 {
				t.Fatalf("got %v after %d attempts and %d reads, expected nil after 2 and 1", err, stats.Attempts, readCount)
			}
		})
	}
}

func TestIntermediateValidationIsLinear(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	err := engine.Run(t.Context(), Options{ReadOnly: true}, func(tx *Tx) (err error) {
		for i := 0; err == nil; i++ {
			_, err = tx.GetMany(fmt.Sprint(i))
		}
		return err
	})
	// The last validation is that of the error (S8), and has each read once.
	intermediateCount, lastCount := 0, 0
	for _, validate := range collectRequests(runtime, (*wire.Request).GetValidate) {
		intermediateCount, lastCount = intermediateCount+lastCount, 0
		for _, part := range validate.Parts {
			lastCount += len(part.Reads)
		}
	}
	if !errors.Is(err, ErrTooLarge) || intermediateCount == 0 || intermediateCount > 2*keyspace.MaxReadObjects || lastCount != keyspace.MaxReadObjects {
		t.Fatalf("got %v after validating %d reads during the run and %d at its end", err, intermediateCount, lastCount)
	}
}

func TestWriterOfHotCopyRequestsLocksUntilAGrantFindsItUnchanged(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	runtime.setObject("a", "", 1).Hot = true
	for step, test := range []struct {
		writtenKey        string
		expectedLockCount int
	}{{"b", 0}, {"a", 1}, {"a", 1}} {
		err := engine.Run(t.Context(), Options{}, func(tx *Tx) error {
			_, err := tx.Get("a")
			return errors.Join(err, tx.Put(test.writtenKey, nil))
		})
		if locks := collectRequests(runtime, (*wire.Request).GetLock); err != nil || len(locks) != test.expectedLockCount {
			t.Fatalf("step %d: got %v and %d lock requests, expected %d", step, err, len(locks), test.expectedLockCount)
		}
	}
	if len(runtime.releases) != 0 {
		t.Fatalf("got releases %v, although every commit ends its advisory locks", runtime.releases)
	}
	if commit := collectRequests(runtime, (*wire.Request).GetCommit)[1]; commit.Transaction != testLockID || len(runtime.releases) != 0 {
		t.Fatalf("got the commit %v and releases %v, expected the commit to end the lock", commit, runtime.releases)
	}
}

func TestAbandonedLockIsReleased(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	runtime.setObject("a", "", 1).Hot = true
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		if request.GetLock() != nil {
			cancel()
		}
		return nil, nil
	}
	err := engine.Run(ctx, Options{}, rewriteKeys("a", "b"))
	if !errors.Is(err, context.Canceled) || len(runtime.releases) != 1 || runtime.releases[0].Transaction != testLockID {
		t.Fatalf("got %v and releases %v", err, runtime.releases)
	}
}

func TestStarvingTransactionRequestsALock(t *testing.T) {
	for keyCount, failureCount := range map[int]int{2: conflictsBeforeLock, wideLockedReads: 1} {
		engine, runtime := newScriptedEngine(t)
		runtime.failCommits(slices.Repeat([]wire.Code{wire.Code_CODE_STALE}, failureCount)...)
		var keys []string
		for i := range keyCount {
			keys = append(keys, fmt.Sprint("{tag}", i))
		}
		if err := engine.Run(t.Context(), Options{}, rewriteKeys(keys...)); err != nil {
			t.Fatal(err)
		}
		locks := collectRequests(runtime, (*wire.Request).GetLock)
		if len(locks) != 1 || len(locks[0].Parts[0].Reads) != keyCount || len(locks[0].Parts[0].Writes) != 1 {
			t.Fatalf("got the lock requests %v, expected one for %d keys", locks, keyCount)
		}
	}
}

func TestLockRequestCoversAGroupChange(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	runtime.failCommits(slices.Repeat([]wire.Code{wire.Code_CODE_LOCKED}, conflictsBeforeLock)...)
	err := engine.Run(t.Context(), Options{}, func(tx *Tx) error { return tx.SetGroup("a", "group") })
	locks := collectRequests(runtime, (*wire.Request).GetLock)
	if err != nil || len(locks) != 1 || len(locks[0].Parts[0].Writes) != 1 {
		t.Fatalf("got %v and the lock requests %v, expected one that writes the key", err, locks)
	}
}

func TestClockOfAnotherReadRevealsStaleCopy(t *testing.T) {
	for _, isReadTogether := range []bool{false, true} {
		engine, runtime := newScriptedEngine(t)
		runtime.sessionServer.Cache.storeItems([]*wire.Item{runtime.setObject("truck", "old", 5)})
		runtime.setObject("truck", "new", 6)
		runtime.setObject("shipment", "", 9).Clock = vclock.Clock(nil).Append(vclock.Entry{Shard: keyspace.FindShard("truck", testShardCount), Index: 6})
		var stats Stats
		err := engine.Run(t.Context(), Options{Stats: &stats}, func(tx *Tx) error {
			if !isReadTogether {
				_, _ = tx.Get("truck")
			}
			return rewriteKeys("truck", "shipment")(tx)
		})
		commits := collectRequests(runtime, (*wire.Request).GetCommit)
		if err != nil || len(commits) != 1 || stats.CommitsSaved != 1 || (stats.Attempts == 1) != isReadTogether {
			t.Fatalf("got %v, %d commits and %+v", err, len(commits), stats)
		}
	}
}

func TestTransactionDoesNotMoveToAnotherCluster(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	runtime.intercept = func(*wire.Request) (*wire.Response, error) {
		runtime.sessionServer = &SessionServer{ClusterID: 8, ShardCount: testShardCount, Cache: NewCache(0)}
		return newFailureResponse(wire.Code_CODE_RETRY), nil
	}
	if err := engine.Run(t.Context(), Options{}, func(tx *Tx) error { return tx.Put("a", nil) }); !errors.Is(err, ErrUnavailable) || len(runtime.requests) != 1 {
		t.Fatalf("got %v after %d requests", err, len(runtime.requests))
	}
}

func TestOmittedItemsAreRequestedAgain(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		if keys := request.GetRead().GetKeys(); len(keys) > 0 {
			return &wire.Response{Items: []*wire.Item{runtime.setObject(keys[len(keys)-1], keys[len(keys)-1], 1)}}, nil
		}
		return nil, nil
	}
	err := engine.Run(t.Context(), Options{ReadOnly: true}, func(tx *Tx) error {
		objects, err := tx.GetMany("a", "b", "a", "c")
		for _, object := range objects {
			if string(object.Value) != object.Key {
				t.Errorf("object %q has value %q", object.Key, object.Value)
			}
		}
		return err
	})
	if err != nil || len(runtime.requests) != 4 {
		t.Fatalf("got %v after %d requests, expected 3 reads and a validation", err, len(runtime.requests))
	}
}

func TestSignalOfEnclosingTransactionDoesNotRerunAnInnerOne(t *testing.T) {
	engine, _ := newScriptedEngine(t)
	var stats Stats
	err := engine.Run(t.Context(), Options{Stats: &stats}, func(*Tx) error { return errConflict })
	if !errors.Is(err, errConflict) || stats.Attempts != 1 {
		t.Fatalf("got %v after %d attempts", err, stats.Attempts)
	}
}
