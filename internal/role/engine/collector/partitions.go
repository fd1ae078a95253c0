package collector

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

const (
	// groupBytes is about what one group takes in a merge, besides its values.
	groupBytes = 128
	// callsAtOnce lets one call's partitions be evaluated while another's are merged.
	callsAtOnce = 2
	// recentHoles is how long after its pane a hole is reported.
	recentHoles = 60_000
	// lastingHoles is how long groups crowd a summary before they count as growth, and not as a bad release.
	lastingHoles = 5 * 60_000
)

// fetchResult is the outcome of one fetch.
type fetchResult struct {
	// results has one for each unit that the summary is pulled in.
	results []pull.Result
	// bytes is the most that one call brought.
	bytes int64
}

func resultsOf(all []fetchResult) (results []pull.Result) {
	for _, b := range all {
		results = append(results, b.results...)
	}
	return results
}

// failAll gives an error, unless it is nil, to the results that have none.
func failAll(all []fetchResult, err error) {
	for _, b := range all {
		for i := range b.results {
			b.results[i].Err = cmp.Or(b.results[i].Err, wire.ErrorOf(err))
		}
	}
}

// fetch brings in a batch, and adds to reflected what that reflects.
func (l *lane) fetch(ctx context.Context, batch []*paneFetch, along []pull.Want, reflected *pull.Reflected) []fetchResult {
	var wants []pull.Want
	var sizes []int64
	for _, f := range batch {
		units := f.ledger.summary.Pulled()
		groups := int64(f.ledger.summary.Reserved[plan.Engine].Groups / len(units))
		for _, unit := range units {
			want := f.want()
			want.Key = unit.Key
			wants = append(wants, want)
			sizes = append(sizes, groups*groupBytes+f.bytes)
		}
	}
	results, bytes := make([]pull.Result, len(wants)), make([]int64, len(wants))
	var calls errgroup.Group
	calls.SetLimit(callsAtOnce)
	for _, call := range l.callsFor(wants, sizes) {
		calls.Go(func() error {
			for i, result := range pull.InTurns(ctx, l.plan, pull.Pick(wants, call), l.gather(along, reflected)) {
				results[call[i]], bytes[call[i]] = dropUnkeptGroups(l.plan.Summary(wants[call[i]].Key), result), result.Bytes()
			}
			return nil
		})
	}
	_ = calls.Wait() // failures are in the results
	all := make([]fetchResult, len(batch))
	for i, f := range batch {
		n := len(f.ledger.summary.Pulled())
		for _, size := range bytes[:n] {
			if f.ledger.summary.SplitByAgents() {
				all[i].bytes = max(all[i].bytes, size)
			} else {
				all[i].bytes += size
			}
		}
		all[i].results = results[:n]
		results = results[n:]
		bytes = bytes[n:]
	}
	return all
}

// callsFor returns the indexes of the wants of each call. Most batches are one call. Partitions that agents evaluate
// apart go as many in a call as make a batch, and share one scan of each agent's samples.
func (l *lane) callsFor(wants []pull.Want, sizes []int64) (calls [][]int) {
	limited, room := pull.ClassOf(l.plan.Summary(wants[0].Key)) == pull.Parted, int64(0)
	for _, bundle := range pull.Bundles(l.plan, wants) {
		var size int64
		for _, i := range bundle {
			size += sizes[i]
		}
		if len(calls) == 0 || limited && size > room {
			calls = append(calls, nil)
			room = l.batchBytes
		}
		calls[len(calls)-1] = append(calls[len(calls)-1], bundle...)
		room = room - size
	}
	return calls
}

// dropUnkeptGroups drops at once the groups that s does not keep, so that a batch need not have room for all its partitions.
func dropUnkeptGroups(s *plan.Summary, result pull.Result) pull.Result {
	if !s.Leaders.Only() || result.Err != nil {
		return result
	}
	result.Blocks = slices.Clone(result.Blocks)
	result.Err = wire.ErrorOf(guard.Run(func() error {
		for i, b := range result.Blocks {
			result.Blocks[i] = b.Leaders(s)
		}
		return nil
	}))
	return result
}

// put stores what a fetch brought. If that does not fit, it tries without the groups that crowd the rest.
func (l *lane) put(f *paneFetch, results []pull.Result) *wire.Error {
	s := f.ledger.summary
	var blank pane.Spans
	if len(results) == 1 && !f.coarse && !results[0].Empty() { // A swath may begin hours before a summary's first sample.
		results = []pull.Result{results[0].Trim(f.want())}
		blank = results[0].Blank
	}
	if !slices.ContainsFunc(results, func(r pull.Result) bool { return !r.IsBlank() }) {
		if f.coarse {
			l.store.PutCoarseBlank(s, f.span)
		} else {
			l.store.PutBlank(s, f.span)
		}
		return nil
	}
	blocks := make([][]*summary.Block, len(results))
	for i, unit := range s.Pulled() {
		if results[i].Err != nil {
			return results[i].Err
		}
		want := f.want()
		want.Key = unit.Key
		blocks[i] = slices.Clone(results[i].ExpandBlank(l.plan, want).Blocks)
	}
	err := l.store.Put(s, blocks)
	if wire.Is(err, wire.OverBudget) && len(blocks) == 1 && !s.Leaders.Only() && summary.Shed(s, blocks[0]) {
		err = l.store.Put(s, blocks)
	}
	if err == nil && len(blank) > 0 {
		l.store.PutBlank(s, s.Grid.Snap(blank.Hull()))
	}
	return wire.ErrorOf(err)
}

// holes describes the groups that the newest panes lack, and reports whether some have been too many for long.
func (l *ledger) holes(through int64) (described []string, lasting bool) {
	var recent summary.Holes
	var crowded []int64
	for at, holes := range l.panes.Holes(pane.Span{From: through - lastingHoles - recentHoles, To: through}) {
		if at > through-recentHoles {
			recent = recent.Union(holes)
		}
		if slices.ContainsFunc(slices.Collect(holes.All()), func(h summary.Hole) bool { return h.Crowded }) {
			crowded = append(crowded, at)
		}
	}
	for h := range recent.All() {
		described = append(described, h.String())
	}
	return described[:min(len(described), 3)], len(crowded) > 0 && crowded[len(crowded)-1]-crowded[0] >= lastingHoles
}
