package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/fragment"
)

// Refusal says why a plan does not fit.
type Refusal struct {
	// Query is the one that needs most of Tier, and QueryBytes is what its largest summary needs on one node.
	Query      string    `json:"query"`
	QueryBytes int64     `json:"query_bytes"`
	Tier       plan.Tier `json:"tier"`
	// Needed and Free are the whole plan's bytes on one node, or on all engines together if AllEngines is set.
	Needed     int64 `json:"needed"`
	Free       int64 `json:"free"`
	AllEngines bool  `json:"all_engines,omitempty"`
	// Cores is set if the plan lacks not memory but an agent's processor time. It is what the plan needs of that.
	Cores float64 `json:"cores,omitempty"`
	// Changes would each make the plan fit, as planning it again has shown. The one that gives up least is first.
	Changes []string `json:"changes"`
}

// refuse fills in why the closest plan does not fit, and what would.
func (r *Report) refuse(s *search, all []*kept) {
	tier := engines
	for t := aggregators; t >= agents; t-- {
		if s.memory[t] > s.room.bytes[t] {
			tier = t
		}
	}
	taken := func(k *kept) float64 { return k.load.memory[tier] }
	slow := s.cores > s.room.cores
	if slow {
		tier, taken = agents, func(k *kept) float64 { return k.load.live }
	}
	worst := slices.MaxFunc(all, func(a, b *kept) int { return cmp.Compare(taken(a), taken(b)) })
	culprit := worst.queries[0]
	if i := slices.IndexFunc(worst.queries, func(q int) bool { return s.queries[q].Groups+s.queries[q].GroupsPerAgent > 0 }); i >= 0 {
		culprit = worst.queries[i]
	}
	f := &Refusal{
		Query: s.queries[culprit].Name, QueryBytes: whole(worst.load.memory[tier]), Tier: tiers[tier],
		Needed: whole(s.memory[tier]), Free: whole(s.room.bytes[tier]), AllEngines: tier == engines,
	}
	where := "each " + string(f.Tier)
	switch {
	case tier == engines && worst.load.memory[engines] > s.room.engine:
		f.Needed, f.Free, f.AllEngines = f.QueryBytes, whole(s.room.engine), false
	case tier == engines:
		where = "the engines together, counting copies"
	}
	f.Changes = remedies(s, worst, tier)
	r.Refusal = f
	r.Reason = fmt.Sprintf("query %q does not fit the %s tier: its summary %s has %s groups, %s on the worst agent, and needs %s on one %s. "+
		"The plan needs %s (%d bytes) on %s, and %s (%d bytes) is free for one generation.",
		f.Query, f.Tier, worst.describe(), count(worst.size.groups), count(worst.size.agentGroups), size(float64(f.QueryBytes)), f.Tier,
		size(float64(f.Needed)), f.Needed, where, size(float64(f.Free)), f.Free)
	if slow {
		f.Cores = s.cores
		r.Reason = fmt.Sprintf("query %q does not fit the agent tier: its summary %s has %s groups of %s series on the worst agent, which would not keep up. "+
			"The plan needs %.2g of an agent's cores, and %.2g is free for one generation.",
			f.Query, worst.describe(), count(worst.size.agentGroups), count(worst.size.agentSeries), s.cores, s.room.cores)
	} else if tier != engines && s.cores+3*worst.load.live > s.room.cores && worst.placements[worst.placed].parts < mostParts {
		r.Reason += " In more parts it would take less memory, but each part reads all its series, and that agent would not keep up."
	}
	if held := worst.working.Reserve(worst.size.agentSeries*growth, worst.size.rate); held > 0 && !worst.unknown() && tier != engines {
		r.Reason += fmt.Sprintf(" Its subquery or join holds %s of the %s series on that agent while it makes one pane.", size(held), count(worst.size.agentSeries))
	}
	if worst.unknown() {
		r.Reason += " That size is only assumed, since no series of it were measured. If it is wrong, give the query its groups."
	}
	if len(f.Changes) > 0 {
		r.Reason += " It would fit if you " + strings.Join(f.Changes, ", or ") + "."
	} else {
		r.Reason += " No one change makes it fit: install fewer queries."
	}
}

func whole(bytes float64) int64 { return int64(min(math.Ceil(bytes), math.MaxInt64/2)) }

// edit is a change to a query. It reports whether it changed anything.
type edit struct {
	text  string
	apply func(*plan.Query) bool
}

// edits lists changes that make a query cheaper, from the one that gives up least. Whom is "query x" or "every query".
func edits(whom string) []edit {
	history := func(h int64) edit {
		return edit{fmt.Sprintf("set the history of %s to %s", whom, duration(h)), func(q *plan.Query) bool {
			longer := cmp.Or(q.History, defaultHistory) > h
			if longer {
				q.History = h
			}
			for i := range q.Forms {
				q.Forms[i].History = min(q.Forms[i].History, h)
			}
			return longer
		}}
	}
	steps := edit{"set the steps of " + whom + " to 1m", func(q *plan.Query) bool {
		finer := false
		q.Forms = slices.Clone(fragment.Forms(*q))
		for i, form := range q.Forms {
			if gridOf(form)[0] < minute {
				q.Forms[i].Steps, finer = pane.Grid{minute}, true
			}
		}
		return finer
	}}
	filters := edit{"drop the filters of " + whom, func(q *plan.Query) bool {
		had := len(q.Filters) > 0
		q.Filters, q.Pinned = nil, nil
		return had
	}}
	target := edit{"set the error target of " + whom + " to 2%", func(q *plan.Query) bool {
		tighter := fragment.Target(*q) > 0 && fragment.Target(*q) < 0.02
		if tighter {
			q.Error = new(0.02)
		}
		return tighter
	}}
	return []edit{history(12 * hour), target, history(6 * hour), steps, filters, history(hour), history(15 * minute), history(5 * minute)}
}

// remedies returns the least change to the queries that makes the plan fit, and the least change to the budgets.
func remedies(s *search, worst *kept, tier int) []string {
	fits := func(queries []plan.Query) bool {
		p := newProblem(queries, s.topology, s.measured)
		if p.overgrown {
			return false
		}
		_, _, ok := p.place()
		return ok
	}
	names := make([]string, len(worst.queries))
	for i, q := range worst.queries {
		names[i] = fmt.Sprintf("%q", s.queries[q].Name)
	}
	whom := "query " + names[0]
	if len(names) > 1 {
		whom = "queries " + strings.Join(names, ", ")
	}
	rest := slices.Clone(s.queries)
	for _, q := range slices.Backward(worst.queries) {
		rest = slices.Delete(rest, q, q+1)
	}
	// If the plan does not fit without those queries, no change to them alone can help.
	targets, alone := worst.queries, fits(rest)
	if !alone {
		whom, targets = "every query", make([]int, len(s.queries))
		for i := range targets {
			targets[i] = i
		}
	}
	var changes []string
	for _, e := range edits(whom) {
		edited, changed := slices.Clone(s.queries), false
		for _, q := range targets {
			edited[q].Forms = slices.Clone(edited[q].Forms)
			changed = e.apply(&edited[q]) || changed
		}
		// History costs memory on engines alone.
		if changed && (tier == engines || !strings.HasPrefix(e.text, "set the history")) && fits(edited) {
			changes = append(changes, e.text)
			break
		}
	}
	edited := len(changes) > 0
	if text, ok := largerBudgets(s); ok {
		changes = append(changes, text)
	}
	if alone && !edited {
		changes = append(changes, "remove "+whom)
	}
	return changes
}

// largerBudgets raises each tier that overflows until the plan fits.
func largerBudgets(s *search) (string, bool) {
	t := s.topology.complete()
	var budgets [len(tiers)]int64
	for range 4 {
		need := s.memory
		need[engines] = max(1.1*need[engines]/float64(len(t.Engines)), s.room.engine+s.oversize)
		for tier := range tiers {
			if s.memory[tier] <= s.room.bytes[tier] && (tier != engines || s.oversize < 1) {
				continue
			}
			budgets[tier] = max(roundUp(1.001*need[tier]/generationShare[tier]), roundUp(1.1*float64(budgets[tier])))
		}
		t.Agents.Memory, t.Aggregators.Memory = max(t.Agents.Memory, budgets[agents]), max(t.Aggregators.Memory, budgets[aggregators])
		for i := range t.Engines {
			t.Engines[i].Budget = max(t.Engines[i].Budget, budgets[engines])
		}
		var fits bool
		if s, _, fits = newProblem(s.queries, t, s.measured).place(); fits {
			var texts []string
			for tier, bytes := range budgets {
				if bytes > 0 {
					texts = append(texts, fmt.Sprintf("each %s %s", tiers[tier], size(float64(bytes))))
				}
			}
			return "give " + strings.Join(texts, " and ") + " of memory", true
		}
	}
	return "", false
}

// roundUp returns a whole number of the largest binary unit within bytes, so that it prints as it is.
func roundUp(bytes float64) int64 {
	unit := 1.0
	for bytes >= 1024*unit {
		unit *= 1024
	}
	return whole(math.Ceil(bytes/unit) * unit)
}
