package rules

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// Verdict is what an Assessment comes to over all summaries. The duties that run at each report need no more.
type Verdict struct {
	// Ready means that the plan serves its whole history at every step. Coarse means that it may become active:
	// each summary has its coarse steps on every holder that is up, and on at least one.
	Ready, Coarse bool
	// Unheld is set if some summary has no holder that is up.
	Unheld bool
	// These are set if the SummaryState of some summary says so.
	Outgrown, Crossed, Crowded bool
	// Unchecked keeps a staged plan from becoming active, since an install in it has yet to be measured. Judge does not set it.
	Unchecked bool
}

// Stuck reports whether some summary cannot become ready without a new plan.
func (v Verdict) Stuck() bool { return v.Unheld || v.Outgrown }

func (v Verdict) and(o Verdict) Verdict {
	return Verdict{
		Ready: v.Ready && o.Ready, Coarse: v.Coarse && o.Coarse, Unheld: v.Unheld || o.Unheld,
		Outgrown: v.Outgrown || o.Outgrown, Crossed: v.Crossed || o.Crossed, Crowded: v.Crowded || o.Crowded,
	}
}

// Verdicts reads each report once, however often it is asked. So a verdict costs as much as the engines are many,
// and not the summaries. It is safe for concurrent use, and the zero value is ready.
type Verdicts struct {
	mu     sync.Mutex
	byPlan map[uint64]*holdings
}

// holdings is what each engine should hold of one plan, and what it last said.
type holdings struct {
	placement *plan.Placement
	// sets are the distinct lists of holders.
	sets     [][]string
	byEngine map[string]*holding
}

type holding struct {
	keys map[pane.Key]bool
	// verdict is that of report, which may be nil.
	report  *controlapi.GenerationReport
	verdict Verdict
}

// Judge returns what Assess would come to.
func (v *Verdicts) Judge(p *plan.Plan, catalog *plan.Catalog, reports Reports) Verdict {
	v.mu.Lock()
	defer v.mu.Unlock()
	h, verdict := v.holdingsOf(p, catalog), Verdict{Ready: true, Coarse: true}
	up := map[string]bool{}
	for _, n := range catalog.Nodes {
		if own := h.byEngine[n.ID]; own != nil && n.Tier == plan.Engine && !catalog.PassesOver(n) {
			up[n.ID] = true
			verdict = verdict.and(own.judge(reports.Generation(n.ID, p)))
		}
	}
	for _, set := range h.sets {
		if !slices.ContainsFunc(set, func(id string) bool { return up[id] }) {
			verdict = verdict.and(Verdict{Unheld: true})
		}
	}
	return verdict
}

func (v *Verdicts) holdingsOf(p *plan.Plan, catalog *plan.Catalog) *holdings {
	placement := catalog.Placement(p.Generation)
	if h := v.byPlan[p.ID]; h != nil && reflect.DeepEqual(h.placement, placement) {
		h.placement = placement // Each record brings a new copy, and the same one is quicker to compare.
		return h
	}
	h, sets := &holdings{placement: placement, byEngine: map[string]*holding{}}, map[string][]string{}
	for held := range p.Held() {
		holders := catalog.Holders(held)
		sets[strings.Join(holders, "\n")] = holders
		for _, id := range holders {
			if h.byEngine[id] == nil {
				h.byEngine[id] = &holding{keys: map[pane.Key]bool{}}
			}
			h.byEngine[id].keys[held.Key] = true
		}
	}
	h.sets = slices.Collect(maps.Values(sets))

	kept := map[uint64]*holdings{p.ID: h}
	for _, g := range catalog.Generations {
		if g.Held() && g.ID != p.ID {
			kept[g.ID] = v.byPlan[g.ID]
		}
	}
	v.byPlan = kept
	return h
}

func (h *holding) judge(report *controlapi.GenerationReport) Verdict {
	if report == nil {
		return Verdict{}
	}
	if report == h.report {
		return h.verdict
	}
	verdict, reported := Verdict{Ready: true, Coarse: true}, 0
	for _, s := range report.Summaries {
		if h.keys[s.Key] {
			reported++
			outgrown := s.Problem != nil && s.Problem.Code == wire.OverBudget
			verdict = verdict.and(Verdict{Ready: s.Ready, Coarse: s.Ready || s.Coarse, Outgrown: outgrown, Crossed: s.Crossed, Crowded: s.Crowded})
		}
	}
	if reported < len(h.keys) {
		verdict = verdict.and(Verdict{})
	}
	h.report, h.verdict = report, verdict
	return verdict
}
