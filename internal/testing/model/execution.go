package model

import "slices"

// Refusal is a reason for which the store refuses a transaction because of its state.
type Refusal string

// The refusals.
const (
	NotFound       Refusal = "not found"
	BoundViolated  Refusal = "bound violated"
	UniqueViolated Refusal = "unique index violated"
	SchemaViolated Refusal = "schema violated"
)

// effects is the part of an execution that the rollback of a nested transaction undoes.
type effects struct {
	state
	// The reads of accessSet are only those that the store makes at the commit.
	accessSet
	// replaced has the items whose earlier content the transaction has discarded. Reading them adds
	// nothing to the read set.
	replaced  itemSet
	hasWrites bool
	// refusals has every reason to refuse the transaction. The store may report any of them.
	refusals []Refusal
}

// execution is one transaction in progress on the model.
type execution struct {
	effects
	returnedItems itemSet // that the current operation has read from the store
	savepoints    []effects
}

func (e *execution) readItem(kind int, key Key) Object {
	if !e.replaced[kind].Contains(key) {
		e.returnedItems[kind].Add(key)
	}
	return e.objects[key]
}

func (e *execution) readBody(key Key) Copy { return Copy{key, e.readItem(bodyItem, key).Body} }

// modifyObject returns the object for the caller to change.
func (e *execution) modifyObject(key Key) *Object {
	e.objects, e.hasWrites = slices.Clone(e.objects), true
	return &e.objects[key]
}

func (e *execution) replaceItem(kind int, key Key) {
	e.writes[kind].Add(key)
	e.replaced[kind].Add(key)
}

func (e *execution) refuse(refusal Refusal) { e.refusals = append(slices.Clip(e.refusals), refusal) }

// requireExistence reports whether the object exists, and refuses the transaction if not.
func (e *execution) requireExistence(key Key) bool {
	e.reads[existenceItem].Add(key)
	exists := e.objects[key].Exists()
	if !exists {
		e.refuse(NotFound)
	}
	return exists
}
