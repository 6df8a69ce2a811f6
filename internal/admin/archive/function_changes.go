package archive

import (
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

// lastChangeFormat has the Unix time, on a server's clock, and the version of the last deployment or removal.
const lastChangeFormat = "%d-%d"

// maxStartupFileCount bounds the files of changes that a starting writer stores before it has read the functions.
const maxStartupFileCount = 60

// describeLastChange returns file.after for a file with the functions of catalog.
func describeLastChange(catalog *wire.FunctionCatalog) string {
	changedAt, version := int64(0), uint64(0)
	for _, entry := range catalog.GetEntries() {
		changedAt, version = max(changedAt, entry.DeployedAt), max(version, entry.Version)
	}
	return fmt.Sprintf(lastChangeFormat, changedAt, version)
}

// hasLastChangeBefore reports whether the functions of f have not changed since limit.
func (f file) hasLastChangeBefore(limit time.Time) bool {
	changedAt, _, isValid := f.parseLastChange()
	return isValid && changedAt < limit.Unix()
}

// parseLastChange is the inverse of describeLastChange.
func (f file) parseLastChange() (changedAt int64, version uint64, isValid bool) {
	if _, err := fmt.Sscanf(f.after, lastChangeFormat, &changedAt, &version); err != nil {
		return 0, 0, false
	}
	return changedAt, version, true
}

// precedesFile reports whether the functions of f were read after the time of p.
func (p *Point) precedesFile(f file) bool {
	return f.compare(p.cut) > 0 && (f.cursor > p.endCursor || f.finishedAt.After(p.extendedTo))
}

// findFunctionChangeLimit returns the time of p on the servers' clocks, if p lies between the start of an interruption and
// the next of files, which are all files of functions. Otherwise it returns the zero time, and no later file applies to p.
func (p *Point) findFunctionChangeLimit(files []file) time.Time {
	if !p.extendedTo.IsZero() {
		return p.getServerTimeLimit()
	}
	interruptedBy, resumedAt := p.findLastInterruption()
	nextIndex := slices.IndexFunc(files, p.precedesFile)
	// A step of the writer's clock looks like an interruption, but causes no file of functions.
	if resumedAt.IsZero() || nextIndex < 0 || files[nextIndex].finishedAt.Sub(resumedAt).Abs() > maxStartupFileCount*cutInterval ||
		nextIndex > 0 && files[nextIndex-1].finishedAt.After(interruptedBy) {
		return time.Time{}
	}
	return p.finishedAt
}

// findLastInterruption returns the time by which the last interruption in p.changes had begun, and that of the cut that
// ends it. Both are zero if there is none.
func (p *Point) findLastInterruption() (interruptedBy, resumedAt time.Time) {
	previousCutAt := p.full.finishedAt
	for _, f := range p.changes {
		if f.finishedAt.IsZero() {
			continue
		}
		if f.finishedAt.Sub(previousCutAt) > maxCutInterval {
			interruptedBy, resumedAt = previousCutAt.Add(idleCutInterval+cutInterval), f.finishedAt
		}
		previousCutAt = f.finishedAt
	}
	return interruptedBy, resumedAt
}

// checkFunctionsKnown fails if the functions changed more than once in the interruption that contains changeLimit, and
// last after that time. Each change raises the highest version by 1, and only the last one has its time in the archive.
// files are all files of functions, and r.deployments must be those of the full backup.
func (r *Replay) checkFunctionsKnown(files []file, changeLimit time.Time) error {
	nextIndex := slices.IndexFunc(files, r.precedesFile)
	if changeLimit.IsZero() || r.AllowsEarlierFunctions || nextIndex < 0 || files[nextIndex].hasLastChangeBefore(changeLimit) {
		return nil
	}
	next := files[nextIndex]
	if changes := r.listChangesAfterEnd(); len(changes) > maxStartupFileCount && changes[maxStartupFileCount].cursor < next.cursor {
		return nil // the writer kept running, and found the functions unchanged after the interruption
	}
	var knownVersion uint64
	for _, deployment := range r.deployments {
		knownVersion = max(knownVersion, deployment.MinVersion)
	}
	for _, f := range files[:nextIndex] {
		_, version, _ := f.parseLastChange()
		knownVersion = max(knownVersion, version)
	}
	if _, nextVersion, _ := next.parseLastChange(); nextVersion > knownVersion+1 {
		return fmt.Errorf("the functions of %s are unknown, because they changed from version %d to %d while the continuous backup was interrupted; "+
			"add --allow-earlier-functions to restore the objects of that time with the functions from before the interruption, and then deploy the right ones",
			changefeed.FormatTime(r.GetTime()), knownVersion, nextVersion)
	}
	return nil
}
