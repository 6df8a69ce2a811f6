package txn

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func (e *Engine) sendSchemaRequest(ctx context.Context, request *wire.SchemaRequest) (_ *wire.SchemaResponse, isRepeated bool, _ error) {
	response, isRepeated, err := e.sendIndexRequest(ctx, &wire.IndexRequest{Schemas: request})
	if err == nil && response.Schemas == nil {
		err = fmt.Errorf("%w: the server has no schemas; upgrade it", ErrInvalid)
	} else if err == nil {
		response.Schemas.ClusterId = response.ClusterId
	}
	return response.GetSchemas(), isRepeated, err
}

// FetchSchemas returns the schemas whose prefixes the client may read.
func (e *Engine) FetchSchemas(ctx context.Context) (*wire.SchemaResponse, error) {
	response, _, err := e.sendSchemaRequest(ctx, new(wire.SchemaRequest))
	return response, err
}

// FormatSchemaVersion returns the expected version of a change that follows response.
func FormatSchemaVersion(response *wire.SchemaResponse) string {
	return strconv.FormatUint(response.GetChangeCount(), 10)
}

// ChangeSchema sets or drops a schema, at most once, and returns once every shard enforces that. An empty expectedVersion
// is the current one. Otherwise it fails with ErrIndexRequestOutdated if another request about the prefix has followed.
func (e *Engine) ChangeSchema(ctx context.Context, change *wire.SchemaRequest, expectedVersion string) (response *wire.SchemaResponse, err error) {
	if expectedVersion == "" {
		response, err = e.FetchSchemas(ctx)
		change.ExpectedChangeCount = response.GetChangeCount()
	} else if change.ExpectedChangeCount, err = strconv.ParseUint(expectedVersion, 10, 64); err != nil {
		err = fmt.Errorf("%w: the expected version is %.40q, which no list of schemas has", ErrInvalid, expectedVersion)
	}
	for isRepeated := false; err == nil; change.ExpectedChangeCount = response.GetChangeCount() {
		switch response, isRepeated, err = e.sendSchemaRequest(ctx, change); {
		case err != nil && !isFinalIndexError(err, isRepeated):
			err = fmt.Errorf("%w; %w: the request may take effect until another call to change that schema succeeds", err, ErrIndexOutcomeUnknown)
		case err != nil:
		case !response.IsOutdated || isRepeated && change.Drop != nil && response.FindStatus(*change.Drop) == nil:
			return e.AwaitSchemas(ctx, response)
		case isRepeated: // a new request could apply it twice
			err = fmt.Errorf("%w: %w: a response was lost during other calls about that schema", ErrUnavailable, ErrIndexOutcomeUnknown)
		case expectedVersion != "":
			err = fmt.Errorf("%w: another request about that prefix has followed version %s; list the schemas again", ErrIndexRequestOutdated, expectedVersion)
		}
	}
	return nil, err
}

// AwaitSchemas returns a list in which every shard enforces the changes up to that of first. It keeps the change count
// of first, so that a change at that version overwrites nothing that its caller has not seen.
func (e *Engine) AwaitSchemas(ctx context.Context, first *wire.SchemaResponse) (*wire.SchemaResponse, error) {
	last, err := e.PollSchemas(ctx, first, func(listed *wire.SchemaResponse) bool { return listed.EnforcedChangeCount < first.ChangeCount })
	if errors.Is(err, ErrIndexOutcomeUnknown) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("the change of the schema is stored, and will be in force once every shard is available: %w", err)
	}
	last.ChangeCount = first.ChangeCount
	return last, nil
}

// PollSchemas returns the first list, from listed on, that keepWaiting rejects.
func (e *Engine) PollSchemas(ctx context.Context, listed *wire.SchemaResponse, keepWaiting func(*wire.SchemaResponse) bool) (*wire.SchemaResponse, error) {
	for pollCount := 0; keepWaiting(listed); pollCount++ {
		if err := e.backOff(ctx, indexPollBackoff, pollCount/4); err != nil {
			return nil, err
		}
		if next, err := e.FetchSchemas(ctx); err == nil {
			if err := checkSameCluster(listed, next); err != nil {
				return nil, fmt.Errorf("%w; %w: this cluster may lack the change, so list the schemas", err, ErrIndexOutcomeUnknown)
			}
			listed = next
		} else if !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrOverloaded) {
			return nil, err
		}
	}
	return listed, nil
}
