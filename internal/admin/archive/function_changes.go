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

// checkFunctionsKnown fails if the functions changed more than once in the interruption that contains extendedTo, and
// last after that time. Each change raises the highest version by 1, and only the last one has its time in the archive.
// files are all files of functions, and r.deployments must be those of the full backup.
func (r *Replay) checkFunctionsKnown(files []file) error {
	nextIndex := slices.IndexFunc(files, r.precedesFile)
	if r.extendedTo.IsZero() || r.AllowsEarlierFunctions || nextIndex < 0 || files[nextIndex].hasLastChangeBefore(r.getServerTimeLimit()) {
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
			changefeed.FormatTime(r.extendedTo), knownVersion, nextVersion)
	}
	return nil
}
