package workload

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/dalmoor-freight/qgraph"
)

// Descriptions of changes that write no version.
const (
	ChangeDeleted = "deleted"
	changeEmpty   = "empty"
)

// DescribeChange returns what a change has done, and the version that it has written, if any.
func DescribeChange(change qgraph.Change) (description, version string) {
	switch {
	case change.Object == nil && change.Deleted:
		description = ChangeDeleted
	case change.Object == nil:
	case len(change.Object.Value) == 0:
		description = changeEmpty
	case change.Object.Value[0] == '{':
		value := decodeDocument(*change.Object)
		description, version = value.Version+" "+value.Plate+value.State, value.Version
	default:
		version = DecodeVersion(change.Key, change.Object.Value)
		description = version
	}
	if len(change.Adds) > 0 {
		description += fmt.Sprint(change.Adds)
	}
	return description, version
}

// document is the value of an indexed object.
type document struct {
	Version  string `json:"version"`
	Queue    string `json:"queue,omitempty"`
	Position int    `json:"position"`
	State    string `json:"state,omitempty"`
	Plate    string `json:"plate,omitempty"`
	Ends     string `json:"ends,omitempty"`
}

func decodeDocument(object qgraph.Object) (value document) {
	if len(object.Value) > 0 && json.Unmarshal(object.Value, &value) != nil {
		value.Version = fmt.Sprintf("damaged document %.64q", object.Value)
	}
	return value
}

func (r *Run) putDocument(key string, value document, refs ...qgraph.Ref) error {
	value.Version = r.Version
	data, _ := json.Marshal(value) // strings and numbers always encode
	return r.tx.Put(key, data, refs...)
}

// recordingTx notes each write as the change feed must show it.
type recordingTx struct {
	*qgraph.Tx
	accesses *Accesses
	prefix   string
}

func (tx recordingTx) noteChange(change qgraph.Change) {
	if key, found := strings.CutPrefix(change.Key, tx.prefix); found {
		if tx.accesses.Changes == nil {
			tx.accesses.Changes = map[string]string{}
		}
		tx.accesses.Changes[key], _ = DescribeChange(change)
	}
}

func (tx recordingTx) Put(key string, value []byte, refs ...qgraph.Ref) error {
	tx.noteChange(qgraph.Change{Key: key, Object: &qgraph.Object{Value: value}})
	return tx.Tx.Put(key, value, refs...)
}

func (tx recordingTx) Delete(key string) error {
	tx.noteChange(qgraph.Change{Key: key, Deleted: true})
	return tx.Tx.Delete(key)
}

// AddRef and RemoveRef are used only on objects with empty values.
func (tx recordingTx) AddRef(key string, ref qgraph.Ref) error {
	tx.noteChange(qgraph.Change{Key: key, Object: &qgraph.Object{}})
	return tx.Tx.AddRef(key, ref)
}

func (tx recordingTx) RemoveRef(key string, ref qgraph.Ref) error {
	tx.noteChange(qgraph.Change{Key: key, Object: &qgraph.Object{}})
	return tx.Tx.RemoveRef(key, ref)
}

func (tx recordingTx) Add(key, name string, delta int64, bounds ...qgraph.Bound) error {
	tx.noteChange(qgraph.Change{Key: key, Adds: map[string]int64{name: delta}})
	return tx.Tx.Add(key, name, delta, bounds...)
}
