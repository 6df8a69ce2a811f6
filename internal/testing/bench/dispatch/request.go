package dispatch

import (
	"encoding/binary"
	"fmt"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
)

// FunctionName is the deployed function whose argument is an encoded Request.
const FunctionName = "qgraph-bench.dispatch"

func init() { function.Register(FunctionName, executeEncodedRequest) }

// The values of Request.Kind. Each transaction adds one commit to DepotPair[0].
const (
	// ReassignShipment moves Shipment to the truck that is TruckOffset after its own.
	ReassignShipment = iota
	// MoveBetweenTrucks moves a shipment between TruckPair, which belong to the parallel elements of DepotPair.
	MoveBetweenTrucks
	// TransferTruck moves a truck between DepotPair.
	TransferTruck
)

// Request is the input of one transaction.
type Request struct {
	Schema
	Kind                  int64
	Shipment, TruckOffset int64
	DepotPair, TruckPair  [2]int64
	// RosterLength is the number of trucks that the client expects DepotPair[0] to have.
	RosterLength int64

	// Keys is set by Execute to the objects of the reassignment.
	Keys [4]string
}

// Execute runs the transaction. If the client's roster of DepotPair[0] is out of date, it writes nothing and
// returns that depot's trucks.
func (r *Request) Execute(tx *qgraph.Tx) (currentTrucks []int64, err error) {
	switch r.Kind {
	case ReassignShipment:
		return nil, r.reassignShipment(tx)
	case MoveBetweenTrucks:
		return r.moveBetweenTrucks(tx)
	default:
		return nil, r.transferTruck(tx)
	}
}

// GetCallKey returns the key at which the function should run.
func (r *Request) GetCallKey() string { return r.formatDepotKey(r.DepotPair[0]) }

func (r *Request) listFields() (flags [4]*bool, numbers [9]*int64) {
	return [...]*bool{&r.HasReferences, &r.HasGroups, &r.UsesCounters, &r.UsesJSON}, [...]*int64{
		&r.Trucks, &r.Kind, &r.Shipment, &r.TruckOffset, &r.RosterLength,
		&r.DepotPair[0], &r.DepotPair[1], &r.TruckPair[0], &r.TruckPair[1],
	}
}

// Encode returns the argument of FunctionName: a byte of flags, 8 bytes for each number, and the key prefix.
func (r *Request) Encode() []byte {
	flags, numbers := r.listFields()
	encoded := make([]byte, 1, 1+8*len(numbers)+len(r.KeyPrefix))
	for index, flag := range flags {
		if *flag {
			encoded[0] |= 1 << index
		}
	}
	for _, number := range numbers {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(*number))
	}
	return append(encoded, r.KeyPrefix...)
}

func executeEncodedRequest(tx *qgraph.Tx, argument []byte) (result []byte, err error) {
	var r Request
	flags, numbers := r.listFields()
	if len(argument) <= 8*len(numbers) {
		return nil, fmt.Errorf("%w: the argument is not an encoded request", qgraph.ErrInvalid)
	}
	for index, flag := range flags {
		*flag = argument[0]>>index&1 != 0
	}
	for index, number := range numbers {
		*number = int64(binary.LittleEndian.Uint64(argument[1+8*index:]))
	}
	r.KeyPrefix = string(argument[1+8*len(numbers):])
	currentTrucks, err := r.Execute(tx)
	if len(currentTrucks) > 0 { // as in a client's transaction, this needs no further round trip
		r.replaceTrucks(currentTrucks)
		_, err = r.Execute(tx)
	}
	for _, truck := range currentTrucks {
		result = binary.LittleEndian.AppendUint64(result, uint64(truck))
	}
	return result, err
}

// DecodeResult returns the depot's trucks, if FunctionName had to correct the client's roster.
func DecodeResult(result []byte) (currentTrucks []int64) {
	for ; len(result) >= 8; result = result[8:] {
		currentTrucks = append(currentTrucks, int64(binary.LittleEndian.Uint64(result)))
	}
	return currentTrucks
}
