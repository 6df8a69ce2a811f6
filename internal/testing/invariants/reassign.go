package invariants

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// reassign moves a shipment between two trucks of a group and updates a depot, by Add or by reading
// and writing it. All groups share the depots. A shipment's number is the index of its truck, and
// exactly that truck refers to it.
type reassign struct{ keys namespace }

const (
	trucksPerGroup    = 4
	shipmentsPerGroup = 4
	depotCount        = 3
)

// listKeys returns the trucks of group, and then its shipments.
func (r reassign) listKeys(group int) []string {
	return r.keys.listKeys(group, trucksPerGroup+shipmentsPerGroup)
}

func (r reassign) listDepots() []string { return (r.keys + "/depot").listKeys(0, depotCount) }

func (r reassign) setUp(a *attempt, group int) error {
	keys := r.listKeys(group)
	err := a.createAll(keys, func(index int, key string) {
		if index < trucksPerGroup {
			a.write(key, 0, txn.Ref{Label: "load", Key: keys[trucksPerGroup+index]})
		} else {
			a.write(key, int64(index-trucksPerGroup))
		}
	})
	if err != nil || group > 0 {
		return err
	}
	return a.createAll(r.listDepots(), func(_ int, key string) { a.write(key, 0) })
}

func (r reassign) step(w *Worker, group int) error {
	if w.random.IntN(8) == 0 {
		return w.runAudit("fleet audit", r, group)
	}
	keys, depot := r.listKeys(group), r.listDepots()[w.random.IntN(depotCount)]
	shipment := keys[trucksPerGroup+w.random.IntN(shipmentsPerGroup)]
	offset, usesAdd := 1+w.random.Int64N(trucksPerGroup-1), w.random.IntN(2) == 0
	return w.update("reassign", func(a *attempt) error {
		if err := a.moveShipment(shipment, keys[:trucksPerGroup], offset); err != nil {
			return err
		}
		if usesAdd {
			a.add(depot, 1)
			return nil
		}
		depots, err := a.read(depot)
		if err == nil {
			a.write(depot, depots[0].number+1)
		}
		return err
	})
}

func (a *attempt) moveShipment(key string, truckKeys []string, offset int64) error {
	shipments, err := a.read(key)
	if err != nil {
		return err
	}
	from := shipments[0].number
	to := (from + offset) % trucksPerGroup
	trucks, err := a.read(truckKeys[from], truckKeys[to])
	if err != nil {
		return err
	}
	load := txn.Ref{Label: "load", Key: key}
	a.expect(slices.Contains(trucks[0].Refs, load), "%s is not on its truck %s", key, trucks[0].Key)
	a.write(key, to)
	a.write(trucks[0].Key, 0, slices.DeleteFunc(trucks[0].Refs, func(ref txn.Ref) bool { return ref == load })...)
	a.write(trucks[1].Key, 0, append(trucks[1].Refs, load)...)
	return nil
}

func (r reassign) audit(a *attempt, group int) error {
	objects, err := a.read(r.listKeys(group)...)
	if err != nil {
		return err
	}
	for index, truck := range objects[:trucksPerGroup] {
		for _, shipment := range objects[trucksPerGroup:] {
			isLoaded := slices.Contains(truck.Refs, txn.Ref{Label: "load", Key: shipment.Key})
			a.expect(isLoaded == (shipment.number == int64(index)), "%s names truck %d, and %s has the loads %v", shipment.Key, shipment.number, truck.Key, truck.Refs)
		}
	}
	depots := r.listDepots()
	if !a.IsFinal {
		depots = depots[group%depotCount:][:1]
	}
	for _, depot := range depots {
		if _, err := a.readCounter(depot); err != nil {
			return err
		}
	}
	_, err = a.read(depots...)
	return err
}
