package evaluate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// This file finds what the inputs of summaries take in, and so the moments at which their panes have their samples.

const (
	// measuredSpan is how far back a measurement looks for series.
	measuredSpan = 60 * 60_000
	// Series whose newest samples are up to scrapedTogether apart are measured at one moment.
	scrapedTogether = 20_000
	// maxMoments bounds the panes of one summary that are evaluated.
	maxMoments = 4
	// defaultRate is the samples a minute of a series that has only one so far.
	defaultRate = 4
)

// tail is the last minutes of one series.
type tail struct {
	// span is from the first to the last of so many samples, of which none is a staleness marker.
	span    pane.Span
	samples int
	ended   bool
}

// add takes in the series' next sample.
func (t *tail) add(at int64, isMarker bool) {
	t.ended = isMarker
	if isMarker {
		return
	}
	if t.samples == 0 {
		t.span.From = at
	}
	t.span.To, t.samples = at, t.samples+1
}

// rate returns the samples a minute.
func (t *tail) rate() float64 {
	if t.samples < 2 {
		return defaultRate
	}
	return 60_000 * float64(t.samples-1) / float64(t.span.To-t.span.From)
}

// scrape is the series of one selector and source whose newest samples lie close together.
type scrape struct {
	newest, series int64
	rate           float64
	ended          bool
}

type scrapeKey struct {
	source plan.Source
	slot   int64
	ended  bool
}

// tally is the series of one selector.
type tally struct {
	matchers []*labels.Matcher
	scrapes  map[scrapeKey]scrape
	runs     summary.Runs
	last     labels.Labels
	// mayHaveMore is false if the sources write the metrics now, so that older series are unlikely to match where these do not.
	mayHaveMore bool
}

func (t *tally) add(source plan.Source, end *tail) {
	key := scrapeKey{source, end.span.To / scrapedTogether, end.ended}
	s := t.scrapes[key]
	t.scrapes[key] = scrape{max(s.newest, end.span.To), s.series + 1, s.rate + end.rate(), end.ended}
}

// countRuns notes which labels differ from those of the last series. Only an agent's own store shows its order.
func (t *tally) countRuns(series labels.Labels, inOrder bool) {
	for name := range t.runs {
		if !inOrder || series.Get(name) != t.last.Get(name) {
			t.runs[name]++
		}
	}
	t.last = series
}

// present returns each source's scrapes of its own last minutes, however late it is.
// Those that ended long ago count only if there is no other, as for a batch job.
func (t *tally) present(now int64) []scrape {
	newest := map[plan.Source]int64{}
	for key, s := range t.scrapes {
		newest[key.source] = max(newest[key.source], s.newest)
	}
	var current, former []scrape
	for key, s := range t.scrapes {
		switch {
		case s.newest < newest[key.source]-samples.Silence:
		case s.ended && s.newest < now-samples.Silence:
			former = append(former, s)
		default:
			current = append(current, s)
		}
	}
	if len(current) == 0 {
		return former
	}
	return current
}

// traffic is what a summary's selectors take in: the present series, and their samples a minute.
type traffic struct {
	series int64
	rate   float64
	runs   summary.Runs
	// seen counts the series of all of measuredSpan.
	seen        int64
	scrapes     []scrape
	mayHaveMore bool
}

// add takes in one more selector.
func (t *traffic) add(o *tally, by plan.Grouping, now int64) {
	present := o.present(now)
	for _, s := range present {
		t.series, t.rate = t.series+s.series, t.rate+s.rate
	}
	for _, s := range o.scrapes {
		t.seen += s.series
	}
	t.scrapes, t.mayHaveMore = append(t.scrapes, present...), t.mayHaveMore || o.mayHaveMore
	if len(present) == 0 || by.Without {
		return
	}
	for _, name := range by.Labels {
		if t.runs == nil {
			t.runs = summary.Runs{}
		}
		t.runs[name] += o.runs[name]
	}
}

// moments returns times at which the present series have just had a sample: the newest, and then those of the most other series.
// At any other time a pane may be empty, because its samples are on their way or its window is short.
func (t *traffic) moments() (moments []int64) {
	rest := slices.DeleteFunc(slices.Clone(t.scrapes), func(s scrape) bool { return s.ended })
	if len(rest) == 0 {
		rest = slices.Clone(t.scrapes)
	}
	byTime := func(a, b scrape) int { return cmp.Compare(a.newest, b.newest) }
	order := byTime
	for len(rest) > 0 && len(moments) < maxMoments {
		moment := slices.MaxFunc(rest, order).newest
		moments = append(moments, moment)
		rest = slices.DeleteFunc(rest, func(s scrape) bool { return s.newest <= moment && s.newest >= moment-scrapedTogether })
		order = func(a, b scrape) int { return cmp.Or(cmp.Compare(a.series, b.series), byTime(a, b)) }
	}
	return moments
}

// tallies has that of each distinct selector, by its metric and then by its other matchers.
// Thousands of summaries differ only in their windows and groupings.
type tallies map[string]map[string]*tally

func (all tallies) of(s *selector) *tally {
	if all[s.name] == nil {
		all[s.name] = map[string]*tally{}
	}
	key := fmt.Sprint(s.rest)
	if all[s.name][key] == nil {
		all[s.name][key] = &tally{matchers: s.rest, scrapes: map[scrapeKey]scrape{}, runs: summary.Runs{}, mayHaveMore: true}
	}
	return all[s.name][key]
}

func (e *Evaluator) countInputs(ctx context.Context, q storage.Queryable, sources *sourceSet, now int64) ([]traffic, error) {
	all, leaves := tallies{}, make([][]*tally, len(e.inputs))
	for i, in := range e.inputs {
		for _, l := range in.leaves {
			t := all.of(l.selector)
			leaves[i] = append(leaves[i], t)
			for _, name := range e.plan.Summaries[i].Labels {
				t.runs[name] = 0
			}
		}
	}
	_, local := q.(*samples.Store)
	count := func(ls labels.Labels, end *tail) {
		ls = ls.Copy()
		source, isRecent := e.plan.SourceLabels.Of(ls), end.span.To >= now-samples.Silence
		for _, name := range [...]string{ls.Get(model.MetricNameLabel), ""} {
			for _, t := range all[name] {
				t.mayHaveMore = t.mayHaveMore && (name == "" || !isRecent)
				if !samples.Matches(t.matchers, ls) {
					continue
				}
				t.add(source, end)
				if isRecent {
					t.countRuns(ls, local)
				}
			}
		}
	}
	metrics := []string{""}
	if all[""] == nil {
		metrics = slices.Sorted(maps.Keys(all))
	}
	err := eachTail(ctx, q, sources, pane.Span{From: now - measuredSpan, To: now}, metrics, count)
	inputs := make([]traffic, len(e.inputs))
	for i := range inputs {
		for _, t := range leaves[i] {
			inputs[i].add(t, e.plan.Summaries[i].Grouping, now)
		}
	}
	return inputs, err
}

// eachTail visits every series of some sources and metrics that has samples in a span. The metric "" stands for all.
// It may visit those of other metrics too. It visits each replica's copy, and no beats.
func eachTail(ctx context.Context, q storage.Queryable, sources *sourceSet, span pane.Span, metrics []string, visit func(labels.Labels, *tail)) (err error) {
	querier, err := q.Querier(span.From, span.To)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, querier.Close()) }()
	var reader tailReader
	take := func(ls labels.Labels, err error) error {
		if end := reader.tail(); err == nil && end.samples > 0 && sources.hasSeries(ls) && !replica.IsBeat(ls) {
			visit(ls, &end)
		}
		return err
	}
	if snapshot, ok := querier.(*samples.Snapshot); ok {
		var builder labels.ScratchBuilder
		for i := 0; i < len(metrics) && err == nil; i++ {
			err = snapshot.Scan(ctx, metrics[i], span, func(s *samples.Series) error { return take(s.Key().Labels(&builder), reader.readLocal(s, span)) })
		}
		return err
	}
	return visitAll(ctx, selectAll(ctx, querier, sources, storage.SelectHints{Start: span.From, End: span.To}, nil), func(s storage.Series) error {
		return take(s.Labels(), reader.read(s, span))
	})
}

// tailReader keeps its memory from one series to the next.
type tailReader struct {
	marks     []mark
	run       samples.Run
	needs     samples.Needs
	it        chunkenc.Iterator
	histogram *histogram.FloatHistogram
}

// mark is a sample without its value.
type mark struct {
	at       int64
	isMarker bool
}

// readLocal decodes only the last minutes of a series.
func (r *tailReader) readLocal(s *samples.Series, span pane.Span) error {
	span.From = max(span.From, min(s.Newest(), span.To)-samples.Silence)
	r.marks, r.needs = r.marks[:0], samples.NoNeeds(r.needs).Add(span, samples.NeedSamples)
	err := s.Read(&r.run, r.needs)
	within := r.run.Within(span)
	for sample := range within.All() {
		r.marks = append(r.marks, mark{sample.T, samples.IsStale(sample)})
	}
	return err
}

func (r *tailReader) read(s storage.Series, span pane.Span) error {
	r.marks, r.it = r.marks[:0], s.Iterator(r.it)
	for kind := r.it.Seek(span.From); kind != chunkenc.ValNone && r.it.AtT() <= span.To; kind = r.it.Next() {
		var v float64
		if kind == chunkenc.ValFloat {
			_, v = r.it.At()
		} else {
			_, r.histogram = r.it.AtFloatHistogram(cmp.Or(r.histogram, new(histogram.FloatHistogram)))
			v = r.histogram.Sum
		}
		r.marks = append(r.marks, mark{r.it.AtT(), value.IsStaleNaN(v)})
	}
	return r.it.Err()
}

// tail returns that of the series which was last read.
func (r *tailReader) tail() (t tail) {
	from := int64(math.MinInt64)
	if len(r.marks) > 0 {
		from = r.marks[len(r.marks)-1].at - samples.Silence
	}
	for _, m := range r.marks {
		if m.at >= from {
			t.add(m.at, m.isMarker)
		}
	}
	return t
}
