package standby

import (
	"errors"
	"fmt"
	"strings"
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
	waitUntil(t, func() error {
		_, err := copies[0].runCommand("put", "key", "in the first copy")
		if err == nil {
			violation = errors.New("both promoted copies have committed a write")
		} else if !strings.Contains(err.Error(), "is fenced") {
			return err
		}
		return nil
	})
	knownbug.ExpectFailure(t, violation)
}

func TestClientOfALostClusterDoesNotWriteToAnUnrestoredOne(t *testing.T) {
	lost, unrestored := startPrimary(t), startRestoreTarget(t)
	lost.forEachServer(lost.Kill)
	var violation error
	client := connectClient(t, lost, unrestored)
	waitUntil(t, func() error {
		err := putObject(newStepContext(t), client, "key", "misdirected")
		if err == nil {
			violation = errors.New("the client has committed a write in the cluster that awaits its restore")
		} else if errors.Is(err, qgraph.ErrUnavailable) {
			return err
		}
		return nil
	})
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

// A drill's own load balancer is the control. It sends the same requests as one that lists the copy by mistake.
func TestLoadBalancerOfTheSourceSendsNoWriteToACopy(t *testing.T) {
	north := startPrimary(t)
	north.expectSuccess("put", "tally", "{}")
	restored := north.startCopy()
	drillBalancer := newHTTPCommitter([]string{restored.GetURL(0)})
	waitUntil(t, func() error { return drillBalancer.commitEntry(newStepContext(t), "drill") })
	sourceBalancer := newHTTPCommitter([]string{north.GetURL(0), restored.GetURL(0)})
	var violation error
	for _, key := range []string{"first-entry", "second-entry"} {
		requireNoError(t, sourceBalancer.commitEntry(newStepContext(t), key))
		if _, err := north.runCommand("get", key); err != nil {
			restored.expectSuccess("get", key)
			violation = fmt.Errorf("only the copy has the acknowledged write of %s", key)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
