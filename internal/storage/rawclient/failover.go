package rawclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"time"
)

const (
	// hungAfter is how long a call goes unanswered before its address is suspected.
	hungAfter = 2 * time.Second
	// pingTimeout is how long a suspected address has to show that it is only slow.
	pingTimeout = 3 * time.Second
)

var errSilent = errors.New("it answers nothing")

// unquorate matches what a replica of Cortex answers when it cannot reach enough of the others. Those may well reach each other.
var unquorate = regexp.MustCompile(`too many unhealthy instances|live replicas required|code = Unavailable`)

// reach makes a call at whichever address can take it.
//
// An address that answers with a failure is left, but the call is not repeated: the whole store may be overloaded.
// The exceptions are failures that are about that machine.
func (r *Remote) reach(ctx context.Context, method string, to route, body []byte, header http.Header) (resp *http.Response, err error) {
	if len(to.pool.urls) == 1 {
		return r.exchangeAt(ctx, method, to, 0, body, header)
	}
	for range min(maxTries, len(to.pool.urls)) {
		at, look := to.pool.pick()
		if look {
			go func() { // so that a restarted machine gets its share again
				if status := r.ping(context.WithoutCancel(ctx), to.pool.urls[0]); status != 0 && status < http.StatusInternalServerError {
					to.pool.goHome()
				}
			}()
		}
		start := time.Now()
		resp, err = r.watch(ctx, to.pool.urls[at], func(ctx context.Context) (*http.Response, error) {
			return r.exchangeAt(ctx, method, to, at, body, header.Clone())
		})
		if err == nil {
			return resp, nil
		}
		status, answered := errors.AsType[*statusError](err)
		// A 400 to a write is about its data. Cortex also gives one to any read that it could not serve.
		refused := answered && status.status/100 == 4 && status.status != http.StatusNotFound && (to.pool != r.base || overLimit.MatchString(status.text))
		behind := answered && says(status.text, early) // That may be about this machine's clock.
		withdrawn := errors.Is(ctx.Err(), context.Canceled) && time.Since(start) < hungAfter
		if behind || !refused && !withdrawn {
			to.pool.leave(at)
		}
		if answered && !behind && !says(status.text, unquorate) || ctx.Err() != nil {
			break
		}
	}
	return nil, err
}

// watch ends a call early if its machine is silent, as a lost one is, or cut off from its ring. A store that is only slow keeps the call.
func (r *Remote) watch(ctx context.Context, u *url.URL, call func(context.Context) (*http.Response, error)) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	waiting, answered := context.WithCancel(ctx)
	defer answered()
	suspicion := time.AfterFunc(hungAfter, func() {
		if (r.ping(waiting, u) == 0 || r.isCutOff(waiting, u)) && waiting.Err() == nil {
			cancel(errSilent)
		}
	})
	defer suspicion.Stop()
	resp, err := call(ctx)
	if err != nil {
		if cancel(nil); errors.Is(context.Cause(ctx), errSilent) {
			err = fmt.Errorf("%w at %s: %w", errUnreachable, u.Host, errSilent)
		}
		return nil, err
	}
	resp.Body = watchedBody{resp.Body, cancel}
	return resp, nil
}

// isCutOff reports whether a machine of a foreign store cannot answer a small read that needs its peers, while another can.
func (r *Remote) isCutOff(ctx context.Context, u *url.URL) bool {
	at := slices.IndexFunc(r.base.urls, func(base *url.URL) bool { return base.Host == u.Host })
	if r.foreign == nil || at < 0 || len(r.base.urls) < 2 {
		return false
	}
	answers := func(at int, within time.Duration) bool {
		ctx, cancel := context.WithTimeout(ctx, within)
		defer cancel()
		resp, err := r.exchange(ctx, http.MethodGet, route{pool: r.base, path: metadataPath, query: "metric=" + MarkerName}.at(at), nil, http.Header{})
		if err == nil {
			discard(resp)
		}
		return err == nil
	}
	// The other gets less time, so that a ring which is slow all over keeps its calls.
	return !answers(at, pingTimeout) && answers((at+1)%len(r.base.urls), pingTimeout/6)
}

type watchedBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b watchedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// ping returns the status of a request that costs the store nothing, or 0 if there is no answer.
func (r *Remote) ping(ctx context.Context, u *url.URL) int {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	resp, err := r.exchange(ctx, http.MethodHead, u, nil, http.Header{})
	if err == nil {
		discard(resp)
		return resp.StatusCode
	}
	if status, ok := errors.AsType[*statusError](err); ok {
		return status.status
	}
	return 0
}
