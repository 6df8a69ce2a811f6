package samplefunctions

import (
	"slices"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
)

type plainStop struct{ City string }

type stop struct {
	qgraph.UnknownFields
	plainStop
}

func init() {
	function.Register("reverse-stops", reverseStops[stop])
	function.Register("reverse-plain-stops", reverseStops[plainStop])
}

// reverseStops reverses the member Stops of the object at key.
func reverseStops[Stop any](tx *qgraph.Tx, key []byte) ([]byte, error) {
	return nil, qgraph.ModifyJSON(tx, string(key), func(tour *struct{ Stops []Stop }) error {
		slices.Reverse(tour.Stops)
		return nil
	})
}
