package objectstore

import (
	"context"
	"crypto/md5"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
)

const googleHost = "storage.googleapis.com"

// objectVersion is a delete marker if content is nil.
type objectVersion struct {
	id      string
	content []byte
}

// mockBucket is an S3 bucket in memory. Like Google Cloud Storage, it needs the length of each upload.
type mockBucket struct {
	// intercept, unless it is nil, may answer a request, or return the writer for the regular response.
	intercept   func(http.ResponseWriter, *http.Request) http.ResponseWriter
	isVersioned bool
	// isGoogle selects that service's own format for a listing of versions, unless a header asks for Amazon's.
	isGoogle bool
	// hasSoftDelete moves the deleted objects of an unversioned bucket to softDeleted.
	hasSoftDelete bool

	mutex        sync.Mutex
	versions     map[string][]objectVersion // by key, the oldest first
	softDeleted  []objectVersion
	versionCount int
	parts        map[string][]byte
}

func (b *mockBucket) addVersion(key string, content []byte) {
	if b.hasSoftDelete {
		b.softDeleted = append(b.softDeleted, b.versions[key]...)
	}
	if !b.isVersioned {
		delete(b.versions, key)
	}
	b.versionCount++
	b.versions[key] = append(b.versions[key], objectVersion{fmt.Sprint(b.versionCount), content})
}

func (b *mockBucket) writeListing(response io.Writer, query url.Values) {
	root := "ListBucketResult"
	if query.Has("versions") {
		root = "ListVersionsResult"
	}
	text := "<" + root + ">"
	for _, key := range slices.Sorted(maps.Keys(b.versions)) {
		for index, version := range slices.Backward(b.versions[key]) {
			switch {
			case !strings.HasPrefix(key, query.Get("prefix")) || key <= query.Get("start-after"):
			case query.Has("versions") && version.content == nil:
				text += fmt.Sprintf("<DeleteMarker><Key>%s</Key><VersionId>%s</VersionId></DeleteMarker>", key, version.id)
			case query.Has("versions"):
				text += fmt.Sprintf("<Version><Key>%s</Key><VersionId>%s</VersionId></Version>", key, version.id)
			case index == len(b.versions[key])-1 && version.content != nil:
				text += fmt.Sprintf("<Contents><Key>%s</Key></Contents>", key)
			}
		}
	}
	_, _ = io.WriteString(response, text+"</"+root+">")
}

func (b *mockBucket) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	if b.intercept != nil {
		if response = b.intercept(response, request); response == nil {
			return
		}
	}
	recorded := httptest.NewRecorder() // a stalled response must not hold the mutex
	b.mutex.Lock()
	b.handleRequestLocked(recorded, request, body)
	b.mutex.Unlock()
	maps.Copy(response.Header(), recorded.Header())
	response.Header().Set("Content-Length", fmt.Sprint(recorded.Body.Len()))
	response.WriteHeader(recorded.Code)
	_, _ = response.Write(recorded.Body.Bytes())
}

func (b *mockBucket) handleRequestLocked(response http.ResponseWriter, request *http.Request, body []byte) {
	key, query := strings.TrimPrefix(strings.TrimPrefix(request.URL.Path, "/backups"), "/"), request.URL.Query()
	switch versions := b.versions[key]; {
	case query.Has("versioning") && b.isVersioned:
		_, _ = fmt.Fprint(response, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	case query.Has("versioning"):
		_, _ = fmt.Fprint(response, "<VersioningConfiguration/>")
	case query.Has("versions") && b.isGoogle && request.Header.Get("X-Amz-Interop-List-Objects-Format") != "enabled":
		_, _ = fmt.Fprint(response, "<ListBucketResult><Marker/><Version><Key>fleet/full/expired</Key><Generation>1</Generation></Version></ListBucketResult>")
	case key == "":
		b.writeListing(response, query)
	case request.Method == http.MethodPut && request.ContentLength < 0:
		response.WriteHeader(http.StatusLengthRequired)
	case query.Has("uploads"):
		_, _ = fmt.Fprint(response, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case query.Has("partNumber"):
		b.parts[query.Get("partNumber")] = body
	case request.Method == http.MethodPost:
		var content []byte
		for number := range strings.Count(string(body), "<PartNumber>") {
			content = append(content, b.parts[fmt.Sprint(number+1)]...)
		}
		b.addVersion(key, content)
		_, _ = fmt.Fprint(response, "<CompleteMultipartUploadResult><Bucket>backups</Bucket></CompleteMultipartUploadResult>")
	case request.Method == http.MethodPut:
		b.addVersion(key, body)
	case request.Method == http.MethodDelete:
		if query.Has("versionId") {
			b.versions[key] = slices.DeleteFunc(versions, func(v objectVersion) bool { return v.id == query.Get("versionId") })
		} else if !query.Has("uploadId") {
			b.addVersion(key, nil)
		}
		response.WriteHeader(http.StatusNoContent)
	case len(versions) == 0 || versions[len(versions)-1].content == nil:
		response.WriteHeader(http.StatusNotFound)
	default:
		content := versions[len(versions)-1].content
		response.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(content)))
		http.ServeContent(response, request, "", time.Unix(1, 0), strings.NewReader(string(content)))
	}
}

// clearEnvironment leaves no source of credentials or endpoints.
func clearEnvironment(t *testing.T) {
	for _, name := range []string{
		"ACCESS_KEY", "ACCESS_KEY_ID", "SECRET_KEY", "SECRET_ACCESS_KEY", "SESSION_TOKEN", "PROFILE", "CONFIG_FILE", "SHARED_CREDENTIALS_FILE",
		"WEB_IDENTITY_TOKEN_FILE", "CONTAINER_CREDENTIALS_RELATIVE_URI", "CONTAINER_CREDENTIALS_FULL_URI", "ENDPOINT_URL", "ENDPOINT_URL_S3",
		"ENDPOINT_URL_STS", "REGION", "DEFAULT_REGION", "DEFAULT_PROFILE",
	} {
		t.Setenv("AWS_"+name, "")
	}
	t.Setenv("HOME", t.TempDir())
}

// startMockBucket returns a store whose client names host, but connects only to the mock.
func startMockBucket(t *testing.T, host string) (*mockBucket, s3Store) {
	clearEnvironment(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	bucket := &mockBucket{versions: map[string][]objectVersion{}, parts: map[string][]byte{}, isGoogle: host == googleHost}
	server := httptest.NewTLSServer(bucket)
	t.Cleanup(server.Close)
	opened, err := Open("s3://backups/fleet?region=test&endpoint=" + server.URL)
	requireNoError(t, err)
	transport := server.Client().Transport.(*http.Transport)
	transport.TLSClientConfig = &tls.Config{RootCAs: transport.TLSClientConfig.RootCAs, ServerName: "example.com"}
	transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
	}
	store := opened.(s3Store)
	store.client, err = minio.NewCore(host, &minio.Options{Creds: newCredentials(&url.URL{}), Secure: true, Region: "test", MaxRetries: 1, Transport: transport})
	requireNoError(t, err)
	return bucket, store
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func downloadText(ctx context.Context, store Store, name string) (string, error) {
	content, err := store.Open(ctx, name)
	if err != nil {
		return "", err
	}
	defer content.Close()
	data, err := io.ReadAll(content)
	return string(data), err
}
