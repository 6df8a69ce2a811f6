package txn

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestReadsRequestTheReferentsThatAreFollowed(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	runtime.sessionServer.Cache = NewCache(0)
	refs := []Ref{{Label: "owner", Key: "{d}/owner"}}
	for index := range 8 {
		refs = append(refs, Ref{Label: "load", Key: fmt.Sprint("{d}/", index)})
	}
	content := encodeContent(nil, refs)
	runtime.setObject("{d}/truck", "", 1).Content = content
	// Each transaction follows one of a phase's keys.
	for _, followedKeys := range [][]string{{"{d}/2"}, {"{d}/0", "{d}/5", "{d}/7"}, {"{d}/owner"}, nil} {
		for range 2 * maxReferentScore * referentSamplingInterval {
			runtime.requests = nil
			err := engine.Run(t.Context(), Options{}, func(tx *Tx) error {
				_, err := tx.Get("{d}/truck")
				if err == nil && len(followedKeys) > 0 {
					_, err = tx.GetMany(followedKeys[runtime.random.IntN(len(followedKeys))])
				}
				return err
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		firstRead := collectRequests(runtime, (*wire.Request).GetRead)[0]
		if selected := slices.Collect(firstRead.AllSelectedRefs(content)); !slices.Equal(selected, followedKeys) {
			t.Errorf("the read selects the referents %q, expected %q", selected, followedKeys)
		}
	}
}

func TestWideReadsOfOtherTransactionsSelectNoReferents(t *testing.T) {
	var refs []Ref
	var keys []string
	for index := range 8 {
		keys = append(keys, fmt.Sprint("{d}/", index))
		refs = append(refs, Ref{Label: "load", Key: keys[index]})
	}
	content := encodeContent(nil, refs)
	for name, readAll := range map[string]func(*Tx) ([]Object, error){
		"Traverse": func(tx *Tx) ([]Object, error) { return tx.Traverse(Traversal{Roots: []string{"{d}/truck"}, Depth: 1}) },
		"GetMany":  func(tx *Tx) ([]Object, error) { return tx.GetMany(keys...) },
	} {
		engine, runtime := newScriptedEngine(t)
		runtime.sessionServer.Cache = NewCache(0)
		runtime.setObject("{d}/truck", "", 1).Content = content
		for _, key := range keys {
			runtime.setObject(key, "", 1)
		}
		for index := range 4 * maxReferentScore * referentSamplingInterval {
			runtime.requests = nil
			err := engine.Run(t.Context(), Options{}, func(tx *Tx) (err error) {
				if _, err = tx.Get("{d}/truck"); err == nil && index%7 == 0 {
					_, err = readAll(tx)
				} else if err == nil {
					_, err = tx.Get(keys[0])
				}
				return err
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		firstRead := collectRequests(runtime, (*wire.Request).GetRead)[0]
		if selected := slices.Collect(firstRead.AllSelectedRefs(content)); !slices.Equal(selected, keys[:1]) {
			t.Errorf("beside %s, the read selects the referents %q, expected %q", name, selected, keys[:1])
		}
	}
}
