package archive

import "sync"

// coverage is what the tasks of a Writer know of the archive. Each field is a cursor, or empty.
type coverage struct {
	// The tail has written files through position, and the last with a time marker at markedPosition.
	position, markedPosition string
	// lastFull is the last full backup that is known to exist.
	lastFull string
	// skippedThrough ends the last changes that expired before the tail read them.
	skippedThrough string
	// missingThrough ends the last lost files after lastFull that are not repaired.
	missingThrough string
	// damagedThrough ends the last damaged file whose changes have expired.
	damagedThrough string
	// repairingThrough ends the last damaged file of a scrub that has not finished.
	repairingThrough string
}

// canRestore reports whether the archive has a full backup with no gap after it. Until then, its changes restore nothing.
func (c coverage) canRestore() bool {
	return c.lastFull != "" && c.lastFull >= max(c.skippedThrough, c.missingThrough, c.damagedThrough, c.repairingThrough)
}

type sharedCoverage struct {
	mutex   sync.Mutex
	current coverage
}

func (s *sharedCoverage) get() coverage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current
}

func (s *sharedCoverage) update(edit func(*coverage)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	edit(&s.current)
}
