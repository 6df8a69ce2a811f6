package storage

import (
	"errors"
	"fmt"
)

// ErrUnreadable is wrapped by the error of a read that has reached damaged data. Unlike any other error
// of a Store, it leaves the Store usable.
var ErrUnreadable = fmt.Errorf("%w: a range of keys is unreadable", ErrCorrupt)

// CopyKeyPrefix starts the keys that a Store never keeps in the same file as lower keys, so that one damaged
// file cannot affect both a value and its copy. No deleted range may span it.
const CopyKeyPrefix = 't'

// ChangeKeyPrefix starts the keys of package changelog. A Store never keeps them in the same file as higher keys, whose
// compactions would then rewrite them.
const ChangeKeyPrefix = 'c'

// Read is RunAsync for work that reads items. If work fails with ErrUnreadable, the server keeps
// running and done receives that error.
func (runAsync RunAsync) Read(work func() error, done func(err error)) {
	var readErr error
	runAsync(func() error {
		if readErr = work(); errors.Is(readErr, ErrUnreadable) {
			return nil
		}
		return readErr
	}, func() { done(readErr) })
}
