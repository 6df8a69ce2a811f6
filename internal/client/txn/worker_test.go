package txn

import (
	"errors"
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// deniedKey is the Rights to all other keys.
type deniedKey string

func (d deniedKey) CanRead(key string) bool      { return key != string(d) }
func (d deniedKey) CanWrite(key string) bool     { return key != string(d) }
func (deniedKey) CanReadRange(_, _ string) bool  { return false }
func (deniedKey) ListReadablePrefixes() []string { return nil }

// responseLimit is a ReadMeter that refuses a response of more bytes.
type responseLimit int

func (responseLimit) ChargeCopy(int) error { return nil }

func (limit responseLimit) ChargeResponse(byteCount int) error {
	if byteCount > int(limit) {
		return ErrTooLarge
	}
	return nil
}

func TestRefusedAccessIsReportedOnlyAfterValidation(t *testing.T) {
	readTarget := func(tx *Tx) error { _, err := tx.Get("target"); return err }
	for name, test := range map[string]struct {
		rights           Rights
		isDeniedByServer bool
		access           func(*Tx) error
		expectedError    error
	}{
		"caller's read right": {deniedKey("target"), false, readTarget, ErrPermissionDenied},
		"caller's scan right": {deniedKey("target"), false, func(tx *Tx) error {
			_, err := tx.Scan("{target}", ScanOptions{})
			return err
		}, ErrPermissionDenied},
		"client's read right":  {nil, true, readTarget, ErrPermissionDenied},
		"client's write right": {nil, true, func(tx *Tx) error { return tx.Put("target", nil) }, ErrPermissionDenied},
		"function's read limit": {nil, false, func(tx *Tx) error {
			SetReadMeter(tx, responseLimit(0))
			defer SetReadMeter(tx, nil)
			return readTarget(tx)
		}, ErrTooLarge},
	} {
		for _, isStale := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/stale=%t", name, isStale), func(t *testing.T) {
				engine, runtime := newScriptedEngine(t)
				runtime.setObject("pointer", "target", 1)
				runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
					switch keys := request.GetRead().GetKeys(); {
					case test.isDeniedByServer && (request.GetCommit() != nil || len(keys) > 0 && keys[0] == "target"):
						return newFailureResponse(wire.Code_CODE_PERMISSION_DENIED), nil
					case isStale && request.GetValidate() != nil && request.GetValidate().Parts[0].Reads[0].Version == 1:
						items := []*wire.Item{runtime.setObject("pointer", "", 2)}
						return &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_STALE, Items: items}}, nil
					}
					return nil, nil
				}
				err := engine.Run(t.Context(), Options{Rights: test.rights}, func(tx *Tx) error {
					if pointer, err := tx.Get("pointer"); err != nil || len(pointer.Value) == 0 {
						return err
					}
					return test.access(tx)
				})
				expectedError := test.expectedError
				if isStale {
					expectedError = nil
				}
				if !errors.Is(err, expectedError) {
					t.Fatalf("got %v, expected %v", err, expectedError)
				}
			})
		}
	}
}

func TestConvertErrorKeepsTheCodeOfEachFailure(t *testing.T) {
	for code := range errorsByCode {
		if converted := ConvertError(ConvertFailure(wire.NewFailure(code, "text"))); converted.GetCode() != code {
			t.Errorf("%v became %v", code, converted.GetCode())
		}
	}
}

// The client of a call needs the replicas for a detour. Only the call's server has a total outage, so that flag is dropped.
func TestConvertErrorKeepsTheUnreachableReplicas(t *testing.T) {
	failure := wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "text")
	failure.UnreachableReplicas, failure.IsTotalOutage = []*wire.Endpoint{{Address: "a:7400", HttpAddress: "a:7401"}}, true
	converted := ConvertError(fmt.Errorf("read: %w", ConvertFailure(failure)))
	if replicas := converted.GetUnreachableReplicas(); len(replicas) != 1 || replicas[0].Address != "a:7400" || replicas[0].HttpAddress != "a:7401" || converted.IsTotalOutage {
		t.Errorf("got %v, expected the replica a and no total outage", converted)
	}
}
