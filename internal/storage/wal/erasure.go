package wal

import "slices"

// RetireFiles continues the log in a new file. A reused file keeps old records behind its new ones, so none of
// the present files is reused from now on.
func (l *Log) RetireFiles() error {
	return l.runOperation(func() error {
		l.retired = append(l.retired, l.spares.takeAll()...)
		if err := l.rotateSegment(nil); err != nil {
			return err
		}
		l.firstReusableNumber = l.segments[len(l.segments)-1].number
		return nil
	})
}

// releaseSegments takes the segments that Truncate has covered.
func (l *Log) releaseSegments(covered []segment) {
	// The next interval between truncations probably needs as many files as the last.
	retainedCount := len(covered) + 1
	for len(covered) > 0 && covered[0].number < l.firstReusableNumber {
		l.retired, covered = append(l.retired, covered[0].path), covered[1:]
	}
	l.spares.add(covered, retainedCount)
}

// RemoveRetiredFile durably deletes one retired file that Truncate has released, and reports whether more remain.
func (l *Log) RemoveRetiredFile() (hasMore bool, err error) {
	err = l.runOperation(func() error {
		if len(l.retired) == 0 {
			return nil
		}
		if err := l.options.FS.Remove(l.retired[0]); err != nil {
			return err
		}
		l.retired = slices.Delete(l.retired, 0, 1)
		return SyncDirectory(l.options.FS, l.options.Directory)
	})
	return len(l.retired) > 0, err
}
