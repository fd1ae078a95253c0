package evaluate

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/pane"
	"github.com/pellucid-freight/terrace/internal/samples"
)

const (
	// scanSlack is how much time is always worth reading in vain, to save a read.
	scanSlack = 10 * 60_000
	// maxRunBytes bounds the samples of one series that are in memory at once: a day at ten a second.
	maxRunBytes = 16 << 20
)

// errUnwanted ends a scan whose jobs have all failed.
var errUnwanted = errors.New("no job is left")

// scan is one read that serves several tasks.
type scan struct {
	span pane.Span
	// byName has the tasks of each metric, or only those whose selector allows several.
	byName map[string][]*task
	tasks  []*task
	// shared are the matchers that all tasks have.
	shared []*labels.Matcher
}

// planScans groups tasks into few reads, none of which reads much that no task needs.
// Over the network one read takes several metrics. On disk each metric lies apart anyway.
func planScans(tasks []*task, local bool) []*scan {
	length := func(s pane.Span) int64 { return s.To - s.From }
	slices.SortStableFunc(tasks, func(a, b *task) int { return cmp.Compare(length(b.span), length(a.span)) })
	var scans []*scan
	for _, t := range tasks {
		i := slices.IndexFunc(scans, func(s *scan) bool {
			grown, sameName := length(hull(s.span, t.span)), s.byName[t.name] != nil
			if sameName && len(common(s.shared, t.rest)) == len(s.shared) { // s reads t's series already
				return grown <= length(s.span)+length(t.span)+scanSlack
			}
			return t.name != "" && (sameName || !local && s.byName[""] == nil) && grown <= 2*length(t.span)+scanSlack
		})
		if i < 0 {
			i, scans = len(scans), append(scans, &scan{span: t.span, byName: map[string][]*task{}, shared: t.rest})
		}
		s := scans[i]
		s.span, s.shared = hull(s.span, t.span), common(s.shared, t.rest)
		s.byName[t.name], s.tasks = append(s.byName[t.name], t), append(s.tasks, t)
	}
	return scans
}

func hull(a, b pane.Span) pane.Span { return pane.Span{From: min(a.From, b.From), To: max(a.To, b.To)} }

func common(a, b []*labels.Matcher) (both []*labels.Matcher) {
	for _, m := range a {
		if slices.ContainsFunc(b, func(o *labels.Matcher) bool { return o.Type == m.Type && o.Name == m.Name && o.Value == m.Value }) {
			both = append(both, m)
		}
	}
	return both
}

// scanner takes series from storage to tasks, one at a time.
type scanner struct {
	*call
	scan *scan
	// matched are the tasks that want the series.
	matched []*task
	series  series
	machine machine
	// decoded counts the bytes that need has asked for.
	decoded int64
}

// readLocal reads an agent's own store, and decodes only the chunks that digests cannot stand for.
func (r *scanner) readLocal(ctx context.Context, snapshot *samples.Snapshot) error {
	need := r.need
	return snapshot.Scan(ctx, r.scan.tasks[0].name, r.scan.span, func(s *samples.Series) error {
		if !r.match(s.Labels()) {
			return nil
		}
		r.decoded = 0
		if err := s.Read(&r.series.run, need); err != nil {
			return err
		}
		setHints(&r.series.run)
		return r.take(ctx, r.decoded <= maxRunBytes)
	})
}

func (r *scanner) need(d *samples.Digest) (need samples.Need) {
	for _, t := range r.matched {
		if need = max(need, t.need(d)); need == samples.NeedSamples {
			if r.decoded += 16 * int64(d.Count); r.decoded > maxRunBytes {
				return samples.NeedNothing
			}
			break
		}
	}
	return need
}

// setHints gives counter histograms the reset hints that a raw store would: it does not keep a sender's,
// and says "no reset" where it has checked. That also spares each window from checking again.
func setHints(run *samples.Run) {
	var previous *histogram.FloatHistogram
	for _, s := range run.Others {
		if samples.IsStale(s) {
			continue
		}
		if h := s.H; h.CounterResetHint != histogram.GaugeType {
			h.CounterResetHint = histogram.UnknownCounterReset
			if previous != nil && !h.DetectReset(previous) {
				h.CounterResetHint = histogram.NotCounterReset
			}
		}
		previous = s.H
	}
}

// readAny reads any querier, in one pass over each series.
func (r *scanner) readAny(ctx context.Context, querier storage.Querier) error {
	matchers := r.scan.shared
	if r.scan.byName[""] == nil {
		matchers = append(slices.Clip(matchers), oneOf(labels.MetricName, slices.Collect(maps.Keys(r.scan.byName))))
	}
	var it chunkenc.Iterator
	return selectEach(ctx, querier, r.sources, r.scan.span, matchers, func(s storage.Series) error {
		if !r.match(s.Labels()) {
			return nil
		}
		it = s.Iterator(it)
		whole, err := r.series.run.Drain(it, r.scan.span, maxRunBytes)
		if err != nil {
			return err
		}
		return r.take(ctx, whole)
	})
}

// match moves to a series, and reports whether any task wants it.
func (r *scanner) match(ls labels.Labels) bool {
	s := &r.series
	var ok bool
	if s.sourceLabel, ok = r.sources.find(ls); !ok {
		return false
	}
	s.labels, s.hasDropped, r.matched = ls, false, r.matched[:0]
	tasks := r.scan.tasks
	if len(r.scan.byName) > 1 {
		tasks = r.scan.byName[ls.Get(labels.MetricName)]
	}
	for _, t := range tasks {
		if samples.Matches(t.rest, ls) && t.wanted() {
			r.matched = append(r.matched, t)
		}
	}
	r.sawTyped = r.sawTyped || isTyped(ls)
	return len(r.matched) > 0
}

// take hands the series to its tasks, or fails them if it was too long to read whole.
func (r *scanner) take(ctx context.Context, whole bool) error {
	for _, t := range r.matched {
		if !whole {
			for _, f := range t.feeds {
				f.job.fail(r.tooLarge(f.job))
			}
		} else if ctx.Err() == nil {
			t.take(&r.series, &r.machine)
			r.settle(ctx)
		}
	}
	if !slices.ContainsFunc(r.scan.tasks, (*task).wanted) {
		return errUnwanted
	}
	return ctx.Err()
}
