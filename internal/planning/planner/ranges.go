package planner

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A summary has one grid for all its history. So a day of fine steps and a month of coarse ones are two summaries,
// unless one costs less.

const (
	week = 7 * day
	// spareShare is how full spare ranges may make any budget.
	spareShare = 0.5
	// Every install builds the spare ranges again. It may read spareSamples for them, and build spareSummaries.
	spareSamples   = 1e9
	spareSummaries = 1000
)

// resolution tells apart the candidates that have the same groups. The zero value is that of most.
type resolution struct {
	// recent is set for one that keeps only minutes, beside one with a longer history.
	recent bool
	// coarse is the finest step of one that keeps more than a day at coarse steps.
	coarse int64
	// spare is set for one that only spare forms read.
	spare bool
}

// coarseStep returns resolution.coarse for a request.
func coarseStep(grid pane.Grid, history int64) int64 {
	if step := slices.Min(grid); step > fragment.FreshStep && history > defaultHistory+slices.Max(grid) {
		return step
	}
	return 0
}

// retained returns the longest history of a request that needs no sample which the store has deleted.
func (p *problem) retained(r *request, expr parser.Expr) int64 {
	slack := max(pane.StartSlack(r.history), slices.Max(r.grid))
	return p.topology.retention() - reachOf(expr) - slack - hour
}

// demandLong is demandEach for a range that a dashboard was saved with. Its author did not ask for a plan, so the
// range is cut to what the store keeps, and no plan is refused for it.
func (p *problem) demandLong(r request, expr parser.Expr, sites, twins []fragment.Site) {
	if most := min(p.retained(&r, expr), maxHistory); most < r.history {
		needed := (p.topology.retention() + r.history - most + day - 1) / day * day
		p.notes[r.index].shortened = fmt.Sprintf("the oldest steps of its range of %s are raw: they need samples of %s, and the raw store keeps %s",
			duration(r.history), duration(needed), duration(p.topology.retention()))
		if most <= 0 {
			return
		}
		r.history = most
	}
	first := len(p.demands)
	p.demandEach(&r, sites, twins)
	for _, d := range p.demands[first:] {
		if d.form != nil {
			d.options = append(d.options, option{drawback: longRaw, instead: d.options[0].uses[0].candidate})
		}
	}
}

// demandSpare adds the idle demands of a query's spare forms, if agents have measured its own, which begin at first.
func (p *problem) demandSpare(like request, first int, twins []fragment.Site) {
	if first == len(p.demands) || len(like.query.Spare) == 0 {
		return
	}
	own := p.demands[first].options[0].uses
	if len(own) == 0 || own[0].candidate.measured.series == 0 {
		return
	}
	if len(p.candidates) > maxCandidates/4 || p.tokens > maxTokens/4 || !p.withinLimits(like.query.Spare) { // The rest is for declared forms.
		return
	}
	// What cannot be served of a spare form is no gap in the query.
	defer func(before notes) { p.notes[like.index] = before }(p.notes[like.index])
	for _, forms := range group(like.query.Spare, func(f plan.Form) int64 { return f.History / week }) {
		first := len(p.demands)
		if !p.demandRange(like, forms, twins) {
			p.demands = p.demands[:first]
			continue
		}
		demands := slices.Clone(p.demands[first:])
		for _, d := range demands {
			d.idle = true
		}
		// The filtered requests choose first, so that the others can read their summaries.
		slices.Reverse(demands)
		p.spare = append(p.spare, demands)
	}
}

// demandRange adds the demands of one spare range, and reports whether summaries could serve all of it.
func (p *problem) demandRange(like request, forms []plan.Form, twins []fragment.Site) bool {
	for _, form := range forms {
		expr, err := dialect.Parse(form.Expr)
		if err != nil || !fragment.Summarised(expr, p.topology.SourceLabels) {
			return false
		}
		r := like
		r.grid = gridOf(form)
		r.history = form.History
		r.spare = true
		r.native = strings.Contains(form.Expr, "histogram_")
		sites := p.sitesOf(&r, expr)
		if r.history > p.retained(&r, expr) {
			return false
		}
		before := len(p.demands)
		p.demandEach(&r, sites, twins)
		if len(p.demands) == before || p.notes[r.index].raw != "" {
			return false
		}
		for _, d := range p.demands[before:] {
			d.options = slices.DeleteFunc(d.options, func(o option) bool { return !isMeasuredAndComplete(o) })
			if len(d.options) == 0 {
				return false
			}
		}
	}
	return true
}

// isMeasuredAndComplete reports whether an option answers all its requests, from summaries whose sizes were measured.
func isMeasuredAndComplete(o option) bool {
	return o.drawback <= oftenRaw && !slices.ContainsFunc(o.uses, func(u use) bool {
		return u.candidate.measured.series == 0 || u.candidate.Kind == plan.Increase
	})
}

var window = regexp.MustCompile(`\[[0-9a-z]+\]`)

// measuredLike returns the identity of a measured summary that differs from another in its windows at most. Agents
// do not measure spare summaries, which have the groups of those.
func (p *problem) measuredLike(id string) string {
	if p.windowless == nil {
		p.windowless = map[string]string{}
		for _, measured := range slices.Sorted(maps.Keys(p.measured.sizes)) {
			key := window.ReplaceAllString(measured, "")
			if p.measured.sizes[measured].groups >= p.measured.sizes[p.windowless[key]].groups {
				p.windowless[key] = measured
			}
		}
	}
	return p.windowless[window.ReplaceAllString(id, "")]
}

// admitSpare adds to a plan that fits the spare ranges that leave it half empty, the weeks before the months.
// It reports whether there were any.
func (s *search) admitSpare() (admitted bool) {
	slices.SortStableFunc(s.spare, func(a, b []*demand) int { return cmp.Compare(a[0].form.history/week, b[0].form.history/week) })
	built := rebuild{samples: map[string]float64{}, summaries: map[*candidate]bool{}}
	for _, demands := range s.spare {
		if !s.halfEmpty() {
			break
		}
		s.resume(demands)
		for _, d := range demands {
			s.chooseBest(d)
		}
		if s.overflow() == 0 && s.halfEmpty() && built.add(demands) {
			admitted = true
		} else {
			s.suspend(demands)
		}
	}
	return admitted
}

func (s *search) withdrawSpare() {
	for _, demands := range s.spare {
		if !demands[0].idle {
			s.suspend(demands)
		}
	}
}

func (s *search) halfEmpty() bool {
	if s.open > spareShare*maxSummaries {
		return false
	}
	for tier, used := range s.used {
		var half usage
		half.Add(s.room.of[tier], spareShare)
		if excess(used, half) > epsilon {
			return false
		}
	}
	return true
}

// rebuild is the work that spare ranges add to each install.
type rebuild struct {
	// samples has those that are read of each metric, and total their sum.
	samples   map[string]float64
	total     float64
	summaries map[*candidate]bool
}

// add takes in the chosen options of some demands, unless they are too much or leave requests to raw.
func (b *rebuild) add(demands []*demand) bool {
	samples, summaries := map[string]float64{}, map[*candidate]bool{}
	total := b.total
	for _, d := range demands {
		o := &d.options[d.chosen]
		if !isMeasuredAndComplete(*o) {
			return false
		}
		for _, u := range o.uses {
			c, metrics := u.candidate, strings.Join(u.candidate.Input.Metrics(), ",")
			known := max(b.samples[metrics], samples[metrics])
			samples[metrics] = max(known, c.size.series*c.size.rate*float64(u.spec.history+c.Input.Reach)/float64(second))
			total += samples[metrics] - known
			if !b.summaries[c] {
				summaries[c] = true
			}
		}
	}
	if total > spareSamples || len(b.summaries)+len(summaries) > spareSummaries {
		return false
	}
	b.total = total
	maps.Copy(b.samples, samples)
	maps.Copy(b.summaries, summaries)
	return true
}

// noteSpare tells each query which of its spare ranges are served.
func (s *search) noteSpare() {
	for _, demands := range s.spare {
		if d := demands[0]; !d.idle {
			s.notes[d.query].add("its graphs of the last " + duration(d.form.history/day*day) + " are served too, in spare room")
		}
	}
}
