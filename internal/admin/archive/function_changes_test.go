package archive

import (
	"io"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// putFunctionVersion writes a file of functions at archivedSecond, with one deployment of deployedSecond.
func (h *history) putFunctionVersion(version uint64, deployedSecond, archivedSecond int) {
	catalog := &wire.FunctionCatalog{Entries: []*wire.FunctionEntry{{Version: version, DeployedAt: getTime(deployedSecond).Unix()}}}
	f := file{directory: functionsDirectory, cut: getCut(archivedSecond), after: describeLastChange(catalog)}
	requireNoError(h.t, h.putFunctions(h.t.Context(), f, []*wire.FunctionDeployment{{MinVersion: version}}))
}

func TestFunctionsThatChangedBeforeAndAfterATimeWithoutCutsAreRefused(t *testing.T) {
	// The archive has version 1 from second 5, and no cuts between the seconds 10 and 35.
	for name, c := range map[string]struct {
		nextVersion                                uint64
		deployedSecond, archivedSecond, asOfSecond int
		allowsEarlier                              bool
		expectedVersion                            uint64 // 0 for a refusal
	}{
		"two changes":                      {3, 30, 35, 25, false, 0},
		"two changes, archived after cuts": {3, 30, 38, 25, false, 0},
		"earlier functions allowed":        {3, 30, 35, 25, true, 1},
		"two changes before the time":      {3, 30, 35, 32, false, 3},
		"one change after the time":        {2, 30, 35, 25, false, 1},
		"time of a cut":                    {3, 30, 35, 10, false, 1},
		"two changes long after the gap":   {3, 97, 98, 25, false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			h.putFull(0)
			h.putRanges(0, 10, 35)
			h.putSkewedRange(35, c.archivedSecond+1, 0)
			h.putFunctionVersion(1, 4, 5)
			h.putFunctionVersion(c.nextVersion, c.deployedSecond, c.archivedSecond)
			point, err := h.FindPoint(t.Context(), getTime(c.asOfSecond))
			requireNoError(t, err)
			replay := &Replay{Point: point, MemoryBytes: DefaultMemoryBytes, Progress: backup.SilentProgress{}, AllowsEarlierFunctions: c.allowsEarlier}
			err = replay.WriteBackup(t.Context(), io.Discard)
			if c.expectedVersion == 0 {
				if err == nil || !strings.Contains(err.Error(), "--allow-earlier-functions") {
					t.Errorf("got the deployments %v and the error %v, expected a refusal", replay.deployments, err)
				}
			} else if err != nil || len(replay.deployments) != 1 || replay.deployments[0].MinVersion != c.expectedVersion {
				t.Errorf("got the deployments %v and the error %v, expected version %d", replay.deployments, err, c.expectedVersion)
			}
		})
	}
}
