package invariants

import (
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
	"github.com/dalmoor-freight/qgraph/internal/testing/invariants/steps"
)

// listAppend reads lists and appends to them, with and without reading them first. A list is an
// object's references. The workload moves to new groups, so that lists stay short.
type listAppend struct {
	keys       namespace
	groupCount int
	stepCount  atomic.Int64
}

const (
	listsPerGroup = 8
	stepsPerGroup = 128
)

func (l *listAppend) setUp(*attempt, int) error { return nil }

func (l *listAppend) findFirstGroup(stepCount int64) int {
	return int(stepCount) / (stepsPerGroup * l.groupCount) * l.groupCount
}

func (l *listAppend) countUsedGroups() int {
	return l.findFirstGroup(l.stepCount.Load()) + l.groupCount
}

func (l *listAppend) step(w *Worker, group int) error {
	group += l.findFirstGroup(l.stepCount.Add(1))
	indexes := w.random.Perm(listsPerGroup)[:1+w.random.IntN(4)]
	choices := w.random.Uint32()
	if w.shouldCall() {
		kinds, program := [...]string{steps.Append, steps.ReadAndAppend, steps.Read, steps.Read}, []steps.Step(nil)
		for i, index := range indexes {
			program = append(program, steps.Step{Kind: kinds[choices>>(2*i)&3], Key: l.keys.formatKey(group, index)})
		}
		return w.callFunction(request{name: "list-append"}, true, program...)
	}
	return w.update("list-append", func(a *attempt) error {
		for i, index := range indexes {
			key, choice := l.keys.formatKey(group, index), choices>>(2*i)&3
			if err := a.accessList(key, choice != 0, choice <= 1); err != nil {
				return err
			}
		}
		return nil
	})
}

func (l *listAppend) audit(a *attempt, group int) error {
	_, err := a.readLists(l.keys.listKeys(group, listsPerGroup)...)
	return err
}

func (a *attempt) accessList(key string, shouldRead, shouldAppend bool) error {
	element := txn.Ref{Label: "element", Key: formatID(a.ID)}
	if !shouldRead {
		a.Record(history.Operation{Kind: history.Append, Key: key})
		a.mayBeRefused = true // the list may be absent
		return a.tx.AddRef(key, element)
	}
	lists, err := a.readLists(key)
	if err != nil || !shouldAppend {
		return err
	}
	a.Record(history.Operation{Kind: history.Append, Key: key})
	return a.tx.Put(key, nil, append(lists[0].Refs, element)...)
}

func (a *attempt) readLists(keys ...string) ([]txn.Object, error) {
	objects, err := a.getObjects(keys)
	for _, object := range objects {
		elements := make([]history.ID, len(object.Refs))
		for i, ref := range object.Refs {
			elements[i] = parseID(ref.Key)
		}
		a.Record(history.Operation{Kind: history.ReadList, Key: object.Key, List: elements})
	}
	return objects, err
}
