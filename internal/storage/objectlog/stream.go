package objectlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// stream reads part of an object that never changes. If a reply breaks off or stalls, it asks for the rest.
type stream struct {
	ctx    context.Context
	bucket bucket.Bucket
	key    string
	// offset and length are of what is left to read.
	offset, length int64

	body   io.ReadCloser
	cancel context.CancelFunc
}

// openStream is a Get that is retried.
func openStream(ctx context.Context, b bucket.Bucket, key string, offset, length int64) (io.ReadCloser, error) {
	s := &stream{ctx: ctx, bucket: b, key: key, offset: offset, length: length}
	err := pacesOf(b).reads.retry(ctx, 0, s.request)
	if err != nil {
		return nil, err
	}
	return s, nil
}

// request gets a body that outlives the time limit of the attempt.
func (s *stream) request(attempt context.Context) error {
	streaming, cancel := context.WithCancel(s.ctx)
	detach := context.AfterFunc(attempt, cancel)
	body, err := s.bucket.Get(streaming, s.key, s.offset, s.length)
	if err != nil {
		return cmp.Or(attempt.Err(), err)
	}
	inTime := detach()
	if !inTime {
		return errors.Join(attempt.Err(), body.Close())
	}
	s.body, s.cancel = body, cancel
	return nil
}

func (s *stream) Read(into []byte) (int, error) {
	for attempt := 1; s.length != 0; attempt++ {
		n, err := s.readBody(into)
		if n > 0 {
			return n, nil // The next read meets any error again.
		}
		if err == nil || errors.Is(err, io.EOF) || errors.Is(err, bucket.ErrUnreadable) || attempt == attempts || s.ctx.Err() != nil {
			return 0, err
		}
		_ = s.Close()
		err = pacesOf(s.bucket).reads.retry(s.ctx, 0, s.request)
		if err != nil {
			return 0, err
		}
	}
	return 0, io.EOF
}

func (s *stream) readBody(into []byte) (int, error) {
	watchdog := time.AfterFunc(longestStall, s.cancel)
	n, err := s.body.Read(into)
	s.offset += int64(n)
	if s.length != bucket.ToEnd {
		s.length -= int64(n)
	}
	inTime := watchdog.Stop()
	if !inTime {
		return n, fmt.Errorf("the bucket sent nothing for %v", longestStall)
	}
	return n, err
}

func (s *stream) Close() error {
	defer s.cancel()
	return s.body.Close()
}
