package gateway

import (
	"encoding/base64"
	"errors"
	"net/url"
	"strings"
	"testing"

	"connectrpc.com/connect"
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
