package invariants

import (
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
)

// ring swaps neighbours in a cycle of references, which must stay one cycle. It writes only with
// AddRef and RemoveRef, so the label of a reference holds the ID of its writer.
type ring struct{ keys namespace }

const ringLength = 8

func (r ring) setUp(a *attempt, group int) error {
	first, err := a.tx.GetMany(r.keys.formatKey(group, 0))
	if err != nil || first[0].Exists {
		return err
	}
	for index, key := range r.keys.listKeys(group, ringLength) {
		a.write(key, 0, txn.Ref{Label: formatID(a.ID), Key: r.keys.formatKey(group, (index+1)%ringLength)})
	}
	return nil
}

func (r ring) step(w *Worker, group int) error {
	if w.random.IntN(4) == 0 {
		return w.runAudit("ring audit", r, group)
	}
	start := r.keys.formatKey(group, w.random.IntN(ringLength))
	return w.update("rewire", func(a *attempt) error {
		path, err := a.readPath(start, 3)
		if err != nil || a.BrokenInvariant != "" {
			return err
		}
		a.replaceRef(path[0], path[2].Key)
		a.replaceRef(path[2], path[1].Key)
		a.replaceRef(path[1], path[2].Refs[0].Key)
		return nil
	})
}

func (r ring) audit(a *attempt, group int) error {
	path, err := a.readPath(r.keys.formatKey(group, 0), ringLength)
	if err == nil && a.BrokenInvariant == "" {
		a.expect(path[ringLength-1].Refs[0].Key == path[0].Key, "the path from %s does not return to it", path[0].Key)
	}
	return err
}

// readPath expects length different objects with one reference each.
func (a *attempt) readPath(start string, length int) ([]txn.Object, error) {
	path, err := a.tx.Traverse(txn.Traversal{Roots: []string{start}, Depth: length - 1})
	for _, object := range path {
		if a.expect(len(object.Refs) == 1, "%s has the references %v, expected one", object.Key, object.Refs) {
			a.Record(history.Operation{Kind: history.Read, Key: object.Key, Writer: parseID(object.Refs[0].Label)})
		}
	}
	a.expect(len(path) == length, "the path from %s has %d objects, expected %d", start, len(path), length)
	return path, err
}

func (a *attempt) replaceRef(object txn.Object, target string) {
	a.Record(history.Operation{Kind: history.Write, Key: object.Key})
	_ = a.tx.RemoveRef(object.Key, object.Refs[0])
	_ = a.tx.AddRef(object.Key, txn.Ref{Label: formatID(a.ID), Key: target})
}
