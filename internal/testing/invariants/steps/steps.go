// Package steps is the deployed function with which package checkload uses its lists and registers on the servers.
package steps

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
)

const (
	// FunctionName takes an Argument and returns a Result.
	FunctionName = "qgraph-chaos.steps"
	// CodeDeclined is the error after a register has become negative. Its message is the Result.
	CodeDeclined = "declined"
	// FirstRevision is Result.Revision, unless the deployer has replaced this text in the module.
	FirstRevision = "chaos-revision-000000"
)

// The values of Step.Kind.
const (
	Read          = "read"
	AddToRegister = "add-to-register"
	WriteRegister = "write-register" // without a read
	ReadAndAppend = "read-and-append"
	Append        = "append" // without a read
)

// Step is one operation on one key.
type Step struct {
	Kind, Key string
	Amount    int64
}

// Argument is a transaction, and the ID that it writes.
type Argument struct {
	ID    string
	Steps []Step
}

// Result has the objects that the transaction has read, in order.
type Result struct {
	Revision string
	Reads    []Object
}

// Object is the result of a read.
type Object struct {
	Key, Value string
	Exists     bool
	Elements   []string
}

func init() { function.RegisterJSON(FunctionName, executeSteps) }

func executeSteps(tx *qgraph.Tx, argument Argument) (Result, error) {
	result, isDeclined := Result{Revision: FirstRevision}, false
	for _, step := range argument.Steps {
		var object qgraph.Object
		if step.Kind != WriteRegister && step.Kind != Append {
			objects, err := tx.GetMany(step.Key)
			if err != nil {
				return result, err
			}
			object = objects[0]
			result.addRead(object)
		}
		_, numberText, _ := strings.Cut(string(object.Value), " ")
		number, _ := strconv.ParseInt(numberText, 10, 64) // 0 for a list or an absent register
		isDeclined = isDeclined || number+step.Amount < 0
		if err := writeObject(tx, step, argument.ID, number+step.Amount, object.Refs); err != nil {
			return result, err
		}
	}
	if isDeclined {
		encoded, _ := json.Marshal(result) // has only strings
		return result, function.Errorf(CodeDeclined, "%s", encoded)
	}
	return result, nil
}

func (r *Result) addRead(object qgraph.Object) {
	read := Object{Key: object.Key, Value: string(object.Value), Exists: object.Exists}
	for _, ref := range object.Refs {
		read.Elements = append(read.Elements, ref.Key)
	}
	r.Reads = append(r.Reads, read)
}

func writeObject(tx *qgraph.Tx, step Step, id string, number int64, refs []qgraph.Ref) error {
	switch element := (qgraph.Ref{Label: "element", Key: id}); step.Kind {
	case AddToRegister, WriteRegister:
		return tx.Put(step.Key, fmt.Appendf(nil, "%s %d", id, number))
	case ReadAndAppend:
		return tx.Put(step.Key, nil, append(refs, element)...)
	case Append:
		return tx.AddRef(step.Key, element)
	}
	return nil
}
