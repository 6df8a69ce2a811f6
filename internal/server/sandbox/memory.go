package sandbox

import (
	"fmt"

	"github.com/tetratelabs/wazero/experimental"
	"golang.org/x/sys/unix"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// linearMemory is the memory of an instance. It is a mapping outside the Go heap, so it grows without a copy, and
// the system has it back as soon as the instance is closed.
type linearMemory struct {
	owner *instance
	data  []byte // its capacity is the whole mapping
	// growthBytes is the part of Engine.growth that the memory holds.
	growthBytes int64
}

func newLinearMemory(owner *instance) (*linearMemory, error) {
	size := int(owner.module.engine.maxRunBytes)
	mapping, err := unix.Mmap(-1, 0, size,
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", size, err)
	}
	return &linearMemory{owner: owner, data: mapping[:0]}, nil
}

// Allocate implements experimental.MemoryAllocator.
func (m *linearMemory) Allocate(_, _ uint64) experimental.LinearMemory { return m }

// Reallocate implements experimental.LinearMemory. It stops the run if size is over a limit.
func (m *linearMemory) Reallocate(size uint64) []byte {
	m.owner.run.stopOnError(m.reserve(int64(size)))
	m.data = m.data[:size]
	return m.data[:size:size]
}

func (m *linearMemory) reserve(size int64) error {
	module := m.owner.module
	engine, growthBytes := module.engine, size-module.instanceBytes
	switch {
	case size > engine.maxRunBytes:
		return funcabi.Errorf(funcabi.CodeMemoryLimit,
			"the function exceeded its memory limit of %d MiB", engine.maxRunBytes>>20)
	case growthBytes <= m.growthBytes, module.instanceBytes == 0: // 0 until the module is initialized
		return nil
	case growthBytes > engine.maxRunBytes/heavyMemoryDivisor:
		if err := m.owner.run.meter.acquireHeavySlots(heavyMemoryLevel); err != nil {
			return err
		}
	}
	if !engine.growth.TryAcquire(growthBytes - m.growthBytes) {
		return fmt.Errorf("%w: other calls use the server's %d MiB of memory for functions",
			txn.ErrOverloaded, engine.poolBytes>>20)
	}
	m.growthBytes = growthBytes
	return nil
}

// Free implements experimental.LinearMemory. It does nothing, because wazero calls it while a guest exits.
func (*linearMemory) Free() {}

func (m *linearMemory) unmap() {
	_ = unix.Munmap(m.data[:cap(m.data)]) // it fails only for an invalid mapping
	m.owner.module.engine.growth.Release(m.growthBytes)
}
