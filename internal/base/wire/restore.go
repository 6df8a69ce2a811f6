package wire

// MaxAncestorCount bounds Layout.AncestorClusterIds.
const MaxAncestorCount = 16

// UnfinishedRestoreMessage says why a cluster refuses applications during a restore.
const UnfinishedRestoreMessage = "the cluster has an unfinished restore; " +
	"wait for the restore command, or run it again with the same backup"

// IsRestoring reports whether a restore has begun and not finished.
func (l *Layout) IsRestoring() bool { return l.GetRestore() != nil && !l.Restore.IsFinished }

// IsRestoringID reports whether the restore with the given ID is unfinished.
func (l *Layout) IsRestoringID(id uint64) bool { return l.IsRestoring() && l.Restore.Id == id }
