// Package census counts the sources that an answer lacks: those that are behind, and those that have fallen silent.
//
// An aggregator describes each shard in a Report of bounded size. An engine joins the reports of one round in a Census.
// Neither depends on how the facts were found, or on the call that carries them.
package census

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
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
	// Outages are those that some of the silent sources belong to.
	Outages []Outage `cbor:",omitempty"`
}

// Max returns the more cautious of two counts for one answer: the most sources behind, and the most silent ones less those that are among them.
func (c Count) Max(other Count) Count {
	stopped := max(c.Silent+c.Overlap, other.Silent+other.Overlap)
	if other.Behind > c.Behind || other.Behind == c.Behind && other.Overlap < c.Overlap {
		c.Behind, c.Overlap = other.Behind, other.Overlap
	}
	c.Silent = stopped - c.Overlap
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
	// sets has the rows that recent queries have found for a time or for a matcher.
	sets *lru.Cache[setKey, rowSet]
	// outages are by region and set of metrics.
	outages *lru.Cache[[2]string, []Outage]
}

// placed is a list, the number of its first row, and its shard's region and silent sources.
type placed struct {
	Overdue
	first  int
	region string
	silent Silent
}

// setKey is either a set of metrics and a time, or a matcher.
type setKey struct {
	metrics string
	at      int64
	matcher string
}

// rowSet has a bit for each row of a Census.
type rowSet []uint64

// New joins some reports, which must have passed Check.
func New(shards ...Shard) *Census {
	shards = splitByRegion(shards)
	c := &Census{regions: regionsOf(shards)}
	for _, shard := range shards {
		c.overdue = append(c.overdue, placed{shard.Overdue, c.rows, shard.Region, shard.Silent})
		c.rows += len(shard.Overdue.Sources)
		c.bytes += shard.Bytes()
	}
	// This is room for some 250 sets.
	cacheBytes := 256 * (c.rows/8 + 256)
	c.sets = lru.New[setKey, rowSet](cacheBytes)
	const outageBytes = 16 << 10
	c.outages = lru.New[[2]string, []Outage](outageBytes)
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
func (c *Census) Count(t int64, selectors ...pane.Selector) Count {
	if len(selectors) == 0 {
		return Count{}
	}
	behind := c.behind(t, selectors)
	count := c.silentBeside(behind, t, selectors)
	count.Behind = c.size(behind, t)
	return count
}

// Recount is Count, but with the sources that are behind in another census, less some of them that have caught up since.
func (c *Census) Recount(other *Census, caughtUp []string, t int64, selectors ...pane.Selector) Count {
	if len(selectors) == 0 || other == c && len(caughtUp) == 0 {
		return c.Count(t, selectors...)
	}
	behind := other.behind(t, selectors)
	names := other.namesOf(behind)
	for _, name := range caughtUp {
		delete(names, name)
	}
	count := c.silentBeside(c.rowsOf(names), t, selectors)
	count.Behind = other.size(behind, t) - len(caughtUp)
	return count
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
	for _, list := range c.overdue {
		for row, name := range list.Sources {
			if names[name] {
				rows.add(list.first + row)
			}
		}
	}
	return rows
}

// size counts some rows that are behind at t, and the unlisted sources that are.
func (c *Census) size(behind rowSet, t int64) (n int) {
	for _, word := range behind {
		n += bits.OnesCount64(word)
	}
	for i := range c.overdue {
		if unlisted := c.overdue[i].Unlisted; has(unlisted.Span, t) {
			n += unlisted.Sources
		}
	}
	return n
}

// silentBeside returns all of a count but Behind, given the rows that are behind.
func (c *Census) silentBeside(behind rowSet, t int64, selectors []pane.Selector) (count Count) {
	metrics := selectors[0].Metrics()
	for _, selector := range selectors[1:] {
		metrics = metrics.Union(selector.Metrics())
	}
	for _, r := range c.regions {
		silent := r.silent(metrics, t)
		if silent > 0 {
			count.Silent += silent
			count.Outages = append(count.Outages, r.largest(c.outagesOf(r, metrics), metrics, t)...)
		}
	}
	for i := range c.overdue {
		count.Overlap += c.overdue[i].overlap(behind, metrics, pane.Span{To: t})
	}
	count.Silent -= count.Overlap
	return count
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

func (c *Census) outagesOf(r region, metrics pane.Metrics) []Outage {
	key := [2]string{r.name}
	// The outages are the same for all metrics that no live source has stopped.
	if slices.ContainsFunc(r.Groups, func(g SilentGroup) bool { return g.Kind.Live && g.Metrics.Meets(metrics) }) {
		key[1] = " " + keyOf(metrics)
	}
	outages, known := c.outages.Get(key)
	if !known {
		outages = r.outages(metrics)
		c.outages.Put(key, outages, 192+len(key[1])+64*len(outages))
	}
	return outages
}

// Behind returns the progress of the listed sources that Count counts as behind. Their labels are left open.
func (c *Census) Behind(t int64, selectors ...pane.Selector) (sources []pane.Progress) {
	found := c.behind(t, selectors)
	for _, list := range c.overdue {
		sources = append(sources, list.progress(func(row int32) bool { return found.has(list.first + int(row)) })...)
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
			if m.Name == model.MetricNameLabel {
				continue
			}
			for i, word := range c.matching(m) {
				some[i] &= word
			}
		}
		for i, word := range some {
			found[i] |= word
		}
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
	c.sets.Put(key, set, 8*len(set)+len(key.metrics)+len(key.matcher)+192)
	return set
}

func (c *Census) newSet() rowSet { return make(rowSet, (c.rows+63)/64) }

func (s rowSet) add(row int) { s[row/64] |= 1 << (row % 64) }

func (s rowSet) has(row int) bool { return s[row/64]&(1<<(row%64)) != 0 }

func has(span pane.Span, t int64) bool { return span.From <= t && t <= span.To }

// keyOf makes a set of metrics a map's key.
func keyOf(metrics pane.Metrics) string {
	key := make([]byte, 0, 4*len(metrics))
	for _, metric := range metrics {
		key = binary.LittleEndian.AppendUint32(key, uint32(metric))
	}
	return string(key)
}
