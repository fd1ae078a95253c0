// Package census counts the sources that an answer lacks: those that are behind, and those that have fallen silent.
//
// An aggregator describes each shard in a Report of bounded size. An engine joins the reports of one round in a Census.
// Neither depends on how the facts were found, or on the call that carries them.
package census

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/lru"
)

// Report is what an engine is told of one shard's sources. It does not change once it is sent.
type Report struct {
	Overdue Overdue
	Silent  Silent
	// Regions has the sources that count in another region than the shard's. The fields above leave them out.
	Regions []Shard `cbor:",omitempty"`
	// Searching says that the aggregator has yet to find out how some sources ended before it took the shard. Silent may lack those.
	Searching bool `cbor:",omitempty"`
	// Continued says that an engine has filled those in, from a report that lacked none.
	Continued bool `cbor:",omitempty"`
}

// Unknown stands for the last report of a shard that an engine has not heard of.
var Unknown = Report{Searching: true}

// CompletedBy returns r, with the silent sources of the shard's last report wherever r is still Searching and counts fewer.
// Sources that have returned since then count too, until the search ends.
func (r Report) CompletedBy(last Report) Report {
	if !r.Searching {
		return r
	}
	r.Continued = !last.Searching || last.Continued
	if r.Silent.sources() < last.Silent.sources() {
		r.Silent = last.Silent.unlisted()
	}
	r.Regions = slices.Clone(r.Regions)
	for _, part := range last.Regions {
		i := slices.IndexFunc(r.Regions, func(own Shard) bool { return own.Region == part.Region })
		if i < 0 {
			i, r.Regions = len(r.Regions), append(r.Regions, Shard{Region: part.Region})
		}
		if r.Regions[i].Silent.sources() < part.Silent.sources() {
			r.Regions[i].Silent = part.Silent.unlisted()
		}
	}
	return r
}

// After returns what a report is still good for after so many milliseconds. Sources may have fallen silent since, which it does not have as such.
func (r Report) After(age int64) Report {
	hasOverdue := func(r Report) bool { return len(r.Overdue.Sources)+r.Overdue.Unlisted.Sources > 0 }
	isAnyBehind := hasOverdue(r) || slices.ContainsFunc(r.Regions, func(part Shard) bool { return hasOverdue(part.Report) })
	if age <= SilentAhead || !isAnyBehind && age <= BehindFor-surelyOverdue {
		return r
	}
	silent, _ := r.OnlySilent()
	return silent
}

// OnlySilent returns what a later report can be completed by, after a time in which more sources may have stopped.
func (r Report) OnlySilent() (_ Report, hasAny bool) {
	silent := Unknown.CompletedBy(r)
	silent.Continued = false
	return silent, len(silent.Silent.Groups) > 0 || slices.ContainsFunc(silent.Regions, func(part Shard) bool { return len(part.Silent.Groups) > 0 })
}

// NewReport describes a shard by the progress of its overdue sources, and by what it knows of all.
func NewReport(overdue []pane.Progress, all []Source) Report {
	list := NewOverdue(overdue)
	return Report{Overdue: list, Silent: NewSilent(all, list.Sources...)}
}

// NewRegionalReport is NewReport for a shard in which some sources have regions of their own, which are given by their names.
func NewRegionalReport(overdue []pane.Progress, all []Source, regions map[string]string) Report {
	reportOf := func(region string) Report {
		return NewReport(
			slices.DeleteFunc(slices.Clone(overdue), func(p pane.Progress) bool { return regions[p.Source] != region }),
			slices.DeleteFunc(slices.Clone(all), func(s Source) bool { return regions[s.Name] != region }))
	}
	report := reportOf("")
	for _, region := range slices.Compact(slices.Sorted(maps.Values(regions))) {
		if region != "" {
			report.Regions = append(report.Regions, Shard{Region: region, Report: reportOf(region)})
		}
	}
	return report
}

// Bytes estimates the memory that r takes once it is decoded.
func (r Report) Bytes() int64 {
	bytes := r.Overdue.bytes() + r.Silent.bytes()
	for _, part := range r.Regions {
		bytes += part.Bytes()
	}
	return bytes
}

// Within returns r with as much detail as fits in so many bytes. What is left counts every source that r would, and maybe more.
// The least that it returns takes about a hundred bytes, and 16 for each minute in which sources fell silent.
func (r Report) Within(bytes int64) Report {
	kept := float64(bytes) / float64(max(r.Bytes(), 1))
	r.Regions = slices.Clone(r.Regions)
	for i, part := range r.Regions {
		r.Regions[i].Report = part.Within(int64(kept * float64(part.Bytes())))
		bytes -= r.Regions[i].Bytes()
	}
	r.Silent = r.Silent.within(max(bytes/2, bytes-r.Overdue.bytes()))
	r.Overdue = r.Overdue.within(bytes - r.Silent.bytes())
	if r.Overdue.Unlisted.Sources > 0 {
		r.Silent = r.Silent.unlisted()
	}
	return r
}

// Check fails if a report that came from another node is malformed.
func (r Report) Check() error {
	for _, part := range r.Regions {
		if len(part.Regions) > 0 || part.Check() != nil {
			return errMalformed
		}
	}
	return cmp.Or(r.Overdue.check(), r.Silent.check(len(r.Overdue.Sources)))
}

// Shard is a report, and the region that it is from.
type Shard struct {
	Region string
	Report
}

// Count is what a census says of one answer.
type Count struct {
	// Behind sources have an overdue series that the query may read.
	Behind int
	// Silent sources are further ones, which stopped one of the query's metrics too long ago to be behind with it.
	Silent int
	// Overlap counts the sources in Behind that would otherwise be in Silent.
	Overlap int `cbor:",omitempty"`
	// Outages are those that some of these sources belong to.
	Outages []Outage `cbor:",omitempty"`
	// Doubt is for the engine to fill in.
	Doubt Doubt `cbor:",omitempty"`
}

// Max returns the more cautious of two counts for one answer: the most sources behind, and the most silent ones less those that are among them.
func (c Count) Max(other Count) Count {
	stopped := max(c.Silent+c.Overlap, other.Silent+other.Overlap)
	if other.Behind > c.Behind || other.Behind == c.Behind && other.Overlap < c.Overlap {
		c.Behind, c.Overlap = other.Behind, other.Overlap
	}
	c.Silent = stopped - c.Overlap
	c.Doubt |= other.Doubt
	if len(other.Outages) > len(c.Outages) {
		c.Outages = other.Outages
	}
	return c
}

// Census is the reports of all shards at one moment. It is safe for concurrent use.
type Census struct {
	// overdue has each shard's list. Their rows are numbered in one sequence, up to rows.
	overdue []placed
	rows    int
	regions []region
	bytes   int64
	doubt   Doubt
	// sets has the rows that recent queries have found for a time or for a matcher.
	sets *lru.Cache[setKey, rowSet]
	// outages are by region and set of metrics.
	outages *lru.Cache[outagesKey, []Outage]
}

// placed is a list, the number of its first row, and its shard's region and silent sources.
type placed struct {
	Overdue
	first  int
	region string
	silent Silent
}

// setKey is one of a set of metrics and a time, a matcher, and the name of a label whose values are unknown.
type setKey struct {
	metrics string
	at      int64
	matcher string
	unknown string
}

// New joins some reports, which must have passed Check.
func New(shards ...Shard) *Census {
	shards = splitByRegion(shards)
	c := &Census{regions: regionsOf(shards)}
	for _, shard := range shards {
		c.overdue = append(c.overdue, placed{shard.Overdue, c.rows, shard.Region, shard.Silent})
		c.rows += len(shard.Overdue.Sources)
		c.bytes += shard.Bytes()
		c.doubt |= shard.doubt()
	}
	// This is room for some 250 sets.
	cacheBytes := 256 * (c.rows/8 + 256)
	c.sets = lru.New[setKey, rowSet](cacheBytes)
	const outageBytes = 16 << 10
	c.outages = lru.New[outagesKey, []Outage](outageBytes)
	c.bytes += int64(cacheBytes + outageBytes)
	return c
}

func splitByRegion(shards []Shard) (parts []Shard) {
	for _, shard := range shards {
		parts = append(parts, shard.Regions...)
		shard.Regions = nil
		parts = append(parts, shard)
	}
	return parts
}

// Of returns the census of some sources' progress.
func Of(progress []pane.Progress) *Census {
	return New(Shard{Report: Report{Overdue: NewOverdue(progress)}})
}

// Bytes estimates the most memory that c holds.
func (c *Census) Bytes() int64 { return c.bytes }

// Count counts the sources that are behind or silent at t, for a query with the given selectors.
// It counts every suspect. Recount leaves out those that the raw store has cleared.
func (c *Census) Count(t int64, selectors ...pane.Selector) Count {
	return c.Recount(c, Findings{}, t, selectors...)
}

// Recount is Count, but with the sources that are behind in another census, and with what has been found since.
func (c *Census) Recount(other *Census, found Findings, t int64, selectors ...pane.Selector) (count Count) {
	if len(selectors) == 0 {
		return Count{}
	}
	behind := other.newSet()
	for i, selector := range selectors {
		behind.addAll(other.behind(t, []pane.Selector{selector}).without(other.rowsOf(found.Lacking[i])))
	}
	behind = behind.without(other.rowsOf(found.CaughtUp))
	count.Behind = other.countUnlisted(t)
	if other == c && len(found.Behind) == 0 {
		count.Behind += behind.size()
	} else {
		names := other.namesOf(behind)
		maps.Copy(names, found.Behind)
		count.Behind += len(names)
		behind = c.rowsOf(names)
	}

	c = c.withoutSilent(found.Returned)
	metrics := metricsOf(selectors)
	for _, r := range c.regions {
		count.Silent += r.silent(metrics, t)
	}
	for i := range c.overdue {
		count.Overlap += c.overdue[i].overlap(behind, metrics, pane.Span{To: t})
	}
	count.Silent -= count.Overlap
	count.Outages = c.outagesAt(t, metrics, behind, c.rowsOf(found.CaughtUp))
	return count
}

func metricsOf(selectors []pane.Selector) pane.Metrics {
	metrics := selectors[0].Metrics()
	for _, selector := range selectors[1:] {
		metrics = metrics.Union(selector.Metrics())
	}
	return metrics
}

func (c *Census) namesOf(rows rowSet) map[string]bool {
	names := map[string]bool{}
	for _, list := range c.overdue {
		for row, name := range list.Sources {
			if rows.has(list.first + row) {
				names[name] = true
			}
		}
	}
	return names
}

func (c *Census) rowsOf(names map[string]bool) rowSet {
	rows := c.newSet()
	if len(names) == 0 {
		return rows
	}
	for _, list := range c.overdue {
		for row, name := range list.Sources {
			if names[name] {
				rows.add(list.first + row)
			}
		}
	}
	return rows
}

// countUnlisted counts the sources that are behind at t and have no row.
func (c *Census) countUnlisted(t int64) (n int) {
	for i := range c.overdue {
		n += c.overdue[i].Unlisted.at(t)
	}
	return n
}

// countIn counts those of some rows that are of a region, and its unlisted sources that are behind at t.
func (c *Census) countIn(region string, rows rowSet, t int64) (n int) {
	for i := range c.overdue {
		list := &c.overdue[i]
		if list.region != region {
			continue
		}
		n += list.Unlisted.at(t)
		for row := range list.Sources {
			if rows.has(list.first + row) {
				n++
			}
		}
	}
	return n
}

// overlap counts the list's sources that are behind, and first fell silent for one of the metrics in a span.
func (p *placed) overlap(behind rowSet, metrics pane.Metrics, since pane.Span) (n int) {
	for _, g := range p.silent.Groups {
		if len(g.Listed) == 0 || !g.isFirstOf(metrics) {
			continue
		}
		for _, stop := range g.Listed {
			if has(since, stop.Since) && behind.has(p.first+int(stop.Row)) {
				n++
			}
		}
	}
	return n
}

// Behind returns the progress of the listed sources that Count counts as behind. Their labels are left open.
func (c *Census) Behind(t int64, selectors ...pane.Selector) []pane.Progress {
	return c.progressOf(c.behind(t, selectors))
}

func (c *Census) progressOf(rows rowSet) (sources []pane.Progress) {
	if rows.size() == 0 {
		return nil
	}
	for _, list := range c.overdue {
		sources = append(sources, list.progress(func(row int32) bool { return rows.has(list.first + int(row)) })...)
	}
	return sources
}

func (c *Census) behind(t int64, selectors []pane.Selector) rowSet {
	if c.rows == 0 {
		return nil
	}
	found := c.newSet()
	for _, selector := range selectors {
		some := slices.Clone(c.overdueAt(selector.Metrics(), t))
		for _, m := range selector {
			if m.Name != model.MetricNameLabel {
				some.keepOnly(c.matching(m))
			}
		}
		found.addAll(some)
	}
	return found
}

func (c *Census) overdueAt(metrics pane.Metrics, t int64) rowSet {
	return c.cached(setKey{metrics: keyOf(metrics), at: t}, func(list Overdue, add func(int32)) { list.at(metrics, t, add) })
}

func (c *Census) matching(m *labels.Matcher) rowSet {
	return c.cached(setKey{matcher: m.String()}, func(list Overdue, add func(int32)) { list.matching(m, add) })
}

// cached returns the rows that find adds of each list. The caller must not change the set.
func (c *Census) cached(key setKey, find func(list Overdue, add func(row int32))) rowSet {
	set, ok := c.sets.Get(key)
	if ok {
		return set
	}
	set = c.newSet()
	for _, list := range c.overdue {
		find(list.Overdue, func(row int32) { set.add(list.first + int(row)) })
	}
	c.sets.Put(key, set, 8*len(set)+len(key.metrics)+len(key.matcher)+len(key.unknown)+192)
	return set
}

func (c *Census) newSet() rowSet { return make(rowSet, (c.rows+63)/64) }

func has(span pane.Span, t int64) bool { return span.From <= t && t <= span.To }

// keyOf makes a set of metrics a map's key.
func keyOf(metrics pane.Metrics) string {
	key := make([]byte, 0, 4*len(metrics))
	for _, metric := range metrics {
		key = binary.LittleEndian.AppendUint32(key, uint32(metric))
	}
	return string(key)
}
