package ruler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
)

// mostRivals bounds the other rules whose points are read beside a rule's own.
const mostRivals = 16

// lineage is the versions of one group. It is immutable.
type lineage struct {
	key, owner string
	// versions has the oldest first.
	versions []*definition
	// alerts is the lineage of the same versions whose recorders are its alerting rules. That one has ofAlerts set.
	alerts   *lineage
	ofAlerts bool
	// recorders has those of its recording rules, in the order of the newest version that has each. byID has the same.
	recorders []*recorder
	byID      map[string]*recorder
	// outputs has every version of every group.
	outputs outputs
}

// recorder is the versions of one rule, the oldest first. They share its id, its metric and its labels.
type recorder struct {
	*lineage
	id, metric string
	versions   []output
	// isWatched is set if an alerting rule reads it, by itself or through other rules.
	isWatched bool
	readership
}

// trace returns the lineages that have recorders. It takes the current versions as link returns them, and the ended ones.
func trace(current, ended []*definition) (all []*lineage) {
	byKey, everyOutput := map[string]*lineage{}, outputs{}
	var copies []*definition
	for _, d := range ended {
		copies = append(copies, new(*d))
	}
	for _, d := range slices.Concat(copies, current) {
		if byKey[d.key] == nil {
			byKey[d.key] = &lineage{key: d.key, owner: d.owner, byID: map[string]*recorder{}, outputs: everyOutput}
			all = append(all, byKey[d.key])
		}
		d.lineage = byKey[d.key]
		d.lineage.versions = append(d.lineage.versions, d)
		everyOutput.add(d)
	}
	for _, d := range copies {
		d.once, d.readsOthers = map[string]bool{}, map[string]bool{}
		for _, s := range d.specs {
			upstream, once := everyOutput.upstreamOf(output{d, s})
			d.once[s.id], d.readsOthers[s.id] = once || d.isMisdated, len(upstream) > 0
		}
	}
	for _, l := range all {
		l.alerts = &lineage{key: l.key, owner: l.owner, versions: l.versions, ofAlerts: true, byID: map[string]*recorder{}, outputs: everyOutput}
		l.findRecorders()
		l.alerts.findRecorders()
		all = append(all, l.alerts)
	}
	everyOutput.noteReaders(slices.Concat(copies, current))
	for _, d := range current {
		d.formerInputs = map[string]formerInputs{}
		for _, s := range d.specs {
			if s.Alert != "" {
				everyOutput.watch(d, s)
			}
		}
	}
	return slices.DeleteFunc(all, func(l *lineage) bool { return len(l.recorders) == 0 })
}

// formerInputs is what an alerting rule reads through all versions of other rules, for as long as ended ones can matter.
type formerInputs struct {
	feeds []feed
	// until is the last time that reads a point of an ended version.
	until time.Time
}

// watch takes note of the recording rules that an alerting rule reads.
func (o outputs) watch(d *definition, alerting *spec) {
	var until int64
	for _, w := range o.recordersReadBy(alerting) {
		w.isWatched = true
		for _, v := range w.versions {
			if v.group.hasEnded() {
				until = max(until, v.spec.times.To, v.spec.end)
			}
		}
	}
	if until != 0 {
		d.formerInputs[alerting.id] = formerInputs{o.feedsOf(alerting), time.UnixMilli(until).Add(dialect.Lookback)}
	}
}

// inputsOf returns an alerting rule's feeds for the times from one on, and whether other rules lie between.
// An edit or a removal does not end the wait for what the earlier version read.
func (d *definition) inputsOf(alerting *spec, from time.Time) (_ []feed, isIndirect bool) {
	if former, found := d.formerInputs[alerting.id]; found && !from.After(former.until) {
		return slices.Concat(d.feeds[alerting.id], endingAt(former.until, former.feeds)), true
	}
	return d.feeds[alerting.id], len(d.upstream[alerting.id]) > 0
}

func (l *lineage) findRecorders() {
	for _, d := range slices.Backward(l.versions) {
		for _, s := range d.specs {
			if (s.Record == "") != l.ofAlerts {
				continue
			}
			if l.byID[s.id] == nil {
				l.byID[s.id] = &recorder{lineage: l, id: s.id, metric: s.metrics()[0]}
				l.recorders = append(l.recorders, l.byID[s.id])
			}
			l.byID[s.id].versions = slices.Insert(l.byID[s.id].versions, 0, output{d, s})
		}
	}
}

// name tells a group's two lineages apart.
func (l *lineage) name() string {
	if l.ofAlerts {
		return l.key + " alerts"
	}
	return l.key
}

// newest returns the version that runs, or else the last that did.
func (l *lineage) newest() *definition { return l.versions[len(l.versions)-1] }

// isOver reports whether the group was removed too long ago to be mended.
func (l *lineage) isOver(now time.Time) bool {
	return l.newest().hasEnded() && now.Sub(time.UnixMilli(l.newest().installed.Until)) > rulegroup.MendedFor
}

// installs returns the times of those that began or ended a version, in order.
func (l *lineage) installs() (times []int64) {
	for _, d := range l.versions {
		times = append(times, d.installed.Since)
		if d.hasEnded() {
			times = append(times, d.installed.Until)
		}
	}
	return times
}

// intervals returns the shortest and the longest of its versions', in milliseconds.
func (l *lineage) intervals() (shortest, longest int64) {
	shortest = math.MaxInt64
	for _, d := range l.versions {
		shortest, longest = min(shortest, d.interval.Milliseconds()), max(longest, d.interval.Milliseconds())
	}
	return shortest, longest
}

// longestDelay is how long before an install the first time of one of its versions may be.
func (l *lineage) longestDelay() (longest time.Duration) {
	for _, d := range l.versions {
		longest = max(longest, d.settle+maxSpread)
	}
	return longest
}

// lookback is the longest of its versions'.
func (l *lineage) lookback() (longest int64) {
	for _, d := range l.versions {
		longest = max(longest, d.lookback())
	}
	return longest
}

// recordersReadBy returns those that a rule reads, by itself or through others. Each comes after those that it reads.
func (o outputs) recordersReadBy(reader *spec) (all []*recorder) {
	seen := map[*recorder]bool{}
	var visit func(*spec)
	visit = func(s *spec) {
		for _, w := range o.recordersOf(s) {
			if seen[w] {
				continue
			}
			seen[w] = true
			for _, v := range w.versions {
				if !v.group.once[w.id] { // Nothing that happens to its inputs can change it.
					visit(v.spec)
				}
			}
			all = append(all, w)
		}
	}
	visit(reader)
	return all
}

// recordersOf returns those that a rule's own selectors read. Some may be listed twice.
func (o outputs) recordersOf(reader *spec) (all []*recorder) {
	for _, selector := range reader.selectors {
		for _, w := range o.writersOf(selector) {
			if w.spec.Record != "" {
				all = append(all, w.group.lineage.byID[w.spec.id])
			}
		}
	}
	return all
}

func (r *recorder) specs() (all []*spec) {
	for _, v := range r.versions {
		all = append(all, v.spec)
	}
	return all
}

// since returns its first time. Earlier points are of versions that the catalog no longer has.
// That need not be the oldest version's, which an edit may have ended before its own first time.
func (r *recorder) since() int64 {
	first := int64(math.MaxInt64)
	for _, v := range r.versions {
		first = min(first, v.spec.times.From)
	}
	return first
}

// until returns the last time at which it has a point or a marker.
func (r *recorder) until() (last int64) {
	for _, v := range r.versions {
		last = max(last, v.spec.times.To, v.spec.end)
	}
	return last
}

// versionAt returns the one that covers a time.
func (r *recorder) versionAt(t int64) (_ output, found bool) {
	i := slices.IndexFunc(r.versions, func(v output) bool { return v.spec.times.Has(t) })
	if i < 0 {
		return output{}, false
	}
	return r.versions[i], true
}

// ends returns the versions whose series end in a span, unless the rule has been put back by then.
func (r *recorder) ends(span pane.Span) (ended []*spec) {
	for i, v := range r.versions {
		isBack := slices.ContainsFunc(r.versions[i+1:], func(next output) bool { return !next.spec.times.Empty() && next.spec.times.From <= v.spec.end })
		if v.spec.end != 0 && span.Has(v.spec.end) && !isBack {
			ended = append(ended, v.spec)
		}
	}
	return ended
}

// outlasts reports whether the rule has begun by a time, and its series end only later, if at all.
func (r *recorder) outlasts(at int64) bool {
	for _, v := range slices.Backward(r.versions) {
		if !v.spec.times.Empty() && v.spec.times.From <= at {
			return v.spec.end == 0 || v.spec.end > at
		}
	}
	return false
}

// endsAfter returns the times of its last markers that depend on the drafts of its metric in some spans.
func (r *recorder) endsAfter(written pane.Spans) pane.Spans {
	var times []pane.Span
	for _, span := range written {
		for _, ended := range r.ends(pane.Span{From: span.From, To: span.To + r.lookback()}) {
			times = append(times, pane.Span{From: ended.end, To: ended.end})
		}
	}
	return pane.Set(times...)
}

// timesIn returns those at which it has points or markers, in order.
func (r *recorder) timesIn(span pane.Span) (times []int64) {
	for _, v := range r.versions {
		for _, at := range v.group.times(span.Intersect(v.spec.times)) {
			times = append(times, at.UnixMilli())
		}
	}
	for _, s := range r.ends(span) {
		times = append(times, s.end)
	}
	slices.Sort(times)
	return times
}

// reading returns the times whose results depend on some samples of its inputs.
func (r *recorder) reading(changed pane.Changes) pane.Spans {
	var times []pane.Span
	for _, v := range r.versions {
		for _, selector := range v.spec.selectors {
			for _, span := range changed.Of(pane.Selector(selector).Metrics()) {
				times = append(times, pane.Span{From: span.From - v.spec.Ahead, To: span.To + v.spec.reach + r.lingering()}.Intersect(v.spec.times))
			}
		}
	}
	return pane.Set(times...)
}

// reaching returns the times whose points, or whose inputs, lie in some spans.
func (r *recorder) reaching(spans pane.Spans) pane.Spans {
	return r.reading(pane.OfAll(spans...)).Union(spans)
}

// hasSums reports whether a version that has times in a span adds up series, which nodes may do in any order.
func (r *recorder) hasSums(span pane.Span) (found bool) {
	for _, v := range r.versions {
		parser.Inspect(v.spec.expr, func(node parser.Node, _ []parser.Node) error {
			aggregate, isAggregate := node.(*parser.AggregateExpr)
			adds := isAggregate && slices.Contains([]parser.ItemType{parser.SUM, parser.AVG, parser.STDDEV, parser.STDVAR}, aggregate.Op)
			found = found || adds && !span.Intersect(v.spec.times).Empty()
			return nil
		})
	}
	return found
}

// rivals returns other rules that may give one of its series. Its successors come first, and then the rest by precedence.
func (r *recorder) rivals() []*recorder {
	var all []*recorder
	seen, isSuccessor := map[*recorder]bool{r: true}, map[string]int{}
	for _, o := range r.outputs[r.metric] {
		if other := o.group.lineage.byID[o.spec.id]; other != nil && !seen[other] && mayAgree(r.versions[0].spec.labels, o.spec.labels) {
			seen[other] = true
			all = append(all, other)
		}
	}
	for _, v := range r.versions {
		if next := v.spec.successor; next != nil {
			isSuccessor[next.spec.id] = 1
		}
	}
	slices.SortFunc(all, func(a, b *recorder) int { return cmp.Or(isSuccessor[b.id]-isSuccessor[a.id], a.compare(b)) })
	return all[:min(len(all), mostRivals)]
}

// mayAgree reports whether two rules' labels leave room for a series that has both.
func mayAgree(a, b labels.Labels) bool {
	agree := true
	a.Range(func(l labels.Label) { agree = agree && (!b.Has(l.Name) || b.Get(l.Name) == l.Value) })
	return agree
}

// compare orders rules by precedence. Of two that give a series different values, Prometheus keeps the first to run.
func (r *recorder) compare(other *recorder) int {
	return cmp.Or(
		cmp.Compare(r.newest().settle, other.newest().settle), cmp.Compare(r.key, other.key),
		cmp.Compare(slices.Index(r.recorders, r), slices.Index(other.recorders, other)))
}

// nextEnd returns when the first series are due to end that are not yet, or zero.
func (l *lineage) nextEnd(now time.Time) (next time.Time) {
	for _, s := range specsIn(l.versions) {
		if s.endDue.After(now) {
			next = earlier(cmp.Or(next, s.endDue), s.endDue)
		}
	}
	return next
}
