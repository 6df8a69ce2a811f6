package txn

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestReferencesAddedAfterAPutAllocateInProportionToTheirCount(t *testing.T) {
	for _, refCount := range []int{500, 5000} {
		engine, _ := newScriptedEngine(t)
		var before, after runtime.MemStats
		err := engine.Run(t.Context(), Options{}, func(tx *Tx) error {
			err := tx.Put("depot", []byte("value"))
			runtime.ReadMemStats(&before)
			for i := 0; i < refCount && err == nil; i++ {
				err = tx.AddRef("depot", Ref{"load", fmt.Sprint("load/", i)})
			}
			runtime.ReadMemStats(&after)
			return err
		})
		if perRef := (after.TotalAlloc - before.TotalAlloc) / uint64(refCount); err != nil || perRef > 4096 {
			t.Errorf("%d references have allocated %d bytes each, with the error %v", refCount, perRef, err)
		}
	}
}

func TestEveryVersionOfEditedContentKeepsItsReferences(t *testing.T) {
	type version struct {
		change   change
		expected []*wire.Ref
	}
	random := rand.New(rand.NewPCG(1, 2))
	versions := []version{{change: change{kind: changePut}}}
	for range 2000 {
		base := versions[len(versions)-1]
		if random.IntN(5) == 0 { // as after an undo
			base = versions[random.IntN(len(versions))]
		}
		edit := &wire.RefEdit{Ref: &wire.Ref{Key: fmt.Sprint(random.IntN(8))}, Remove: random.IntN(3) == 0}
		next, err := base.change.withEditedContent("depot", edit)
		if err != nil {
			t.Fatal(err)
		}
		versions = append(versions, version{next, wire.ApplyRefEdits(slices.Clone(base.expected), []*wire.RefEdit{edit})})
	}
	for number, v := range versions {
		if expected := wire.Encode(&wire.Content{Refs: v.expected}); !slices.Equal(v.change.content, expected) {
			t.Fatalf("version %d is %q, expected %q", number, v.change.content, expected)
		}
	}
}
