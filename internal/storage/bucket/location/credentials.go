package location

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
)

// rereadInterval is how soon a change of the credentials file takes effect.
const rereadInterval = time.Minute

// refreshTimeout bounds a request for keys. All of a node's requests wait for that one, and the SDK takes their deadlines
// off it. Tests lower it.
var refreshTimeout = 10 * time.Second

// Any other source of credentials is a file.
const (
	fromEnvironment = "environment"
	fromAWS         = "aws"
)

// credentialsFrom returns the keys from the one source that the user named. It never falls back on another.
func credentialsFrom(ctx context.Context, source, region string) (aws.CredentialsProvider, error) {
	switch source {
	case fromEnvironment:
		id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
		if id == "" || secret == "" {
			return nil, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
		}
		return credentials.NewStaticCredentialsProvider(id, secret, os.Getenv("AWS_SESSION_TOKEN")), nil
	case fromAWS:
		// The SDK's own search, which ends at the roles of a pod or a machine.
		client := awshttp.NewBuildableClient().WithTimeout(refreshTimeout)
		found, err := config.LoadDefaultConfig(ctx, config.WithRegion(region), config.WithHTTPClient(client),
			config.WithEndpointCredentialOptions(func(o *endpointcreds.Options) { o.HTTPClient = client }))
		return found.Credentials, err
	default:
		cached := aws.NewCredentialsCache(credentialsFile(source))
		_, err := cached.Retrieve(ctx)
		return cached, err
	}
}

// credentialsFile is the path of a file in AWS's format.
type credentialsFile string

func (path credentialsFile) Retrieve(ctx context.Context) (aws.Credentials, error) {
	// The SDK takes a file that it cannot read for an empty one.
	_, err := os.ReadFile(string(path))
	if err != nil {
		return aws.Credentials{}, err
	}
	profile, err := config.LoadSharedConfigProfile(ctx, "default", func(o *config.LoadSharedConfigOptions) {
		o.CredentialsFiles = []string{string(path)}
		o.ConfigFiles = []string{}
	})
	if err != nil || !profile.Credentials.HasKeys() {
		return aws.Credentials{}, fmt.Errorf("%s needs a section [default] with aws_access_key_id and aws_secret_access_key", string(path))
	}
	keys := profile.Credentials
	keys.CanExpire = true
	keys.Expires = time.Now().Add(rereadInterval)
	return keys, nil
}
