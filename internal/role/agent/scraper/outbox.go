package scraper

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/time/rate"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
)

const (
	retryPause = 2 * time.Second
	syncEvery  = 2 * time.Second
	// maxJoined bounds a write of several scrapes, uncompressed. A backlog sent one scrape at a time would cost
	// the raw store a record and a sync for each, just as the whole fleet returns.
	maxJoined = 2 << 20
)

// outbox does for scrapes what a sender does for its samples: it keeps them until they are acknowledged.
// A scrape loop never waits for a write.
type outbox struct {
	spool     *spool
	order     *order
	describer *describer
	opts      Options
	receiver  http.Handler
	log       *slog.Logger
	// rejected counts writes, and behind samples.
	rejected, behind prometheus.Counter
	arrived          await.Signal
	sending          sending
	// newest is the last scrape, until it is sent, if it needs no decoding and no checks.
	newest atomic.Pointer[decoded]

	// The rest belongs to run. alone is the place before which scrapes are sent one at a time.
	alone uint64
	// first is the first of the scrapes that are being sent.
	first spooled
	// The scrapes before checked have been checked by some process. This one has noted the samples of those before walked.
	checked, walked uint64
	complaints      rate.Sometimes
}

func newOutbox(opts Options, order *order) (*outbox, error) {
	with := promauto.With(opts.Metrics)
	dropped := with.NewCounter(prometheus.CounterOpts{
		Name: "terrace_agent_scrapes_dropped_total", Help: "Scrapes lost because writes failed for longer than they could wait.",
	})
	complaints := rate.Sometimes{Interval: time.Minute}
	spool, err := openSpool(opts.Dir, opts.BufferBytes, func(cause error) {
		dropped.Inc()
		complaints.Do(func() { opts.Log.Error("dropping a scrape that was never stored", "err", cause) })
	})
	if err != nil {
		return nil, err
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "terrace_agent_scrapes_waiting_bytes", Help: "The size of the scrapes that are not stored yet."}, spool.bytes)
	o := &outbox{
		behind: with.NewCounter(prometheus.CounterOpts{
			Name: "terrace_agent_scraped_samples_behind_total", Help: "Scraped samples that were dropped because their series had a stored one as new.",
		}),
		spool: spool, order: order, describer: newDescriber(opts), opts: opts, log: opts.Log, arrived: await.NewSignal(),
		checked: spool.checked, complaints: rate.Sometimes{Interval: time.Minute},
		rejected: with.NewCounter(prometheus.CounterOpts{
			Name: "terrace_agent_scrapes_rejected_total", Help: "Writes of scrapes of which some samples were refused for good.",
		}),
	}
	opts.Limits.WritePieces = o.writePieces
	o.receiver = remotewrite.Handler(o.write, opts.Limits)
	return o, nil
}

// write stores the samples that are in order.
func (o *outbox) write(ctx context.Context, all []series.Series) ([]series.Refusal, error) {
	o.describer.add(all)
	whole := series.Pieces(func(visit func([]series.Series) error) error { return visit(all) })
	return o.writeInOrder(ctx, whole, func(ctx context.Context, ahead series.Pieces) (refusals []series.Refusal, _ error) {
		err := ahead(func(sampled []series.Series) (err error) {
			refusals, err = o.opts.Write(ctx, sampled)
			return err
		})
		return refusals, err
	})
}

func (o *outbox) writePieces(ctx context.Context, all series.Pieces) ([]series.Refusal, error) {
	return o.writeInOrder(ctx, all, o.opts.WritePieces)
}

// writeInOrder needs a write that visits the pieces once.
func (o *outbox) writeInOrder(ctx context.Context, all series.Pieces, write series.WritePieces) ([]series.Refusal, error) {
	allBehind := 0
	refusals, err := all.WriteChanged(ctx, func(piece []series.Series) ([]series.Series, error) {
		if o.first.number < o.checked {
			return piece, nil
		}
		ahead, behind, err := o.order.ahead(ctx, o.first.process, piece, o.opts.Newest)
		allBehind += behind
		return ahead, err
	}, write)
	if err != nil {
		return nil, err
	}
	o.behind.Add(float64(allBehind))
	return refusals, nil
}

// shortcut has the stored labels of a scrape that is known to pass all checks. The zero value is for any other.
type shortcut struct {
	source labels.Label
	labels func(series int) labels.Labels
}

// decoded is a scrape as Options.Write takes it.
type decoded struct {
	number uint64
	source labels.Label
	series []series.Series
}

// put takes the series over.
func (o *outbox) put(in lane, all []series.Series, direct shortcut) {
	number := o.spool.put(in, remotewrite.Encode(all))
	if direct.labels != nil {
		for i := range all {
			all[i].Labels = direct.labels(i)
		}
		o.newest.Store(&decoded{number, direct.source, all})
	}
	o.arrived.Send()
}

func (o *outbox) putEncoded(in lane, body []byte) {
	o.spool.put(in, body)
	o.arrived.Send()
}

// sendScrapes is send, by a shortcut if the body is just the newest scrape.
func (o *outbox) sendScrapes(ctx context.Context, body []byte, scrapes []spooled) *response {
	newest := o.newest.Swap(nil)
	if newest == nil || len(scrapes) > 1 || newest.number != scrapes[0].number || newest.source != o.opts.Source() {
		return o.send(ctx, body)
	}
	hold := o.opts.Account.Open(memory.Upkeep, func(error) {})
	defer hold.Close()
	if hold.Add(pieceCopies*int64(series.Bytes(newest.series...))) != nil {
		return o.send(ctx, body)
	}
	answer := &response{status: http.StatusNoContent}
	refusals, err := o.opts.Write(memory.With(ctx, hold), newest.series)
	switch {
	case err != nil: // The next attempt goes through the receiver, which tells the causes apart.
		answer.status = http.StatusServiceUnavailable
		answer.WriteString(err.Error())
	case len(refusals) > 0:
		answer.status = http.StatusBadRequest
		fmt.Fprintf(answer, "%d series were refused, such as %s: %s", len(refusals), newest.series[refusals[0].Series].Labels, refusals[0].Cause)
	}
	return answer
}

func (o *outbox) run(ctx context.Context) {
	refusals := rate.Sometimes{Interval: time.Minute}
	var lanes lanes
	for ctx.Err() == nil {
		wanted, trial := lanes.next()
		end := uint64(math.MaxUint64)
		if len(lanes.aside) > 0 {
			var err error
			end, err = o.check(ctx)
			if err != nil { // No write could succeed either.
				await.Sleep(ctx, retryPause)
				continue
			}
		}
		body, sent := o.oldest(wanted, end)
		switch {
		case body == nil && trial:
			lanes.succeeded(nil, trial)
			continue
		case body == nil:
			o.idle(ctx, &lanes)
			continue
		}
		o.first = sent[0]
		answer := o.sendScrapes(ctx, body, sent)
		if answer.status >= http.StatusBadRequest && ctx.Err() == nil {
			refusals.Do(func() { o.log.Warn("a scrape was not stored whole", "status", answer.status, "err", answer.String()) })
		}
		tooLarge := answer.status == http.StatusRequestEntityTooLarge
		// A scrape was charged for its own write, so there may be room for that where there is none for several.
		isShort := strings.Contains(answer.String(), memory.ErrShort.Error())
		if (tooLarge || isShort) && len(sent) > 1 {
			o.alone = sent[len(sent)-1].number + 1
			continue
		}
		if tooLarge {
			answer = o.send(ctx, asFailed(ctx, body))
		}
		if answer.status >= http.StatusInternalServerError {
			lanes.failed(sent, trial)
		} else {
			lanes.succeeded(sent, trial)
			o.spool.done(sent)
			if tooLarge || answer.status >= http.StatusBadRequest {
				o.rejected.Inc()
			}
		}
	}
}

// keepSynced syncs the scrapes that wait, whether writes fail, hang or are only slower than scrapes come.
func (o *outbox) keepSynced(ctx context.Context) {
	for await.Sleep(ctx, syncEvery) {
		if err := o.spool.sync(); err != nil {
			o.complaints.Do(func() { o.log.Warn("some scrapes wait only in memory", "err", err) })
		}
	}
}

// idle waits for a scrape, or for the next trial of a lane.
func (o *outbox) idle(ctx context.Context, l *lanes) {
	if len(l.aside) > 0 {
		await.SleepUnless(ctx, time.Until(l.tryAt), o.arrived)
		return
	}
	select {
	case <-o.arrived:
	case <-ctx.Done():
	}
}

// asFailed returns what is left of a scrape that is too large to store: the series that report on it, with up at 0.
func asFailed(ctx context.Context, body []byte) []byte {
	var all []series.Series
	_ = remotewrite.DecodeInPieces(ctx, body, func(piece []series.Series) error { // Encode made it.
		all = append(all, slices.DeleteFunc(piece, func(s series.Series) bool { return !isReport(s.Labels) || len(s.Samples) == 0 })...)
		return nil
	})
	for _, s := range all {
		if s.Labels.Get(model.MetricNameLabel) == "up" && !s.Samples[0].Stale() {
			s.Samples[0].F = 0
		}
	}
	return remotewrite.Encode(all)
}

// oldest returns the body of the next write of some lanes, which is nil if no scrape before end waits, and its scrapes.
func (o *outbox) oldest(wanted func(lane) bool, end uint64) (body []byte, scrapes []spooled) {
	var bodies [][]byte
	var first spooled
	size := 0
	scrapes = o.spool.peek(wanted, func(scrape spooled, body []byte) bool {
		if scrape.number >= end {
			return false
		}
		more, _ := snappy.DecodedLen(body) // Encode made it.
		// A write sorts its samples by time. That would hide a clock that went back between two processes' scrapes.
		size += more
		if len(bodies) == 0 {
			first = scrape
		} else if size > maxJoined || scrape.process != first.process || first.number < o.alone || first.number < o.checked && scrape.number >= o.checked {
			return false
		}
		bodies = append(bodies, body)
		return true
	})
	if len(bodies) == 0 {
		return nil, nil
	}
	return remotewrite.Join(bodies), scrapes
}

func (o *outbox) send(ctx context.Context, body []byte) *response {
	answer := &response{header: http.Header{}}
	defer o.sending.begin()()
	hold := o.opts.Account.Open(memory.Upkeep, func(error) {})
	defer hold.Close()
	request, _ := http.NewRequestWithContext(memory.With(ctx, hold), http.MethodPost, "/", bytes.NewReader(body)) // the method and URL are valid
	o.receiver.ServeHTTP(answer, request)
	return answer
}

// response is an http.ResponseWriter that keeps what it is given.
type response struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *response) Header() http.Header    { return r.header }
func (r *response) WriteHeader(status int) { r.status = status }
