package aggregator

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// A log keeps every pod's source until retention, and that would fill any aggregator. So the source table lists a source only
// while an agent or a live pane may need it. The others are its past, of which it keeps one extent. A merge that meets the past asks
// the store for the names of its time, and gives to stand-ins those that its own contributors lack.
//
// Invariant 3 of docs/design.md: a merge takes its contributors, and what is left of the store's list, from one state of the table.
// journal/decisions/ended-sources.md has the reasons.

const (
	// listedMargin allows for panes that are built late, and for clocks that differ.
	listedMargin = int64(2 * time.Hour / time.Millisecond)
	// unlistEvery spaces the changes to contributors, each of which costs their cached panes.
	unlistEvery = int64(10 * time.Minute / time.Millisecond)
)

// listedFor returns how many milliseconds after its last record and its last sample a source stays listed.
func (a *Aggregator) listedFor() int64 {
	longest := plan.AgentsKeep
	for _, p := range a.follower.State().Plans {
		longest = max(longest, a.indexes.of(p).reach+listedMargin)
	}
	return longest
}

// listedFrom goes by the earlier of two clocks, so that one wrong clock cannot hide the sources that count as silent.
// It returns 0 for the zero position, and then nothing is left out.
func (s *shard) listedFrom(at objectlog.Position, listedFor int64) int64 {
	return max(0, min(s.now().UnixMilli(), at.Time)-listedFor)
}

// unlist moves to the past the sources that have not been heard of since some time, and reports whether there were any.
func (r *sourceTable) unlist(before int64) bool {
	if before < r.unlistedAt+unlistEvery {
		return false
	}
	r.unlistedAt = before
	return r.drop(func(src *source) bool {
		ended := max(src.newest.Time, src.span.To) < before
		if ended {
			r.past.add(src.span, src.metrics)
		}
		return ended
	})
}

// checkPast starts the shard again if a new plan's live panes reach into its past. They would otherwise be read from the store each round.
// Only the holder of the turn may call it.
func (s *shard) checkPast(listedFor int64) error {
	r := s.table
	if listedFor > r.listedFor && r.past.known && r.past.span.To >= s.now().UnixMilli()-listedFor {
		return s.history.abandon(wire.Errorf(wire.Unavailable, "a plan needs sources that this aggregator no longer lists, so it starts the shard again"))
	}
	r.listedFor = listedFor
	return nil
}

// returning returns the rows of the sources that some headers bring back from the past. Only the holder of the turn may call it.
func (s *shard) returning(ctx context.Context, headers []header.Header, atLeast objectlog.Position) (rows []header.Source, _ error) {
	if !s.table.past.known {
		return nil, nil
	}
	names := map[plan.Source]bool{}
	for i, h := range headers {
		isFirst := i == 0 || headers[i-1].Source != h.Source
		if isFirst && !h.Previous.IsZero() && s.table.byName[h.Source] == nil {
			names[h.Source] = true
		}
	}
	for some := range batches(slices.Sorted(maps.Keys(names)), func(name plan.Source) plan.Source { return name }) {
		reply, err := s.store.Sources(ctx, s.history.log, storeapi.SourcesRequest{Sources: some, AtLeast: atLeast})
		if err != nil {
			return nil, err
		}
		rows = append(rows, reply.Sources...)
	}
	return rows, nil
}

// relist gives a source that has returned the extent of all its samples, since merges will no longer find it in the past.
func (r *sourceTable) relist(row header.Source) {
	src := r.byName[row.Source]
	if src != nil && len(row.Spans) > 0 {
		src.add(row.Spans.Hull(), row.Metrics)
		src.inherited = true
	}
}

// listing is one state of the source table, for one merge.
type listing struct {
	contributors []*contributor
	past         extent
	cursor       objectlog.Position
}

func (r *sourceTable) listing() listing { return listing{r.contributors, r.past, r.cursor} }

// pastContributors returns the sources that may add to some wants, and that a listing lacks. If only has any, they are among those.
// They may include sources that are newer than the listing, just as a stand-in may read newer records.
func (s *shard) pastContributors(ctx context.Context, of listing, p *plan.Plan, wants []pull.Want, only map[plan.Source]bool) ([]*contributor, error) {
	if !of.past.known || !slices.ContainsFunc(wants, func(want pull.Want) bool { return of.past.meets(p, want) }) {
		return nil, nil
	}
	var times []pane.Span
	for _, want := range wants {
		times = append(times, dependsOn(p, want))
	}
	during := pane.Set(times...).Hull()
	reply, err := s.store.Sources(ctx, s.history.log, storeapi.SourcesRequest{Shards: []int{s.id}, AtLeast: of.cursor, During: &during})
	if err != nil {
		return nil, s.history.check(err)
	}
	listed := map[plan.Source]bool{}
	for _, c := range of.contributors {
		for _, src := range c.sources {
			listed[src.name] = true
		}
	}
	var sources []*source
	for _, row := range reply.Sources {
		if !listed[row.Source] && len(row.Spans) > 0 && (len(only) == 0 || only[row.Source]) {
			sources = append(sources, &source{name: row.Source, extent: extent{true, row.Spans.Hull(), of.past.metrics}})
		}
	}
	var found []*contributor
	for some := range batches(sources, func(src *source) plan.Source { return src.name }) {
		c := &contributor{sources: some, cursor: of.cursor}
		for _, src := range some {
			c.add(src.span, src.metrics)
		}
		found = append(found, c)
	}
	return found, nil
}

// fetchOfPast returns the pull.Fetch of one of pastContributors. It keeps no panes and no memos, since no header would reach them.
func (s *shard) fetchOfPast(c *contributor) pull.Fetch {
	return func(ctx context.Context, p *plan.Plan, wants []pull.Want) []pull.Result {
		asked := s.assignmentOf(c, p, wants, nil)
		asked.edition = samples.Edition{}
		return asked.fetch(ctx, p, wants, func(ctx context.Context, p *plan.Plan, wants []pull.Want) []pull.Result {
			return s.fetchOrSplit(ctx, p, wants, s.standInFor(asked))
		})
	}
}
