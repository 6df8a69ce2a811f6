package interfaces

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/dalmoor-freight/qgraph"
)

var errOwn = errors.New("the function's own error")

var goErrorNames = map[error]string{
	nil: "", errOwn: "own", qgraph.ErrNotFound: "not_found", qgraph.ErrBound: "bound", qgraph.ErrInvalid: "invalid",
	qgraph.ErrTooLarge: "too_large", qgraph.ErrReadOnly: "read_only", qgraph.ErrPatchFailed: "patch_failed",
}

func getGoErrorName(err error) string {
	for sentinel, name := range goErrorNames {
		if errors.Is(err, sentinel) {
			return name
		}
	}
	return "other"
}

func startGoInterpreter(t *testing.T, addresses []string) interpreter {
	client, err := qgraph.Connect(t.Context(), qgraph.Config{Addresses: addresses})
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	run := func(t *testing.T, program transaction) (actual result) {
		var stats qgraph.Stats
		options := []qgraph.TxOption{qgraph.WithStats(&stats)}
		if program.IdempotencyKey != "" {
			options = append(options, qgraph.WithIdempotencyKey(program.IdempotencyKey))
		}
		runTransaction := client.Update
		if program.IsReadOnly {
			runTransaction = client.View
		}
		err := runTransaction(t.Context(), func(tx *qgraph.Tx) error {
			actual.Outputs = nil
			if program.SequenceKey != "" {
				sequence, err := tx.Get(program.SequenceKey)
				actual.SequenceNumber, actual.SequenceVersion = len(sequence.Value), sequence.Version()
				if err := errors.Join(err, tx.Put(program.SequenceKey, append(sequence.Value, 0))); err != nil {
					return err
				}
			}
			return runGoSteps(tx, program.Steps, &actual.Outputs)
		}, options...)
		actual.Error, actual.IsReplayed = getGoErrorName(err), stats.Replayed
		return actual
	}
	runConcurrently := func(t *testing.T, programs []transaction) []result {
		results := make([]result, len(programs))
		var group sync.WaitGroup
		for index, program := range programs {
			group.Go(func() { results[index] = run(t, program) })
		}
		group.Wait()
		return results
	}
	return interpreter{name: "go", isLibrary: true, run: run, runConcurrently: runConcurrently}
}

// runGoSteps records the error of each step and continues. Only the step "fail" ends the function.
func runGoSteps(tx *qgraph.Tx, steps []step, outputs *[]output) error {
	for _, s := range steps {
		if s.Kind == "fail" {
			return errOwn
		}
		stepOutput, err := runGoStep(tx, s, outputs)
		if err != nil {
			stepOutput = output{Error: getGoErrorName(err)}
		}
		*outputs = append(*outputs, stepOutput)
	}
	return nil
}

func runGoStep(tx *qgraph.Tx, s step, outputs *[]output) (output, error) {
	var refs []qgraph.Ref
	for _, ref := range s.Refs {
		refs = append(refs, qgraph.Ref(ref))
	}
	switch s.Kind {
	case "get":
		found, err := tx.Get(s.Key)
		return convertGoObjects([]qgraph.Object{found}, err)
	case "getMany":
		return convertGoObjects(tx.GetMany(s.Keys...))
	case "getCounter":
		value, err := tx.GetCounter(s.Key, s.Counter)
		return output{Counter: fmt.Sprint(value)}, err
	case "scan":
		return convertGoObjects(tx.Scan(s.Key, qgraph.ScanOptions{After: s.After, Limit: s.Limit}))
	case "query", "count":
		return runGoQuery(tx, s)
	case "traverse":
		return convertGoObjects(tx.Traverse(qgraph.Traversal{Roots: s.Keys, Labels: s.Labels, Depth: s.Depth, Limit: s.Limit}))
	case "put":
		return output{}, tx.Put(s.Key, s.Value, refs...)
	case "delete":
		return output{}, tx.Delete(s.Key)
	case "add":
		return output{}, tx.Add(s.Key, s.Counter, s.Delta, listBounds(s)...)
	case "addRef":
		return output{}, tx.AddRef(s.Key, refs[0])
	case "removeRef":
		return output{}, tx.RemoveRef(s.Key, refs[0])
	case "setGroup":
		return output{}, tx.SetGroup(s.Key, s.Group)
	case "modifyJson":
		setMember := func(value *map[string]any) error { (*value)[s.Counter] = s.Delta; return nil }
		return output{}, qgraph.ModifyJSON(tx, s.Key, setMember)
	case "patchJson":
		return output{}, qgraph.PatchJSON(tx, s.Key, s.Value)
	case "nest":
		return output{}, tx.Nest(func(nested *qgraph.Tx) error { return runGoSteps(nested, s.Steps, outputs) })
	}
	panic("step kind " + s.Kind + " is unknown")
}

func listBounds(s step) (bounds []qgraph.Bound) {
	if s.Min != nil {
		bounds = append(bounds, qgraph.Min(*s.Min))
	}
	if s.Max != nil {
		bounds = append(bounds, qgraph.Max(*s.Max))
	}
	return bounds
}

func convertGoObjects(objects []qgraph.Object, err error) (output, error) {
	var converted output
	for _, found := range objects {
		next := object{Key: found.Key, Exists: found.Exists, Value: found.Value}
		for _, ref := range found.Refs {
			next.Refs = append(next.Refs, reference(ref))
		}
		converted.Objects = append(converted.Objects, next)
	}
	return converted, err
}
