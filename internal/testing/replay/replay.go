// Package replay applies the change feed to objects in memory, as an application would, and compares them with an export.
package replay

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/dalmoor-freight/qgraph"
)

// Store has the objects that the transactions so far have left. Its zero value is empty.
type Store struct {
	TransactionCount int
	objects          map[string]*object
}

// object is also a line of an export.
type object struct {
	Key         string           `json:"key"`
	Value       string           `json:"value"`
	ValueBase64 []byte           `json:"value_base64"`
	Refs        []qgraph.Ref     `json:"refs"`
	Counters    map[string]int64 `json:"counters"`
}

// ApplyTransaction fails if transaction adds to an object that is absent, which means a wrong order or a loss.
func (s *Store) ApplyTransaction(transaction qgraph.CommittedTransaction) error {
	if s.TransactionCount++; s.objects == nil {
		s.objects = map[string]*object{}
	}
	for _, change := range transaction.Changes {
		if change.Deleted {
			delete(s.objects, change.Key)
		}
		stored := s.objects[change.Key]
		if change.Object != nil {
			if stored == nil {
				stored = &object{Key: change.Key, Counters: map[string]int64{}}
			}
			stored.Value, stored.Refs, s.objects[change.Key] = string(change.Object.Value), change.Object.Refs, stored
		}
		for counter, delta := range change.Adds {
			if stored == nil {
				return fmt.Errorf("the transaction at %s adds to %q, which is absent", transaction.Cursor, change.Key)
			}
			if stored.Counters[counter] += delta; stored.Counters[counter] == 0 {
				delete(stored.Counters, counter)
			}
		}
	}
	return nil
}

// ReadToEnd applies the transactions that options selects, up to the last that has committed before the call.
func (s *Store) ReadToEnd(ctx context.Context, client *qgraph.Client, options qgraph.ChangesOptions) error {
	for {
		page, err := client.ReadChanges(ctx, options)
		for i := 0; err == nil && i < len(page.Transactions); i++ {
			err = s.ApplyTransaction(page.Transactions[i])
		}
		if options.After = page.Cursor; err != nil || !page.HasMore {
			return err
		}
	}
}

// CompareExport returns an error unless exported, in JSON Lines, has exactly the objects of s.
func (s *Store) CompareExport(exported []byte) error {
	remaining := maps.Clone(s.objects)
	for line := range bytes.Lines(exported) {
		var expected object
		if err := json.Unmarshal(line, &expected); err != nil {
			return err
		}
		actual := remaining[expected.Key]
		if expected.Value += string(expected.ValueBase64); actual == nil ||
			actual.Value != expected.Value || !slices.Equal(actual.Refs, expected.Refs) || !maps.Equal(actual.Counters, expected.Counters) {
			return fmt.Errorf("the replay has %.300s, expected %.300s as exported", fmt.Sprintf("%+v", actual), bytes.TrimSpace(line))
		}
		delete(remaining, expected.Key)
	}
	for key := range remaining {
		return fmt.Errorf("the replay has %d objects that the export lacks, such as %q", len(remaining), key)
	}
	return nil
}
