package rawclient

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"regexp"
)

// Replicas have different limits on a histogram's size while they are upgraded, so one alone may show what the others refuse.
var oversized = regexp.MustCompile(`native histogram size \d+ bytes exceeds limit|` + unevenLimit)

type againKey struct{}

// Again marks the writes of samples that the store has once acknowledged. No one replica's limit on their size decides those.
//
// A new sample is refused by the first replica that finds it too large. Offering it to the others could leave it on one alone.
func Again(ctx context.Context) context.Context { return context.WithValue(ctx, againKey{}, true) }

// push sends a body of Remote Write to a foreign store.
func (r *Remote) push(ctx context.Context, write *pool, body []byte) (*http.Response, error) {
	resp, refusal := r.post(ctx, route{pool: write}, body, "X-Prometheus-Remote-Write-Version")
	if ctx.Value(againKey{}) == nil || len(write.urls) == 1 || !isOversized(refusal) {
		return resp, refusal
	}
	for _, u := range write.urls {
		resp, err := r.watch(ctx, u, func(ctx context.Context) (*http.Response, error) {
			return r.post(ctx, route{pool: &pool{urls: []*url.URL{u}}}, body, "X-Prometheus-Remote-Write-Version")
		})
		switch {
		case isOversized(err):
		case ctx.Err() != nil || !Unavailable(err):
			return resp, err
		default:
			refusal = &statusError{status: http.StatusBadRequest, place: u.Host, text: unevenLimit}
		}
	}
	return nil, refusal
}

func isOversized(err error) bool {
	status, ok := errors.AsType[*statusError](err)
	return ok && status.status == http.StatusBadRequest && says(status.text, oversized)
}

// refuseForNow refuses all of an attempt.
func refuseForNow(a attempt, cause string) (refusals []Refusal) {
	for i, s := range a.series {
		refusals = append(refusals, Refusal{Series: a.origin[i], Times: Times(s.Samples), Cause: cause, ForNow: true})
	}
	return refusals
}
