package sim

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var errInjected = errors.New("injected disk error")

// failureInjector fails one disk operation and all after it.
type failureInjector struct {
	isArmed             bool
	remainingOperations int
	// cleansPages makes a failed sync mark its pages clean without writing them, as Linux does.
	cleansPages bool
}

func (f *failureInjector) countOperation() error {
	if !f.isArmed {
		return nil
	}
	if f.remainingOperations--; f.remainingOperations < 0 {
		return errInjected
	}
	return nil
}

// disk is a server's data directory.
type disk struct {
	files       *fileSystem
	store       *memoryStore
	layout      *wire.Layout
	failures    failureInjector
	forgetState *wire.ForgetState
	metadata    *wire.Metadata
}

func newDisk(layout *wire.Layout) *disk {
	d := &disk{layout: layout}
	d.files, d.store = newFileSystem(&d.failures), newMemoryStore(&d.failures)
	return d
}

// clone returns what a process would find on an atomic copy of the directory.
func (d *disk) clone(r random) *disk {
	cloned := &disk{layout: d.layout, forgetState: d.forgetState, metadata: d.metadata}
	cloned.files, cloned.store = d.files.clone(&cloned.failures), d.store.clone(&cloned.failures)
	cloned.store.crash(r)
	return cloned
}
