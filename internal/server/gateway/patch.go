package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/structpb"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/client/jsonedit"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func applyPatch(tx *txn.Tx, request *qgraphv1.Patch) error {
	patch, err := parsePatch(request)
	if err != nil {
		return fmt.Errorf("%w: %w", txn.ErrInvalid, err)
	}
	return txn.ApplyPatch(tx, request.GetKey(), patch)
}

func parsePatch(request *qgraphv1.Patch) (jsonedit.Patch, error) {
	if request.GetContent() == nil {
		return nil, errors.New("the patch has neither operations nor text")
	}
	operations := request.GetOperations()
	if operations == nil {
		return jsonedit.ParsePatch([]byte(request.GetText()))
	}
	if slices.ContainsFunc(operations.Values, hasInexactInteger) {
		return nil, errors.New("the patch has a number of 2^53 or more, which may have been rounded; send the patch as text")
	}
	text, err := protojson.Marshal(operations)
	if err != nil {
		return nil, err
	}
	var compact bytes.Buffer // protojson's white space differs between builds
	if err := json.Compact(&compact, text); err != nil {
		return nil, err
	}
	return jsonedit.ParsePatch(compact.Bytes())
}

func hasInexactInteger(value *structpb.Value) bool {
	for _, member := range value.GetStructValue().GetFields() {
		if hasInexactInteger(member) {
			return true
		}
	}
	return math.Abs(value.GetNumberValue()) >= 1<<53 || slices.ContainsFunc(value.GetListValue().GetValues(), hasInexactInteger)
}
