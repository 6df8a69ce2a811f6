package sandbox

import (
	"errors"
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/functionbuild"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/samplefunctions"
)

const truckCount = 12

var valueFormats = []string{"binary", "put-json", "modify-json", "encoding-json"}

// putDepot writes a depot of the regional workload, with its trucks and shipments.
func putDepot(tx *txn.Tx) (err error) {
	var trucks []txn.Ref
	for truck := range truckCount {
		trucks = append(trucks, txn.Ref{Label: "truck", Key: fmt.Sprint("truck/", 10_000+truck)})
		var shipments []txn.Ref
		for i := range fleet.ShipmentsPerTruck {
			shipments = append(shipments, txn.Ref{Label: "shipment", Key: fmt.Sprint("shipment/", 100_000+100*truck+i)})
			err = errors.Join(err, tx.Put(shipments[i].Key, fleet.NewValue(fleet.Truck, 0), trucks[truck]))
		}
		err = errors.Join(err, tx.Put(trucks[truck].Key, fleet.NewValue(fleet.Truck, 1<<30), shipments...))
	}
	return errors.Join(err, tx.Put("depot/7", fleet.NewValue(fleet.Truck, 0), trucks...))
}

// measureReassignments runs all iterations in one transaction, like a batch, so that none waits for the network.
func (f *fixture) measureReassignments(b *testing.B, reassign func(tx *txn.Tx, argument []byte) ([]byte, error)) {
	var arguments [][]byte
	for i := range truckCount {
		arguments = append(arguments, fmt.Appendf(nil, "truck/%d truck/%d depot/7", 10_000+i, 10_000+(i+5)%truckCount))
	}
	b.ReportAllocs()
	requireNoError(b, f.runTransaction(func(tx *txn.Tx) error {
		err := putDepot(tx)
		for i := 0; err == nil && b.Loop(); i++ {
			_, err = reassign(tx, arguments[i%truckCount])
		}
		return err
	}))
}

func BenchmarkReassignment(b *testing.B) {
	f := newFixture(b)
	for _, format := range valueFormats {
		native, deployed := samplefunctions.Functions["reassign-"+format], f.module.functions["reassign-"+format]
		b.Run(format+"/native", func(b *testing.B) {
			f.measureReassignments(b, func(tx *txn.Tx, argument []byte) ([]byte, error) {
				return native((*qgraph.Tx)(tx), argument)
			})
		})
		b.Run(format+"/sandbox", func(b *testing.B) {
			f.measureReassignments(b, func(tx *txn.Tx, argument []byte) ([]byte, error) {
				return deployed.Run(b.Context(), tx, "", argument)
			})
		})
	}
}

func BenchmarkLoad(b *testing.B) {
	sharedCodeDirectory = "" // every load compiles
	built, err := functionbuild.Build(b.Context(), "../../testing/samplefunctions")
	requireNoError(b, err)
	for b.Loop() {
		module, err := NewEngine(0).Load(b.Context(), built.Code, nil)
		requireNoError(b, err)
		b.ReportMetric(float64(len(module.image.memory)), "image-bytes")
		module.Release()
	}
	b.ReportMetric(float64(len(built.Code)), "module-bytes")
}

func BenchmarkNewInstance(b *testing.B) {
	module, err := loadSampleModule()
	requireNoError(b, err)
	for b.Loop() {
		created, err := module.cloneImage()
		requireNoError(b, err)
		created.close()
	}
}
