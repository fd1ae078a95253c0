package planner

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Need is a digest of all that planning reads of a query. Queries with one need differ only in their names.
type Need uint64

// Needs returns the need of each query. A copy has that of the query which it follows.
func Needs(queries []plan.Query) []Need {
	all := make([]Need, len(queries))
	for i, q := range queries {
		if q.CopyOf > 0 && q.CopyOf <= i {
			all[i] = all[q.CopyOf-1]
		} else {
			all[i] = Need(xxhash.Sum64String(needOf(q)))
		}
	}
	return all
}

// Validate fails for queries that no plan could have.
func Validate(queries []plan.Query) error { return validate(queries) }

// Select returns the queries at the indexes that keep accepts. A copy goes with the query which it follows.
func Select(queries []plan.Query, keep func(index int) bool) (kept []plan.Query) {
	counts := make([]int, len(queries)) // as in CopyOf, or 0 if it is left out
	for i, q := range queries {
		follows := q.CopyOf > 0 && q.CopyOf <= i
		if follows {
			q.CopyOf = counts[q.CopyOf-1]
		}
		if follows && q.CopyOf > 0 || !follows && keep(i) {
			kept = append(kept, q)
			counts[i] = len(kept)
		}
	}
	return kept
}

// Apart returns a query that is planned as it is, and never as a copy of another.
func Apart(q plan.Query) plan.Query {
	q.Copies = &plan.Copies{Forms: fragment.Forms(q), Spare: q.Spare, Distinct: 1}
	return q
}

// Join returns one folded list of the queries of several. Copies are found across all the lists that are not yet folded.
func Join(lists ...[]plan.Query) []plan.Query {
	isFolded := func(list []plan.Query) bool {
		return slices.ContainsFunc(list, func(q plan.Query) bool { return q.Copies != nil || q.CopyOf != 0 })
	}
	all := FoldCopies(slices.Concat(slices.DeleteFunc(slices.Clone(lists), isFolded)...))
	for _, list := range lists {
		if !isFolded(list) {
			continue
		}
		before := len(all)
		for _, q := range list {
			if q.CopyOf > 0 {
				q.CopyOf += before
			}
			all = append(all, q)
		}
	}
	return all
}

// Serves reports whether a plan that was made for other queries serves all that one more declares, as a plan for it would.
func Serves(index *fragment.Index, q plan.Query) bool {
	q = together(q)
	if q.Skipped != "" || q.Records != "" || q.AnyWindow || q.Error != nil || q.Groups+q.GroupsPerAgent > 0 || validateQuery(q) != nil {
		return false
	}
	forms := fragment.Forms(q)
	if q.Filtered != "" {
		forms = append(slices.Clip(forms), plan.Form{Expr: q.Filtered, Steps: forms[0].Steps, History: forms[0].History})
	}
	for _, form := range forms {
		expr, err := dialect.Parse(form.Expr)
		if err != nil {
			return false
		}
		for _, step := range gridOf(form) {
			b := index.Bind(expr, fragment.Steps{Start: step, End: step + cmp.Or(form.History, q.History, defaultHistory), Step: step, RawAt: true})
			if len(b.Leaves) == 0 || b.Short || b.Target > fragment.DefaultTarget || leavesOpen(b) != "" || !readsWell(b, q.Filters) {
				return false
			}
		}
	}
	return true
}

// readsWell reports whether the summaries of a binding are evaluated together, keep some labels, and are cheap to read.
func readsWell(b fragment.Binding, filters []string) bool {
	return b.Together() && !slices.ContainsFunc(b.Leaves, func(l fragment.Leaf) bool {
		s := l.Summary
		return l.RollsUpMany() || s.Kind.AcrossTime() || slices.ContainsFunc(filters, func(label string) bool { return !s.Keeps(label) })
	})
}
