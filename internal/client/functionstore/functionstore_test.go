package functionstore

import (
	"bytes"
	"errors"
	"maps"
	"reflect"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/maptx"
)

var _ Tx = (*txn.Tx)(nil)

func TestModulesAreStoredUntilNoFunctionUsesThem(t *testing.T) {
	small, large := []byte("small"), bytes.Repeat([]byte("1234567"), MaxModuleBytes/7)
	tx := maptx.Tx{}
	if err := errors.Join(PutModule(tx, small), PutModule(tx, large)); err != nil {
		t.Fatal(err)
	}
	for key, value := range tx {
		if len(value) > keyspace.MaxObjectBytes/2 || keyspace.FindShard(key, 1024) != keyspace.FindShard(keyspace.MetadataVersionKey, 1024) {
			t.Errorf("%q has %d bytes, or is not on the metadata's shard", key, len(value))
		}
	}
	if module, err := GetModule(tx, ComputeDigest(large)); !bytes.Equal(module, large) {
		t.Errorf("got %d bytes and %v, expected the module", len(module), err)
	}
	tx[formatChunkKey(ComputeDigest(large), 3)] = []byte("damaged")
	if _, err := GetModule(tx, ComputeDigest(large)); err == nil {
		t.Error("a damaged module was returned")
	}
	err := DeleteModulesExcept(tx, map[string]bool{ComputeDigest(small): true})
	if err != nil || !maps.EqualFunc(tx, encodeModule(small), bytes.Equal) {
		t.Errorf("got %v and %d objects, expected only those of the used module", err, len(tx))
	}
	if _, err := GetModule(tx, ComputeDigest(large)); err == nil {
		t.Error("a deleted module was returned")
	}
}

func TestBlocksOfVersion2BecomeObjects(t *testing.T) {
	objects, valueByName := ConvertDeployments([]*wire.FunctionDeployment{
		{ImportPath: "a", Module: []byte("first"), Names: []string{"f", "g"}, MinVersion: 3},
		{ImportPath: "b", Module: []byte("second"), Names: []string{"g"}, MinVersion: 5},
	}, time.Unix(7, 0))
	metadata := new(wire.Metadata)
	for name, value := range valueByName {
		metadata.Put(Kind, name, value)
	}
	entries, err := ListEntries(metadata)
	var actual [][]any
	for _, entry := range entries {
		module, _ := GetModule(maptx.Tx(objects), entry.ModuleDigest)
		actual = append(actual, []any{entry.Name, int(entry.Version), entry.ImportPath, int(entry.DeployedAt), string(module)})
	}
	if expected := [][]any{{"f", 3, "a", 7, "first"}, {"g", 5, "b", 7, "second"}}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("got %v and %v, expected %v", actual, err, expected)
	}
}
