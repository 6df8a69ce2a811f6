package invariants

import (
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
)

// createDelete creates and deletes one object per group. A second object, the marker, is written in
// the same transactions and says whether the first exists, so it names the writer of an absence.
type createDelete struct{ keys namespace }

func (createDelete) setUp(*attempt, int) error { return nil }

func (c createDelete) step(w *Worker, group int) error {
	key, markerKey := c.keys.formatKey(group, 0), c.keys.formatKey(group, 1)
	switch w.random.IntN(4) {
	case 0:
		return w.runAudit("existence audit", c, group)
	case 1:
		return w.view("existence read", func(a *attempt) error {
			_, err := a.read(key)
			return err
		})
	}
	return w.update("create or delete", func(a *attempt) error {
		exists, err := c.readExistence(a, group)
		if err != nil {
			return err
		}
		if exists {
			a.delete(key)
			a.write(markerKey, 0)
			return nil
		}
		a.write(key, 0)
		a.write(markerKey, 1)
		return a.tx.Add(key, counterName, 1)
	})
}

// audit also checks that a deletion removes the object's counter.
func (c createDelete) audit(a *attempt, group int) error {
	exists, err := c.readExistence(a, group)
	if err != nil {
		return err
	}
	key := c.keys.formatKey(group, 0)
	value, err := a.tx.GetCounter(key, counterName)
	a.expect(exists && value == 1 || !exists && value == 0, "the counter of %s is %d, and its existence is %t", key, value, exists)
	return err
}

func (c createDelete) readExistence(a *attempt, group int) (exists bool, err error) {
	objects, err := a.tx.GetMany(c.keys.listKeys(group, 2)...)
	if err != nil {
		return false, err
	}
	marker, object := a.recordReads(objects[1:])[0], decodeRegister(objects[0])
	isConsistent := a.expect(object.Exists == (marker.number == 1), "the existence of %s is %t, but its marker holds %d", object.Key, object.Exists, marker.number)
	if !marker.Exists && isConsistent {
		object.writer = history.Initial
	} else if !object.Exists && isConsistent {
		object.writer = marker.writer
	}
	a.Record(history.Operation{Kind: history.Read, Key: object.Key, Writer: object.writer})
	return object.Exists, nil
}
