package conformance

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/execution/query/raw"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// shortLived returns a series for each of some hosts, instances and series of no source. Each has one of three services, and lives for a few minutes.
func shortLived(g generator) (all []series.Series) {
	for i := range 60 {
		s := series.Series{Labels: labels.FromStrings("__name__", "x", "service", strconv.Itoa(g.IntN(3)), []string{"host", "instance", "job"}[i%3], strconv.Itoa(i))}
		for at, left := g.Int64N(untidyEnd), 20; at < untidyEnd && left > 0; at, left = at+15_000, left-1 {
			s.Samples = append(s.Samples, series.Sample{T: at, F: float64(i + left)})
		}
		all = append(all, s)
	}
	return all
}

// ofServices returns a request whose selectors each name services.
func ofServices(g generator) query.Request {
	queries := []string{
		`sum(x{service="0"})`, `x{service=~"1|2"}`, `sum(x{service="0"}) - sum(x{service="1"} offset 7m)`, `max(count_over_time(x{service="2"}[10m]))`,
		`sum(x{service="1"} @ start())`, `sum(max_over_time(x{service="0"}[9m:1m]))`, `count(x{service="none"}) or vector(0)`,
	}
	end := 300_000 + g.Int64N(untidyEnd-700_000)
	return query.Request{Query: queries[g.IntN(len(queries))], Start: end - 240_000, End: end, Step: 60_000}
}

func TestRawNodesOfManySourcesFindAllThatHaveAService(t *testing.T) {
	t.Parallel()
	g := generator{rand.New(rand.NewPCG(19, 20))}
	all := shortLived(g)
	for i := range 3300 {
		all = append(all, series.Series{Labels: labels.FromStrings("__name__", "y", "host", "other"+strconv.Itoa(i)), Samples: []series.Sample{{T: 1000, F: 1}}})
	}
	synctest.Test(t, func(t *testing.T) {
		n := newRawNodes(t)
		n.spread(g, all)
		e := query.New(n, inStore(t, all), query.Limits{}, nil)
		for range 60 {
			require.Zero(t, askBoth(t, e, ofServices(g)).Stats.StoreSeries, "the engine fetched samples")
		}
	})
}

// listedAgents evaluate just the sources that they are asked for. Their raw nodes would be far slower for any query.
type listedAgents struct {
	*slowRawNodes
	store   storage.Queryable
	sources []plan.Source
	// listed counts the calls that named sources, and named the sources.
	listed, named atomic.Int64
}

func (l *listedAgents) RawNodes(context.Context, [][]*labels.Matcher) (raw.Fleet, error) {
	return raw.Fleet{RawNodes: l, SourceLabels: l.names, Agents: 200, TakeAgentTime: func(time.Duration) bool { return true }}, nil
}

func (*listedAgents) Evaluate(context.Context, pull.LogPanesRequest) ([]pull.Result, pull.Stats, error) {
	return nil, pull.Stats{}, &pull.Estimate{Work: time.Second, Wall: time.Hour}
}

func (l *listedAgents) Ask(ctx context.Context, p *plan.Plan, wants []pull.Want, sources []plan.Source) ([]pull.Result, pull.Stats) {
	if sources == nil {
		sources = l.sources
	} else {
		l.listed.Add(1)
		l.named.Add(int64(len(sources)))
	}
	evaluator, err := evaluate.Prepare(p)
	require.NoError(l.t, err)
	return evaluator.Panes(ctx, l.store, sources, wants), pull.Stats{Agents: len(sources)}
}

func TestASlowQueryOfOneServiceAsksOnlyItsAgents(t *testing.T) {
	t.Parallel()
	g := generator{rand.New(rand.NewPCG(21, 22))}
	all, sources := shortLived(g), map[plan.Source]bool{}
	for _, s := range all {
		sources[plan.DefaultSourceLabels().Of(s.Labels)] = true
	}
	l := &listedAgents{slowRawNodes: &slowRawNodes{fleet: newFleet(t, plan.DefaultSourceLabels(), all, untidyEnd)}, store: inStore(t, all), sources: slices.Sorted(maps.Keys(sources))}
	e := query.New(l, l.store, query.Limits{}, nil)
	e.Raw.Agents = func(context.Context) (raw.Fleet, error) {
		return raw.Fleet{Asker: l, SourceLabels: l.names, ForgottenBefore: math.MinInt64, Agents: 200}, nil
	}
	for range 200 {
		require.Equal(t, query.ViaAgents, askBoth(t, e, ofServices(g)).Via)
	}
	require.Greater(t, l.listed.Load(), int64(100))
	require.Less(t, l.named.Load(), l.listed.Load()*int64(len(sources))/2)
}
