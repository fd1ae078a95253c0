package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Refusal says why a plan does not fit.
type Refusal struct {
	// Query is the one that needs most of Resource on Tier, and QueryBytes is what its largest summary needs there.
	Query      string    `json:"query"`
	QueryBytes int64     `json:"query_bytes"`
	Tier       plan.Tier `json:"tier"`
	Resource   Resource  `json:"resource"`
	// Needed and Free are for the whole plan on one node, or on all engines together if AllEngines is set. Like QueryBytes,
	// they are bytes, or bytes a second of traffic, or thousandths of a core, or the milliseconds of a read.
	Needed     int64 `json:"needed"`
	Free       int64 `json:"free"`
	AllEngines bool  `json:"all_engines,omitempty"`
	// Assumed names the summaries whose sizes are only assumed, if they take much of what is short.
	Assumed []string `json:"assumed,omitempty"`
	// Changes would each make the plan fit, as planning it again has shown. The one that gives up least is first.
	Changes []string `json:"changes"`
}

// shortage is the budget that a plan is furthest over.
type shortage struct {
	tier, resource int
	needed, free   float64
	// alone is the summary that no engine has room for, if that is the shortage.
	alone *chosen
}

// of returns what k takes of it.
func (short *shortage) of(k *chosen) float64 {
	if short.tier == agents && short.resource == disk {
		return keptAlone(k.candidate)
	}
	return k.load.of[short.tier][short.resource]
}

// shortage names an agent's processor only if nothing else is short, since splitting a summary trades memory for it.
func (s *search) shortage(all []*chosen) (worst shortage) {
	consider := func(short shortage) {
		if worst.needed == 0 || short.needed*max(worst.free, epsilon) > worst.needed*max(short.free, epsilon) {
			worst = short
		}
	}
	for r := range resources {
		for _, k := range all {
			consider(shortage{engines, r, k.load.unit()[r], s.room.engine[r], k})
		}
		for tier := range tiers {
			if tier != agents || r != cores {
				consider(shortage{tier, r, s.used[tier][r], s.room.of[tier][r], nil})
			}
		}
	}
	if worst.needed <= worst.free {
		consider(shortage{agents, cores, s.used[agents][cores], s.room.of[agents][cores], nil})
	}
	return worst
}

// refuse fills in why the closest plan does not fit, and what would.
func (r *Report) refuse(s *search, all []*chosen, running *plan.Plan) {
	short := s.shortage(all)
	slowest := slices.MaxFunc(s.active(), func(a, b *demand) int { return cmp.Compare(a.options[a.chosen].late, b.options[b.chosen].late) })
	var culprits []int
	if o := &slowest.options[slowest.chosen]; short.needed <= short.free && o.late > 0 {
		wait, c := s.model.wait(o), o.uses[0].candidate
		culprits = []int{slowest.query}
		r.Refusal = &Refusal{
			Query: s.queries[slowest.query].Name, Tier: plan.Engine, Resource: Reads,
			QueryBytes: whole(1000 * wait), Needed: whole(1000 * wait), Free: 1000 * longestWait,
		}
		r.Reason = fmt.Sprintf("query %q could not be served: a graph of it reads all %s groups (%s) of %s, which would take about %.0f s, and the limit is %d s.",
			r.Refusal.Query, count(c.size.groups), c.basis(), c.describe(), wait, longestWait)
	} else {
		culprits = r.blame(s, all, short)
	}
	huge := len(s.demands) > hugeDemands
	if huge {
		r.Refusal.Changes = likeliestRemedy(s, r.Refusal, culprits, running)
	} else {
		r.Refusal.Changes = remedies(s, culprits, running)
	}
	switch {
	case len(r.Refusal.Changes) > 0:
		r.Reason += " It would fit if you " + strings.Join(r.Refusal.Changes, ", or ") + "."
	case huge:
		r.Reason += " Raise that budget, or check fewer queries at a time to see which changes to them would fit."
	default:
		r.Reason += " No one change makes it fit: install fewer queries."
	}
}

// blame says what is short and which summary takes most of it, and returns the queries that read that one.
func (r *Report) blame(s *search, all []*chosen, short shortage) []int {
	largest := slices.SortedStableFunc(slices.Values(all), func(a, b *chosen) int { return cmp.Compare(short.of(b), short.of(a)) })
	worst := cmp.Or(short.alone, largest[0])
	culprit := worst.queries[0]
	if i := slices.IndexFunc(worst.queries, func(q int) bool { return s.queries[q].Groups+s.queries[q].GroupsPerAgent > 0 }); i >= 0 {
		culprit = worst.queries[i]
	}
	scale := 1.0
	if short.resource == cores {
		scale = 1000
	}
	f := &Refusal{
		Query: s.queries[culprit].Name, QueryBytes: whole(scale * short.of(worst)), Tier: tiers[short.tier], Resource: resources[short.resource],
		Needed: whole(scale * short.needed), Free: whole(scale * short.free), AllEngines: short.tier == engines && short.alone == nil,
	}
	own, where := "one "+string(f.Tier), "each "+string(f.Tier)
	if f.AllEngines {
		where = "the engines together, counting copies"
	}
	if short.tier == engines && worst.load.split.held() > 1 {
		own = "the engines that hold one copy"
	}
	exactly := func(n float64) string {
		if short.resource == cores {
			return amount(cores, n)
		}
		return fmt.Sprintf("%s (%d bytes)", amount(short.resource, n), whole(n))
	}
	r.Refusal = f
	r.Reason = fmt.Sprintf("query %q does not fit the %s tier: its summary %s has %s groups (%s), %s on the worst agent, and needs %s on %s. "+
		"The plan needs %s on %s, and %s is free for one generation.",
		f.Query, f.Tier, worst.describe(), count(worst.size.groups), worst.basis(), count(worst.size.agentGroups), amount(short.resource, short.of(worst)), own,
		exactly(short.needed), where, exactly(short.free))
	if held := worst.working.Reserve(worst.size.agentSeries*growth, worst.size.rate); held > 0 && !worst.unknown() && short.tier != engines && short.resource == memory {
		r.Reason += fmt.Sprintf(" Its subquery or join holds %s of the %s series on that agent while it makes one pane.", size(held), count(worst.size.agentSeries))
	}
	if short.tier == agents && short.resource != disk && worst.splitOnAgents() {
		r.Reason += fmt.Sprintf(" Agents can trade memory for time by making more partitions or fewer, but no number fits both: the closest needs %s against %s, and %s against %.2g.",
			size(s.used[agents][memory]), size(s.room.of[agents][memory]), amount(cores, s.used[agents][cores]), s.room.of[agents][cores])
	}
	var total, assumed float64
	for _, k := range largest {
		total += short.of(k)
		if k.unknown() {
			assumed, f.Assumed = assumed+short.of(k), append(f.Assumed, k.describe())
		}
	}
	const named = 2
	f.Assumed = f.Assumed[:min(len(f.Assumed), named)]
	if assumed < total/10 {
		f.Assumed = nil
	} else {
		r.Reason += fmt.Sprintf(" %.0f%% of that rests on sizes that were assumed, most of all for %s; if they are smaller, "+
			"declare their groups, or list their labels' values in a topology file.", 100*assumed/total, strings.Join(f.Assumed, " and "))
	}
	return worst.queries
}

func whole(bytes float64) int64 { return int64(min(math.Ceil(bytes), math.MaxInt64/2)) }
