package simulation

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// wideGraph is a graph of over 100,000 points, which two engines hold and a third does not.
// Each write after the first raises every series at one old step, so an answer shows which writes it has, series by series.
type wideGraph struct {
	*story
	asker *machine
	end   int64
	// acked has the time of each such write.
	acked []int64
}

const (
	wideExpr                        = `sum by (service) (max_over_time(w[15s]))`
	wideSeries, wideSteps, wideStep = 440, 236, 15_000
)

// wideValue is that of a series at a step, after so many writes. The first series has whole numbers.
func wideValue(series, step, writes int) float64 {
	v := 1 + rand.New(rand.NewPCG(uint64(series), uint64(step))).Float64()
	if series == 0 {
		v = math.Ceil(1000 * v)
	}
	if step == wideSteps/2 {
		v *= float64(1 + writes)
	}
	return v
}

func newWideGraph(s *story) *wideGraph {
	s.add("engine", 3-len(s.all("engine")))
	for _, m := range s.all("engine") {
		if _, _, engine := s.process(m); engine == nil {
			s.start(m)
		}
	}
	time.Sleep(10 * time.Second)
	g := &wideGraph{story: s, asker: s.all("engine")[0], end: time.Now().Truncate(time.Minute).UnixMilli()}
	_, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.DrainMethod, admin.DrainRequest{Node: g.asker.id, Action: admin.Drain})
	require.NoError(s.t, err)
	g.write(0, wideSteps)
	s.installQueries(s.rng, []plan.Query{{Name: "wide", Expr: wideExpr, History: 2 * time.Hour.Milliseconds()}})
	time.Sleep(time.Minute)
	return g
}

func (g *wideGraph) timeOf(step int) int64 { return g.end - int64(wideSteps-1-step)*wideStep }

// write sends a sample of each series for some steps.
func (g *wideGraph) write(from, to int) {
	all := make([]series.Series, wideSeries)
	for i := range all {
		all[i].Labels = labels.FromStrings("__name__", "w", "host", "h0", "service", fmt.Sprintf("%03d", i))
		for step := from; step < to; step++ {
			all[i].Samples = append(all[i].Samples, series.Sample{T: g.timeOf(step) - 1000 + int64(len(g.acked)), F: wideValue(i, step, len(g.acked))})
		}
	}
	life, agent, _ := g.process(g.all("agent")[0])
	_, err := agent.Write(life.ctx, all)
	require.NoError(g.t, err)
	g.acked = append(g.acked, time.Now().UnixMilli())
}

// judge asks for the graph times a factor, and checks every point.
func (g *wideGraph) judge(factor float64) {
	_, _, engine := g.process(g.asker)
	ctx, cancel := context.WithTimeout(g.ctx, time.Second)
	defer cancel()
	a, err := engine.Queries.Query(ctx, query.Request{
		Query: fmt.Sprint(wideExpr, " * ", factor), Start: g.timeOf(0), End: g.end, Step: wideStep, MaxLag: time.Minute, Origin: query.FromSummary, Draw: true,
	})
	require.NoError(g.t, err)
	defer a.Close()
	require.LessOrEqual(g.t, a.RelativeError, 0.01)
	matrix, moved := query.Plain(a.Value).(promql.Matrix), 0
	require.Len(g.t, matrix, wideSeries)
	writes := int(matrix[0].Floats[wideSteps/2].F/wideValue(0, wideSteps/2, 0)/factor) - 1
	require.True(g.t, writes+1 == len(g.acked) || g.acked[writes+1] >= a.AsOf, "the answer lacks write %d", writes+1)
	for i, series := range matrix {
		require.Len(g.t, series.Floats, wideSteps)
		for step, p := range series.Floats {
			want := factor * wideValue(i, step, writes)
			if p.T != g.timeOf(step) || p.F != want && (i == 0 || math.Abs(p.F-want) > a.RelativeError*want) {
				g.t.Fatalf("series %d is %v at step %d, want %v within %v", i, p, step, want, a.RelativeError)
			} else if p.F != want {
				moved++
			}
		}
	}
	require.Positive(g.t, moved, "the story no longer has a rounded answer")
}

// The two holders hear of a write at different moments, so the second could not finish what the first had begun.
func TestAHolderIsLostInMidAnswer(t *testing.T) {
	longtest.Skip(t)
	for name, lose := range map[string]func(*story, *machine) (undo func()){
		"neither": func(*story, *machine) func() { return func() {} },
		"crash":   func(s *story, m *machine) func() { s.crash(m, s.rng); return func() { s.start(m) } },
		"pause": func(s *story, m *machine) func() {
			s.net.change(func() { s.net.paused[m.id] = true })
			return func() { s.net.change(func() { s.net.paused[m.id] = false }) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				g := newWideGraph(s)
				g.judge(1)
				g.write(wideSteps/2, wideSteps/2+1)
				// Only the holder that is asked first is in time to begin.
				var (
					asked int
					undo  = make(chan func(), 1)
				)
				s.meddle(func(m message) fate {
					if !strings.HasPrefix(m.method, "engine/answer") {
						return fate{}
					} else {
						asked++
						if asked > 1 {
							return fate{delay: 100 * time.Millisecond}
						}
					}
					holder := s.machines[slices.IndexFunc(s.machines, func(h *machine) bool { return h.id == m.to })]
					return fate{midReply: func() { s.clients.Go(func() { undo <- lose(s, holder) }) }}
				})
				g.judge(2)
				s.meddle(nil)
				s.clients.Wait()
				require.Len(s.t, undo, 1, "the story no longer has a reply that is sent in parts")
				(<-undo)()
				time.Sleep(time.Minute)
				// The asker has most of this answer from before the write.
				g.judge(1)
			})
		})
	}
}
