package s3bucket

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	// A bucket that has answered nothing for lookEvery is probed that often, and has that long for each probe.
	lookEvery = 2 * time.Second
	// It has had an outage once outageProbes in a row have failed.
	outageProbes = 2
)

var errLostInOutage = errors.New("the bucket did not answer during an outage, which is over")

// lookout ends the requests that an outage has swallowed, as soon as the bucket answers a later one. They are then repeated.
//
// Their own time limits have grown with each attempt, to allow for a slow bucket. An owner that waited those out
// would stay silent for up to a minute after the outage, and lose its log to a node that had not.
//
// Invariant 17 of docs/design.md: a bucket is used again within 5 s of its return.
type lookout struct {
	next s3.HTTPClient
	// probe makes a small request on a new connection, and reports whether the server answered.
	probe func(context.Context) bool

	mu      sync.Mutex
	waiting map[*waiter]bool
	// silentSince is when the first request after the last answer began, or zero.
	silentSince  time.Time
	failedProbes int
	isWatching   bool
	// lastHadNoReply is about the last request that ended. Its caller may be between two attempts.
	lastHadNoReply bool
}

type waiter struct {
	began time.Time
	end   context.CancelCauseFunc
}

func newLookout(next s3.HTTPClient, probe func(context.Context) bool) *lookout {
	return &lookout{next: next, probe: probe, waiting: map[*waiter]bool{}}
}

// Do implements s3.HTTPClient.
func (l *lookout) Do(request *http.Request) (*http.Response, error) {
	ctx, end := context.WithCancelCause(request.Context())
	w := &waiter{time.Now(), end}
	l.enter(w)
	response, err := l.next.Do(request.WithContext(ctx))
	l.leave(w, err)
	if err != nil {
		if errors.Is(context.Cause(ctx), errLostInOutage) {
			err = errLostInOutage
		}
		end(nil)
		return nil, err
	}
	if !isRefusal(response.StatusCode) {
		l.noteAnswer(w.began)
	}
	response.Body = endingBody{response.Body, end}
	return response, nil
}

// endingBody frees its request's context.
type endingBody struct {
	io.ReadCloser
	end context.CancelCauseFunc
}

func (b endingBody) Close() error {
	defer b.end(nil)
	return b.ReadCloser.Close()
}

func (l *lookout) enter(w *waiter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting[w] = true
	if l.silentSince.IsZero() {
		l.silentSince = w.began
	}
	if !l.isWatching {
		l.isWatching = true
		time.AfterFunc(lookEvery, l.look)
	}
}

func (l *lookout) leave(w *waiter, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.waiting, w)
	l.lastHadNoReply = err != nil
}

// look probes a silent bucket. It runs each lookEvery for as long as some request waits.
func (l *lookout) look() {
	l.mu.Lock()
	l.isWatching = len(l.waiting) > 0
	isNeeded := l.isWatching || l.lastHadNoReply
	isSilent := isNeeded && !l.silentSince.IsZero() && time.Since(l.silentSince) >= lookEvery
	if l.isWatching {
		time.AfterFunc(lookEvery, l.look)
	}
	l.mu.Unlock()
	if !isSilent {
		return
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), lookEvery)
	defer cancel()
	if l.probe(ctx) {
		l.noteAnswer(began)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.silentSince.IsZero() && !l.silentSince.After(began) {
		l.failedProbes++
	}
}

// noteAnswer takes the time at which a request began that the bucket has now answered.
func (l *lookout) noteAnswer(began time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failedProbes >= outageProbes && time.Since(began) < lookEvery { // A slow answer says that the others may yet come.
		for w := range l.waiting {
			if w.began.Before(began) {
				w.end(errLostInOutage)
			}
		}
	}
	l.silentSince, l.failedProbes = time.Time{}, 0
	if len(l.waiting) > 0 {
		l.silentSince = time.Now()
	}
}
