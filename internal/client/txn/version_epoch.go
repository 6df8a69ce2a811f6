package txn

import "strconv"

// VersionEpoch starts every version that the API and the commands print. It is derived from the cluster ID, because
// the numbers of versions repeat after a restore.
type VersionEpoch string

// NewVersionEpoch returns the epoch of a cluster.
func NewVersionEpoch(clusterID uint64) VersionEpoch {
	return VersionEpoch(strconv.FormatUint(clusterID>>32, 36) + "-")
}

// GetVersionEpoch returns the epoch of the cluster from which tx has read an object.
func GetVersionEpoch(tx *Tx) VersionEpoch { return NewVersionEpoch(tx.sessionServer.ClusterID) }

// FormatVersion returns "" for an absent object.
func (e VersionEpoch) FormatVersion(object Object) string {
	if !object.Exists {
		return ""
	}
	return string(e) + strconv.FormatUint(object.Version(), 10)
}
