package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Open contacts nothing.
func TestProfileWithAnEndpointIsRefused(t *testing.T) {
	const setting = "endpoint_url = http://127.0.0.1:1\n"
	for _, test := range []struct {
		fileName, profile, content string
		isRefused                  bool
	}{
		{"config", "", "[default]\n" + setting, true},
		{"config", "own", "[profile own]\nregion = test\n" + setting, true},
		{"config", "own", "[profile own]\ns3 =\n  " + setting, true},
		{"config", "own", "[profile own]\nservices = local\n[services local]\ns3 =\n  " + setting, true},
		{"credentials", "own", "[own]\n" + setting, true},
		{"config", "own", "[default]\n" + setting + "[profile own]\nregion = test\n[services local]\ns3 =\n  " + setting, false},
		{"other", "", "", false},
	} {
		clearEnvironment(t)
		t.Setenv("AWS_PROFILE", test.profile)
		directory := filepath.Join(os.Getenv("HOME"), ".aws")
		requireNoError(t, os.Mkdir(directory, 0o700))
		requireNoError(t, os.WriteFile(filepath.Join(directory, test.fileName), []byte(test.content), 0o600))
		_, err := Open("s3://backups/fleet")
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "http://127.0.0.1:1") {
			t.Errorf("with %q in %s, Open returned %v; expected a refusal: %t", test.content, test.fileName, err, test.isRefused)
		}
		_, err = Open("s3://backups/fleet?endpoint=http://127.0.0.1:2")
		requireNoError(t, err)
	}
}

// Neither Open nor the credentials of a file contact anything.
func TestDefaultProfileVariableSelectsTheProfile(t *testing.T) {
	clearEnvironment(t)
	path := filepath.Join(t.TempDir(), "credentials")
	const content = "[default]\naws_access_key_id = other\naws_secret_access_key = test\n" +
		"[own]\naws_access_key_id = own\naws_secret_access_key = test\nendpoint_url = http://127.0.0.1:1\n"
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	t.Setenv("AWS_DEFAULT_PROFILE", "own")
	if _, err := Open("s3://backups/fleet"); err == nil || !strings.Contains(err.Error(), "http://127.0.0.1:1") {
		t.Errorf("Open returned %v, expected a refusal of the profile's endpoint", err)
	}
	if value, err := newCredentials(&url.URL{}).GetWithContext(nil); err != nil || value.AccessKeyID != "own" {
		t.Errorf("got the access key %q and the error %v, expected that of the profile own", value.AccessKeyID, err)
	}
}

func TestWebIdentityIsSentToTheConfiguredEndpoint(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(response, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult>`+
			`<Credentials><AccessKeyId>role</AccessKeyId><SecretAccessKey>test</SecretAccessKey></Credentials>`+
			`</AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`)
	}))
	defer server.Close()
	loopbackOnly := &http.Transport{Proxy: func(request *http.Request) (*url.URL, error) {
		if request.URL.Host != server.Listener.Addr().String() {
			return nil, fmt.Errorf("the request is for %s, expected the mock", request.URL.Host)
		}
		return nil, nil
	}}
	defer loopbackOnly.CloseIdleConnections()
	for _, variable := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_STS"} {
		clearEnvironment(t)
		tokenPath := filepath.Join(t.TempDir(), "token")
		requireNoError(t, os.WriteFile(tokenPath, []byte("test"), 0o600))
		t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", tokenPath)
		t.Setenv(variable, server.URL)
		value, err := newCredentials(&url.URL{}).GetWithContext(&credentials.CredContext{Client: &http.Client{Transport: loopbackOnly}})
		if err != nil || value.AccessKeyID != "role" {
			t.Errorf("with %s, got the access key %q and the error %v, expected that of the mock", variable, value.AccessKeyID, err)
		}
	}
}
