package gateway

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/dalmoor-freight/qgraph/internal/client/jsonedit"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func TestErrorOfACommitFitsInTheTrailersOfGRPC(t *testing.T) {
	getMessage := func(message string) string {
		converted, _ := errors.AsType[*connect.Error](convertCommitError(errors.New(message), nil))
		return converted.Message()
	}
	if ascii := strings.Repeat("x", 2<<10); getMessage(ascii) != ascii {
		t.Error("a message of 2 KiB in ASCII was shortened")
	}
	message := getMessage(strings.Repeat("積", 682))
	if size := len(url.PathEscape(message)) + base64.RawStdEncoding.EncodedLen(len(message)); size > 7500 || !strings.HasPrefix(message, "積積") {
		t.Errorf("the message %.20q needs %d bytes of trailers, expected a prefix of the original within 7500", message, size)
	}
}

func TestErrorOfAReadFitsInTheTrailersOfGRPC(t *testing.T) {
	converted, _ := errors.AsType[*connect.Error](convertError(fmt.Errorf("%w: %s", txn.ErrPermissionDenied, strings.Repeat("積", 682))))
	message := converted.Message()
	if size := len(url.PathEscape(message)) + base64.RawStdEncoding.EncodedLen(len(message)); size > 7500 || converted.Code() != connect.CodePermissionDenied {
		t.Errorf("the error has the code %v and needs %d bytes of trailers, expected permission_denied within 7500", converted.Code(), size)
	}
}

func TestUnknownOutcomeOfAnIndexRequestHasTheCodeUnknown(t *testing.T) {
	if code := connect.CodeOf(convertError(errors.Join(txn.ErrUnavailable, txn.ErrIndexOutcomeUnknown))); code != connect.CodeUnknown {
		t.Errorf("the code is %v, expected unknown", code)
	}
}

func TestFailedPatchOfAFunctionIsADefiniteFailure(t *testing.T) {
	converted, _ := errors.AsType[*connect.Error](convertCommitError(jsonedit.ErrPatchFailed, nil))
	if converted.Code() != connect.CodeAborted || len(converted.Details()) != 1 {
		t.Errorf("the error is %v with %d details, expected aborted with a Failure", converted, len(converted.Details()))
	}
}
