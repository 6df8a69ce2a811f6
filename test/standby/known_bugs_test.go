package standby

import (
	"errors"
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// TestLaterOfTwoPromotedStandbysFencesTheOther is the control, in which the primary runs.
func TestOnlyOneOfTwoPromotedCopiesOfALostPrimaryServes(t *testing.T) {
	north := startPrimary(t)
	copies := []site{north.startCopy(), north.startCopy()}
	north.forEachServer(north.Kill)
	var violation error
	for _, restored := range copies {
		restored.expectSuccess("cluster", "promote")
		restored.waitForRole("a term", func(role status.ClusterRole) bool { return role.Term > 0 })
	}
	copies[1].expectSuccess("put", "key", "in the second copy")
	if _, err := copies[0].runCommand("put", "key", "in the first copy"); err == nil {
		violation = errors.New("both promoted copies have committed a write")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestClientOfALostClusterDoesNotWriteToAnUnrestoredOne(t *testing.T) {
	lost, unrestored := startPrimary(t), startRestoreTarget(t)
	lost.forEachServer(lost.Kill)
	client, err := qgraph.Connect(newStepContext(t), qgraph.Config{Addresses: append(lost.GetAddresses(), unrestored.GetAddresses()...)})
	if err == nil {
		defer func() { _ = client.Close() }()
		err = putObject(newStepContext(t), client, "key", "misdirected")
	}
	var violation error
	if err == nil {
		violation = errors.New("the client has committed a write in the cluster that awaits its restore")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestVersionOfAnUnwrittenObjectDoesNotFallAfterASwitchBack(t *testing.T) {
	north, south, _ := startPair(t)
	promoteAndGetVersion := func(s site) (version uint64) {
		s.expectSuccess("cluster", "promote")
		client := connectClient(t, s)
		waitUntil(t, func() error {
			return client.View(newStepContext(t), func(tx *qgraph.Tx) error {
				object, err := tx.Get("key")
				version = object.Version()
				return err
			})
		})
		return version
	}
	switchedVersion := promoteAndGetVersion(south)
	north.waitUntilCurrent()
	var violation error
	if version := promoteAndGetVersion(north); version < switchedVersion {
		violation = fmt.Errorf("the version has fallen from %d to %d without a write", switchedVersion, version)
	}
	knownbug.ExpectFailure(t, violation)
}
