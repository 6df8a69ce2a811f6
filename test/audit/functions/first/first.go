// Package first is one of the two revisions of the audit's function, which it deploys in turn.
package first

import "github.com/dalmoor-freight/qgraph/test/audit/workload"

func init() { workload.RegisterFunction("first") }
