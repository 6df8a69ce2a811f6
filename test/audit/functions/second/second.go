// Package second is one of the two revisions of the audit's function, which it deploys in turn.
package second

import "github.com/dalmoor-freight/qgraph/test/audit/workload"

func init() { workload.RegisterFunction("second") }
