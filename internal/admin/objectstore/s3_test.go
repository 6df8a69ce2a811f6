package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"
)

func TestDeleteUnfinishedAbortsOnlyOldMatchingUploads(t *testing.T) {
	abortedIDs := make(chan string, 3)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete {
			abortedIDs <- request.URL.Query().Get("uploadId")
			response.WriteHeader(http.StatusNoContent)
			return
		}
		const upload = "<Upload><Key>%s%s</Key><UploadId>%s</UploadId><Initiated>%d-01-01T00:00:00Z</Initiated></Upload>"
		prefix := request.URL.Query().Get("prefix")
		_, _ = fmt.Fprint(response, "<ListMultipartUploadsResult>", fmt.Sprintf(upload, prefix, "a_v1", "old", 2020),
			fmt.Sprintf(upload, prefix, "b_v1", "recent", 2022), fmt.Sprintf(upload, prefix, "c", "foreign", 2020), "</ListMultipartUploadsResult>")
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "test-access-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret-key")
	store, err := Open("s3://backups/fleet?region=us-east-1&endpoint=" + server.URL)
	if err == nil {
		err = store.DeleteUnfinished(t.Context(), "full", "_v1", time.Date(2021, 1, 1, 0, 0, 0, 0, time.UTC))
	}
	var actual []string
	for len(abortedIDs) > 0 {
		actual = append(actual, <-abortedIDs)
	}
	if expected := []string{"old"}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("aborted the uploads %q with the error %v, expected %q", actual, err, expected)
	}
}
