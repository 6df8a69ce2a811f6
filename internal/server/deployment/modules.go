package deployment

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/dalmoor-freight/qgraph/internal/client/functionstore"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/sandbox"
)

const (
	maxCodeBytes = 40 << 20
	// maxModuleCount bounds the modules of deployed functions. As many more may be staged.
	maxModuleCount = 32
	// stagingRetention is how long a module is kept for a deployment that has not switched to it.
	stagingRetention  = stagingTimeout + time.Minute
	moduleSuffix      = ".wasm.zst"
	machineCodeSuffix = moduleSuffix + ".code"
)

// moduleSlot is a module that is loaded, or being loaded.
type moduleSlot struct {
	// done is closed once module or err is set.
	done          chan struct{}
	module        Module
	err           error
	retainedUntil time.Time
	isDeployed    bool // and not only staged
}

// isLoading is also true between two attempts to fetch a module, unless it is lost.
func (s *moduleSlot) isLoading() bool {
	return s.module == nil && (s.err == nil || errors.Is(s.err, txn.ErrUnavailable) && !errors.Is(s.err, functionstore.ErrLost))
}

func (s *moduleSlot) waitUntilLoaded(ctx context.Context) error {
	select {
	case <-s.done:
		return s.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// moduleStore keeps modules on disk, and compiled in memory. It is safe for concurrent use.
type moduleStore struct {
	files   Files
	compile func(code, machineCode []byte) (Module, error)
	logger  *slog.Logger

	// isLoading is true while a deployed module is. The event loop reads it without the mutex.
	isLoading atomic.Bool
	// compileMutex keeps compilation to one core.
	compileMutex sync.Mutex
	// mutex guards slots and their fields. slots is nil after close.
	mutex sync.RWMutex
	slots map[string]*moduleSlot
	// fileMutex orders the accesses to files, and guards isClosed.
	fileMutex sync.Mutex
	isClosed  bool
}

// readFile returns the stored module with digest, if it is intact.
func (s *moduleStore) readFile(digest string) ([]byte, error) {
	if strings.Trim(digest, "0123456789abcdef") != "" {
		return nil, fmt.Errorf("digest %.70q is not hexadecimal", digest)
	}
	s.fileMutex.Lock()
	module, err := s.files.Read(digest + moduleSuffix)
	s.fileMutex.Unlock()
	if err == nil && functionstore.ComputeDigest(module) != digest {
		return nil, fmt.Errorf("the file of module %.12s is damaged", digest)
	}
	return module, err
}

// startLoad returns the slot of digest, which it keeps for at least retention. For a new slot, it loads the
// module in the background, from its file or else from fetch.
func (s *moduleStore) startLoad(digest string, retention time.Duration, fetch func() ([]byte, error)) *moduleSlot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.updateIsLoadingLocked()
	slot := s.slots[digest]
	if slot == nil || errors.Is(slot.err, txn.ErrUnavailable) || slot.err != nil && retention > 0 {
		slot = &moduleSlot{done: make(chan struct{})}
		if s.slots == nil || retention > 0 && len(s.slots) >= 2*maxModuleCount {
			slot.err = fmt.Errorf("%w: the server is stopping, or has too many unfinished deployments", txn.ErrUnavailable)
			close(slot.done)
			return slot
		}
		s.slots[digest] = slot
		go s.fillSlot(slot, digest, fetch)
	}
	if retention > 0 {
		slot.retainedUntil = time.Now().Add(retention)
	} else {
		slot.isDeployed = true
	}
	return slot
}

func (s *moduleStore) updateIsLoadingLocked() {
	isLoading := false
	for _, slot := range s.slots {
		isLoading = isLoading || slot.isDeployed && slot.isLoading()
	}
	s.isLoading.Store(isLoading)
}

func (s *moduleStore) fillSlot(slot *moduleSlot, digest string, fetch func() ([]byte, error)) {
	module, err := s.loadModule(digest, fetch)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slot.module, slot.err = module, err
	s.updateIsLoadingLocked()
	if err != nil && slot.isDeployed && !errors.Is(err, txn.ErrUnavailable) {
		s.logger.Error("cannot load a deployed module; calls of its functions fail", "digest", digest, "error", err)
	}
	if close(slot.done); s.slots == nil && err == nil {
		module.Release()
	}
}

func (s *moduleStore) loadModule(digest string, fetch func() ([]byte, error)) (Module, error) {
	compressed, err := s.readFile(digest)
	if err != nil {
		if compressed, err = fetch(); err == nil {
			err = s.writeFile(digest, compressed)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: cannot get module %.12s: %w", txn.ErrUnavailable, digest, err)
		}
	}
	s.compileMutex.Lock()
	defer s.compileMutex.Unlock()
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxCodeBytes), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	code, err := decoder.DecodeAll(compressed, nil)
	if err != nil {
		return nil, fmt.Errorf("decompress the module to at most %d MiB: %w", maxCodeBytes>>20, err)
	}
	return s.compileOnce(digest, code)
}

// compileOnce keeps the machine code in a file, so that calls do not wait for a compilation after a restart.
func (s *moduleStore) compileOnce(digest string, code []byte) (Module, error) {
	s.fileMutex.Lock()
	machineCode, _ := s.files.Read(digest + machineCodeSuffix) // it can be computed again
	s.fileMutex.Unlock()
	module, err := s.compile(code, machineCode)
	if err != nil {
		return nil, err
	}
	if machineCode = module.TakeMachineCode(); machineCode != nil {
		_ = s.replaceFile(digest+machineCodeSuffix, machineCode) // a failed write stops the server
	}
	return module, nil
}

func (s *moduleStore) writeFile(digest string, module []byte) error {
	return s.replaceFile(digest+moduleSuffix, module)
}

func (s *moduleStore) replaceFile(name string, data []byte) error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	if s.isClosed {
		return errors.New("the server is stopping")
	}
	return s.files.Replace(name, data)
}

// acquireFunction returns nil unless the module with digest is loaded, and has a function with name.
func (s *moduleStore) acquireFunction(digest, name string) *sandbox.Function {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if slot := s.slots[digest]; slot != nil && slot.module != nil {
		return slot.module.Acquire(name)
	}
	return nil
}

// sumMemoryBytes returns the memory of the compiled modules.
func (s *moduleStore) sumMemoryBytes() (total int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, slot := range s.slots {
		if slot.module != nil {
			total += slot.module.EstimateCodeBytes()
		}
	}
	return total
}

// dropUnused deletes the modules that are neither in the result of collectUsedDigests nor staged.
func (s *moduleStore) dropUnused(collectUsedDigests func() map[string]bool) error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	names, err := s.files.List()
	var dropped []Module
	defer func() { // outside the lock, because unmapping takes milliseconds
		for _, module := range dropped {
			module.Release()
		}
	}()
	s.mutex.Lock()
	usedDigests := collectUsedDigests()
	for digest, slot := range s.slots {
		switch {
		case usedDigests[digest]:
		case slot.err != nil:
			delete(s.slots, digest)
		case slot.module == nil || time.Now().Before(slot.retainedUntil):
			usedDigests[digest] = true
		default:
			dropped = append(dropped, slot.module)
			delete(s.slots, digest)
		}
	}
	s.updateIsLoadingLocked()
	s.mutex.Unlock()
	for _, name := range names {
		if digest, _, isModule := strings.Cut(name, moduleSuffix); isModule && !usedDigests[digest] {
			err = errors.Join(err, s.files.Remove(name))
		}
	}
	return err
}

// endStaging makes the module with digest last only as long as a function uses it.
func (s *moduleStore) endStaging(digest string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slot := s.slots[digest]; slot != nil {
		slot.retainedUntil = time.Time{}
	}
}

// close releases all modules. It does not wait for a compilation, which cannot be interrupted.
func (s *moduleStore) close() {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, slot := range s.slots {
		if slot.module != nil {
			slot.module.Release()
		}
	}
	s.slots, s.isClosed = nil, true
}
