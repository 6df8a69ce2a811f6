package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestMaxQueueDelayHeaderIsParsedOrRefused(t *testing.T) {
	const refused = -1
	for text, expected := range map[string]time.Duration{
		"": 0, "100": 100 * time.Millisecond, "0": refused, "-1": refused, "1s": refused, "4294967296": refused,
	} {
		request, recorder, delay := httptest.NewRequest(http.MethodPost, "/v1/get", nil), httptest.NewRecorder(), time.Duration(refused)
		request.Header.Set(maxQueueDelayHeader, text)
		parseMaxQueueDelay(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			delay = getMaxQueueDelay(request.Context())
		})).ServeHTTP(recorder, request)
		if delay != expected || (recorder.Code == http.StatusBadRequest) != (expected == refused) {
			t.Errorf("%q: got the delay %v and status %d, expected %v", text, delay, recorder.Code, expected)
		}
	}
}
