package census

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// An outage is at least leastOutage sources of one region, and more than one in outageShare, that stopped within together.
const (
	leastOutage, outageShare = 10, 10
	together                 = 5 * minute
)

func isOutage(sources, of int) bool { return sources >= leastOutage && sources*outageShare > of }

// Outage is many sources of a region that stopped together, and have not come back.
type Outage struct {
	Region string
	// Sources is how many they are, and Of how many the region has with them.
	Sources, Of int
	// Since has the times from which the first and the last of them count as silent. It is not set if they are overdue.
	Since pane.Span
	// Overdue means that too few of them are silent yet, and the others are behind.
	Overdue bool `cbor:",omitempty"`
}

// String returns the warning for an answer that lacks the sources.
func (o Outage) String() string {
	where := ""
	if o.Region != "" {
		where = fmt.Sprintf(" in region %q", o.Region)
	}
	if o.Overdue {
		return fmt.Sprintf("Terrace: %d of %d sources%s are overdue together, so this answer lacks their newest samples and may be too low. "+
			"Check their senders, and their network's link to the raw store.", o.Sources, o.Of, where)
	}
	stopped := time.UnixMilli(o.Since.From - BehindFor).UTC().Format(time.RFC3339)
	return fmt.Sprintf("Terrace: %d of %d sources%s fell silent together at about %s, and this answer has nothing of them since. "+
		"Restore them, or run `terrace node remove` for agents that are gone for good.", o.Sources, o.Of, where, stopped)
}

// A metric that is sent irregularly is often overdue on many hosts, and that is no outage of the others. So a source counts towards
// an answer's outage only if it is overdue on that answer's metrics, on `up`, or on all that it sends.
var (
	// everything stands for all of a source's metrics at once. No sender may use its name.
	everything  = pane.MetricsOf("__terrace_everything")
	signsOfLife = everything.Union(pane.MetricsOf("up"))
)

// WithStop returns p with one more lag, for the times at which all its metrics are overdue.
func WithStop(p pane.Progress) pane.Progress {
	stop := pane.Span{From: math.MinInt64, To: math.MinInt64}
	for _, lag := range p.Lags {
		if !lag.Backlog && len(lag.Spans) > 0 {
			last := lag.Spans[len(lag.Spans)-1]
			stop = pane.Span{From: max(stop.From, last.From), To: max(stop.To, last.To)}
		}
	}
	if stop.To > math.MinInt64 {
		p.Lags = append(slices.Clip(p.Lags), pane.Lag{Spans: pane.Spans{stop}, Metrics: everything})
	}
	return p
}

// outagesAt returns the outages that an answer at t has to warn of. It reads some metrics, and lacks the rows in behind.
// The rows in caughtUp are no longer overdue.
func (c *Census) outagesAt(t int64, metrics pane.Metrics, behind, caughtUp rowSet) (outages []Outage) {
	for _, r := range c.regions {
		var silent []Outage
		if r.silent(metrics, t) > 0 {
			silent = r.largest(c.outagesBy(r, metrics, t), metrics, t)
		}
		outages = append(outages, silent...)
		if c.countIn(r.name, behind, t) == 0 {
			continue
		}
		overdue := c.overdueAt(metrics.Union(signsOfLife), t).without(caughtUp)
		o := Outage{Region: r.name, Sources: c.countIn(r.name, overdue, t), Overdue: true}
		lately := pane.Span{From: t - together + 1, To: t}
		if len(silent) == 0 {
			// The sources of one outage pass from behind to silent one by one, and the warning must not lapse meanwhile.
			o.Sources += r.goneIn(lately)
			o.Of = r.goneIn(lately)
		}
		o.Of = max(o.Sources, o.Of+r.liveAt(t))
		if isOutage(o.Sources, o.Of) {
			outages = append(outages, o)
		}
	}
	return outages
}

// goneIn counts the sources that write nothing, and whose first metrics fell silent in a span.
func (r region) goneIn(span pane.Span) (n int) {
	for _, g := range r.Groups {
		if !g.Kind.Live && !g.Kind.Later {
			n += g.stoppedIn(span)
		}
	}
	return n
}

// liveAt counts the sources that are punctual or behind at t. A report calls a source silent a little ahead of time.
func (r region) liveAt(t int64) int {
	return r.Live + r.goneIn(pane.Span{From: t + 1, To: math.MaxInt64})
}

// outagesBy returns the outages of the sources that are silent by t.
func (c *Census) outagesBy(r region, metrics pane.Metrics, t int64) []Outage {
	all := c.outagesOf(r, metrics)
	if !slices.ContainsFunc(all, func(o Outage) bool { return o.Since.To > t }) {
		return all
	}
	key := outagesKey{region: r.name, metrics: " " + keyOf(metrics), by: t}
	return c.cachedOutages(key, func() []Outage { return r.upTo(t).outages(metrics) })
}

// upTo returns the region as it was at t.
func (r region) upTo(t int64) region {
	earlier := region{r.name, Silent{Live: r.liveAt(t)}}
	for _, g := range r.Groups {
		g.Stops = slices.DeleteFunc(slices.Clone(g.Stops), func(stop Stop) bool { return stop.Since > t })
		g.Names = nil
		earlier.Groups = append(earlier.Groups, g)
	}
	return earlier
}

// outagesKey has no time if the outages are of all the sources that a census reports as silent.
type outagesKey struct {
	region, metrics string
	by              int64
}

func (c *Census) outagesOf(r region, metrics pane.Metrics) []Outage {
	key := outagesKey{region: r.name}
	// The outages are the same for all metrics that no live source has stopped.
	if slices.ContainsFunc(r.Groups, func(g SilentGroup) bool { return g.Kind.Live && g.Metrics.Meets(metrics) }) {
		key.metrics = " " + keyOf(metrics)
	}
	return c.cachedOutages(key, func() []Outage { return r.outages(metrics) })
}

func (c *Census) cachedOutages(key outagesKey, find func() []Outage) []Outage {
	outages, known := c.outages.Get(key)
	if !known {
		outages = find()
		c.outages.Put(key, outages, 192+len(key.metrics)+64*len(outages))
	}
	return outages
}

// outages slides a window over the stops of a region. Windows with too many sources make one outage if they overlap.
// A source that still writes takes part only if it has stopped one of the metrics.
func (r region) outages(metrics pane.Metrics) (outages []Outage) {
	groups := slices.DeleteFunc(slices.Clone(r.Groups), func(g SilentGroup) bool {
		if g.Kind.Live {
			return !g.Metrics.Meets(metrics) || g.Kind.Soon && g.Earlier.Meets(metrics)
		}
		return g.Kind.Soon
	})
	stops := joinStops(1, groups...)
	firsts := slices.DeleteFunc(slices.Clone(groups), func(g SilentGroup) bool {
		return g.Kind.Later && (!g.Kind.Live || g.Earlier.Meets(metrics))
	})
	goneAt := map[int64]int{}
	for _, stop := range joinStops(1, slices.DeleteFunc(groups, func(g SilentGroup) bool { return g.Kind.Live })...) {
		goneAt[stop.Since] = stop.Sources
	}
	// These count the sources before each stop, and those of them that write nothing.
	stopped, gone := make([]int, len(stops)+1), make([]int, len(stops)+1)
	for i, stop := range stops {
		stopped[i+1] = stopped[i] + stop.Sources
		gone[i+1] = gone[i] + goneAt[stop.Since]
	}
	between := func(first, last int) Outage {
		since := pane.Span{From: stops[first].Since, To: stops[last].Since}
		return Outage{Region: r.name, Sources: stopped[last+1] - stopped[first], Of: r.Live + gone[last+1] - gone[first], Since: since}
	}

	// The last outage has the stops from began to ended.
	first, began, ended := 0, 0, -1
	for last, stop := range stops {
		for stop.Since-stops[first].Since > together {
			first++
		}
		window := between(first, last)
		if !isOutage(window.Sources, window.Of) {
			continue
		}
		if first > ended {
			began = first
			outages = append(outages, Outage{})
		}
		ended = last
		o := &outages[len(outages)-1]
		if window.Sources > o.Sources {
			*o = window
		}
		o.Since = pane.Span{From: stops[began].Since, To: stop.Since}
	}
	// A source is in one window once, but may be in several. So an outage counts its largest window, or its first stops if they are more.
	for i, o := range outages {
		whole := r.outageOf(firsts, o.Since)
		if whole.Sources > o.Sources {
			outages[i] = whole
		}
	}
	return outages
}

// outageOf counts the sources of some groups that fell silent in a span.
func (r region) outageOf(groups []SilentGroup, since pane.Span) Outage {
	o := Outage{Region: r.name, Of: r.Live, Since: since}
	for _, g := range groups {
		sources := g.stoppedIn(since)
		o.Sources += sources
		if !g.Kind.Live {
			o.Of += sources
		}
	}
	return o
}

// largest returns the largest of the region's outages that has taken a source of the metrics by t, if there is one.
func (r region) largest(outages []Outage, metrics pane.Metrics, t int64) []Outage {
	shown := slices.DeleteFunc(slices.Clone(outages), func(o Outage) bool {
		return !slices.ContainsFunc(r.Groups, func(g SilentGroup) bool {
			span := o.Since
			if g.Kind.Soon { // The outage has the stop before this one.
				span.To += together
			}
			return g.Metrics.Meets(metrics) && g.stoppedIn(span.Intersect(pane.Span{To: t})) > 0
		})
	})
	if len(shown) == 0 {
		return nil
	}
	return []Outage{slices.MaxFunc(shown, func(a, b Outage) int { return cmp.Compare(a.Sources, b.Sources) })}
}
