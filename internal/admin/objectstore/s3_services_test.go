package objectstore

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// The client library selects its upload method by the host name. Every connection goes to the mock.
func TestContentOfUnknownLengthIsUploadedToEachService(t *testing.T) {
	for _, host := range []string{mockHost, googleHost} {
		bucket, store := startMockBucket(t, host)
		store.partBytes = 10
		for _, size := range []int{0, 9, 10, 25} {
			expected := strings.Repeat("abc", 10)[:size]
			bucket.injectFault(transientFaults["status 503"], 1)
			requireNoError(t, store.Put(t.Context(), "full/a", iotest.OneByteReader(strings.NewReader(expected))))
			if actual, err := downloadText(t.Context(), store, "full/a"); err != nil || actual != expected {
				t.Errorf("%s has %q with the error %v, expected %q", host, actual, err, expected)
			}
			failing := io.MultiReader(strings.NewReader(expected), iotest.ErrReader(io.ErrUnexpectedEOF))
			if err := store.Put(t.Context(), "full/b", failing); !errors.Is(err, io.ErrUnexpectedEOF) || len(bucket.versions["fleet/full/b"]) > 0 {
				t.Errorf("content that fails after %d bytes gave %v and the versions %v, expected its error and none", size, err, bucket.versions["fleet/full/b"])
			}
		}
	}
}

func TestEmptyFileIsUploadedWithoutTLS(t *testing.T) {
	bucket, _ := startMockBucket(t, mockHost)
	server := httptest.NewServer(bucket)
	defer server.Close()
	store, err := Open("s3://backups/fleet?region=test&endpoint=" + server.URL)
	requireNoError(t, err)
	requireNoError(t, store.Put(t.Context(), "consumer/a", strings.NewReader("")))
}

func TestDeleteVersionsErasesOnlyTheSelectedFiles(t *testing.T) {
	bucket, store := startMockBucket(t, mockHost)
	bucket.isVersioned = true
	for _, name := range []string{"full/expired", "full/expired", "full/retained", "changes/expired"} {
		requireNoError(t, store.Put(t.Context(), name, strings.NewReader("value")))
		requireNoError(t, store.Delete(t.Context(), name))
	}
	requireNoError(t, store.DeleteVersions(t.Context(), "full", func(name string) bool { return name == "expired" }))
	for key, expected := range map[string]int{"fleet/full/expired": 0, "fleet/full/retained": 2, "fleet/changes/expired": 2} {
		if actual := len(bucket.versions[key]); actual != expected {
			t.Errorf("%s has %d versions, expected %d", key, actual, expected)
		}
	}
}

func TestDeleteVersionsErasesNoncurrentObjectsOfGoogleCloudStorage(t *testing.T) {
	bucket, store := startMockBucket(t, googleHost)
	bucket.isVersioned, store.retryTimeout = true, 0
	requireNoError(t, store.Put(t.Context(), "full/expired", strings.NewReader("value")))
	requireNoError(t, store.Delete(t.Context(), "full/expired"))
	requireNoError(t, store.DeleteVersions(t.Context(), "full", func(string) bool { return true }))
	if versions := bucket.versions["fleet/full/expired"]; len(versions) > 0 {
		t.Errorf("the file has the versions %v, expected none", versions)
	}
}

// With soft delete, the service keeps what a deletion removes, and no request of its S3 interface lists or deletes that.
func TestDeleteVersionsErasesSoftDeletedObjectsOfGoogleCloudStorage(t *testing.T) {
	bucket, store := startMockBucket(t, googleHost)
	bucket.hasSoftDelete = true
	requireNoError(t, store.Put(t.Context(), "full/expired", strings.NewReader("value")))
	requireNoError(t, store.Delete(t.Context(), "full/expired"))
	var violation error
	if err := store.DeleteVersions(t.Context(), "full", func(string) bool { return true }); err == nil && len(bucket.softDeleted) > 0 {
		violation = fmt.Errorf("the bucket keeps %d deleted objects, and the expiry has reported nothing", len(bucket.softDeleted))
	}
	knownbug.ExpectFailure(t, violation)
}

func TestEndpointVariablesHaveTheUsualPrecedence(t *testing.T) {
	clearEnvironment(t)
	expectPort := func(query string, port int) {
		t.Helper()
		store, err := Open("s3://backups/fleet" + query) // contacts nothing
		requireNoError(t, err)
		if actual, expected := store.GetLocation(), fmt.Sprintf("127.0.0.1:%d/backups/fleet", port); actual != expected {
			t.Errorf("the location is %s, expected %s", actual, expected)
		}
	}
	t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1")
	expectPort("", 1)
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:2")
	expectPort("", 2)
	expectPort("?endpoint=http://127.0.0.1:3", 3)
}

// expectRenewedKeys calls setKey with two access keys, and expects each in the next request of one store.
func expectRenewedKeys(t *testing.T, setKey func(accessKey string)) {
	var authorization atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		authorization.Store(request.Header.Get("Authorization"))
		_, _ = fmt.Fprint(response, "<ListBucketResult/>")
	}))
	defer server.Close()
	store, err := Open("s3://backups/fleet?region=test&endpoint=" + server.URL)
	requireNoError(t, err)
	for _, accessKey := range []string{"first", "second"} {
		setKey(accessKey)
		_, err := store.List(t.Context(), "full", "")
		if actual, _ := authorization.Load().(string); err != nil || !strings.Contains(actual, "Credential="+accessKey+"/") {
			t.Errorf("got the error %v and the header %q, expected the access key %s", err, actual, accessKey)
		}
	}
}

func TestRewrittenCredentialsFileTakesEffect(t *testing.T) {
	clearEnvironment(t)
	path := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	expectRenewedKeys(t, func(accessKey string) {
		requireNoError(t, os.WriteFile(path, []byte("[default]\naws_secret_access_key = test\naws_access_key_id = "+accessKey), 0o600))
	})
}

func TestExpiredCredentialsOfARoleAreRenewed(t *testing.T) {
	clearEnvironment(t)
	var currentKey atomic.Value
	provider := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(response, `{"AccessKeyId": %q, "SecretAccessKey": "test", "Expiration": %q}`, currentKey.Load(), time.Now().Add(-time.Hour).Format(time.RFC3339))
	}))
	defer provider.Close()
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", provider.URL)
	expectRenewedKeys(t, func(accessKey string) { currentKey.Store(accessKey) })
}

func TestNoRequestIsSentWithoutCredentials(t *testing.T) {
	bucket, store := startMockBucket(t, mockHost)
	clearEnvironment(t)
	store.retryTimeout = 0
	bucket.intercept = func(response http.ResponseWriter, _ *http.Request) http.ResponseWriter {
		t.Error("the store has sent a request")
		return response
	}
	if _, err := store.List(t.Context(), "full", ""); err == nil || !strings.Contains(err.Error(), errNoCredentials.Error()) {
		t.Errorf("got %v, expected %v", err, errNoCredentials)
	}
}

func TestLockedVersionKeepsOnlyItsOwnFile(t *testing.T) {
	bucket, store := startMockBucket(t, mockHost)
	bucket.isVersioned = true
	for _, name := range []string{"changes/a", "changes/locked", "changes/z"} {
		requireNoError(t, store.Put(t.Context(), name, strings.NewReader("value")))
		requireNoError(t, store.Delete(t.Context(), name))
	}
	lockedID := bucket.versions["fleet/changes/locked"][0].id
	bucket.intercept = func(response http.ResponseWriter, request *http.Request) http.ResponseWriter {
		if request.URL.Query().Get("versionId") == lockedID {
			http.Error(response, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return nil
		}
		return response
	}
	if err := store.DeleteVersions(t.Context(), "changes", func(string) bool { return true }); err == nil || !strings.Contains(err.Error(), "changes/locked") {
		t.Errorf("got the error %v, expected one that names the locked file", err)
	}
	for key, expected := range map[string]int{"fleet/changes/a": 0, "fleet/changes/locked": 2, "fleet/changes/z": 0} {
		if actual := len(bucket.versions[key]); actual != expected {
			t.Errorf("%s has %d versions, expected %d", key, actual, expected)
		}
	}
}

func TestRegionIsLearnedFromARefusal(t *testing.T) {
	bucket, _ := startMockBucket(t, mockHost)
	bucket.intercept = func(response http.ResponseWriter, request *http.Request) http.ResponseWriter {
		switch {
		case request.URL.Query().Has("location"):
			http.Error(response, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		case !strings.Contains(request.Header.Get("Authorization"), "/eu-west-1/"):
			http.Error(response, "<Error><Code>AuthorizationHeaderMalformed</Code><Region>eu-west-1</Region></Error>", http.StatusBadRequest)
		default:
			return response
		}
		return nil
	}
	server := httptest.NewServer(bucket)
	defer server.Close()
	store, err := Open("s3://backups/fleet?endpoint=" + server.URL)
	requireNoError(t, err)
	_, err = store.List(t.Context(), "full", "")
	requireNoError(t, err)
}

func TestEmptyPagesOfAListingAreNoStall(t *testing.T) {
	bucket, store := startMockBucket(t, mockHost)
	store.stallTimeout, store.retryTimeout = 2*time.Second, 0
	var pageCount atomic.Int32
	bucket.intercept = func(response http.ResponseWriter, _ *http.Request) http.ResponseWriter {
		if pageCount.Add(1) > 120 {
			return response
		}
		time.Sleep(store.stallTimeout / 100)
		_, _ = fmt.Fprint(response, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken></ListBucketResult>")
		return nil
	}
	_, err := store.List(t.Context(), "changes", "")
	requireNoError(t, err)
}
