// Package location opens the bucket that a user names, which is a folder or a URL:
//
//	s3://BUCKET/PREFIX?region=REGION&endpoint=URL&credentials=SOURCE
package location

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/s3bucket"
)

// Bucket is a bucket that must be closed, which unlocks a folder.
type Bucket interface {
	bucket.Bucket
	io.Closer
}

// IsFolder reports whether a location is a folder.
func IsFolder(location string) bool {
	return !strings.Contains(location, "://") && !strings.HasPrefix(location, "s3:")
}

// Resolve checks the form of a location, and takes a relative folder or credentials file as within dir.
func Resolve(location, dir string) (string, error) {
	if filepath.IsAbs(location) {
		return location, nil
	}
	if IsFolder(location) {
		return filepath.Join(dir, location), nil
	}
	address, err := parseS3(location)
	if err != nil {
		return "", fmt.Errorf("the bucket's URL %w", err)
	}
	if address.credentials == fromEnvironment || address.credentials == fromAWS || filepath.IsAbs(address.credentials) {
		return location, nil
	}
	u, _ := url.Parse(location) // parseS3 has checked it.
	query := u.Query()
	query.Set("credentials", filepath.Join(dir, address.credentials))
	u.RawQuery = query.Encode()
	return u.String(), nil
}

// Open returns the bucket at a location. A folder is made if it is absent, and is locked.
func Open(ctx context.Context, location string) (Bucket, error) {
	return open(ctx, location, bucket.OpenFolder)
}

// Visit returns the bucket at a location that another process may be using. A folder must exist, and is not locked.
func Visit(ctx context.Context, location string) (Bucket, error) {
	return open(ctx, location, bucket.VisitFolder)
}

func open(ctx context.Context, location string, openFolder func(string) (*bucket.Folder, error)) (Bucket, error) {
	if location == "" {
		return nil, errors.New("give a folder, or a URL that begins with s3://")
	}
	if !IsFolder(location) {
		return openS3(ctx, location)
	}
	folder, err := openFolder(location)
	if err != nil {
		return nil, err
	}
	return folder, nil
}

// remote is a bucket that needs no closing.
type remote struct{ bucket.Bucket }

func (remote) Close() error { return nil }

func openS3(ctx context.Context, location string) (Bucket, error) {
	address, err := parseS3(location)
	if err != nil {
		return nil, fmt.Errorf("the bucket's URL %w", err)
	}
	address.config.Credentials, err = credentialsFrom(ctx, address.credentials, address.config.Region)
	if err != nil {
		return nil, fmt.Errorf("the bucket's credentials: %w", err)
	}
	return remote{bucket.WithPrefix(s3bucket.New(address.config), address.prefix)}, nil
}

type s3Address struct {
	config      s3bucket.Config
	prefix      string
	credentials string
}

// parseS3 never quotes the URL in an error, in case someone has put a secret in it.
func parseS3(location string) (s3Address, error) {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" || u.Host == "" || u.Port() != "" || u.User != nil || u.Fragment != "" {
		return s3Address{}, errors.New("must look like s3://BUCKET/PREFIX?region=REGION&credentials=FILE")
	}
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return s3Address{}, errors.New("has malformed parameters")
	}
	for name, values := range query {
		if !slices.Contains([]string{"region", "endpoint", "credentials"}, name) || len(values) > 1 {
			return s3Address{}, fmt.Errorf("takes region, endpoint and credentials once each, but has %q", name)
		}
	}
	endpoint, region := query.Get("endpoint"), query.Get("region")
	if endpoint == "" && region == "" {
		return s3Address{}, errors.New("needs region=REGION for Amazon S3, or endpoint=URL for another server")
	}
	if endpoint != "" && !isServerURL(endpoint) {
		return s3Address{}, errors.New("has an endpoint that is not like https://HOST:PORT")
	}
	if query.Get("credentials") == "" {
		return s3Address{}, errors.New("needs credentials=FILE, credentials=environment or credentials=aws; quote it, so that a shell leaves its & alone")
	}
	prefix := strings.Trim(u.Path, "/")
	if prefix != "" {
		if !fs.ValidPath(prefix) || prefix == "." {
			return s3Address{}, errors.New("has a prefix that is not a plain path")
		}
		prefix += "/"
	}
	config := s3bucket.Config{Name: u.Host, Endpoint: endpoint, Region: cmp.Or(region, "us-east-1")}
	config.Prefix = prefix
	return s3Address{config: config, prefix: prefix, credentials: query.Get("credentials")}, nil
}

func isServerURL(text string) bool {
	u, err := url.Parse(text)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "" && u.User == nil && u.RawQuery == ""
}
