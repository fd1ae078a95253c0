package scraper

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"
	"unique"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/scrape"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
)

const (
	// reportRoom is what a write keeps free for the series that report on a scrape, such as up.
	reportRoom = 16
	// sampleBytes is about what a float sample adds to a write besides its labels.
	sampleBytes = 32
	// A sample within these is far within the receiver's limits.
	routineAge, routineHistogramBytes = time.Minute, 32 << 10
)

// collector is the storage that scrape loops append to. It makes each scrape one write.
type collector struct {
	order *order
	put   func(lane, []series.Series, shortcut)
	// putEncoded is put for a large scrape.
	putEncoded func(lane, []byte)
	// process is that of the spool.
	process int
	// limits has the size of the largest write.
	limits   remotewrite.Limits
	account  *memory.Account
	sending  *sending
	failures *failureLog
	choices  choices
}

// AppenderV2 implements storage.AppendableV2.
func (c *collector) AppenderV2(ctx context.Context) storage.AppenderV2 { return c.newAppender(ctx) }

func (c *collector) newAppender(ctx context.Context) *appender {
	a := &appender{collector: c, began: time.Now(), external: c.choices.externalLabels(ctx), builder: labels.NewBuilder(labels.EmptyLabels())}
	a.pieceBytes = pieceBytes(c.account)
	a.source = c.order.source()
	a.target, _ = scrape.TargetFromContext(ctx)
	name := a.source.Name
	a.lane = laneOf(ctx, &c.choices, name)
	if !c.choices.isChosen(ctx, name) {
		a.reserved = name
	}
	a.naming = unique.Make(naming{a.source, a.reserved, a.external.present.String()})
	return a
}

type appender struct {
	*collector
	began  time.Time
	target *scrape.Target
	lane   lane
	source labels.Label
	// reserved is the label that the exporter may not set, if any.
	reserved   string
	external   externals
	builder    *labels.Builder
	naming     unique.Handle[naming]
	pieceBytes int

	scraped []scraped
	// bytes is the size of the scrape as a write, and memory what its series take until it is committed.
	bytes, memory int
	// charged has a hold from the first series of a scrape to its end.
	charged memory.Charge
}

// naming is all that the labels of a series depend on, besides those that its loop gives.
type naming struct {
	source             labels.Label
	reserved, external string
}

// name is the labels of a series. It is immutable.
type name struct {
	naming unique.Handle[naming]
	// given are from the loop, and sent are those in the spool. Stored have the source too. They are empty unless the receiver is known to take the series as it is.
	given, sent, stored labels.Labels
	key                 uint64
	// bytes is about what a float of the series adds to a write.
	bytes int
}

// bare returns a name without the labels that are made from the loop's, which a large scrape has no room for.
func (n *name) bare() *name { return &name{given: n.given, key: n.key, bytes: n.bytes} }

type scraped struct {
	*name
	// seen is nil for a new series, and metadata unless that is due.
	seen     *seen
	metadata *description
	sample   series.Sample
}

var buffers = sync.Pool{New: func() any { return new([]scraped) }}

// find returns the name of a series, and what the order has of it. Ref is the key that the loop last got for it, or 0.
func (a *appender) find(ref storage.SeriesRef, given labels.Labels, ends bool) (*name, *seen, seen) {
	now := a.began.UnixMilli()
	entry, known := a.order.look(uint64(ref), now)
	if n := known.name; n != nil && n.naming == a.naming && labels.Equal(n.given, given) {
		return n, entry, known
	}
	// Two loops may give one exported series different labels, as across a reload. Those are two series, each with its own order.
	var sent labels.Labels
	if ends || ref != 0 && len(a.external.former) > 0 {
		sent = a.labelAsBefore(given, uint64(ref), ends)
	} else {
		sent = a.label(given, a.reserved, a.external.present)
	}
	n := &name{naming: a.naming, given: given, sent: sent, key: orderKey(sent, a.source), bytes: int(sent.ByteSize()) + 4*sent.Len() + sampleBytes}
	entry, known = a.order.look(n.key, now)
	if entry != nil && !a.isLarge() && a.limits.TakesAsIs(sent) {
		n.stored = sent
		if !sent.Has(a.source.Name) {
			a.builder.Reset(sent)
			n.stored = a.builder.Set(a.source.Name, a.source.Value).Labels()
		}
	}
	return n, entry, known
}

func (a *appender) Append(
	ref storage.SeriesRef,
	given labels.Labels,
	_, t int64,
	v float64,
	h *histogram.Histogram,
	fh *histogram.FloatHistogram,
	opts storage.AppendV2Options,
) (storage.SeriesRef, error) {
	name, entry, known := a.find(ref, given, value.IsStaleNaN(v))
	isNew := ref == 0
	all, ref := name.sent, storage.SeriesRef(name.key)
	if t < known.newest {
		return 0, storage.ErrOutOfOrderSample // The loop counts it, logs it and goes on.
	}
	if known.newest < 0 && value.IsStaleNaN(v) {
		return ref, nil // It ends a series of a scrape that failed, of which nothing was stored.
	}
	sample := series.Sample{T: t, F: v}
	if h != nil {
		sample.H = h.ToFloat(nil)
	} else if fh != nil {
		sample.H = fh.Copy()
	}
	if sample.H != nil {
		err := sample.H.Validate()
		if err == nil {
			err = native.Admit(sample.H)
		}
		if err != nil {
			return 0, fmt.Errorf("invalid native histogram %s: %w", all, err)
		}
	}
	next := scraped{name: name, seen: entry, sample: sample}
	err := a.admit(next, isNew)
	if err != nil {
		// The loop then fails the scrape, as it does at a sample_limit: it ends the target's series, and sets up to 0.
		a.failures.report(given.Get(model.InstanceLabel), err)
		return 0, err
	}
	if known.isDueDescription(a.began.UnixMilli()) {
		// Prometheus ends the names of up and the like with this byte, to keep them apart from a target's in its cache.
		family := strings.TrimSuffix(opts.MetricFamilyName, "\xff")
		next.metadata = &description{family: strings.Clone(family), Metadata: opts.Metadata}
	}
	if a.isLarge() {
		next.name = name.bare()
	}
	if a.scraped == nil {
		a.scraped = *buffers.Get().(*[]scraped)
	}
	a.scraped = append(a.scraped, next)
	return ref, nil
}

// admit counts a sample against the limits of a scrape, and charges it. What reports on a scrape, or ends a series, never lacks memory.
func (a *appender) admit(s scraped, isNew bool) error {
	a.bytes += s.writeBytes()
	a.memory += scrapedBytes + s.sample.Bytes()
	if !a.isLarge() && !labels.Equal(s.sent, s.given) {
		a.memory += s.bytes
	}
	if isNew {
		a.memory += newSeriesBytes + 2*int(s.given.ByteSize())
	}
	if full := len(a.scraped) >= a.limits.Series-reportRoom || a.bytes > a.limits.DecodedBytes; full && !isReport(s.sent) {
		return fmt.Errorf("a scrape may have about %d series and %d MiB; drop some with metric_relabel_configs", a.limits.Series, a.limits.DecodedBytes>>20)
	}
	if a.charged.Hold == nil {
		a.charged = memory.Charge{Hold: a.account.Open(memory.Upkeep, func(error) {})}
	}
	charge := func() error { return a.charged.Cover(int64(a.memory + pieceCopies*min(a.weight(), a.pieceBytes))) }
	if s.sample.Stale() || isReport(s.sent) {
		_ = charge()
		return nil
	}
	return a.sending.chargeAround(charge)
}

func (a *appender) Rollback() error {
	a.release()
	return nil
}

func (a *appender) release() {
	if a.scraped != nil && !a.isLarge() {
		clear(a.scraped)
		buffers.Put(new(a.scraped[:0]))
	}
	a.charged.Hold.Close()
	a.scraped, a.charged = nil, memory.Charge{}
	a.bytes, a.memory = 0, 0
}

// Commit checks the order again. A page may have a series twice, and the loop of a target that was removed
// sends its staleness markers late, when a new loop may have taken up its series.
func (a *appender) Commit() error {
	defer a.release()
	a.order.mu.Lock()
	defer a.order.mu.Unlock()
	defer a.order.sweep(a.began)
	taken, isLarge := a.scraped[:0], a.isLarge()
	routine := 4*a.bytes < a.limits.DecodedBytes
	for _, s := range a.scraped {
		if s.seen == nil {
			s.seen = a.order.visit(s.key, a.began)
			if s.seen.name == nil && !isLarge {
				s.seen.name = &name{sent: s.sent, key: s.key} // It is enough to end the series by, and matches no naming.
			}
		} else if !isLarge { // Names would nearly double what the agent keeps of a large target.
			s.seen.name = s.name
		}
		if s.sample.T <= s.seen.newest {
			continue
		}
		s.seen.newest, s.seen.target = s.sample.T, a.target
		if s.sample.Stale() {
			s.seen.target = nil
		}
		if s.metadata != nil {
			s.seen.described = a.began.UnixMilli()
		}
		taken = append(taken, s)
		routine = routine && a.isRoutine(s) && s.sample.T == taken[0].sample.T // So no series comes twice.
	}
	if len(taken) == 0 {
		return nil
	}
	if isLarge {
		a.putEncoded(a.lane, a.encodeLarge(taken))
		return nil
	}
	var direct shortcut
	if routine {
		direct = shortcut{source: a.source, labels: func(i int) labels.Labels { return taken[i].stored }}
	}
	a.put(a.lane, a.asSeries(taken), direct)
	return nil
}

// isRoutine reports whether neither the receiver nor order.ahead would change or refuse a sample. The caller holds order.mu.
func (a *appender) isRoutine(s scraped) bool {
	age := a.began.UnixMilli() - s.sample.T
	switch {
	case s.stored.IsEmpty() || s.metadata != nil && !s.metadata.IsEmpty():
		return false
	case s.sample.H != nil && (s.sample.Stale() || s.sample.H.Size() > routineHistogramBytes):
		return false
	}
	return age >= 0 && age < routineAge.Milliseconds() && s.seen.process >= a.process && s.sample.T > s.seen.stored
}

// isReport reports whether a loop writes a series even when the scrape fails.
func isReport(series labels.Labels) bool {
	name := series.Get(model.MetricNameLabel)
	return name == "up" || strings.HasPrefix(name, "scrape_")
}

// labelAsBefore labels a sample like the series that has a key, for a loop that a reload has overtaken.
// For a staleness marker, that may also have changed whether the source label is reserved.
func (a *appender) labelAsBefore(series labels.Labels, key uint64, ends bool) labels.Labels {
	reservations := []string{a.reserved}
	if ends {
		reservations = []string{"", a.source.Name}
	}
	for _, external := range append([]labels.Labels{a.external.present}, a.external.former...) {
		for _, reserved := range reservations {
			if sent := a.label(series, reserved, external); orderKey(sent, a.source) == key {
				return sent
			}
		}
	}
	return a.label(series, a.reserved, a.external.present)
}

// label frees the reserved label, and adds the external ones.
func (a *appender) label(series labels.Labels, reserved string, external labels.Labels) labels.Labels {
	builder, clashes := a.builder, series.Has(reserved)
	if external.IsEmpty() && !clashes {
		return series
	}
	builder.Reset(series)
	if clashes {
		moveAside(builder, reserved)
	}
	external.Range(func(l labels.Label) {
		if builder.Get(l.Name) == "" {
			builder.Set(l.Name, l.Value)
		}
	})
	return builder.Labels()
}
