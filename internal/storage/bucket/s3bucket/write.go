package s3bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

const (
	// partBytes is the size above which an object goes up in parts. S3 takes 10,000 parts of 5 MiB to 5 GiB.
	partBytes     = 32 << 20
	maxParts      = 10_000
	parallelParts = 4
	// writeTimeout bounds one request, so that a server that stops reading cannot hold a write for ever.
	writeTimeout = 10 * time.Minute
	abortTimeout = 5 * time.Second
)

// Put implements bucket.Bucket.
func (b *Bucket) Put(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	if size > partBytes {
		return translate(key, b.putParts(ctx, key, body, size))
	}
	return translate(key, b.putWhole(ctx, key, io.NewSectionReader(body, 0, size), condition{}))
}

// Create implements bucket.Bucket.
func (b *Bucket) Create(ctx context.Context, key string, body []byte) error {
	section := io.NewSectionReader(bytes.NewReader(body), 0, int64(len(body)))
	return translate(key, b.putWhole(ctx, key, section, condition{ifNoneMatch: aws.String("*")}))
}

// Replace implements bucket.Bucket.
func (b *Bucket) Replace(ctx context.Context, key string, old, body []byte) error {
	etag, err := b.etagOf(ctx, key, old)
	if err != nil {
		return translate(key, err)
	}
	section := io.NewSectionReader(bytes.NewReader(body), 0, int64(len(body)))
	err = translate(key, b.putWhole(ctx, key, section, condition{ifMatch: &etag}))
	if !errors.Is(err, bucket.ErrExists) {
		return err
	}
	// Some servers compare If-Match with the ETag as they keep it, without its quotes.
	section = io.NewSectionReader(bytes.NewReader(body), 0, int64(len(body)))
	return translate(key, b.putWhole(ctx, key, section, condition{ifMatch: aws.String(strings.Trim(etag, `"`))}))
}

// etagOf returns the ETag of an object, or bucket.ErrExists if it has another content than the given one.
func (b *Bucket) etagOf(ctx context.Context, key string, content []byte) (string, error) {
	output, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: b.name, Key: &key})
	if err != nil {
		return "", err
	}
	defer output.Body.Close()
	present, err := io.ReadAll(output.Body)
	err = cmp.Or(err, checkETag(output.ETag))
	if err != nil {
		return "", err
	}
	if !bytes.Equal(present, content) {
		return "", bucket.ErrExists
	}
	return *output.ETag, nil
}

// condition is the headers that make a write conditional.
type condition struct{ ifMatch, ifNoneMatch *string }

func (b *Bucket) putWhole(ctx context.Context, key string, body *io.SectionReader, only condition) error {
	digest, err := contentMD5(body)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	stored, err := b.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket:        b.name,
		Key:           &key,
		Body:          body,
		ContentLength: aws.Int64(body.Size()),
		ContentMD5:    &digest,
		IfMatch:       only.ifMatch,
		IfNoneMatch:   only.ifNoneMatch,
	})
	if err != nil {
		return err
	}
	return checkETag(stored.ETag)
}

func contentMD5(body *io.SectionReader) (string, error) {
	hash := md5.New()
	_, err := io.CopyN(hash, io.NewSectionReader(body, 0, body.Size()), body.Size())
	if err != nil {
		return "", err
	}
	return base64.StdEncoding.EncodeToString(hash.Sum(nil)), nil
}

func (b *Bucket) putParts(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	created, err := b.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: &key})
	if err != nil {
		return err
	}
	u := upload{Bucket: b, key: &key, id: created.UploadId}
	err = u.send(ctx, body, size)
	if err != nil {
		u.abort(ctx)
		return err
	}
	return nil
}

// upload is an object that is going up in parts.
type upload struct {
	*Bucket
	key, id *string
}

func (u upload) send(ctx context.Context, body io.ReaderAt, size int64) error {
	partSize := max(partBytes, (size+maxParts-1)/maxParts)
	parts := make([]types.CompletedPart, (size+partSize-1)/partSize)
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelParts)
	for i := range parts {
		group.Go(func() (err error) {
			offset := int64(i) * partSize
			parts[i], err = u.sendPart(groupCtx, int32(i+1), io.NewSectionReader(body, offset, min(partSize, size-offset)))
			return err
		})
	}
	err := group.Wait()
	if err != nil {
		return err
	}
	stored, err := u.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket:          u.name,
		Key:             u.key,
		UploadId:        u.id,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	if err == nil && stored.Key == nil { // Ceph 16 leaves the ETag of this reply empty.
		return errors.New("the reply names no key, so it is not from an S3 server")
	}
	return err
}

func (u upload) sendPart(ctx context.Context, number int32, body *io.SectionReader) (types.CompletedPart, error) {
	err := ctx.Err()
	if err != nil {
		return types.CompletedPart{}, err
	}
	digest, err := contentMD5(body)
	if err != nil {
		return types.CompletedPart{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	sent, err := u.client.UploadPart(ctx, &s3.UploadPartInput{
		Bucket:        u.name,
		Key:           u.key,
		UploadId:      u.id,
		PartNumber:    &number,
		Body:          body,
		ContentLength: aws.Int64(body.Size()),
		ContentMD5:    &digest,
	})
	if err != nil {
		return types.CompletedPart{}, err
	}
	return types.CompletedPart{PartNumber: &number, ETag: sent.ETag}, nil
}

// abort frees the parts. If it fails, they are left to the bucket's lifecycle rule, as are those of a killed process.
func (u upload) abort(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	_, _ = u.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: u.name, Key: u.key, UploadId: u.id})
}
