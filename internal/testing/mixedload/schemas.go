package mixedload

import (
	"errors"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// StrictSchema refuses about one value in ten of a load with Config.UsesSchemas. LaxSchema refuses none.
var (
	StrictSchema = &wire.Schema{Prefix: "m", Document: `{"properties":{"invalid":false}}`}
	LaxSchema    = &wire.Schema{Prefix: "m", Document: `{"required":["rank"]}`}
)

const invalidValueProbability = 0.1

var errSchemaViolation = errors.New("a value violates its schema")

// identifySchemaViolation returns errSchemaViolation for such a refusal, and otherwise err.
func identifySchemaViolation(err error) error {
	if errors.Is(err, txn.ErrInvalid) && strings.Contains(err.Error(), "violates the schema") {
		return errSchemaViolation
	}
	return err
}

func (l *Load) describeSchema() *model.Schema {
	if !l.config.UsesSchemas {
		return nil
	}
	return &model.Schema{IsEnforced: l.IsStrictSchemaEnforced, IsInvalid: func(body model.Body) bool { return l.codec.fields[body.Value].isInvalid }}
}
