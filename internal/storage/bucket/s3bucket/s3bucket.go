// Package s3bucket is a bucket.Bucket on Amazon S3, or on a server with its API. journal/decisions/s3-client.md lists what it
// assumes of the server.
package s3bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/openfiles"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

const (
	parallelDeletions = 16
	// probeKey has no object. A read of it takes the same way as any other, where a proxy might answer another method itself.
	probeKey = "lookout"
	// maxConnections bounds what one process can hold of the server's. A further request waits for one.
	maxConnections = 1024
)

// Config says where a bucket is. Nothing else is consulted: no file of AWS's, and no instance metadata.
type Config struct {
	Name string
	// Prefix is where the credentials may read. It is not added to the keys of requests.
	Prefix string
	// Endpoint is the URL of the server, or empty for Amazon's in the region.
	Endpoint    string
	Region      string
	Credentials aws.CredentialsProvider
}

// Bucket implements bucket.Bucket.
type Bucket struct {
	client *s3.Client
	name   *string
}

// New returns a bucket. It makes no request.
func New(c Config) *Bucket { return &Bucket{client: NewClient(c), name: &c.Name} }

// NewClient returns the client that a Bucket uses.
func NewClient(c Config) *s3.Client {
	pooled := awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) {
		t.MaxConnsPerHost = min(openfiles.Bucket.Files(), maxConnections)
		t.MaxIdleConns = 256
		t.MaxIdleConnsPerHost = 256
		t.ResponseHeaderTimeout = 2 * time.Minute
	})
	return newClient(c, pooled, awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) { t.DisableKeepAlives = true }))
}

// newClient sends its probes through unpooled, since an outage may hold all of the pool's connections.
func newClient(c Config, pooled, unpooled s3.HTTPClient) *s3.Client {
	prober := s3.New(optionsOf(c, unpooled), func(o *s3.Options) { o.Retryer = aws.NopRetryer{} })
	probe := func(ctx context.Context) bool {
		object, err := prober.GetObject(ctx, &s3.GetObjectInput{Bucket: &c.Name, Key: aws.String(c.Prefix + probeKey)})
		if err == nil {
			return object.Body.Close() == nil
		}
		reply, replied := errors.AsType[*awshttp.ResponseError](err)
		return replied && reply.HTTPStatusCode() != 0 && !isRefusal(reply.HTTPStatusCode())
	}
	return s3.New(optionsOf(c, newBrake(newLookout(pooled, probe))))
}

func optionsOf(c Config, client s3.HTTPClient) s3.Options {
	options := s3.Options{
		Region:      c.Region,
		Credentials: c.Credentials,
		HTTPClient:  client,
		Retryer: retry.NewStandard(func(o *retry.StandardOptions) {
			o.MaxAttempts = 4
			o.Backoff = retry.BackoffDelayerFunc(pauseAfter)
			o.RateLimiter = ratelimit.None
			racing := retry.RetryableErrorCode{Codes: map[string]struct{}{"ConditionalRequestConflict": {}}}
			o.Retryables = append(o.Retryables, racing, retry.RetryableHTTPStatusCode{Codes: map[int]struct{}{http.StatusTooManyRequests: {}}})
		}),
		// Not every server knows S3's newer checksums. Writes carry Content-MD5, and the objects have their own.
		RequestChecksumCalculation:   aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation:   aws.ResponseChecksumValidationWhenRequired,
		ContinueHeaderThresholdBytes: -1,
	}
	if c.Endpoint != "" {
		options.BaseEndpoint = &c.Endpoint
		options.UsePathStyle = true
	}
	return options
}

const (
	// longestPause bounds the pause before a failed request is repeated, since acknowledgements wait for it.
	longestPause = 200 * time.Millisecond
	// throttledPause is the least pause after a bucket has asked for fewer requests. It doubles with each attempt.
	throttledPause = 250 * time.Millisecond
)

// pauseAfter returns how long to wait after an attempt at a request, counted from 1. Its jitter keeps logs from coming back together.
func pauseAfter(attempt int, err error) (time.Duration, error) {
	if !isThrottle(err) {
		return retry.NewExponentialJitterBackoff(longestPause).BackoffDelay(attempt, err)
	}
	least := throttledPause << max(attempt-1, 0)
	return least + rand.N(least), nil
}

// isThrottle reports whether a server has asked for fewer requests. MinIO does so with a 429, or with SlowDownRead or SlowDownWrite.
func isThrottle(err error) bool {
	if reply, ok := errors.AsType[*awshttp.ResponseError](err); ok && reply.HTTPStatusCode() == http.StatusTooManyRequests {
		return true
	}
	if refusal, ok := errors.AsType[smithy.APIError](err); ok && strings.HasPrefix(refusal.ErrorCode(), "SlowDown") {
		return true
	}
	return retry.IsErrorThrottles(retry.DefaultThrottles).IsErrorThrottle(err).Bool()
}

// translate gives an error the meaning that bucket.Bucket promises. It goes by S3's code and never by the HTTP status:
// "absent" lets an owner acknowledge writes, and a 404 may as well come from a proxy, or be about the bucket.
func translate(key string, err error) error {
	if err == nil {
		return nil
	}
	apiErr, ok := errors.AsType[smithy.APIError](err)
	if !ok {
		return fmt.Errorf("%s: %w", key, err)
	}
	switch apiErr.ErrorCode() {
	case "NoSuchKey":
		err = bucket.ErrNotFound
	case "PreconditionFailed":
		err = bucket.ErrExists
	case "InvalidRange":
		err = bucket.ErrTooShort
	case "QuotaExceeded", "InsufficientCapacity", "XMinioStorageFull", "XMinioAdminBucketQuotaExceeded":
		err = fmt.Errorf("%w: %w", bucket.ErrFull, err)
	}
	return fmt.Errorf("%s: %w", key, err)
}

// checkETag refuses a success that lacks an ETag. S3 gives one with every object, and a proxy's own 200 is no object.
func checkETag(etag *string) error {
	if aws.ToString(etag) == "" {
		return errors.New("the reply has no ETag, so it is not from an S3 server")
	}
	return nil
}

// Get implements bucket.Bucket.
func (b *Bucket) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	input := &s3.GetObjectInput{Bucket: b.name, Key: &key}
	switch {
	case length == 0:
		return http.NoBody, ctx.Err() // HTTP has no empty range.
	case length != bucket.ToEnd:
		input.Range = aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	case offset > 0:
		input.Range = aws.String(fmt.Sprintf("bytes=%d-", offset))
	}
	output, err := b.client.GetObject(ctx, input)
	if err != nil {
		return nil, translate(key, err)
	}
	err = checkObject(output, offset, length)
	if err != nil {
		return nil, errors.Join(translate(key, err), output.Body.Close())
	}
	return output.Body, nil
}

// checkObject refuses a reply that is not the part of an object that was asked for.
func checkObject(output *s3.GetObjectOutput, offset, length int64) error {
	if offset > 0 || length != bucket.ToEnd {
		err := checkRange(aws.ToString(output.ContentRange), offset, length)
		if err != nil {
			return err
		}
	}
	return checkETag(output.ETag)
}

// checkRange calls an object too short only if the reply states its size. A proxy may drop Content-Length, or send less than was asked for.
func checkRange(contentRange string, offset, length int64) error {
	var first, last, size int64
	fields, _ := fmt.Sscanf(contentRange, "bytes %d-%d/%d", &first, &last, &size)
	hasSize := fields == 3
	end := offset + length
	if length == bucket.ToEnd {
		end = size
	}
	switch {
	case fields < 2 || first != offset:
		return fmt.Errorf("%w: it ignores the range of a read", bucket.ErrUnfit)
	case hasSize && size < end:
		return bucket.ErrTooShort
	case last != end-1:
		return fmt.Errorf("the reply has %s, which is not the range that was asked for", contentRange)
	}
	return nil
}

// List implements bucket.Bucket.
func (b *Bucket) List(ctx context.Context, prefix, after string) iter.Seq2[bucket.Object, error] {
	return func(yield func(bucket.Object, error) bool) {
		input := &s3.ListObjectsV2Input{Bucket: b.name, Prefix: &prefix}
		if after != "" {
			input.StartAfter = &after
		}
		previous := after
		for {
			page, err := b.client.ListObjectsV2(ctx, input)
			if err == nil {
				err = checkPage(page, previous)
			}
			if err != nil {
				yield(bucket.Object{}, fmt.Errorf("listing %q: %w", prefix, err))
				return
			}
			for _, object := range page.Contents {
				previous = aws.ToString(object.Key)
				if !yield(bucket.Object{Key: previous, Size: aws.ToInt64(object.Size)}, nil) {
					return
				}
			}
			if !*page.IsTruncated {
				return
			}
			if aws.ToString(page.NextContinuationToken) != aws.ToString(input.ContinuationToken) {
				bucket.NoteProgress(ctx)
			}
			input.ContinuationToken = page.NextContinuationToken
		}
	}
}

// checkPage refuses a reply that would pass for a shorter listing, since a log ends where its listing does.
func checkPage(page *s3.ListObjectsV2Output, previous string) error {
	if page.IsTruncated == nil {
		return errors.New("the reply is not a listing")
	}
	if *page.IsTruncated && aws.ToString(page.NextContinuationToken) == "" {
		return fmt.Errorf("%w: it cannot continue a listing", bucket.ErrUnfit)
	}
	for _, object := range page.Contents {
		if aws.ToString(object.Key) <= previous {
			return fmt.Errorf("%w: it does not list keys in order", bucket.ErrUnfit)
		}
		previous = *object.Key
	}
	return nil
}

// Delete implements bucket.Bucket. It makes one request for each key, since servers disagree on the checksum that a
// request for several must have.
func (b *Bucket) Delete(ctx context.Context, keys ...string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDeletions)
	for _, key := range keys {
		group.Go(func() error {
			_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: &key})
			err = translate(key, err)
			if errors.Is(err, bucket.ErrNotFound) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}
