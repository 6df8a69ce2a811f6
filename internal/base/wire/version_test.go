package wire

import "testing"

func TestLowestAcceptedBinaryVersion(t *testing.T) {
	for clusterVersion, lowest := range []ClusterVersion{0: Version3, Version1: Version3, Version2: Version2, Version3: Version3, Version4: Version4} {
		layout := &Layout{ClusterVersion: ClusterVersion(clusterVersion)}
		for binaryVersion := range BinaryVersion + 1 {
			if err := layout.CheckBinaryVersion(binaryVersion); (err == nil) != (binaryVersion >= lowest) {
				t.Errorf("cluster version %d, binary version %d: got %v, expected acceptance from version %d", clusterVersion, binaryVersion, err, lowest)
			}
		}
	}
}
