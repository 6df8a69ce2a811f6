package frontend

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/schema"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/indexing"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/relocation"
)

const (
	// maxInlineSteps is the largest check on the event loop, about 0.3 ms. A hand-off would cost a small commit more.
	maxInlineSteps = 1000
	// maxRunningChecks leaves most workers to the reads of storage.
	maxRunningChecks = 3
	maxCheckDelay    = 2 * time.Second
)

var (
	costlyCommit = wire.NewFailure(wire.Code_CODE_TOO_LARGE,
		"the check of the transaction's values against their schemas takes over %d steps; write fewer in each", schema.MaxCommitSteps)
	checksOverloaded = wire.NewFailure(wire.Code_CODE_OVERLOADED, "the transaction has waited over %v for the check of its values", maxCheckDelay)
)

// schemaChecker checks the values of commits (H12).
type schemaChecker struct {
	process  *nodestate.State
	runAsync func(work func() error, done func())

	compiled        *schema.Set
	compiledVersion uint64 // the catalog's SchemasVersion
	waiting         []*schemaCheck
	runningCount    int
}

type schemaCheck struct {
	catalog     *index.Catalog
	commit      *wire.Commit
	isDescribed bool
	queuedAt    time.Duration
	done        func(*wire.Failure)
}

// startCheck calls check.done with the refusal or nil, possibly at once. Nothing may change the commit until then.
func (c *schemaChecker) startCheck(check schemaCheck) {
	if c.compiledVersion == check.catalog.GetSource().SchemasVersion {
		if failure, err := c.compiled.CheckCommit(check.commit, check.isDescribed, maxInlineSteps); err == nil {
			check.done(failure)
			return
		}
	}
	check.queuedAt = c.process.Now
	c.waiting = append(c.waiting, new(check))
	c.runWaitingChecks()
}

func (c *schemaChecker) runWaitingChecks() {
	for len(c.waiting) > 0 && c.runningCount < maxRunningChecks {
		check := c.waiting[0]
		if c.waiting[0], c.waiting = nil, c.waiting[1:]; c.process.Now-check.queuedAt > maxCheckDelay {
			check.done(checksOverloaded)
		} else {
			c.runCheck(check)
		}
	}
}

// runCheck compiles the schemas if necessary, and checks them, off the event loop.
func (c *schemaChecker) runCheck(check *schemaCheck) {
	source, set, needsCompilation := check.catalog.GetSource(), c.compiled, c.compiledVersion != check.catalog.GetSource().SchemasVersion
	var failure *wire.Failure
	c.runningCount++
	c.runAsync(func() (err error) {
		if needsCompilation {
			set = schema.CompileSet(source.Schemas...)
		}
		if failure, err = set.CheckCommit(check.commit, check.isDescribed, schema.MaxCommitSteps); err != nil {
			failure = costlyCommit
		}
		return nil
	}, func() {
		if c.runningCount--; source.SchemasVersion > c.compiledVersion {
			c.compiled, c.compiledVersion = set, source.SchemasVersion
		}
		check.done(failure)
		c.runWaitingChecks()
	})
}

// needsSchemaCheck exempts restores and standbys, which copy values that may precede their schemas.
func needsSchemaCheck(catalog *index.Catalog, commit *wire.Commit) bool {
	schemas := catalog.GetSource().GetSchemas()
	return len(schemas) > 0 && !commit.IsMaintenance && slices.ContainsFunc(commit.Parts, func(part *wire.Part) bool {
		return slices.ContainsFunc(part.Writes, func(write *wire.Write) bool { return schema.CoversKey(schemas, write.Key) })
	})
}

// commit checks the values that commit writes, and then plans and starts it.
func (cs *commitService) commit(op *operation, commit *wire.Commit) {
	catalog := cs.catalogs.current
	op.knownCatalogVersion, op.schemasVersion = cs.catalogs.translateVersion(commit.CatalogVersion), catalog.GetSource().GetSchemasVersion()
	if !needsSchemaCheck(catalog, commit) {
		cs.planCommit(op, commit)
		return
	}
	done := func(failure *wire.Failure) {
		switch {
		case failure == nil:
			cs.planCommit(op, commit)
		case commit.IsBatch || failure == checksOverloaded: // the members of a batch run alone (M3)
			cs.refuseCommit(op, commit, failure)
		default:
			commit.CatalogVersion = catalog.GetVersion()
			cs.locks.endLock(cs.locks.findGrantedLock(commit.Transaction), nil)
			cs.refuseEntries(op, commit, relocation.Result{}, new(indexing.Plan), failure)
		}
	}
	cs.schemas.startCheck(schemaCheck{catalog: catalog, commit: commit, isDescribed: op.knownCatalogVersion == catalog.GetVersion(), done: done})
}

// hasOutdatedSchemas reports whether the schemas have changed since the check of op's commit. That must then not get
// the version of the current catalog (H12).
func (cs *commitService) hasOutdatedSchemas(op *operation) bool {
	return op.schemasVersion != cs.catalogs.current.GetSource().GetSchemasVersion()
}
