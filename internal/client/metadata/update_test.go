package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

const testKind wire.MetadataKind = "test"

func TestMain(m *testing.M) { clustertest.Main(m) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connectToNewCluster(t *testing.T) *session.Session {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 3})
	connected, err := session.Connect(t.Context(), session.Config{Addresses: local.GetAddresses()})
	requireNoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

func buildPut(value string) metadata.Edit {
	return func(_ *txn.Tx, draft *wire.Metadata) error {
		draft.Put(testKind, "name", []byte(value))
		return nil
	}
}

func deleteEntity(_ *txn.Tx, draft *wire.Metadata) error {
	draft.Delete(testKind, "name")
	return nil
}

func refuseAfterWriting(tx *txn.Tx, draft *wire.Metadata) error {
	draft.Put(testKind, "name", []byte("refused"))
	return errors.Join(tx.Put(keyspace.MetadataPrefix+"test/other", nil), txn.ErrInvalid)
}

func TestRequestTakesEffectOnceAndNeverAfterALaterOne(t *testing.T) {
	engine := connectToNewCluster(t).Engine
	for _, step := range []struct {
		description                string
		expectedVersion, requestID uint64
		edit                       metadata.Edit
		expectedError              error
		expectedState              string
	}{
		{"a deletion of an absent entity", 0, 1, deleteEntity, nil, "1 map[]"},
		{"a request that was abandoned before it", 0, 2, buildPut("late"), metadata.ErrOutdated, "1 map[]"},
		{"a refused request", 1, 3, refuseAfterWriting, txn.ErrInvalid, "2 map[]"},
		{"a request that was abandoned before that", 1, 4, buildPut("late"), metadata.ErrOutdated, "2 map[]"},
		{"a copy of the refused request", 1, 3, refuseAfterWriting, metadata.ErrOutdated, "2 map[]"},
		{"a creation", 2, 5, buildPut("a"), nil, "3 map[test/name:a]"},
		{"a deletion", 3, 6, deleteEntity, nil, "4 map[]"},
		{"a copy of the creation", 2, 5, buildPut("a"), nil, "4 map[]"},
		{"a copy without an ID", 2, 0, buildPut("a"), metadata.ErrOutdated, "4 map[]"},
		{"a request with a future version", 9, 7, buildPut("a"), metadata.ErrOutdated, "4 map[]"},
	} {
		condition := &wire.MetadataCondition{ExpectedVersion: step.expectedVersion, RequestId: step.requestID}
		result, updateErr := metadata.Update(t.Context(), engine, condition, step.edit)
		stored, err := metadata.Read(t.Context(), engine)
		requireNoError(t, err)
		for _, state := range []*wire.Metadata{result, stored} {
			if actual := fmt.Sprintf("%d %s", state.Version, state.Entities); !errors.Is(updateErr, step.expectedError) || actual != step.expectedState {
				t.Fatalf("%s gave %v and %q, expected %v and %q", step.description, updateErr, actual, step.expectedError, step.expectedState)
			}
		}
	}
}

func TestForgottenRequestIsNotReportedAsUnapplied(t *testing.T) {
	engine, first := connectToNewCluster(t).Engine, &wire.MetadataCondition{RequestId: 1}
	for version := range uint64(257) {
		_, err := metadata.Update(t.Context(), engine, &wire.MetadataCondition{ExpectedVersion: version, RequestId: version + 1}, deleteEntity)
		requireNoError(t, err)
		if _, err = metadata.Update(t.Context(), engine, first, buildPut("a")); version < 256 {
			requireNoError(t, err)
		} else if !errors.Is(err, txn.ErrUnavailable) {
			t.Errorf("the repetition gave %v, expected an unknown outcome", err)
		}
	}
}

func TestUpdateWithoutAConditionRaisesTheVersionOnlyForAChange(t *testing.T) {
	engine := connectToNewCluster(t).Engine
	for range 2 {
		if result, err := metadata.Update(t.Context(), engine, nil, buildPut("")); err != nil || result.Version != 1 {
			t.Fatalf("got %v and %v, expected version 1", result, err)
		}
	}
	_, err := metadata.Update(t.Context(), engine, nil, buildPut(string(make([]byte, metadata.MaxBytes))))
	if !errors.Is(err, txn.ErrInvalid) {
		t.Errorf("an entity over the limit gave %v, expected a refusal", err)
	}
}

func TestConcurrentRequestsWithLostResponsesAllTakeEffectOnce(t *testing.T) {
	const requestCount = 16
	connected := connectToNewCluster(t)
	callTwice := func(ctx context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
		if _, err := connected.CallAdmin(ctx, request); err != nil {
			return nil, err
		}
		return connected.CallAdmin(ctx, request)
	}
	for _, isDeleted := range []bool{false, true} { // a second deletion would be refused
		var requests sync.WaitGroup
		for index := range requestCount {
			requests.Go(func() {
				change := &wire.RoleChange{Role: &wire.Role{Name: fmt.Sprint("role", index), Groups: []string{"staff"}}, IsDeleted: isDeleted}
				if _, err := metadata.SendChange(t.Context(), callTwice, &wire.AdminRequest{ChangeRole: change}); err != nil {
					t.Error(err)
				}
			})
		}
		requests.Wait()
	}
	if stored, err := metadata.Read(t.Context(), connected.Engine); err != nil || stored.Version != 2*requestCount || len(stored.Entities) > 0 {
		t.Errorf("got %v and %v, expected version %d without entities", stored, err, 2*requestCount)
	}
}

func TestMigrationStoresMoreEntitiesThanATransactionMayWrite(t *testing.T) {
	engine, initial, abandoned := connectToNewCluster(t).Engine, new(wire.Metadata), new(wire.Metadata)
	for index := range keyspace.MaxWrittenObjects + 1 {
		initial.Put(testKind, fmt.Sprint(index), nil)
	}
	abandoned.Put(testKind, "of an earlier attempt", nil)
	requireNoError(t, errors.Join(metadata.Stage(t.Context(), engine, abandoned), metadata.Stage(t.Context(), engine, initial)))
	requireNoError(t, engine.Run(t.Context(), txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) error { return metadata.Activate(tx, initial) }))
	if err := metadata.Stage(t.Context(), engine, abandoned); err == nil {
		t.Error("a delayed attempt succeeded after the migration")
	}
	stored, err := metadata.Read(t.Context(), engine)
	if requireNoError(t, err); stored.Version != 1 || len(stored.Entities) != len(initial.Entities) {
		t.Errorf("got version %d with %d entities, expected 1 with %d", stored.Version, len(stored.Entities), len(initial.Entities))
	}
}
