package samplefunctions

import (
	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
)

func init() {
	function.Register("patch-tour", func(tx *qgraph.Tx, patch []byte) ([]byte, error) { return nil, qgraph.PatchJSON(tx, "tour", patch) })
}
