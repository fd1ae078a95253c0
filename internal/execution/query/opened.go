package query

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// opened is the summaries that one try of a generation reads.
type opened struct {
	leaves []leaf
	// views has one for each summary or partition.
	views []View
}

// open reaches the summaries of some leaves. Only panes that reflect every write before since count.
// The leaves are those of a query, or else of a look-up of labels, for which bound is nil.
func (e *Answerer) open(ctx context.Context, wanted []fragment.Leaf, bound *prepared, since int64) (opened, error) {
	views, err := e.openAll(ctx, unitsOf(wanted))
	if err != nil {
		return opened{}, fmt.Errorf("a summary cannot be reached: %w", err)
	}
	shifted := slices.ContainsFunc(wanted, func(l fragment.Leaf) bool {
		return slices.ContainsFunc(wanted, func(other fragment.Leaf) bool { return eval.ShiftedApart(l, other) })
	})
	if !shifted && !slices.ContainsFunc(wanted, bound.joinsParts) {
		leaves := e.leavesOf(wanted, bound, views, since)
		if !slices.ContainsFunc(leaves, func(l leaf) bool { return len(l.torn) > 0 }) {
			return opened{leaves, views}, nil
		}
	}
	confirmed := slices.Clone(views)
	for i := range views {
		if view, ok := views[i].(Confirmer); ok {
			confirmed[i] = view.Confirmed()
		}
	}
	return opened{e.leavesOf(wanted, bound, confirmed, since), views}, nil
}

// openAll returns a view of each summary.
func (e *Answerer) openAll(ctx context.Context, summaries []*plan.Summary) (views []View, err error) {
	if bundler, ok := e.summaries.(Bundler); ok {
		return bundler.OpenAll(ctx, summaries)
	}
	views = make([]View, len(summaries))
	for i := 0; i < len(summaries) && err == nil; i++ {
		views[i], err = e.summaries.Open(ctx, summaries[i])
	}
	return views, err
}

// leavesOf takes the coverage of each leaf from the views of their units, and excludes what is torn.
func (e *Answerer) leavesOf(wanted []fragment.Leaf, bound *prepared, views []View, since int64) []leaf {
	units := unitsOf(wanted)
	places, coverages := map[pane.Key]int{}, make([]pane.Coverage, len(views))
	for i := range views {
		places[units[i].Key], coverages[i] = i, views[i].Coverage()
	}
	leaves := make([]leaf, len(wanted))
	for n, want := range wanted {
		all := &partitioned{summaries: want.Partitions(), engine: e.engine}
		for _, s := range all.summaries {
			all.views = append(all.views, views[places[s.Key]])
			all.coverages = append(all.coverages, coverages[places[s.Key]])
		}
		l := &leaves[n]
		*l = leaf{Leaf: eval.Leaf{Leaf: want, Reader: all, Finisher: all}, coverage: all.Coverage(), since: since}
		l.fresh = l.coverage.Since(since)
		if len(all.views) == 1 {
			l.Summary, l.Reader, l.Finisher = all.summaries[0], all.views[0], nil
		}
		switch {
		case !bound.joinsParts(want):
		case len(all.views) > 1:
			l.exclude(pane.Torn(l.coverage, l.coverage))
		default: // It is held whole, and its ledger does not tell the partitions' pulls apart.
			l.exclude(l.coverage.Unconfirmed())
		}
	}
	if bound != nil && staysInPartitions(bound.withTies, wanted) {
		excludeTornPartitions(leaves)
	} else {
		excludeTorn(leaves)
	}
	return leaves
}

// query returns what package eval needs to evaluate a bound query on these summaries.
func (o opened) query(bound *prepared, onFailedRead func(error)) *eval.Query {
	q := &eval.Query{Expr: bound.withTies, Target: bound.Target, Leaves: make([]eval.Leaf, len(o.leaves)), OnFailedRead: onFailedRead}
	for i := range o.leaves {
		q.Leaves[i] = o.leaves[i].Leaf
	}
	return q
}

// asOf returns how fresh the stalest pane is that the leaves read for some steps.
func (o opened) asOf(served ...eval.Steps) int64 {
	oldest := int64(math.MaxInt64)
	for _, s := range served {
		for i := range o.leaves {
			asOf, _ := o.leaves[i].asOf(s.Start, s.End)
			oldest = min(oldest, asOf)
		}
	}
	return oldest
}

// missing marks the steps that some leaf cannot serve.
func (o opened) missing(s eval.Steps) []bool {
	marks := make([]bool, s.Count())
	for i := range o.leaves {
		o.leaves[i].markMissing(s, marks)
	}
	return marks
}

// mayBeBuilt reports whether all the steps of s that are marked as missing are ones that a healthy engine has panes for.
func (o opened) mayBeBuilt(s eval.Steps, missing []bool, now int64) bool {
	for i := range missing {
		t := s.At(i)
		never := func(l leaf) bool { return !l.onGrid(t) || (!l.serves(t) && l.Needs(t).From < now-l.Summary.History) }
		if missing[i] && slices.ContainsFunc(o.leaves, never) {
			return false
		}
	}
	return true
}

// newest returns the newest time from oldest to t that all the leaves can serve. If there is none, it returns
// a leaf that has no time from oldest to the time returned.
func (o opened) newest(oldest, t int64) (_ int64, lacking *leaf) {
	// Each leaf in turn moves the time back, until all agree.
	for agreed, i := 0, 0; agreed < len(o.leaves); i = (i + 1) % len(o.leaves) {
		newest, ok := o.leaves[i].newest(oldest, t)
		if !ok {
			return t, &o.leaves[i]
		}
		agreed++
		if newest < t {
			t, agreed = newest, 1
		}
	}
	return t, nil
}

// whyNot says why some leaf cannot serve t, and what to do. It returns "" if all can.
func (o opened) whyNot(t, now int64) (why string) {
	for i := 0; i < len(o.leaves) && why == ""; i++ {
		why = o.leaves[i].whyNot(t, now)
	}
	return why
}

// isTorn reports whether some leaf cannot serve a time from first to last because its panes may disagree with another's.
func (o opened) isTorn(first, last int64) bool {
	return slices.ContainsFunc(o.leaves, func(l leaf) bool {
		times := pane.Spans{{From: first, To: last}}
		needed := pane.Spans{{From: l.Needs(first).From, To: l.Needs(last).To}}
		return len(l.tornAt.Intersect(times)) > 0 || len(l.torn.Intersect(needed)) > 0
	})
}

// lacksOnlyTorn reports whether every step of s that is marked as missing is torn.
func (o opened) lacksOnlyTorn(s eval.Steps, missing []bool) bool {
	for i, isMissing := range missing {
		if isMissing && !o.isTorn(s.At(i), s.At(i)) {
			return false
		}
	}
	return true
}

// demandRound asks the holder of each summary and partition for a round that begins after some time.
func (o opened) demandRound(after int64) {
	for _, view := range o.views {
		if holder, ok := view.(Confirmer); ok {
			holder.DemandRound(after)
		}
	}
}

// boundaryAfter returns the first time after t that could be evaluated from panes, or one after the time asked for.
func (o opened) boundaryAfter(asked eval.Steps, t int64) int64 {
	if asked.Step > 0 {
		return t + asked.Step
	}
	first := &o.leaves[0]
	for t <= asked.End {
		t = first.Summary.Grid.Next(t-first.Offset) + first.Offset
		if !slices.ContainsFunc(o.leaves, func(l leaf) bool { return !l.onGrid(t) }) {
			break
		}
	}
	return t
}
