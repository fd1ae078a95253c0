package conformance

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/execution/query/raw"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

// rawNodes is a real store of three logs, and an engine with no plan. It needs the clock of testing/synctest.
type rawNodes struct {
	*fleet
	store    *storetest.Store
	client   *storeapi.Client
	room     *pull.Room
	answerer *query.Answerer
}

func newRawNodes(t *testing.T) *rawNodes {
	n := &rawNodes{fleet: &fleet{t: t, now: untidyEnd}, store: storetest.Start(t, store.Config{Logs: 3})}
	restore := n.store.Backup() // Its gap lets write give samples of any age.
	restore()
	n.store.ClearGaps()
	n.client = n.store.Client(wire.Engine, "engine")
	n.answerer = query.New(n, replica.View(n.client), query.Limits{}, nil)
	n.room = pull.NewRoom(plan.Engine, 1<<30, n.answerer.Scheduler.Processor)
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Probes outlive their queries.
	return n
}

func (n *rawNodes) RawNodes(ctx context.Context, selectors [][]*labels.Matcher) (raw.Fleet, error) {
	layout, err := n.client.Layout(ctx)
	nodes := &pull.RawNodes{Store: n.client, Room: n.room, Logs: layout.LogsOf(selectors), Observe: func(int, storeapi.View) {}}
	return raw.Fleet{RawNodes: nodes, SourceLabels: layout.SourceLabels, Notice: func(int64) error { return nil }}, err
}

// write mends, so that samples of any age are taken.
func (n *rawNodes) write(all ...series.Series) {
	writer := header.Writer{ID: "agent", Address: "http://agent"}
	appended, err := n.store.Client(wire.Agent, writer.ID).Append(n.t.Context(), storeapi.Write{Series: all, Writer: writer, Mending: true})
	require.NoError(n.t, err)
	require.Empty(n.t, appended.Refusals)
}

// spread leaves the older samples in two blocks and the newer in the tail. A few of each series come late, and so overlap.
func (n *rawNodes) spread(g generator, all []series.Series) {
	const periods = 3
	var writes [periods][]series.Series
	for _, s := range all {
		var parts [periods][]series.Sample
		hasLate := g.IntN(3) == 0
		for _, sample := range s.Samples {
			period := min(int(sample.T*periods/untidyEnd), periods-1)
			if hasLate && g.IntN(10) == 0 {
				period = g.IntN(periods)
			}
			parts[period] = append(parts[period], sample)
		}
		for period, part := range parts {
			writes[period] = append(writes[period], series.Series{Labels: s.Labels, Samples: part})
		}
	}
	for _, write := range writes {
		time.Sleep(40 * time.Minute)
		n.write(write...)
	}
}

func TestRawNodesAgreeWithThePrometheusEngine(t *testing.T) {
	t.Parallel()
	g := generator{rand.New(rand.NewPCG(13, 14))}
	all := g.untidy(t)
	synctest.Test(t, func(t *testing.T) {
		n := newRawNodes(t)
		n.spread(g, all)
		// Its series come in the order of their labels, which decides what limitk chooses.
		e := query.New(n, inStore(t, all), query.Limits{}, nil)
		evaluatedThere := 0
		for range 1200 {
			req := query.Request{Query: g.unplanned(), End: untidyEnd - g.Int64N(900_000)}
			req.Start = req.End
			if g.IntN(3) > 0 {
				req.Step = []int64{15_000, 7001, 60_000, 301_000, 2000}[g.IntN(5)]
				req.Start -= g.Int64N(600_000)
			}
			answer := askBoth(t, e, req)
			if answer != nil && answer.Stats.StoreSeries == 0 && len(pointsOf(&promql.Result{Value: query.Plain(answer.Value)})) > 0 {
				require.Equal(t, query.ViaStore, answer.Via)
				evaluatedThere++
			}
		}
		require.Greater(t, evaluatedThere, 900)
	})
}

func TestARefreshOnRawNodesHasLateSamplesAndNoLostOnes(t *testing.T) {
	t.Parallel()
	g := generator{rand.New(rand.NewPCG(15, 16))}
	all := g.untidy(t)
	synctest.Test(t, func(t *testing.T) {
		n := newRawNodes(t)
		n.spread(g, all)
		n.now = 1_500_000
		refresh := func() (reused int) {
			n.now += 30_000
			return askBoth(t, n.answerer, query.Request{Query: "sum by (s) (count_over_time(g[1m]))", Start: n.now - 900_000, End: n.now, Step: 15_000, Draw: true}).Stats.Reused
		}
		require.Zero(t, refresh())
		require.Equal(t, 55, refresh())

		revert := n.store.Snapshot()
		n.write(series.Series{Labels: labels.FromStrings("__name__", "g", "host", "new", "s", "0"), Samples: []series.Sample{{T: 1_000_000, F: math.Pi}}})
		require.InDelta(t, 50, refresh(), 3, "the late sample reaches a minute")
		require.Equal(t, 55, refresh())

		revert()
		require.Zero(t, refresh())
	})
}

// A graph of several calls is first estimated from one step, whose count has a hole if a series changes type there.
func TestALongGraphWhoseEstimateHasAHole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newRawNodes(t)
		for host := range 8 {
			samples := []series.Sample{{T: untidyEnd - 15_000, F: 1}, {T: untidyEnd, F: 2}}
			if host == 0 {
				samples[1] = series.Sample{T: untidyEnd, H: &histogram.FloatHistogram{}}
			}
			n.write(series.Series{Labels: labels.FromStrings("__name__", "x", "host", strconv.Itoa(host)), Samples: samples})
		}
		askBoth(t, n.answerer, query.Request{Query: "rate(x[1m])", Start: untidyEnd - 600_000, End: untidyEnd, Step: 1000})
	})
}

// slowRawNodes stand beside 40,000 agents, and would need 3 seconds for any query.
type slowRawNodes struct {
	*fleet
	overloaded bool
	// spare is the time that each agent has left.
	spare time.Duration
}

func (n *slowRawNodes) RawNodes(context.Context, [][]*labels.Matcher) (raw.Fleet, error) {
	take := func(each time.Duration) bool {
		n.spare -= each
		return n.spare >= 0
	}
	return raw.Fleet{RawNodes: n, SourceLabels: n.names, Agents: 40_000, TakeAgentTime: take, Notice: func(int64) error { return nil }}, nil
}

func (n *slowRawNodes) Evaluate(ctx context.Context, request pull.LogPanesRequest) ([]pull.Result, pull.Stats, error) {
	if n.overloaded {
		return nil, pull.Stats{}, wire.Errorf(wire.Busy, "the raw store is overloaded")
	}
	if request.Within > 0 {
		return nil, pull.Stats{}, &pull.Estimate{Work: 300 * time.Second, Wall: 3 * time.Second}
	}
	results, _ := n.Ask(ctx, request.Plan, request.Wants, nil)
	return results, pull.Stats{}, nil
}

func TestAQueryRunsWhereItCostsLeastAndOverloadStaysWhereItIs(t *testing.T) {
	t.Parallel()
	all := generator{rand.New(rand.NewPCG(17, 18))}.untidy(t)
	n := &slowRawNodes{fleet: newFleet(t, plan.DefaultSourceLabels(), all, untidyEnd), spare: 20 * time.Millisecond}
	e := query.New(n, inStore(t, all), query.Limits{}, nil)
	e.Raw.Agents = n.fleet.fleet
	wide, narrow := query.Request{Query: "sum(g)", Start: 900_000, End: 900_000}, query.Request{Query: `g{pod="0-0"}`, Start: 900_000, End: 900_000}
	via := func(req query.Request) query.Via {
		answer := askBoth(t, e, req)
		require.Zero(t, answer.Stats.StoreSeries, "the engine fetched samples")
		return answer.Via
	}
	require.Equal(t, query.ViaStore, via(narrow))
	require.Equal(t, query.ViaAgents, via(wide))
	require.Equal(t, query.ViaAgents, via(wide))
	require.Equal(t, query.ViaStore, via(wide), "the agents have given their share")

	n.spare, n.failure = time.Second, wire.Errorf(wire.Unavailable, "shard 3 is away")
	require.Equal(t, query.ViaStore, askBoth(t, e, wide).Via)
	n.failure, n.now = nil, n.now+plan.AgentsKeep
	require.Equal(t, query.ViaStore, via(wide), "the agents no longer have those samples")

	n.overloaded, n.now, n.evaluated = true, untidyEnd, 0
	_, err := e.Query(t.Context(), wide)
	require.Equal(t, query.Unavailable, query.FailureOf(err))
	require.ErrorContains(t, err, "overloaded")
	require.Zero(t, n.evaluated)
}

// unbuilt is slowRawNodes with a plan that has no panes.
type unbuilt struct {
	*slowRawNodes
	active *plan.Plan
}

func (u unbuilt) Active() *plan.Plan { return u.active }

func (unbuilt) Open(context.Context, *plan.Summary) (query.View, error) {
	return nil, errors.New("no copy is ready")
}

func TestAPlannedQueryThatLeavesItsSummariesSparesTheAgents(t *testing.T) {
	t.Parallel()
	all := generator{rand.New(rand.NewPCG(17, 18))}.untidy(t)
	n := &slowRawNodes{fleet: newFleet(t, plan.DefaultSourceLabels(), all, untidyEnd), spare: time.Hour}
	p := &plan.Plan{SourceLabels: n.names, Summaries: []*plan.Summary{{Kind: plan.Sum, Input: "g", Grid: pane.DefaultGrid(), Reach: 300_000, History: untidyEnd}}}
	p.SetGeneration(1)
	e := query.New(unbuilt{n, p}, inStore(t, all), query.Limits{}, nil)
	e.Raw.Agents = n.fleet.fleet
	for text, via := range map[string]query.Via{"sum(g)": query.ViaStore, "max(g)": query.ViaAgents} {
		answer, err := e.Query(t.Context(), query.Request{Query: text, Start: 900_000, End: 900_000, MaxLag: query.DefaultMaxLag})
		require.NoError(t, err)
		require.Equal(t, via, answer.Via, text)
		answer.Close()
	}
}
