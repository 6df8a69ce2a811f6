package qgraphtest_test

import (
	"errors"
	"fmt"
	"testing"

	"go.uber.org/goleak"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/qgraphtest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestEachClientHasItsOwnCluster(t *testing.T) {
	for index := range 3 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			client := qgraphtest.NewClient(t)
			getTruck := func(tx *qgraph.Tx) error {
				_, err := tx.Get("truck")
				return err
			}
			if err := client.View(t.Context(), getTruck); !errors.Is(err, qgraph.ErrNotFound) {
				t.Fatalf("a new cluster returned %v, expected ErrNotFound", err)
			}
			if err := client.Update(t.Context(), func(tx *qgraph.Tx) error { return tx.Put("truck", nil) }); err != nil {
				t.Fatal(err)
			}
			if err := client.View(t.Context(), getTruck); err != nil {
				t.Fatal(err)
			}
		})
	}
}
