package simulation

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// These tests run a plan on the agents without the query layer, which would hide a failure by asking the raw store.

// askAgents runs shapes[0] over the last minutes on the agents. It fails the test unless the result has every write
// that was acknowledged before, and returns an error for no result.
func (w *world) askAgents(ctx context.Context, m *machine, h *history, minutes int64) (pull.Stats, error) {
	life, _, engine := w.process(m)
	if engine == nil {
		return pull.Stats{}, errReset
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	defer context.AfterFunc(life.ctx, cancel)()
	asked := time.Now()
	fleet, err := engine.Fleet(ctx)
	if err != nil {
		return pull.Stats{}, err
	}
	s := &plan.Summary{
		Kind: plan.Sum, Input: "sum_over_time(g[1m])", Metrics: []string{"g"}, Grouping: plan.Grouping{Labels: []string{"service"}},
		Grid: pane.Grid{interval}, Reach: 60_000, Tier: plan.Agent,
	}
	p := &plan.Plan{SourceLabels: plan.DefaultSourceLabels(), Summaries: []*plan.Summary{s}}
	end := s.Grid.Next(asked.UnixMilli())
	r := query.Request{Start: end - minutes*60_000, End: end, Step: interval}
	results, stats := fleet.Ask(ctx, p, []pull.Want{{Span: s.Grid.Snap(pane.Span{From: r.Start, To: r.End})}}, nil)
	if results[0].Err != nil {
		return stats, results[0].Err
	}
	a := &query.Answer{Value: matrixOf(w.t, s, results[0].Blocks[0]), Origin: query.FromRaw, AsOf: asked.UnixMilli(), EvaluatedAt: end}
	for _, gap := range fleet.Gaps {
		a.Annotations.Add(header.GapWarning{Gap: gap.Gap})
	}
	if err := h.check(shapes[0], r, a, asked, 0); err != nil && !w.t.Failed() {
		w.t.Errorf("at %d, the agents of %s gave a wrong answer to %+v: %v", asked.UnixMilli(), m.id, r, err)
	}
	return stats, nil
}

// onePane is the summary.Source of a single time.
type onePane struct {
	summary.Source
	pane summary.Pane
}

func (o onePane) Pane(int64) (summary.Pane, summary.Mapping) {
	return o.pane, summary.Mapping{Identity: true}
}

func matrixOf(t *testing.T, s *plan.Summary, b *summary.Block) (matrix promql.Matrix) {
	series := make([]labels.Labels, b.Len())
	for key := range series {
		series[key] = b.GroupKey(key).Labels(new(labels.ScratchBuilder))
	}
	for i, at := range b.Times {
		table, err := summary.Read(plan.Read{Summary: s, Grouping: s.Grouping}, series, []int64{at}, onePane{pane: b.Pane(i)})
		require.NoError(t, err)
		for key := range b.Pane(i).Present() {
			matrix = append(matrix, promql.Series{Metric: series[key], Floats: []promql.FPoint{{T: at, F: table.Values[0][key]}}})
		}
	}
	return matrix
}

func (w *world) keepAskingAgents(ctx context.Context, rng *rand.Rand, h *history) {
	for await.Sleep(ctx, upTo(rng, 10*time.Second)) {
		m, minutes := pick(rng, w.all("engine")), rng.Int64N(10)
		w.clients.Go(func() { _, _ = w.askAgents(w.ctx, m, h, minutes) }) // a refusal is right too
	}
}

// mustAskAgents also returns how long the result took.
func (s *story) mustAskAgents() (pull.Stats, time.Duration) {
	began := time.Now()
	stats, err := s.askAgents(s.ctx, s.all("engine")[0], s.sent, 2)
	require.NoError(s.t, err)
	return stats, time.Since(began)
}

func (s *story) writeNow(agent, host int) {
	s.writeOne(s.all("agent")[agent], sample{host, time.Now().Truncate(interval * time.Millisecond).UnixMilli()})
}

// writeNowEverywhere has each agent write the host of its number.
func (s *story) writeNowEverywhere() {
	for host := range s.all("agent") {
		s.writeNow(host, host)
	}
	time.Sleep(time.Millisecond)
}

func TestAQueryFindsAWriteThatNoRoundHasSeen(t *testing.T) {
	longtest.Skip(t)
	// Each prepares for a write of host 0, and returns the agent that takes it.
	for name, prepare := range map[string]func(*story) int{
		"new writer": func(*story) int { return 1 },
		"dormant writer": func(s *story) int {
			s.isolate(s.all("agent")[0])
			for range 5 {
				time.Sleep(time.Minute)
				s.burst(1, 0)
			}
			s.rebuild(30 * time.Hour)
			return 0
		},
		"silent host": func(s *story) int {
			s.isolate(s.all("agent")[0])
			time.Sleep(12 * time.Minute)
			stats, _ := s.mustAskAgents()
			require.Zero(s.t, stats.Agents+stats.StandIns, "its samples are known to have ended")
			return 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.burst(0, 0)
				agent := prepare(s)
				s.meddle(func(m message) fate {
					return fate{loseRequest: m.method == pull.ShardChanges.Name || strings.HasPrefix(m.from, "aggregator") && m.method == "controller/catalog"}
				})
				time.Sleep(interval * time.Millisecond)
				s.writeNow(agent, 0)
				time.Sleep(time.Millisecond)
				s.mustAskAgents()
			})
		})
	}
}

func TestAQueryWaitsLittleForAPausedAgentAndALostAggregator(t *testing.T) {
	longtest.Skip(t)
	inRegion(t, func(s *story, _ *machine) {
		s.meddle(func(m message) fate {
			if m.method == pull.AgentAsk.Name {
				return fate{delay: 80 * time.Millisecond}
			}
			return fate{}
		})
		for _, lost := range append(s.all("aggregator"), s.all("controller")...) {
			s.writeNowEverywhere()
			pause := func(paused bool) {
				s.net.change(func() { s.net.paused[lost.id], s.net.paused["agent-1"] = paused, paused })
			}
			pause(true)
			// Each call may go to another merger.
			for range 6 {
				stats, took := s.mustAskAgents()
				require.Less(s.t, took, 1200*time.Millisecond, "without %s", lost.id)
				require.Equal(s.t, 4, stats.Agents)
				require.NotZero(s.t, stats.StandIns)
			}
			pause(false)
			time.Sleep(40 * time.Second)
		}
	})
}

func TestAQueryThatLacksASourceIsRefused(t *testing.T) {
	inRegion(t, func(s *story, _ *machine) {
		s.writeNow(2, 2)
		s.crash(s.all("agent")[2], s.rng)
		s.meddle(func(m message) fate { return fate{refuse: standInRead(m)} })
		_, err := s.askAgents(s.ctx, s.all("engine")[0], s.sent, 2)
		require.True(s.t, wire.Is(err, wire.Unavailable), "%v", err)
	})
}

func TestAClientThatLeavesEndsItsQueryOnEveryTier(t *testing.T) {
	inRegion(t, func(s *story, _ *machine) {
		s.writeNowEverywhere()
		var began, running atomic.Int64
		for _, m := range s.all("agent") {
			life, _, _ := s.process(m)
			life.Serve(pull.AgentAsk.Name, func(ctx context.Context, _ []byte) ([]byte, error) {
				began.Add(1)
				running.Add(1)
				defer running.Add(-1)
				<-ctx.Done()
				return nil, ctx.Err()
			})
		}
		s.meddle(func(m message) fate {
			if standInRead(m) {
				return fate{delay: time.Minute}
			}
			return fate{}
		})
		ctx, leave := context.WithCancel(s.ctx)
		time.AfterFunc(time.Second, leave)
		_, err := s.askAgents(ctx, s.all("engine")[0], s.sent, 2)
		require.Error(s.t, err)
		require.Zero(s.t, s.count(func(m message) bool { return m.method == pull.AgentAsk.Name || standInRead(m) || pulled(m).Plan != nil }, func() {
			time.Sleep(10 * time.Millisecond)
			require.Zero(s.t, running.Load())
			time.Sleep(10 * time.Second)
		}))
		require.Equal(s.t, int64(4), began.Load())
	})
}
