package objectstore

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestS3RequestFailsIfItsResponseBodyStalls(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete { // only its errors have a body
			response.WriteHeader(http.StatusInternalServerError)
		}
		response.(http.Flusher).Flush()
		<-request.Context().Done()
	}))
	defer server.Close()
	opened, err := Open("s3://backups/fleet?region=test&endpoint=" + server.URL)
	if err != nil {
		t.Fatal(err)
	}
	store := opened.(s3Store)
	store.stallTimeout, store.retryTimeout = 100*time.Millisecond, 200*time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, listErr := store.List(ctx, "full", "")
	for method, err := range map[string]error{
		"List": listErr, "Delete": store.Delete(ctx, "full/a"), "DeleteUnfinished": store.DeleteUnfinished(ctx, "full", "", time.Now()),
	} {
		if err == nil || !strings.Contains(err.Error(), "within 100ms") {
			t.Errorf("%s returned %v, expected a timeout after 100ms", method, err)
		}
	}
}
