package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// Two clients take turns to write 1, 2, 3... to four keys, one key per commit. The commits share no object,
// so only real time orders them, and the keys always have four consecutive numbers.
func TestExportIsAPrefixOfTheRealTimeOrder(t *testing.T) {
	const keyCount, exportCount = 4, 5
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 1024})
	config := session.Config{Addresses: local.GetAddresses()}
	clients := []*session.Session{connect(t, config), connect(t, config)}
	ctx, cancel := context.WithCancel(t.Context())
	writeNumber := func(number int) error {
		return clients[number%len(clients)].Engine.Run(ctx, txn.Options{}, func(tx *txn.Tx) error {
			return tx.Put(fmt.Sprint("sequence/", number%keyCount), []byte(strconv.Itoa(number)))
		})
	}
	for number := range keyCount {
		requireNoError(t, writeNumber(number))
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		var err error
		for number := keyCount; err == nil; number++ {
			err = writeNumber(number)
		}
		if ctx.Err() == nil {
			t.Errorf("a commit failed during the exports: %v", err)
		}
	})

	var highestNumbers []int
	for range exportCount {
		lines, err := exportLines(t, clients[0], "sequence/")
		requireNoError(t, err)
		var numbers []int
		for _, line := range lines {
			var object struct {
				Value int `json:"value,string"`
			}
			requireNoError(t, json.Unmarshal([]byte(line), &object))
			numbers = append(numbers, object.Value)
		}
		if len(numbers) != keyCount || slices.Max(numbers)-slices.Min(numbers) != keyCount-1 {
			t.Fatalf("an export has %v, expected %d consecutive numbers", numbers, keyCount)
		}
		highestNumbers = append(highestNumbers, slices.Max(numbers))
	}
	if !slices.IsSorted(highestNumbers) || highestNumbers[0] == highestNumbers[exportCount-1] {
		t.Errorf("the exports end at %v, expected increasing numbers", highestNumbers)
	}
}
