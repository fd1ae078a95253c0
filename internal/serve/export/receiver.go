package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

const (
	sendTimeout = time.Minute
	// stopGrace is how long a stop waits for answers. A request without one is sent again after the next start.
	stopGrace = 5 * time.Second
	// A batch is sent again after firstRetry, and after twice as long each time. Its read of the store stays open, so that ends after retryFor.
	firstRetry, retryFor = 50 * time.Millisecond, time.Minute
	// maxKnown is how many taken samples are kept to repeat. A receiver refuses the repeat of one if it has kept a later sample
	// of that series from a request which it refused.
	maxKnown = 8
)

// refusalStatuses are those that may be about a request's samples. Any other failure is retried unchanged.
var refusalStatuses = []int{http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge}

// refusal is an answer with one of refusalStatuses. Its reason is only ever logged, since it can quote users' labels.
type refusal struct {
	status int
	reason string
}

// ticket numbers requests in the order in which they began.
type ticket uint64

// receiver sends requests, and remembers what their answers show of the other side. It is safe for concurrent use.
type receiver struct {
	url    string
	client *http.Client
	log    *slog.Logger
	// key is the replica.ExportKey of the store. It goes only with drafts.
	key string
	// offersDrafts is what the latest answer that could tell has said, or nil.
	offersDrafts atomic.Pointer[bool]

	mu sync.Mutex
	// newest is the ticket of the latest request, and taken that of the latest one whose samples were taken.
	newest, taken ticket
	// known has one float from each of the latest requests that were taken, latest first, and no series twice.
	known []series.Series
	// takesEmpty says that a request without samples was taken. Until then, emptyRefused is the ticket at the first refusal of one.
	takesEmpty   bool
	emptyRefused ticket
	lastRefusal  refusal
}

// offer reports whether the receiver took a request. If not, it may have kept any part of it, or none.
func (r *receiver) offer(ctx context.Context, all []series.Series) (taken bool, err error) {
	began := r.begin()
	refused, err := r.send(ctx, all)
	if err != nil {
		return false, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if refused != (refusal{}) {
		r.lastRefusal = refused
		return false, nil
	}
	if len(all) > 0 {
		r.taken = max(r.taken, began)
		r.remember(all)
	}
	return true, nil
}

// remember adds the newest float that ends a series of a request to the known ones. The caller holds mu.
func (r *receiver) remember(all []series.Series) {
	var newest series.Series
	for _, one := range all {
		last := one.Samples[len(one.Samples)-1:]
		if last[0].H == nil && !last[0].Stale() && (newest.Samples == nil || newest.Samples[0].T <= last[0].T) {
			newest = series.Series{Labels: one.Labels, Samples: last}
		}
	}
	if newest.Samples == nil {
		return
	}
	newest.Samples = slices.Clone(newest.Samples)
	r.known = slices.DeleteFunc(r.known, func(one series.Series) bool { return labels.Equal(one.Labels, newest.Labels) })
	r.known = slices.Insert(r.known[:min(len(r.known), maxKnown-1)], 0, newest)
}

// offerProbe reports whether the receiver took a probe. It tries only once, since a receiver may turn probes away for good with any status.
func (r *receiver) offerProbe(ctx context.Context, probe series.Series) bool {
	began := r.begin()
	refused, err := r.post(ctx, remotewrite.Encode([]series.Series{probe}), false)
	if err != nil || refused != (refusal{}) {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.taken = max(r.taken, began)
	return true
}

// begin returns the ticket of a new request.
func (r *receiver) begin() ticket {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.newest++
	return r.newest
}

// now returns a ticket that only requests which have yet to begin will exceed.
func (r *receiver) now() ticket {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.newest
}

// tookSince reports whether the receiver has taken samples in a request that began after a ticket.
func (r *receiver) tookSince(t ticket) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.taken > t
}

// checkOpen fails if the receiver refuses even a request without samples, as at a wrong address.
// A receiver that takes samples, and has never taken such a request, is not judged by them.
func (r *receiver) checkOpen(ctx context.Context) error {
	taken, err := r.offer(ctx, nil)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.takesEmpty = r.takesEmpty || taken
	if !taken && r.emptyRefused == 0 {
		r.emptyRefused = r.newest
	}
	if taken || !r.takesEmpty && r.taken > r.emptyRefused {
		return nil
	}
	return fmt.Errorf("the receiver refuses even an empty request, so check its URL: %d %q", r.lastRefusal.status, r.lastRefusal.reason)
}

// repeatKnown sends samples again that the receiver has taken, until it takes one, to see whether it still takes any.
func (r *receiver) repeatKnown(ctx context.Context) (taken bool, err error) {
	for _, known := range r.knownSamples() {
		taken, err = r.offer(ctx, []series.Series{known})
		if err != nil || taken {
			break
		}
	}
	return taken, err
}

func (r *receiver) knownSamples() []series.Series {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.known)
}

func (r *receiver) latestRefusal() refusal {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lastRefusal
}

// send repeats a batch that fails. The refusal is zero if the receiver took it.
func (r *receiver) send(ctx context.Context, all []series.Series) (refusal, error) {
	body, deadline := remotewrite.Encode(all), time.Now().Add(retryFor)
	hasDrafts := slices.ContainsFunc(all, func(s series.Series) bool { return replica.IsDraft(s.Labels) })
	for wait := firstRetry; ctx.Err() == nil; wait = min(2*wait, pause) {
		last := time.Now().After(deadline)
		refused, err := r.post(ctx, body, hasDrafts)
		if err == nil || last {
			return refused, err
		}
		if wait == pause {
			r.log.Warn("Cannot send a batch, and will try again", "err", err)
		}
		await.Sleep(ctx, wait)
	}
	return refusal{}, ctx.Err()
}

func (r *receiver) post(ctx context.Context, body []byte, hasDrafts bool) (refusal, error) {
	requestCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sendTimeout)
	defer cancel()
	forget := context.AfterFunc(ctx, func() {
		await.Sleep(requestCtx, stopGrace)
		cancel()
	})
	defer forget()
	request, err := http.NewRequestWithContext(requestCtx, http.MethodPost, r.url, bytes.NewReader(body))
	if err != nil {
		return refusal{}, withoutURL(err)
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Header.Set("Content-Encoding", "snappy")
	request.Header.Set("X-Prometheus-Remote-Write-Version", "0.1.0")
	if hasDrafts {
		request.Header.Set(remotewrite.KeyHeader, r.key)
	}
	response, err := r.client.Do(request)
	if err != nil {
		return refusal{}, withoutURL(err)
	}
	defer response.Body.Close()
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // The status is the verdict.
	// A failure may be that of a proxy, which says nothing of the receiver.
	if offers := remotewrite.TakesDrafts(response.Header); offers || response.StatusCode/100 == 2 {
		r.offersDrafts.Store(&offers)
	}
	switch {
	case slices.Contains(refusalStatuses, response.StatusCode):
		return refusal{response.StatusCode, string(reason)}, nil
	case response.StatusCode/100 != 2:
		return refusal{}, fmt.Errorf("the receiver answered %s: %q", response.Status, reason)
	}
	return refusal{}, nil
}

// withoutURL leaves out the receiver's URL, whose path or query may hold a password.
func withoutURL(err error) error {
	var named *url.Error
	if errors.As(err, &named) {
		return fmt.Errorf("calling the receiver: %w", named.Err)
	}
	return err
}
