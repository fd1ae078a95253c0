package ruler

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"
)

// An engine that is cut off from the store and from another engine, and finds no voucher (voucher.go), cannot tell whether
// that one is running its groups. It must repeat its alerts in case none is, and must not reopen one that the other has
// resolved. So it asks Alertmanager: an alert that is gone before its end, with no restart, has been resolved.

// Alertmanager's list of alerts is used for listReuse times as long as it took to read. One round of repeats may take many requests.
const listReuse = 4

// missedAfter is how long an engine may go without an answer before it takes itself to be cut off. The others may have missed it first.
const missedAfter = goneAfter - 2*tick

// isCutOff reports whether the engine is alone, or its rules have not had time to run since it was.
func (r *Ruler) isCutOff(now time.Time, v view) bool {
	if v.alone || v.waiting && now.Sub(r.cutOffAt) < resendEvery {
		r.cutOffAt = now
	}
	return now.Sub(r.cutOffAt) < resendEvery
}

// isolation is what ledgers must know of their engine.
type isolation struct {
	cutOff atomic.Bool
	mu     sync.Mutex
	// inherited has when the alerts that the engine has taken over were last sent before that.
	inherited map[origin]time.Time
	swept     time.Time
}

// origin is a rule's link, and when some of its alerts began, in Unix milliseconds. Relabelling changes neither.
type origin struct {
	link   string
	starts int64
}

func (i *isolation) SetCutOff(isCutOff bool) { i.cutOff.Store(isCutOff) }

func (i *isolation) Inherit(alert *notifier.Alert, sentAgo time.Duration) {
	i.mu.Lock()
	defer i.mu.Unlock()
	now := time.Now()
	if i.inherited == nil {
		i.inherited = map[origin]time.Time{}
	}
	if now.Sub(i.swept) >= resendEvery {
		i.swept = now
		maps.DeleteFunc(i.inherited, func(_ origin, at time.Time) bool { return now.Sub(at) >= validFor })
	}
	i.inherited[origin{alert.GeneratorURL, alert.StartsAt.UnixMilli()}] = now.Add(-sentAgo)
}

func (i *isolation) sentBeforeTakeover(n notice) time.Time {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.inherited[origin{n.GeneratorURL, n.StartsAt.UnixMilli()}]
}

// notice is an alert in Alertmanager's API, after external labels and relabelling.
type notice struct {
	Labels           labels.Labels
	StartsAt, EndsAt time.Time
	GeneratorURL     string
}

// receipt is a firing alert that an Alertmanager has taken. Its times are Unix milliseconds.
type receipt struct{ starts, ends, taken int64 }

// ledger is what one Alertmanager should have of this engine's alerts.
type ledger struct {
	vouchers vouchers
	// mu is held throughout a request. A change of receipts also takes noting, so that they can be read meanwhile.
	mu, noting sync.Mutex
	// These are by the hash of the labels. active is its last list, or nil if it gave none.
	receipts map[uint64]receipt
	active   map[uint64]bool
	// The last list holds until listedUntil. With it, the Alertmanager said when it had started.
	listedUntil, started time.Time
	// swept is when the receipts that had expired were last dropped.
	swept time.Time
}

// post sends a request's alerts, less those that another engine has resolved if this one is cut off.
func (l *ledger) post(ctx context.Context, client *http.Client, request *http.Request, engine *isolation) (*http.Response, error) {
	texts, notices, err := readNotices(request.Body)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	isCutOff := engine.cutOff.Load()
	if isCutOff && time.Now().After(l.listedUntil) {
		l.relist(ctx, client, request)
	}
	var sent []notice
	var kept [][]byte
	for i, n := range notices {
		if isCutOff && l.wasResolved(n, engine) {
			l.note(n)
		} else {
			sent, kept = append(sent, n), append(kept, texts[i])
		}
	}
	body := fmt.Appendf(nil, "[%s]", bytes.Join(kept, []byte(",")))
	response, err := callLike(ctx, client, request, http.MethodPost, "alerts", body)
	if !wasAccepted(response, err) {
		return response, err
	}
	l.sweep() // Receipts outlast an outage, so that a late page which was taken before it is not made up.
	for _, n := range sent {
		l.note(n)
		if l.active != nil {
			l.active[n.Labels.Hash()] = true
		}
	}
	return response, nil
}

// readNotices returns those of a request, also as text.
func readNotices(body io.Reader) (texts []json.RawMessage, notices []notice, err error) {
	err = json.NewDecoder(body).Decode(&texts)
	notices = make([]notice, len(texts))
	for i := 0; err == nil && i < len(texts); i++ {
		err = json.Unmarshal(texts[i], &notices[i])
	}
	return texts, notices, err
}

func (l *ledger) wasResolved(n notice, engine *isolation) bool {
	key, now := n.Labels.Hash(), time.Now()
	r := l.receipts[key]
	shouldHave := r.starts == n.StartsAt.UnixMilli() && r.ends > now.UnixMilli()
	taken := time.UnixMilli(r.taken)
	if !shouldHave {
		taken = engine.sentBeforeTakeover(n)
		shouldHave = now.Sub(taken) < validFor
	}
	return shouldHave && l.started.Before(taken) && n.EndsAt.After(now) && l.active != nil && !l.active[key]
}

func (l *ledger) note(n notice) {
	l.noting.Lock()
	defer l.noting.Unlock()
	l.receipts[n.Labels.Hash()] = receipt{n.StartsAt.UnixMilli(), n.EndsAt.UnixMilli(), time.Now().UnixMilli()}
}

func (l *ledger) sweep() {
	l.noting.Lock()
	defer l.noting.Unlock()
	now := time.Now()
	if now.Sub(l.swept) >= resendEvery {
		l.swept = now
		maps.DeleteFunc(l.receipts, func(_ uint64, r receipt) bool { return r.ends <= now.UnixMilli() })
	}
}

// leaveTimeForAlerts returns a context for a call that precedes a request's alerts.
func leaveTimeForAlerts(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := goneAfter
	if deadline, isSet := ctx.Deadline(); isSet {
		timeout = time.Until(deadline) / 3
	}
	return context.WithTimeout(ctx, timeout)
}

// relist reads the Alertmanager's alerts. If it fails, all are sent: a page too many is better than one too few.
func (l *ledger) relist(ctx context.Context, client *http.Client, like *http.Request) {
	began := time.Now()
	ctx, cancel := leaveTimeForAlerts(ctx)
	defer cancel()
	active := map[uint64]bool{}
	_, err := fetch(ctx, client, like, "alerts", func(body *json.Decoder) error {
		_, err := body.Token()
		for err == nil && body.More() {
			var n notice
			err = body.Decode(&n)
			active[n.Labels.Hash()] = true
		}
		if err == nil {
			_, err = body.Token()
		}
		return err
	})
	var status struct{ Uptime time.Time }
	if err == nil {
		_, err = fetch(ctx, client, like, "status", func(body *json.Decoder) error { return body.Decode(&status) })
	}
	if err != nil {
		l.active, l.listedUntil = nil, time.Now().Add(resendEvery/2)
		return
	}
	l.active, l.listedUntil, l.started = active, time.Now().Add(listReuse*time.Since(began)), status.Uptime
}

// fetch also returns Alertmanager's time, or this machine's if the reply has none.
func fetch(ctx context.Context, client *http.Client, like *http.Request, endpoint string, read func(*json.Decoder) error) (time.Time, error) {
	response, err := callLike(ctx, client, like, http.MethodGet, endpoint, nil)
	if err != nil {
		return time.Time{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return time.Time{}, fmt.Errorf("%s: %s", endpoint, response.Status)
	}
	now, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return now, read(json.NewDecoder(response.Body))
}

// callLike calls an endpoint of the API that a request is for, with its headers.
func callLike(ctx context.Context, client *http.Client, like *http.Request, method, endpoint string, body []byte) (*http.Response, error) {
	path, query, _ := strings.Cut(endpoint, "?")
	address := like.URL.JoinPath("..", path)
	address.RawQuery = query
	request, err := http.NewRequestWithContext(ctx, method, address.String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = like.Header.Clone()
	return client.Do(request)
}
