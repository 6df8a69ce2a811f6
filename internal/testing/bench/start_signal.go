package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph"
)

// startSignalLead is the time that all parts have to learn the start time.
const startSignalLead = 3 * time.Second

// startSignal is the object through which the parts of a run agree on its start.
type startSignal struct {
	// ReadyParts has the numbers of the parts that are ready.
	ReadyParts []int `json:"ready_parts"`
	// StartAt is set by the last part that becomes ready.
	StartAt time.Time `json:"start_at,omitzero"`
}

// awaitStartSignal waits until all parts are ready, and returns the start time of their warm-up.
func (d *driver) awaitStartSignal(ctx context.Context) (time.Time, error) {
	d.printProgress("ready; waiting for all %d parts", d.Part.Count)
	client, key := d.bulkClients.get(0), d.KeyPrefix+"start/"+d.StartSignal
	err := client.Update(ctx, func(tx *qgraph.Tx) error {
		signal, err := qgraph.GetJSON[startSignal](tx, key)
		if err != nil && !errors.Is(err, qgraph.ErrNotFound) {
			return err
		}
		if slices.Contains(signal.ReadyParts, d.Part.Number) {
			return fmt.Errorf("part %d has already used --start-signal %q; give each run a new name", d.Part.Number, d.StartSignal)
		}
		if signal.ReadyParts = append(signal.ReadyParts, d.Part.Number); len(signal.ReadyParts) == d.Part.Count {
			signal.StartAt = time.Now().Add(startSignalLead)
		}
		return qgraph.PutJSON(tx, key, signal)
	})
	if err != nil {
		return time.Time{}, err
	}
	var signal startSignal
	err = client.View(ctx, func(tx *qgraph.Tx) (err error) {
		if signal, err = qgraph.GetJSON[startSignal](tx, key); err == nil && signal.StartAt.IsZero() {
			return tx.Wait()
		}
		return err
	})
	return signal.StartAt, err
}
