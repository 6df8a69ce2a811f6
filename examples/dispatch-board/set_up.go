package dispatchboard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
)

const (
	boardPrefix             = "board/"
	fleetKey                = boardPrefix + "fleet"
	depotPrefix             = boardPrefix + "depot/"
	truckPrefix             = boardPrefix + "truck/"
	shipmentPrefix          = boardPrefix + "shipment/"
	freeCapacityCounter     = "free_kg"
	unassignedShipmentCount = 30
)

// shipmentSchema makes the servers refuse a shipment that does not fit, whoever writes it.
const shipmentSchema = `{
	"type": "object",
	"required": ["reference", "depot", "weightKg", "dueAt"],
	"properties": {
		"reference": {"type": "string", "pattern": "^DF-[0-9]+$"},
		"depot": {"type": "string"},
		"words": {"type": "array", "items": {"type": "string"}},
		"weightKg": {"type": "integer", "minimum": 1},
		"service": {"enum": ["standard", "express", "chilled"]},
		"dueAt": {"type": "string", "format": "date-time"}
	}
}`

// carrier and shipment are the values that src/fleet.ts describes.
type carrier struct {
	Name        string `json:"name"`
	Depot       string `json:"depot"`
	Description string `json:"description"`
	CapacityKg  int64  `json:"capacityKg"`
}

type shipment struct {
	Reference   string    `json:"reference"`
	Depot       string    `json:"depot"`
	Words       []string  `json:"words"`
	Cargo       string    `json:"cargo"`
	Destination string    `json:"destination"`
	WeightKg    int64     `json:"weightKg"`
	Service     string    `json:"service"`
	DueAt       time.Time `json:"dueAt"`
	IsManual    bool      `json:"isManual"`
}

var (
	depots = []carrier{
		{"Glasgow", "Glasgow", "Scotland", 60_000}, {"Leeds", "Leeds", "North of England", 60_000}, {"Bristol", "Bristol", "South West and Wales", 60_000},
	}
	vehicles = []carrier{
		{Description: "Curtainsider", CapacityKg: 24_000}, {Description: "Box trailer", CapacityKg: 20_000},
		{Description: "Rigid", CapacityKg: 16_000}, {Description: "Flatbed", CapacityKg: 22_000},
	}
	cargoes        = []string{"Steel coil", "Dairy", "Machine parts", "Timber", "Produce", "Textiles", "Paper reels", "Seafood", "Electronics", "Ceramics", "Glass"}
	chilledCargoes = []string{"Dairy", "Produce", "Seafood"}
	destinations   = []string{"Aberdeen", "Cardiff", "Dover", "Exeter", "Hull", "Inverness", "Liverpool", "London", "Norwich", "Oxford", "Swansea", "York", "Derby"}
)

// SetUp creates what is missing of the indexes, the schema and the sample fleet. It needs the admin right, which no page has.
func SetUp(ctx context.Context, client *qgraph.Client) error {
	var declarations errgroup.Group
	for _, index := range listIndexes() {
		declarations.Go(func() error { return client.CreateIndex(ctx, index) })
	}
	declarations.Go(func() error { return client.SetSchema(ctx, shipmentPrefix, shipmentSchema, qgraph.SchemaOptions{}) })
	if err := declarations.Wait(); err != nil {
		return err
	}
	return client.Update(ctx, seedFleet)
}

func listIndexes() []qgraph.Index {
	return slices.Concat(
		[]qgraph.Index{
			{Name: "board-depots", Prefix: depotPrefix, Fields: []string{"depot"}},
			{Name: "board-reference", Prefix: shipmentPrefix, Fields: []string{"reference"}, Unique: true},
		},
		defineShipmentIndexes("unassigned", []string{"dueAt:time", "weightKg"}, "truck:ref = null"),
		defineShipmentIndexes("words", []string{"words[]:nocase"}),
		defineShipmentIndexes("truck", []string{"truck:ref"}),
	)
}

// defineShipmentIndexes returns an index of all shipments for the head office, and one that has each depot's on one shard.
func defineShipmentIndexes(name string, fields []string, where ...string) []qgraph.Index {
	return []qgraph.Index{
		{Name: "board-" + name, Prefix: shipmentPrefix, Fields: fields, Where: where},
		{Name: "board-depot-" + name, Prefix: shipmentPrefix, Fields: append([]string{"depot"}, fields...), Where: where, PartitionBy: "depot"},
	}
}

func newShipment(number int, depot string) shipment {
	s := shipment{
		Reference: fmt.Sprint("DF-", 4100+number), Depot: depot, Cargo: cargoes[number%len(cargoes)], Destination: destinations[number*5%len(destinations)],
		WeightKg: int64(1500 + number*37%40*100), Service: "standard",
		DueAt: time.Now().UTC().Truncate(time.Millisecond).Add(time.Duration(30+number*23%60*12) * time.Minute),
	}
	s.Words = slices.Compact(slices.Concat([]string{s.Reference, s.Cargo}, strings.Fields(s.Cargo), []string{s.Destination}))
	if slices.Contains(chilledCargoes, s.Cargo) {
		s.Service = "chilled"
	} else if number%4 == 2 {
		s.Service = "express"
	}
	return s
}

// seedFleet creates the sample fleet unless it exists.
func seedFleet(tx *qgraph.Tx) error {
	_, err := tx.Get(fleetKey)
	if !errors.Is(err, qgraph.ErrNotFound) {
		return err
	}
	errs, shipmentCount := []error{qgraph.PutJSON(tx, fleetKey, map[string]string{"name": "Dalmoor Freight"})}, 0
	addShipment := func(depot string, refs ...qgraph.Ref) (key string, weightKg int64) {
		shipmentCount++
		key, value := fmt.Sprint(shipmentPrefix, shipmentCount), newShipment(shipmentCount, depot)
		errs = append(errs, qgraph.PutJSON(tx, key, value, refs...))
		return key, value.WeightKg
	}
	addCarrier := func(key string, value carrier, refs ...qgraph.Ref) {
		errs = append(errs, qgraph.PutJSON(tx, key, value, refs...), tx.Add(key, freeCapacityCounter, value.CapacityKg))
	}
	for depotIndex, depot := range depots {
		depotKey := fmt.Sprint(depotPrefix, depotIndex+1)
		addCarrier(depotKey, depot)
		for vehicleIndex, truck := range vehicles {
			truckNumber := 100*(depotIndex+1) + vehicleIndex + 1
			truckKey := fmt.Sprint(truckPrefix, truckNumber)
			truck.Name, truck.Depot = fmt.Sprint("Truck ", truckNumber), depot.Name
			addCarrier(truckKey, truck, qgraph.Ref{Label: "depot", Key: depotKey})
			errs = append(errs, tx.AddRef(depotKey, qgraph.Ref{Label: "truck", Key: truckKey}))
			for range 2 + (depotIndex+vehicleIndex)%2 {
				key, weightKg := addShipment(depot.Name, qgraph.Ref{Label: "truck", Key: truckKey})
				errs = append(errs, tx.AddRef(truckKey, qgraph.Ref{Label: "shipment", Key: key}),
					tx.Add(truckKey, freeCapacityCounter, -weightKg), tx.Add(depotKey, freeCapacityCounter, -weightKg))
			}
		}
	}
	for count := unassignedShipmentCount; count > 0; count-- {
		addShipment(depots[count%len(depots)].Name)
	}
	return errors.Join(errs...)
}
