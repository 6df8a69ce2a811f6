package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const credentialsHint = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or provide a shared credentials file or an IAM role"

var errNoCredentials = errors.New("S3 needs credentials: " + credentialsHint)

// credentialChain is a credentials.Chain that fails with its providers' errors, where that would send anonymous requests.
type credentialChain struct {
	credentials.Provider // that of the current credentials
	providers            []credentials.Provider
}

// newCredentials returns credentials that are retrieved again when they expire. A file with static keys is read for each request.
func newCredentials(endpoint *url.URL) *credentials.Credentials {
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{Profile: getProfileName()}}
	// Without these variables the provider asks the instance metadata service, whose credentials only Amazon accepts.
	hasRole := os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE")+os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")+os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") != ""
	if hasRole || s3utils.IsAmazonEndpoint(*endpoint) {
		role := new(credentials.IAM)
		if os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "" { // otherwise Endpoint would be that of a metadata service
			role.Endpoint = cmp.Or(os.Getenv("AWS_ENDPOINT_URL_STS"), os.Getenv("AWS_ENDPOINT_URL"))
		}
		providers = append(providers, role)
	}
	return credentials.New(&credentialChain{providers[0], providers})
}

func (c *credentialChain) RetrieveWithCredContext(context *credentials.CredContext) (credentials.Value, error) {
	failure := errNoCredentials
	for _, provider := range c.providers {
		value, err := provider.RetrieveWithCredContext(context)
		if err == nil && value.AccessKeyID != "" && value.SecretAccessKey != "" {
			c.Provider = provider
			return value, nil
		} else if err != nil {
			failure = fmt.Errorf("%w; %w", failure, err)
		}
	}
	return credentials.Value{}, failure
}
