package ruler

import (
	"cmp"
	"context"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

const (
	// draftBytes is about what one float takes in drafts, and storedSeriesBytes what a series does besides two copies of its labels.
	draftBytes, storedSeriesBytes = 120, 300
	// earlierBytes is what a point of the lookback takes while it is read.
	earlierBytes = 20
)

// stored is what one read has found, by the id of the rule that wrote it. What senders wrote is under replica.Undrafted.
type stored map[string]*drafts

// of returns what a rule has stored, which may be nothing.
func (s stored) of(id string) *drafts {
	if s[id] == nil {
		s[id] = &drafts{names: seriesSet{}, at: map[int64]map[string]draft{}}
	}
	return s[id]
}

// goingOn returns the series that some rules have open before a time, and will continue or end after it.
// A rule that has ended by then has none, whatever its drafts show: its markers may be lost, or left to another rule.
func (s stored) goingOn(at int64, rules []*recorder) seriesSet {
	open := seriesSet{}
	for _, r := range rules {
		if r.outlasts(at) {
			maps.Copy(open, s.of(r.id).openBefore(at))
		}
	}
	return open
}

// drafts has the highest of one rule's, by time and by the key of the series that reads show.
type drafts struct {
	names seriesSet
	at    map[int64]map[string]draft
	// bytes is what the read has charged for them.
	bytes int64
}

type draft struct {
	series.Sample
	number int
}

// isValue is false for a marker, and for a time that has been withdrawn.
func (d draft) isValue() bool { return !d.Stale() && !replica.IsWithdrawn(d.Sample) }

// put keeps a draft unless there is a higher one.
func (d *drafts) put(key string, point draft) {
	if d.at[point.T] == nil {
		d.at[point.T] = map[string]draft{}
	}
	if old, has := d.at[point.T][key]; !has || old.number < point.number {
		d.at[point.T][key] = point
	}
}

// differs reports whether a series has a value at the time of a point, and another than that.
func (d *drafts) differs(key string, point series.Sample) bool {
	own, has := d.at[point.T][key]
	return has && own.isValue() && !isAlike(own.Sample, point)
}

// timesIn returns those that have a draft, in order.
func (d *drafts) timesIn(span pane.Span) []int64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.at)), func(t int64) bool { return !span.Has(t) })
}

// openBefore returns the series whose last sample before a time is a value.
func (d *drafts) openBefore(end int64) seriesSet {
	open := seriesSet{}
	for _, t := range d.timesIn(pane.Span{From: math.MinInt64, To: end - 1}) {
		for key, point := range d.at[t] {
			d.follow(open, key, point)
		}
	}
	return open
}

// follow brings a set of open series past one draft.
func (d *drafts) follow(open seriesSet, key string, point draft) {
	if point.isValue() {
		open[key] = d.names[key]
	} else if point.Stale() {
		delete(open, key)
	}
}

// digestAt changes whenever a draft is added at a time. No stored sample changes, so their values need not enter it.
func (d *drafts) digestAt(t int64) (digest uint64) {
	for key, point := range d.at[t] {
		digest += xxhash.Sum64String(key) * uint64(2*point.number+1)
	}
	return digest
}

// draftQuery says whose points a read is for.
type draftQuery struct {
	ids, metrics []string
	span         pane.Span
	// lookback is how many milliseconds before the span it looks for open series, and for the times that a rule has run at.
	lookback int64
	// mostBytes, unless it is 0, makes the read fail with errPartTooLarge if they take more.
	mostBytes int64
}

// add asks for a rule and its rivals.
func (q *draftQuery) add(r *recorder, rivals []*recorder) {
	q.ids, q.metrics = append(q.ids, r.id), append(q.metrics, r.metric)
	for _, rival := range rivals {
		q.ids = append(q.ids, rival.id)
	}
}

func (q *draftQuery) matchers() []*labels.Matcher {
	anyOf := func(values []string) string {
		var quoted []string
		for _, value := range slices.Compact(slices.Sorted(slices.Values(values))) {
			quoted = append(quoted, regexp.QuoteMeta(value))
		}
		return strings.Join(quoted, "|")
	}
	writers := "(" + anyOf(q.ids) + "):.*"
	if slices.Contains(q.ids, replica.Undrafted) {
		writers += "|"
	}
	return []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, anyOf(q.metrics)),
		labels.MustNewMatcher(labels.MatchRegexp, replica.Label, writers),
	}
}

// readDrafts makes one read of the store, and charges what it keeps to the hold of ctx.
func (r *Ruler) readDrafts(ctx context.Context, q draftQuery) (stored, error) {
	all, lookbacks, total := stored{}, map[string]lookback{}, int64(0)
	span, hold := pane.Span{From: q.span.From - q.lookback, To: q.span.To}, memory.HoldOf(ctx)
	err := r.eachStored(ctx, span, q.matchers(), func(s storage.Series) error {
		id, number := replica.DraftOf(s.Labels())
		own, name := all.of(id), replica.Shown(s.Labels()).Copy()
		key, bytes := own.names.add(name), int64(storedSeriesBytes+2*name.ByteSize())
		var before []earlierPoint
		err := eachSample(s, span, func(point series.Sample) {
			if point.T < q.span.From {
				before = append(before, earlierPoint{at: point.T, number: int32(number), isStale: point.Stale(), isWithdrawn: replica.IsWithdrawn(point)})
				return
			}
			own.put(key, draft{point, number})
			bytes += draftBytes
			if point.H != nil {
				bytes += int64(point.H.Size())
			}
		})
		if lookbacks[id] == nil {
			lookbacks[id] = lookback{}
		}
		bytes += earlierBytes * int64(lookbacks[id].add(key, before))
		own.bytes, total = own.bytes+bytes, total+bytes
		if q.mostBytes > 0 && total > q.mostBytes {
			return errPartTooLarge
		}
		return cmp.Or(err, hold.Add(bytes))
	})
	for id, own := range lookbacks {
		own.putLast(all.of(id), id != replica.Undrafted)
	}
	return all, err
}

// eachStored visits series as they are stored, with each draft apart.
func (r *Ruler) eachStored(ctx context.Context, span pane.Span, matchers []*labels.Matcher, visit func(storage.Series) error) error {
	return eachSeries(ctx, r.env.Store, span, matchers, visit)
}

func eachSeries(ctx context.Context, store storage.Queryable, span pane.Span, matchers []*labels.Matcher, visit func(storage.Series) error) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	querier, err := store.Querier(span.From, span.To)
	if err != nil {
		return err
	}
	defer querier.Close()
	set := querier.Select(ctx, false, nil, matchers...)
	for err == nil && set.Next() {
		err = visit(set.At())
	}
	return cmp.Or(err, set.Err())
}

func eachSample(s storage.Series, span pane.Span, visit func(series.Sample)) error {
	samples := s.Iterator(nil)
	for kind := samples.Seek(span.From); kind != chunkenc.ValNone && samples.AtT() <= span.To; kind = samples.Next() {
		var point series.Sample
		if kind == chunkenc.ValFloat {
			point.T, point.F = samples.At()
		} else {
			point.T, point.H = samples.AtFloatHistogram(nil)
		}
		visit(point)
	}
	return samples.Err()
}
