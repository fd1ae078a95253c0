package conformance

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
)

const agents = 3

// cluster is the path from samples to an engine's panes, without the network. It serves one request at a time.
type cluster struct {
	t     *testing.T
	store *columns.Store

	generation uint64
	plan       *plan.Plan
	now        int64
	held       map[pane.Key]pane.Spans
	// spread is set if more than one agent had samples for the latest request.
	spread bool
}

func newCluster(t *testing.T) *cluster {
	store, err := columns.Open(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return &cluster{t: t, store: store}
}

var fixedTime = regexp.MustCompile(`@ *-?[0-9.]+`)

type agent struct {
	samples *memstore.Store
	sources []plan.Source
}

// install plans a request's expression alone, and builds the panes that the request needs.
func (c *cluster) install(raw storage.Queryable, req query.Request) {
	c.plan, c.now, c.held, c.spread = nil, req.End, map[pane.Key]pane.Spans{}, false
	// No summary is kept for a fixed time. One that is kept for the end of a request serves such a time too.
	form := fixedTime.ReplaceAllString(req.Query, "@ end()")
	expr, err := dialect.Parse(req.Query)
	general, formErr := dialect.Parse(form)
	if err != nil || formErr != nil || len(fragment.Sites(general, plan.DefaultSourceLabels())) == 0 {
		return
	}
	series := readAll(c.t, raw)
	topology := planner.DefaultTopology()
	topology.Agents.Count, topology.Aggregators.Count, topology.SourceLabels = agents, 2, sourceLabels(series)
	planned := plan.Query{
		Name: "q", Expr: req.Query, History: req.End - req.Start + time.Hour.Milliseconds(),
		Forms: []plan.Form{{Expr: form, Steps: gridFor(req)}},
	}
	report := planner.Plan([]plan.Query{planned}, topology, planner.Measured{}, nil)
	require.True(c.t, report.Fits, "%s: %s", req.Query, report.Reason)
	c.generation++
	c.store.Drop(func(uint64) bool { return false })
	c.plan = report.Plan
	c.plan.SetGeneration(c.generation)

	for _, leaf := range fragment.NewIndex(c.plan).Bind(expr, fragment.Steps{Start: req.Start, End: req.End, Step: req.Step}).Leaves {
		for _, times := range []pane.Span{leaf.Span(pane.Span{From: req.Start, To: req.End}), {From: req.End, To: req.End}} {
			needed := leaf.Summary.Grid.Snap(pane.Span{From: times.From - leaf.Offset - leaf.Window, To: times.To - leaf.Offset})
			c.held[leaf.Summary.Key] = c.held[leaf.Summary.Key].Union(pane.Set(needed))
		}
	}
	if len(c.held) == 0 {
		return
	}
	evaluator, err := evaluate.Prepare(c.plan)
	require.NoError(c.t, err, req.Query)
	fleet, sources := deal(c.t, c.plan.SourceLabels, series)
	c.spread = sources > 1
	for _, s := range c.plan.Summaries {
		for _, span := range c.held[s.Key] {
			parts := make([][]*summary.Block, s.Partitions)
			for part, s := range s.Pulled() {
				parts[part] = []*summary.Block{pullFrom(c.t, evaluator, fleet, s, pull.Want{Key: s.Key, Span: span})}
			}
			require.NoError(c.t, c.store.Put(s, parts), req.Query)
		}
	}
}

// gridFor returns the default grid, or a finer one of whole seconds if the request's times are not on it.
func gridFor(req query.Request) pane.Grid {
	step := int64(60_000)
	for _, n := range []int64{req.Start, req.Step} {
		for n != 0 {
			step, n = max(n, -n), step%n
		}
	}
	if step%15_000 == 0 || step%20_000 == 0 || step%1000 != 0 {
		return nil
	}
	return pane.Grid{step}
}

// pullFrom evaluates a want on each agent, and merges the blocks over two aggregators and an engine.
func pullFrom(t *testing.T, evaluator *evaluate.Evaluator, fleet []agent, s *plan.Summary, want pull.Want) *summary.Block {
	send := func(to *summary.Merger, b *summary.Block) {
		data, err := b.MarshalBinary()
		require.NoError(t, err)
		received := new(summary.Block)
		require.NoError(t, received.UnmarshalBinary(data))
		require.NoError(t, to.Add(received))
	}
	times := s.Grid.Times(want.Span)
	engine := summary.NewMerger(s, times, plan.Engine)
	for shard := range slices.Chunk(fleet, 2) {
		aggregator := summary.NewMerger(s, times, plan.Aggregator)
		for _, a := range shard {
			result := evaluator.Panes(t.Context(), a.samples, a.sources, []pull.Want{want})[0]
			require.Nil(t, result.Err, s.Input)
			for _, b := range result.Blocks {
				send(aggregator, b)
			}
		}
		merged, err := aggregator.Block()
		require.NoError(t, err)
		send(engine, merged)
	}
	merged, err := engine.Block()
	require.NoError(t, err)
	return merged
}

// sourceLabels spreads a script's series as far as a cluster's settings can: after instance, the label
// with the most values names a source.
func sourceLabels(series []series.Series) plan.SourceLabels {
	values := map[string]map[string]bool{}
	for _, s := range series {
		s.Labels.Range(func(l labels.Label) {
			if l.Name == "instance" || l.Name == labels.BucketLabel || schema.IsMetadataLabel(l.Name) || s.Labels.Has("instance") {
				return
			}
			if values[l.Name] == nil {
				values[l.Name] = map[string]bool{}
			}
			values[l.Name][l.Value] = true
		})
	}
	names := slices.SortedFunc(maps.Keys(values), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(values[b]), len(values[a])), cmp.Compare(a, b))
	})
	return slices.Concat([]string{"instance"}, names[:min(1, len(names))])
}

// deal gives the sources to the agents in turn, and counts them.
func deal(t *testing.T, names plan.SourceLabels, all []series.Series) (_ []agent, sources int) {
	fleet, owners := make([]agent, agents), map[plan.Source]int{}
	for i := range fleet {
		fleet[i].samples = memstore.New()
	}
	for _, s := range all {
		source := names.Of(s.Labels)
		owner, known := owners[source]
		if !known {
			owner = len(owners) % agents
			owners[source], fleet[owner].sources = owner, append(fleet[owner].sources, source)
		}
		refusals, err := fleet[owner].samples.Write(t.Context(), []series.Series{s})
		require.NoError(t, err)
		require.Empty(t, refusals)
	}
	return fleet, len(owners)
}

func readAll(t *testing.T, raw storage.Queryable) (all []series.Series) {
	q, err := raw.Querier(math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	defer func() { require.NoError(t, q.Close()) }()
	set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchRegexp, "any", ".*"))
	for set.Next() {
		s, it := series.Series{Labels: set.At().Labels()}, set.At().Iterator(nil)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			var sample series.Sample
			if kind == chunkenc.ValFloat {
				sample.T, sample.F = it.At()
			} else {
				sample.T, sample.H = it.AtFloatHistogram(nil)
			}
			s.Samples = append(s.Samples, sample)
		}
		all = append(all, s)
	}
	require.NoError(t, set.Err())
	return all
}

func (c *cluster) Active() *plan.Plan { return c.plan }
func (c *cluster) Now() time.Time     { return time.UnixMilli(c.now) }

func (c *cluster) Open(_ context.Context, s *plan.Summary) (query.View, error) {
	return view{c, s}, nil
}

type view struct {
	*cluster
	summary *plan.Summary
}

func (view) Gaps() []query.Gap { return nil }

func (v view) Coverage() pane.Coverage {
	return pane.Coverage{Runs: []pane.Run{{Spans: v.held[v.summary.Key], AsOf: v.now}}}
}

func (v view) Revision(key pane.Key, span pane.Span) uint64 { return v.store.Revision(key, span) }

func (v view) Read(_ context.Context, read plan.Read, times []int64) (*table.Table, error) {
	t, err := v.store.Read(read, times)
	if err != nil {
		v.t.Errorf("a read within the coverage failed: %v", err)
		return nil, fmt.Errorf("reading: %w", err)
	}
	return t, nil
}
