package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// edit is a change to a query. Its text has a place for whom it is made to, and apply reports whether it changed anything.
type edit struct {
	text  string
	apply func(*plan.Query) bool
}

// eachForm changes the forms of a query and of its copies, which it does not share with any other query afterwards.
func eachForm(q *plan.Query, change func(*plan.Form) bool) (changed bool) {
	q.Forms = slices.Clone(fragment.Forms(*q))
	lists := [][]plan.Form{q.Forms}
	if q.Copies != nil {
		q.Copies = new(*q.Copies)
		q.Copies.Forms = slices.Clone(q.Copies.Forms)
		lists = append(lists, q.Copies.Forms)
	}
	for _, forms := range lists {
		for i := range forms {
			changed = change(&forms[i]) || changed
		}
	}
	return changed
}

// editsByKind returns the kinds of change that make a query cheaper, the mildest kind first.
// Each kind is a ladder: a list of edits in which each gives up more than the one before.
func editsByKind() [][]edit {
	var errors, steps, histories []edit
	for _, target := range []float64{0.02, 0.05} {
		errors = append(errors, edit{fmt.Sprintf("set the error of %%s to %g%%%%", 100*target), func(q *plan.Query) bool {
			tighter := fragment.Target(*q) < target && strings.Contains(q.Expr, "quantile")
			if tighter {
				q.Error = &target
			}
			return tighter
		}})
	}
	for _, step := range []int64{30 * second, minute} {
		steps = append(steps, edit{"set the steps of %s to " + duration(step), func(q *plan.Query) bool {
			return eachForm(q, func(f *plan.Form) bool {
				finer := gridOf(*f)[0] < step
				if finer {
					f.Steps = pane.Grid{step}
				}
				return finer
			})
		}})
	}
	lengths := []int64{
		60 * day, 30 * day, 21 * day, 14 * day, 7 * day, 3 * day, 2 * day, day,
		18 * hour, 12 * hour, 6 * hour, 3 * hour, hour, 15 * minute, 5 * minute,
	}
	for _, h := range lengths {
		histories = append(histories, edit{"set the history of %s to " + duration(h), func(q *plan.Query) bool {
			longer := cmp.Or(q.History, defaultHistory) > h
			if longer {
				q.History = h
			}
			return eachForm(q, func(f *plan.Form) bool {
				was := f.History
				f.History = min(f.History, h)
				return f.History < was
			}) || longer
		}})
	}
	filters := edit{"drop the filters of %s", func(q *plan.Query) bool {
		had := len(q.Filters) > 0
		q.Filters = nil
		q.Pinned = nil
		q.Filtered = ""
		return had
	}}
	return [][]edit{errors, steps, histories, {filters}}
}

// remedies returns the least change of each kind to the queries that makes the plan fit, and the least change to the budgets.
func remedies(s *search, culprits []int, running *plan.Plan) (changes []string) {
	fitsWhole := func(queries []plan.Query) bool {
		_, _, ok := newProblem(queries, s.topology, s.measured).place(running)
		return ok
	}
	fits := func(queries []plan.Query) bool {
		// A large plan is slow to refuse, and a change that does not help the culprits alone cannot help it.
		if len(s.demands) > manyDemands && !fitsWhole(only(queries, culprits)) {
			return false
		}
		return fitsWhole(queries)
	}
	rest, whom := leftOut(s, culprits)
	// If the plan does not fit without those queries, no change to them alone can help.
	alone := fits(rest)
	mayEdit := func(query int) bool { return !alone || slices.Contains(culprits, query) }
	target := whom
	if !alone {
		target = "every query"
	}
	for _, ladder := range editsByKind() {
		if text, ok := mildestEdit(ladder, s.queries, mayEdit, fits); ok {
			changes = append(changes, fmt.Sprintf(text, target))
		}
	}
	edited := len(changes) > 0
	if text, ok := largerBudgets(s, running); ok {
		changes = append(changes, text)
	}
	if running != nil && s.room.of[engines] != roomOf(&s.topology, nil).of[engines] {
		if _, _, fits := newProblem(s.queries, s.topology, s.measured).place(nil); fits {
			changes = append(changes, "first install a plan with no queries, which frees what the running one holds")
		}
	}
	if alone && !edited {
		changes = append(changes, "remove "+whom)
	}
	return changes
}

// mildestEdit returns the text of the first edit in a ladder that makes the queries fit, or false if none does.
func mildestEdit(ladder []edit, queries []plan.Query, mayEdit func(query int) bool, fits func([]plan.Query) bool) (string, bool) {
	var texts []string
	var plans [][]plan.Query
	for _, e := range ladder {
		edited, changed := slices.Clone(queries), false
		for i := range edited {
			if edited[i].CopyOf == 0 && mayEdit(i) {
				changed = e.apply(&edited[i]) || changed
			}
		}
		if changed {
			texts = append(texts, e.text)
			plans = append(plans, edited)
		}
	}
	// Most ladders do not help at all, which the last edit shows in one try.
	last := len(plans) - 1
	if last < 0 || !fits(plans[last]) {
		return "", false
	}
	first := sort.Search(last, func(i int) bool { return fits(plans[i]) })
	return texts[first], true
}

// leftOut returns the queries without the culprits, and what a message calls those.
func leftOut(s *search, culprits []int) ([]plan.Query, string) {
	const named = 5
	var names []string
	rest := slices.Clone(s.queries)
	for i, q := range culprits {
		rest[q].Skipped = "it is left out"
		if i < named {
			names = append(names, fmt.Sprintf("%q", s.queries[q].Name))
		}
	}
	whom := "query " + names[0]
	if len(names) > 1 {
		whom = "queries " + strings.Join(names, ", ")
	}
	if len(culprits) > named {
		whom += fmt.Sprintf(" and the %d others that read that summary", len(culprits)-named)
	}
	return rest, whom
}

// hugeDemands is the size from which a plan is made only once more for its refusal. More tries would outlast the call.
const hugeDemands = 20_000

// likeliestRemedy tries one change: to remove the culprits if they alone take what is lacking, and otherwise larger budgets.
func likeliestRemedy(s *search, f *Refusal, culprits []int, running *plan.Plan) []string {
	if f.QueryBytes < f.Needed-f.Free {
		text, fits := largerBudgets(s, running)
		if !fits {
			return nil
		}
		return []string{text}
	}
	rest, whom := leftOut(s, culprits)
	_, _, fits := newProblem(rest, s.topology, s.measured).place(running)
	if !fits {
		return nil
	}
	return []string{"remove " + whom}
}

// only returns the queries with all but some left out.
func only(queries []plan.Query, kept []int) []plan.Query {
	out := slices.Clone(queries)
	for i := range out {
		out[i].Skipped = "it is left out"
	}
	for _, i := range kept {
		out[i] = queries[i]
	}
	return out
}

// largerBudgets raises each budget that is short until the plan fits.
func largerBudgets(s *search, running *plan.Plan) (string, bool) {
	t := s.topology.complete()
	var raised [len(tiers)]usage
	last := shortage{tier: agents, resource: memory}
	tries := 8
	if len(s.demands) > manyDemands {
		tries = 1
	}
	for try := range tries {
		short := s.shortage(s.chosenCandidates())
		if short.tier == agents && short.resource == cores {
			// More cores would not help, since an agent evaluates on one. Fewer partitions would, and those take more memory.
			if !slices.ContainsFunc(s.candidates, (*candidate).splitOnAgents) {
				return "", false
			}
			short = shortage{tier: last.tier, resource: memory, needed: 2, free: 1}
		} else if short.resource == memory && short.tier != engines {
			last = short
		}
		if short.needed <= 0.9*short.free {
			return "", false // Only a read is too slow.
		}
		// A search that is short of two things takes up what is added to one, so the steps lengthen.
		factor := max(short.needed/max(short.free, epsilon), 1+float64(max(try-1, 0))/4) * 1.001
		if short.tier == engines { // They are not filled to the brim.
			factor *= 1.05
		}
		nodes := []Nodes{t.Agents, t.Aggregators, nodesLike(t.Engines[0])}[short.tier]
		had := usage{float64(nodes.Memory), float64(nodes.Disk), float64(nodes.Cores), float64(nodes.LinkMbits)}[short.resource]
		want := math.Ceil(had * factor)
		if short.free == 0 { // The running plan has it all, which says nothing of how much more is needed.
			want = 2 * had
		}
		if short.resource <= disk {
			want, _ = roundUp(want)
		}
		raised[short.tier][short.resource] = want
		t.Agents, t.Aggregators = t.Agents.atLeast(raised[agents]), t.Aggregators.atLeast(raised[aggregators])
		for i, e := range t.Engines {
			nodesLike(e).atLeast(raised[engines]).describe(&t.Engines[i])
		}
		var fits bool
		s, _, fits = newProblem(s.queries, t, s.measured).place(running)
		if fits {
			return describeBudgets(raised), true
		}
	}
	return "", false
}

func (n Nodes) atLeast(u usage) Nodes {
	return Nodes{n.Count, max(n.Memory, whole(u[memory])), max(n.Disk, whole(u[disk])), max(n.Cores, int(whole(u[cores]))), max(n.LinkMbits, int(whole(u[traffic])))}
}

func describeBudgets(raised [len(tiers)]usage) string {
	var texts []string
	for tier, u := range raised {
		var parts []string
		for r, n := range u {
			switch {
			case n == 0:
			case r == traffic:
				parts = append(parts, fmt.Sprintf("a link of %s Mbit/s", count(n)))
			case r == cores:
				parts = append(parts, count(n)+" cores")
			default:
				_, text := roundUp(n)
				parts = append(parts, text+" of "+string(resources[r]))
			}
		}
		if len(parts) > 0 {
			texts = append(texts, fmt.Sprintf("each %s %s", tiers[tier], strings.Join(parts, " and ")))
		}
	}
	return "give " + strings.Join(texts, " and ")
}

// roundUp returns a few more bytes that are a whole number of some binary unit, and how to write that.
func roundUp(bytes float64) (float64, string) {
	unit, names := 1.0, []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for ; len(names) > 1 && bytes >= 4*1024*unit; names = names[1:] {
		unit *= 1024
	}
	n := math.Ceil(bytes / unit)
	return n * unit, fmt.Sprintf("%.0f %s", n, names[0])
}
