package backup

import (
	"bytes"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func TestRestoreReopensAClusterThatGotAnIndexAfterItsFirstCheck(t *testing.T) {
	ctx, target := t.Context(), startSmallCluster(t)
	application := session.Config{Addresses: []string{target.GetAddress()}}
	_, err := newRestorer(target, &wire.BackupSummary{Snapshot: 1}, SilentProgress{}).states.claimState(ctx)
	requireNoError(t, err)
	_, err = connect(t, application).Engine.CreateIndex(ctx, &wire.IndexDefinition{Name: "late", Fields: []string{"at:time"}}, nil)
	requireNoError(t, err)
	file, _ := buildFile(t, 10)
	_, err = Restore(ctx, target, bytes.NewReader(file), SilentProgress{})
	expectError(t, err, `it has the index "late"`)
	if lines, err := exportLines(t, connect(t, application), ""); err != nil || len(lines) > 0 {
		t.Errorf("got %v and %d objects, expected an empty cluster that serves applications", err, len(lines))
	}
}

func TestIndexRequestFromBeforeARestoreHasNoEffectDuringIt(t *testing.T) {
	ctx, target := t.Context(), startSmallCluster(t)
	// A server handles an admitted request in a maintenance session, such as target.
	sendRequest := func(request *wire.IndexRequest) (result *wire.IndexResponse) {
		requireNoError(t, target.Engine.Run(ctx, txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
			response, err := txn.SendRequest(tx, &wire.Request{Operation: &wire.Request_Indexes{Indexes: request}})
			result = response.GetIndexes()
			return err
		}))
		return result
	}
	changeCount := sendRequest(new(wire.IndexRequest)).ChangeCount
	beginRestore(t, target)
	definition := &wire.IndexDefinition{Name: "delayed", Fields: []string{"at:time"}}
	if response := sendRequest(&wire.IndexRequest{Create: definition, ExpectedChangeCount: &changeCount}); len(response.Indexes) > 0 {
		t.Errorf("got the indexes %v, expected none", response.Indexes)
	}
}
