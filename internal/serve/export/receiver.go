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
)

// refusalStatuses are those that may be about a request's samples. Any other failure is retried unchanged.
var refusalStatuses = []int{http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge}

// answer is the receiver's. Its reason is only ever logged, since it can quote users' labels.
type answer struct {
	status int
	reason string
}

// verdict is what an answer means for the samples of its request.
type verdict int

const (
	// refused means that the receiver may have kept any of them, or none.
	refused verdict = iota
	taken
	// notElected means that the receiver keeps another replica's samples in their place.
	notElected
)

// ticket numbers requests in the order in which they began.
type ticket uint64

// receiverFacts are what answers have shown, and a later run must know.
type receiverFacts struct {
	// Newest is the time of the newest sample that was taken.
	Newest int64
	// Confirms says that some 2xx was not a 202. Some receivers answer 202 for all that they store.
	Confirms bool
}

// receiver sends requests, and remembers what their answers show of the other side. It is safe for concurrent use.
type receiver struct {
	url    string
	client *http.Client
	log    *slog.Logger
	// key is the replica.ExportKey of the store. It goes only with drafts.
	key string
	// offersDrafts is what the latest answer that could tell has said, or nil.
	offersDrafts atomic.Pointer[bool]
	// acceptsPlain says that a request of no replica got a 202.
	acceptsPlain atomic.Bool

	mu    sync.Mutex
	known receiverFacts
	// latest is the ticket of the latest request, and lastTaken that of the latest one whose samples were taken.
	latest, lastTaken ticket
	takenAt           time.Time
}

func newReceiver(url string, client *http.Client, log *slog.Logger) *receiver {
	return &receiver{url: url, client: client, log: log, known: receiverFacts{Newest: never}}
}

// offer sends samples of one origin. It repeats a request that fails, until the deadline.
func (r *receiver) offer(ctx context.Context, all []series.Series, deadline time.Time) (verdict, answer, error) {
	began := r.begin()
	last, err := r.send(ctx, all, deadline)
	if err != nil || last.status/100 != 2 {
		return refused, last, err
	}
	if last.status == http.StatusAccepted && originOf(all[0].Labels) != (origin{}) {
		elects, err := r.mayElect(ctx, deadline)
		if err != nil || elects {
			return notElected, last, err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.known.Newest = max(r.known.Newest, series.Hull(all).To)
	r.lastTaken = max(r.lastTaken, began)
	r.takenAt = time.Now()
	return taken, last, nil
}

// mayElect reports whether a 202 may mean that nothing was stored. It asks with an empty request if no answer has told yet.
func (r *receiver) mayElect(ctx context.Context, deadline time.Time) (bool, error) {
	if !r.facts().Confirms && !r.acceptsPlain.Load() {
		_, err := r.send(ctx, nil, deadline)
		if err != nil {
			return false, err
		}
	}
	return r.facts().Confirms || !r.acceptsPlain.Load(), nil
}

// noteSuccess learns from a 2xx what the receiver's 202 means.
func (r *receiver) noteSuccess(status int, all []series.Series) {
	if status != http.StatusAccepted {
		r.recall(receiverFacts{Newest: never, Confirms: true})
	} else if len(all) == 0 || originOf(all[0].Labels) == (origin{}) {
		r.acceptsPlain.Store(true)
	}
}

func (r *receiver) facts() receiverFacts {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.known
}

// recall adds to what is known.
func (r *receiver) recall(more receiverFacts) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.known = receiverFacts{Newest: max(r.known.Newest, more.Newest), Confirms: r.known.Confirms || more.Confirms}
}

func (r *receiver) newest() int64 { return r.facts().Newest }

// boundary is the time up to which newer samples cannot make one any less acceptable than it is.
func (r *receiver) boundary() int64 { return r.newest() - receiverWindow.Milliseconds() - 1 }

// begin returns the ticket of a new request.
func (r *receiver) begin() ticket {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.latest++
	return r.latest
}

// now returns a ticket that only requests which have yet to begin will exceed.
func (r *receiver) now() ticket {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest
}

// tookSince reports whether the receiver has taken samples in a request that began after a ticket.
func (r *receiver) tookSince(t ticket) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lastTaken > t
}

func (r *receiver) tookWithin(d time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.takenAt.IsZero() && time.Since(r.takenAt) < d
}

// takesDrafts reports whether the receiver is a Terrace that does. It asks with an empty request if no answer has told yet.
func (r *receiver) takesDrafts(ctx context.Context) (bool, error) {
	if r.offersDrafts.Load() == nil {
		_, err := r.send(ctx, nil, time.Now().Add(retryFor))
		if err != nil {
			return false, err
		}
		r.offersDrafts.CompareAndSwap(nil, new(false))
	}
	return *r.offersDrafts.Load(), nil
}

// send returns a 2xx, or one of refusalStatuses.
func (r *receiver) send(ctx context.Context, all []series.Series, deadline time.Time) (answer, error) {
	body := remotewrite.Encode(all)
	hasDrafts := slices.ContainsFunc(all, func(s series.Series) bool { return replica.IsDraft(s.Labels) })
	for wait := firstRetry; ctx.Err() == nil; wait = min(2*wait, pause) {
		isLast := time.Now().After(deadline)
		last, err := r.post(ctx, body, hasDrafts)
		if last.status/100 == 2 {
			r.noteSuccess(last.status, all)
		}
		if err == nil || isLast {
			return last, err
		}
		if wait == pause {
			r.log.Warn("Cannot send a batch, and will try again", "err", err)
		}
		await.Sleep(ctx, wait)
	}
	return answer{}, ctx.Err()
}

func (r *receiver) post(ctx context.Context, body []byte, hasDrafts bool) (answer, error) {
	requestCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sendTimeout)
	defer cancel()
	forget := context.AfterFunc(ctx, func() {
		await.Sleep(requestCtx, stopGrace)
		cancel()
	})
	defer forget()
	request, err := http.NewRequestWithContext(requestCtx, http.MethodPost, r.url, bytes.NewReader(body))
	if err != nil {
		return answer{}, withoutURL(err)
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Header.Set("Content-Encoding", "snappy")
	request.Header.Set("X-Prometheus-Remote-Write-Version", "0.1.0")
	if hasDrafts {
		request.Header.Set(remotewrite.KeyHeader, r.key)
	}
	response, err := r.client.Do(request)
	if err != nil {
		return answer{}, withoutURL(err)
	}
	defer response.Body.Close()
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // The status is the verdict.
	// A failure may be that of a proxy, which says nothing of the receiver.
	if offers := remotewrite.TakesDrafts(response.Header); offers || response.StatusCode/100 == 2 {
		r.offersDrafts.Store(&offers)
	}
	if response.StatusCode/100 != 2 && !slices.Contains(refusalStatuses, response.StatusCode) {
		return answer{}, fmt.Errorf("the receiver answered %s: %q", response.Status, reason)
	}
	return answer{response.StatusCode, string(reason)}, nil
}

// withoutURL leaves out the receiver's URL, whose path or query may hold a password.
func withoutURL(err error) error {
	var named *url.Error
	if errors.As(err, &named) {
		return fmt.Errorf("calling the receiver: %w", named.Err)
	}
	return err
}
