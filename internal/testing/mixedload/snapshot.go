package mixedload

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// RecordSnapshot records a snapshot of the whole store, which was taken between startTime and endTime, as a view
// of every body and counter. It ignores the objects of other loads.
func (l *Load) RecordSnapshot(startTime, endTime time.Duration, objects map[string]*wire.SnapshotObject) {
	view := &model.Transaction{Name: "a snapshot", StartTime: startTime, EndTime: endTime, MaySkipValidation: true}
	addStep := func(operation model.Operation, result model.Result) {
		view.Steps = append(view.Steps, model.Step{Operation: operation, Result: result, Time: endTime})
	}
	for _, key := range l.codec.listKeys() {
		object := l.codec.decodeSnapshotObject(objects[l.codec.names[key]])
		addStep(model.Get{Keys: []model.Key{key}}, model.Result{Copies: []model.Copy{{Key: key, Body: object.Body}}})
		for counter, value := range object.Counters {
			addStep(model.GetCounter{Key: key, Counter: counter}, model.Result{Counter: value})
		}
	}
	l.snapshots = append(l.snapshots, view)
}

// decodeSnapshotObject returns an absent object if stored is nil.
func (c *codec) decodeSnapshotObject(stored *wire.SnapshotObject) (decoded model.Object) {
	if stored == nil {
		return decoded
	}
	object, err := txn.DecodeItem(&wire.Item{Key: stored.Key, Content: stored.Content})
	if err != nil {
		c.failf("decoding an object of a snapshot: %w", err)
	}
	return model.Object{Body: c.decodeObject(object).Body, Counters: c.decodeCounters(stored)}
}

func (c *codec) decodeCounters(stored *wire.SnapshotObject) (decoded [model.CounterCount]int64) {
	values := map[string]int64{}
	for _, counter := range stored.Counters {
		values[counter.Name] = counter.Value
	}
	for counter, names := range c.counterNames {
		decoded[counter] = values[names[0]]
		for _, name := range names {
			if values[name] != values[names[0]] {
				c.failf("counter %s of %.80q is %d in a snapshot, expected %d as counter %s",
					name, stored.Key, values[name], values[names[0]], names[0])
			}
		}
	}
	return decoded
}
