package pebblestore

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	scrubBytesPerSecond = 16 << 20
	firstScrubDelay     = 5 * time.Second
	// After a pass, the scrubber waits scrubPauseFactor times its duration, and at least minScrubPause.
	scrubPauseFactor = 9
	minScrubPause    = 30 * time.Second
)

// GetCounters returns the store's counters by name.
func (s *Store) GetCounters() map[string]uint64 {
	return map[string]uint64{
		"damaged_blocks": s.isolationCount.Load(),
		"scrubbed_bytes": s.scrubbedBytes.Load(),
		"scrub_passes":   s.scrubPassCount.Load(),
	}
}

// RunScrubber reads all tables repeatedly, and isolates the damage that it, a read or a compaction finds.
// It returns nil when ctx ends, and the store's error when the store fails. It calls waitForTurn with the size
// of each table before it reads it.
func (s *Store) RunScrubber(ctx context.Context, waitForTurn func(byteCount int)) error {
	for pause := firstScrubDelay; s.isolateSuspectedFiles(ctx, pause); {
		startTime := time.Now()
		_ = s.failure.record(s.scrubTables(ctx, waitForTurn)) // a failure ends the loop
		pause = max(minScrubPause, scrubPauseFactor*time.Since(startTime))
	}
	return s.Err()
}

// scrubTables uses a random order, so that frequent restarts leave no table unread.
func (s *Store) scrubTables(ctx context.Context, waitForTurn func(byteCount int)) error {
	tables, err := s.listTables()
	if err != nil {
		return err
	}
	for _, index := range rand.Perm(len(tables)) {
		t := tables[index]
		waitForTurn(int(t.sizeBytes))
		damaged, err := s.findDamagedKeys(t)
		if err != nil {
			return err
		}
		if !damaged.IsEmpty() {
			s.isolateDamage(t.path)
		}
		s.scrubbedBytes.Add(t.sizeBytes)
		if !s.isolateSuspectedFiles(ctx, time.Duration(t.sizeBytes)*time.Second/scrubBytesPerSecond) {
			return nil
		}
	}
	s.scrubPassCount.Add(1)
	return nil
}

// isolateSuspectedFiles handles suspectedPaths for duration. It returns false if ctx ends or the store fails.
func (s *Store) isolateSuspectedFiles(ctx context.Context, duration time.Duration) bool {
	for deadline := time.After(duration); ; {
		select {
		case path := <-s.suspectedPaths:
			s.isolateDamage(path)
		case <-deadline:
			return true
		case <-ctx.Done():
			return false
		case <-s.failure.failed:
			return false
		}
	}
}

// isolateDamage fails the store on an error.
func (s *Store) isolateDamage(path string) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	_ = s.failure.runOperation(func() error { return s.isolateDamageLocked(path) })
}
