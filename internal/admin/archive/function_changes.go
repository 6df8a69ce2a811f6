package archive

import (
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// lastChangeFormat has the Unix time, on a server's clock, and the version of the last deployment or removal.
const lastChangeFormat = "%d-%d"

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
	var changedAt, version int64
	_, err := fmt.Sscanf(f.after, lastChangeFormat, &changedAt, &version)
	return err == nil && changedAt < limit.Unix()
}
