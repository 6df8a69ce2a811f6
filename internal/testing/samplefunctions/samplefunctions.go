// Package samplefunctions registers the functions that the sandbox's tests and benchmarks deploy.
package samplefunctions

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
)

// ErrOverCapacity is the error with a code that the function "fail" returns.
var ErrOverCapacity = function.Errorf("over_capacity", "the truck is full")

// Functions has the functions that also run outside the sandbox, by name.
var Functions = map[string]func(*qgraph.Tx, []byte) ([]byte, error){
	"append-references":      appendReferences,
	"exercise-language":      exerciseLanguage,
	"random-operations":      runRandomOperations,
	"reassign-binary":        newReassignment(editBinary),
	"reassign-encoding-json": newReassignment(editWithEncodingJSON),
	"reassign-put-json":      newReassignment(editWithPutJSON),
	"reassign-modify-json":   newReassignment(editWithModifyJSON),
}

var (
	remembered = map[string]bool{}
	retained   [][]byte
	lastID     uint64
)

func init() {
	for name, fn := range Functions {
		function.Register(name, fn)
	}
	function.Register("fail", failAsRequested)
	function.Register("sleep-and-draw", func(*qgraph.Tx, []byte) ([]byte, error) {
		time.Sleep(time.Millisecond)
		return []byte(cryptorand.Text()), nil
	})
	function.Register("allocate", allocateConcurrently)
	function.Register("remember", func(tx *qgraph.Tx, argument []byte) ([]byte, error) {
		remembered[function.GetCaller(tx)+":"+string(argument)] = true
		return fmt.Append(nil, remembered), nil
	})
	function.Register("next-id", func(*qgraph.Tx, []byte) ([]byte, error) {
		lastID++
		return strconv.AppendUint(nil, lastID, 10), nil
	})
	function.Register("draw-random", func(*qgraph.Tx, []byte) ([]byte, error) {
		return strconv.AppendUint(nil, rand.Uint64(), 10), nil
	})
	function.Register("read-file", func(_ *qgraph.Tx, path []byte) ([]byte, error) { return os.ReadFile(string(path)) })
	function.RegisterJSON("add", func(_ *qgraph.Tx, terms struct{ A, B int }) (int, error) { return terms.A + terms.B, nil })
}

// appendReferences returns two different extensions of the references of the object with key.
func appendReferences(tx *qgraph.Tx, key []byte) ([]byte, error) {
	template, err := tx.Get(string(key))
	return fmt.Append(nil, append(template.Refs, qgraph.Ref{Key: "first"}), append(template.Refs, qgraph.Ref{Key: "second"})), err
}

// allocateConcurrently allocates the given number of KiB on each of four goroutines, and collects the garbage.
func allocateConcurrently(_ *qgraph.Tx, argument []byte) ([]byte, error) {
	count, err := strconv.Atoi(string(argument))
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			blocks := map[int]string{}
			for i := range count {
				blocks[i] = fmt.Sprintf("%1024d", computeFibonacci(i%8))
			}
		})
	}
	group.Wait()
	runtime.GC()
	return nil, err
}

func computeFibonacci(index int) int {
	if index < 2 {
		return index
	}
	return computeFibonacci(index-1) + computeFibonacci(index-2)
}

// failAsRequested writes the key "failed" in a nested transaction, and then fails in the way that argument names.
func failAsRequested(tx *qgraph.Tx, argument []byte) (result []byte, _ error) {
	err := tx.Nest(func(tx *qgraph.Tx) error {
		return errors.Join(tx.Put("failed", nil), failures[string(argument)](tx, &result))
	})
	return result, err
}

var failures = map[string]func(tx *qgraph.Tx, result *[]byte) error{
	"plain": func(*qgraph.Tx, *[]byte) error { return errors.New("no code") },
	"coded": func(*qgraph.Tx, *[]byte) error { return fmt.Errorf("truck 7: %w", ErrOverCapacity) },
	"absent": func(tx *qgraph.Tx, _ *[]byte) error {
		_, err := tx.Get("absent")
		return err
	},
	"repeated key": func(tx *qgraph.Tx, _ *[]byte) error {
		putError := tx.Put("large", make([]byte, 1_000_000))
		_, err := tx.GetMany(slices.Repeat([]string{"large"}, 100)...)
		return errors.Join(putError, err)
	},
	"scan": func(tx *qgraph.Tx, _ *[]byte) error {
		_, err := tx.Scan("{large}", qgraph.ScanOptions{})
		return err
	},
	"ignored query": func(tx *qgraph.Tx, _ *[]byte) error {
		_, _ = tx.Query(qgraph.Query{Start: "\xff"})
		return nil
	},
	"ignored read": func(tx *qgraph.Tx, _ *[]byte) error {
		_, _ = tx.Get("")
		return nil
	},
	"wait":         func(tx *qgraph.Tx, _ *[]byte) error { return tx.Wait() },
	"tagged group": func(tx *qgraph.Tx, _ *[]byte) error { return tx.SetGroup("{tag}", "group") },
	"large result": func(_ *qgraph.Tx, result *[]byte) error {
		*result = make([]byte, function.MaxResultBytes+1)
		return nil
	},
	"panic":           adaptAction(func() { _ = retained[len(remembered)+3] }),
	"goroutine panic": adaptAction(func() { go func() { panic("elsewhere") }(); select {} }),
	"loop": adaptAction(func() {
		for {
			retained = nil
		}
	}),
	"wide recursion": adaptAction(func() { log.Print(computeFibonacci(100)) }),
	"deep recursion": adaptAction(func() { log.Print(computeFibonacci(1 << 40)) }),
	"sleep":          adaptAction(func() { time.Sleep(time.Hour) }),
	"block":          adaptAction(func() { select {} }),
	"exit":           adaptAction(func() { log.Fatal("last words") }),
	"exit 0":         adaptAction(func() { os.Exit(0) }),
	"huge slice":     adaptAction(func() { retained = append(retained, make([]byte, 3<<30)) }),
	"leak": adaptAction(func() {
		for {
			retained = append(retained, make([]byte, 1<<20))
		}
	}),
}

func adaptAction(action func()) func(*qgraph.Tx, *[]byte) error {
	return func(*qgraph.Tx, *[]byte) error {
		action()
		return nil
	}
}
