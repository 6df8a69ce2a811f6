package bench

import (
	"context"
	"fmt"
	"strconv"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// newDepotTraversal reaches depots, their trucks and those trucks' shipments: about 113 objects each.
func (d *driver) newDepotTraversal(firstDepot int64, depotCount int) qgraph.Traversal {
	roots := make([]string, depotCount)
	for index := range roots {
		roots[index] = d.formatKey(fleet.Object{Kind: fleet.Depot, Index: (firstDepot + int64(index)) % d.DataSet.Depots})
	}
	return qgraph.Traversal{Roots: roots, Depth: 2}
}

// viewDepots runs a read-only traversal, and checks that its result is consistent.
func (d *driver) viewDepots(ctx context.Context, request generator.Request) generator.Outcome {
	traversal := d.newDepotTraversal(request.Random.Int64N(d.DataSet.Depots), 1+request.Random.IntN(d.MaxViewDepots))
	outcome := measureTransaction(ctx, d.clients.get(request.Random.IntN(d.ClientCount)).View, func(tx *qgraph.Tx) error {
		objects, err := tx.Traverse(traversal)
		if err != nil {
			return err
		}
		return d.checkClosedGraph(objects)
	})
	d.violations.addIfViolation(outcome.Err)
	return outcome
}

// checkClosedGraph verifies that the trucks and shipments among objects refer to each other.
func (d *driver) checkClosedGraph(objects []qgraph.Object) error {
	var tally fleet.Tally
	for _, object := range objects {
		if err := d.tallyReferences(&tally, object); err != nil {
			return err
		}
	}
	if tally.ReferenceResidue != 0 {
		return fmt.Errorf("%w: in the traversal from %s, a truck lists a shipment that is on another truck", errViolation, objects[0].Key)
	}
	return nil
}

func (d *driver) tallyReferences(tally *fleet.Tally, object qgraph.Object) error {
	source, err := d.parseKey(object.Key)
	if err != nil {
		return err
	}
	for _, ref := range object.Refs {
		target, err := d.parseKey(ref.Key)
		if err != nil {
			return err
		}
		tally.AddReference(source, target)
	}
	return nil
}

// writePosition overwrites the position of one truck, without a read.
func (d *driver) writePosition(ctx context.Context, request generator.Request) generator.Outcome {
	key := d.KeyPrefix + "position/" + strconv.FormatInt(request.Random.Int64N(d.DataSet.Trucks), 10)
	value := fmt.Appendf(nil, `{"latitude":%.5f,"longitude":%.5f}`, 45+10*request.Random.Float64(), 20*request.Random.Float64())
	return measureTransaction(ctx, d.clients.get(request.Random.IntN(d.ClientCount)).Update, func(tx *qgraph.Tx) error { return tx.Put(key, value) })
}
