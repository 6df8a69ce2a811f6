package function

import (
	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/guest"
)

// This file replaces native.go in a deployed function. That documents its names.

func GetCaller(tx *qgraph.Tx) string { return guest.GetCaller(tx) }

func WithCaller(string) qgraph.TxOption { return nil }

func exportFunction(name string, fn func(*qgraph.Tx, []byte) ([]byte, error)) {
	guest.Register(name, fn)
}
