package wire

import "fmt"

// ClusterVersion numbers the sets of messages and log entries that a binary understands. A server sends
// and logs those of a version only once its layout has that version.
type ClusterVersion = uint32

const (
	// Version1 is the version of a layout that names none. This binary never sends or logs by its rules.
	// It opens the data directories of such a cluster only if the whole cluster was stopped.
	Version1 ClusterVersion = 1
	// Version2 to Version4 are described in docs/formats.md.
	Version2 ClusterVersion = 2
	Version3 ClusterVersion = 3
	Version4 ClusterVersion = 4

	// BinaryVersion is the highest version that this binary understands.
	BinaryVersion = Version4
)

// HasVersion reports whether every server of the cluster understands version.
func (l *Layout) HasVersion(version ClusterVersion) bool {
	return max(l.GetClusterVersion(), Version1) >= version
}

// CheckBinaryVersion returns an error if a server whose binary has binaryVersion cannot be part of the cluster.
func (l *Layout) CheckBinaryVersion(binaryVersion ClusterVersion) error {
	requiredVersion := l.GetClusterVersion()
	if !l.HasVersion(Version2) {
		// A binary of Version2 would pass commit times on to peers of Version1, which misread them.
		requiredVersion = Version3
	}
	if binaryVersion >= requiredVersion {
		return nil
	}
	return fmt.Errorf("the server's binary has version %d, but the cluster needs version %d; upgrade that server",
		max(binaryVersion, Version1), requiredVersion)
}
