package sim

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/schema"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/indexbuilder"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// startSchemaChanges sets, replaces and drops the schema of the mixed workload until the load ends.
func (a *indexAdministration) startSchemaChanges() {
	const changesPerRun = 8
	s := a.simulation
	a.startLoop(func(c *client, t *task) (time.Duration, error) {
		send := func(request *wire.SchemaRequest) (*wire.SchemaResponse, error) {
			response, err := indexbuilder.HandleRequest(t, c.engine, uint32(s.config.shardCount), s.layout.ClusterVersion, &wire.IndexRequest{Schemas: request})
			return response.GetSchemas(), err
		}
		listed, err := send(new(wire.SchemaRequest))
		if err == nil {
			s.counters[fmt.Sprint("sim_schemas_", listed.FindStatus(mixedload.StrictSchema.Prefix).GetState().FormatName())]++
			request := &wire.SchemaRequest{ExpectedChangeCount: listed.ChangeCount}
			if request.Set = drawElement(s.random, mixedload.StrictSchema, mixedload.StrictSchema, mixedload.StrictSchema, mixedload.LaxSchema, nil); request.Set == nil {
				request.Drop = &mixedload.StrictSchema.Prefix
			}
			_, err = send(request)
		}
		if errors.Is(err, txn.ErrNotFound) {
			err = nil
		}
		return s.random.drawAround(s.config.faultPhase / changesPerRun), err
	})
}

// isStrictSchemaEnforced reports whether every shard had logged that schema, and no replacement, before point.
func isStrictSchemaEnforced(finalLogs []*shardAudit, point model.LockPoint) bool {
	return !slices.ContainsFunc(finalLogs, func(shard *shardAudit) bool {
		var schemas []*wire.Schema
		for _, logged := range shard.catalogs {
			if logged.loggedAt.Rank < point.Rank {
				schemas = logged.GetSource().Schemas
			}
		}
		return len(schemas) == 0 || schemas[0].Document != mixedload.StrictSchema.Document
	})
}

// checkValidSchemas fails if the registry calls a schema valid that an object violates (H12).
func (a *indexAudit) checkValidSchemas() error {
	for _, status := range a.registry.DescribeSchemas(1).Schemas {
		if status.State != wire.SchemaState_SCHEMA_STATE_VALID {
			continue
		}
		set := schema.CompileSet(status.Schema)
		for _, key := range slices.Sorted(maps.Keys(a.contents)) {
			if _, violation, _ := set.CheckValue(key, wire.FindValue(a.contents[key]), new(math.MaxInt)); violation != nil {
				return fmt.Errorf("the schema %v is listed as valid, but has the violation %.200v", status.Schema, violation)
			}
		}
	}
	return nil
}
