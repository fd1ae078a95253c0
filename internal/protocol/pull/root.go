package pull

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// Each region has most of a summary's groups, so an engine that merged the regions would take its history several times over.
// One aggregator, the root, merges them instead, once for both holders. See journal/decisions/history-in-swaths.md.

func only(region string) func(string) bool {
	return func(other string) bool { return other == region }
}

// regionsOf returns those of some floors, in order.
func regionsOf(floors []Floor) (regions []string) {
	for _, floor := range floors {
		if !slices.Contains(regions, floor.Region) {
			regions = append(regions, floor.Region)
		}
	}
	slices.Sort(regions)
	return regions
}

// needsRoot reports whether the wants of a bundle are history, and enough of it, from enough shards.
// For a usual repair the extra hop would cost more than the bytes.
func (g *pulling) needsRoot(ctx context.Context, p *plan.Plan, bundle []Want) bool {
	return g.batch.Plan == nil && !schedule.PriorityOf(ctx).Newest() && isLong(p, bundle) && len(g.shards.Floors) >= max(2, g.shards.MergeFrom)
}

// fromRoots returns what gather would of the roots' panes, but with a block for each slice.
//
// They are merged over all shards already. To merge them again would take the memory of all slices at once, which for
// sketches and native histograms is more than an engine has room for. Only values that engines fold into sketches need that.
func (g *pulling) fromRoots(ctx context.Context, p *plan.Plan, wants []Want) []Result {
	results := Child{Fetch: g.rooted}.fetchEach(ctx, p, wants)
	for i, want := range wants {
		if s := p.Summary(want.Key); summary.FoldedByEngines(s) {
			results[i] = g.gather(ctx, p, wants[i:i+1], []Fetch{func(context.Context, *plan.Plan, []Want) []Result { return results[i : i+1] }})[0]
		} else {
			spared := completedSlices(p, want, results[i].Spared)
			results[i] = results[i].completed(s, want.Span, want.Times(p))
			results[i].Spared = spared
		}
	}
	return results
}

// completedSlices joins those of a want's slices that are neighbours, and returns the runs that can be completed.
func completedSlices(p *plan.Plan, want Want, all []Spared) (good []Spared) {
	var runs []Spared
	for _, slice := range all {
		if last := len(runs) - 1; last >= 0 && runs[last].Span.To+1 == slice.Span.From {
			runs[last].Span.To = slice.Span.To
			runs[last].Append(slice.Result)
		} else {
			runs = append(runs, slice)
		}
	}
	for _, slice := range runs {
		want.Span = slice.Span
		if result := slice.completed(p.Summary(want.Key), want.Span, want.Times(p)); result.Err == nil {
			good = append(good, Spared{slice.Span, result})
		}
	}
	return good
}

// completed returns a result that is blank, or has each of the panes at times in a block. It fails unless r has each exactly once.
func (r Result) completed(s *plan.Summary, span pane.Span, times []int64) Result {
	switch {
	case r.Err != nil:
		return Result{Err: r.Err}
	case !covers(r.Blocks, outside(times, r.Blank)):
		return Result{Err: errIncomplete}
	case r.Empty():
		return Result{Blank: pane.Set(span)}
	}
	var blocks []*summary.Block
	spell := func(n int) {
		if n > 0 {
			blocks, times = append(blocks, summary.NewBlock(s, times[:n:n], nil, make([]summary.Pane, n))), times[n:]
		}
	}
	for _, b := range r.Blocks {
		if len(b.Times) == 0 {
			continue
		}
		before, _ := slices.BinarySearch(times, b.Times[0])
		spell(before)
		if !covers([]*summary.Block{b}, times[:len(b.Times)]) { // It has a blank pane in its midst.
			return Result{Err: errIncomplete}
		}
		blocks, times = append(blocks, b), times[len(b.Times):]
	}
	spell(len(times))
	return Result{Blocks: blocks}
}

// rooted is the Fetch of all shards through roots. The wants are dealt as they would be in a region, and the swath chooses the
// region. So both holders meet at one root. What that fails to merge comes from the regions as if there were no roots.
func (g *pulling) rooted(ctx context.Context, p *plan.Plan, wants []Want) []Result {
	regions, all, mergers := regionsOf(g.shards.Floors), make([]int, len(g.shards.Floors)), 1
	for i := range all {
		all[i] = i
	}
	if len(regions) == 1 { // Its mergers are the roots.
		results := g.merged(all, only(regions[0]), liveMergers)(ctx, p, wants)
		return g.charged(ctx, wants, results)
	}
	for _, region := range regions {
		mergers = max(mergers, len(g.dealt(0, only(region))))
	}
	// Engines' edges differ by seconds.
	end := pane.Grid{longRun.Milliseconds()}.Next(g.batch.Along[0].Span.To - 1)
	turn := int(xxhash.Sum64(binary.AppendVarint(nil, end)) % uint64(len(regions)))
	byRegions := func(ctx context.Context, p *plan.Plan, wants []Want) []Result {
		g.metrics.rootless.Inc()
		return g.gather(ctx, p, wants, g.children(inRegions))
	}
	return fetchPortions(len(wants), g.dealer.deal(p, wants, mergers, true), func(merger int, wants []Want) []Result {
		results := g.firstOfWays(ctx, p, wants, all, func() []Fetch {
			roots, stamps := g.healthyFirst(g.dealt(merger, only(regions[(turn+merger)%len(regions)]))), g.stamps(p, wants, all)
			if len(roots) == 0 || stamps == nil {
				return []Fetch{byRegions}
			}
			return []Fetch{g.explained(g.through(roots[:min(2, len(roots))], func() []Floor { return stamps }), roots[0]), byRegions}
		})
		return g.charged(ctx, wants, results)
	})
}

// explained returns a root's Fetch that logs why it has failed to merge. No error does, since the regions are asked next.
func (g *pulling) explained(fetch Fetch, root string) Fetch {
	return func(ctx context.Context, p *plan.Plan, wants []Want) []Result {
		results := fetch(ctx, p, wants)
		if i := slices.IndexFunc(results, Result.isUnmerged); i >= 0 && ctx.Err() == nil {
			g.rootWarnings.Do(func() { g.Log.Info("a root could not merge history", "root", root, "err", results[i].Err) })
		}
		return results
	}
}

// part is some of a request's shards, of which a merger gets one reply.
type part struct {
	floors []Floor
	// mergers are the aggregators to ask, if there are several shards.
	mergers []string
}

// partsOf returns each shard of a request by itself, but that a root has each other region merged there.
//
// Invariant 12 of docs/design.md: each floor is in one part.
func (u *Puller) partsOf(p *plan.Plan, request ShardPanesRequest) (parts []part) {
	self, _ := u.catalog().Node(u.self)
	regions := regionsOf(request.Floors)
	isRoot := len(regions) > 1 && request.Plan == nil && routeOf(p, request.Wants) == inRegions
	place := max(0, slices.Index(u.dealt(0, only(self.Region)), u.self))
	for _, region := range regions {
		floors := slices.DeleteFunc(slices.Clone(request.Floors), func(floor Floor) bool { return floor.Region != region })
		if mergers := u.dealt(place, only(region)); isRoot && region != self.Region && len(floors) > 1 && len(mergers) > 0 {
			parts = append(parts, part{floors, mergers})
			continue
		}
		for i := range floors {
			parts = append(parts, part{floors: floors[i : i+1]})
		}
	}
	return parts
}

// fetchPart gets the panes of one part, from this aggregator if it can.
func (u *Puller) fetchPart(ctx context.Context, p *plan.Plan, request ShardPanesRequest, mergers []string, local Local) (PanesReply, error) {
	if len(mergers) > 0 {
		return u.merger(ctx, mergers, request)
	}
	if floor := request.Floors[0]; request.insists && floor.withCursor().Cursor != nil {
		reply, err := u.insistOnShard(ctx, request, func(ctx context.Context, request ShardPanesRequest) (PanesReply, error) {
			return local(ctx, p, request)
		})
		if err != nil {
			err = fmt.Errorf("shard %d: %w", floor.Shard, err)
		}
		return reply, err
	}
	if request.Floors[0].Aggregator == u.self {
		if reply, err := local(ctx, p, request); err == nil {
			return reply, nil
		}
	}
	return u.shard(ctx, request)
}
