package querybench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/client/fastjson"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	keyPrefix = "querybench/"
	// The shipments are due within duePeriod, and the list has those of its first listPeriod.
	duePeriod, listPeriod = 7 * 24 * time.Hour, 2 * time.Hour
	// One shipment in unassignedDivisor starts without a truck.
	unassignedDivisor = 5
	shipmentsPerTruck = 10
)

var (
	firstDueTime = time.Date(2031, time.May, 2, 8, 0, 0, 0, time.UTC)
	dueIndex     = qgraph.Index{Name: "querybench-due", Prefix: keyPrefix, Fields: []string{"due:time"}, Where: []string{"truck:ref = null"}}
	referrers    = qgraph.Index{Name: "querybench-referrers", Prefix: keyPrefix, Fields: []string{"*:ref"}}
	// dueList is "unassigned, due in two hours, soonest first".
	dueList = qgraph.Query{Index: dueIndex.Name, End: firstDueTime.Add(listPeriod)}
)

type shipment struct {
	Due      time.Time `json:"due"`
	WeightKg int       `json:"weightKg"`
	Customer string    `json:"customer"`
	Note     string    `json:"note"`
}

func formatKey(number int) string { return fmt.Sprintf("%sshipment/%09d", keyPrefix, number) }

func formatTruckKey(number int) string {
	return fmt.Sprintf("%struck/%d", keyPrefix, number/shipmentsPerTruck)
}

// newShipment returns the initial state of a shipment, which depends only on its number.
func newShipment(number int) (value shipment, isAssigned bool) {
	random := rand.New(rand.NewPCG(uint64(number), 1))
	return shipment{
		Due: firstDueTime.Add(time.Duration(random.Int64N(int64(duePeriod))).Truncate(time.Millisecond)), WeightKg: random.IntN(5000),
		Customer: fmt.Sprint("customer/", random.IntN(50_000)), Note: "Palletised goods. Call the consignee 30 minutes before arrival; a tail lift is needed.",
	}, random.IntN(unassignedDivisor) > 0
}

// listDueShipments returns the numbers of the shipments that start in dueList, in its order.
func listDueShipments(shipmentCount int) (numbers []int) {
	dueTimes := map[int]time.Time{}
	for number := range shipmentCount {
		if value, isAssigned := newShipment(number); !isAssigned && value.Due.Sub(firstDueTime) < listPeriod {
			numbers, dueTimes[number] = append(numbers, number), value.Due
		}
	}
	slices.SortStableFunc(numbers, func(a, b int) int { return dueTimes[a].Compare(dueTimes[b]) })
	return numbers
}

func loadShipments(ctx context.Context, config qgraph.Config, shipmentCount int) error {
	connected, err := session.Connect(ctx, session.Config{Addresses: config.Addresses, TLS: config.TLS, Token: config.Token})
	if err != nil {
		return err
	}
	defer connected.Close()
	loader, err := bulk.NewLoader(ctx, connected, txn.Options{}, func(int) {})
	if err != nil {
		return err
	}
	defer loader.Close()
	for number := range shipmentCount {
		value, isAssigned := newShipment(number)
		object := bulk.Object{Key: formatKey(number)}
		if isAssigned {
			object.Refs = []txn.Ref{{Label: "truck", Key: formatTruckKey(number)}}
		}
		if object.Value, err = fastjson.Marshal(value); err == nil {
			err = loader.Add(object)
		}
		if err != nil {
			return err
		}
	}
	return loader.Flush()
}

// writeShipment changes the weight of a shipment. Every other write also assigns it, or takes it off its truck.
func writeShipment(tx *qgraph.Tx, number int, togglesTruck bool) error {
	object, err := tx.Get(formatKey(number))
	if err != nil {
		return err
	}
	value, err := qgraph.DecodeJSON[shipment](object)
	if err != nil {
		return err
	}
	var refs []qgraph.Ref
	if value.WeightKg++; len(object.Refs) > 0 != togglesTruck {
		refs = []qgraph.Ref{{Label: "truck", Key: formatTruckKey(number)}}
	}
	return qgraph.PutJSON(tx, object.Key, value, refs...)
}

// checkPage returns an error unless page has only unassigned shipments, soonest first.
func checkPage(page qgraph.Page) error {
	previous := firstDueTime
	for _, object := range page.Objects {
		value, err := qgraph.DecodeJSON[shipment](object)
		if err != nil || len(object.Refs) > 0 || value.Due.Before(previous) || value.Due.Sub(firstDueTime) >= listPeriod {
			return fmt.Errorf("the list has %s = %s with the references %v, after a shipment that is due at %v", object.Key, object.Value, object.Refs, previous)
		}
		previous = value.Due
	}
	return nil
}

// checkList compares the whole list with the objects of numbers, which are all that may be in it.
func checkList(tx *qgraph.Tx, numbers []int) error {
	keys := make([]string, len(numbers))
	for index, number := range numbers {
		keys[index] = formatKey(number)
	}
	objects, err := tx.GetMany(keys...)
	if err != nil {
		return err
	}
	objects = slices.DeleteFunc(objects, func(object qgraph.Object) bool { return len(object.Refs) > 0 })
	page, err := tx.Query(dueList)
	if err == nil && !slices.EqualFunc(objects, page.Keys, func(object qgraph.Object, key string) bool { return object.Key == key }) {
		err = fmt.Errorf("the list has %d shipments, which are not the %d unassigned ones", len(page.Keys), len(objects))
	}
	return err
}
