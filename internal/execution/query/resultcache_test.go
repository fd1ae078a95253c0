package query

import (
	"context"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/execution/query/render"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// shifting holds panes whose values are a function of their time and revision.
type shifting struct {
	plan      *plan.Plan
	now       int64
	revisions map[int64]uint64
	newest    uint64
	stepsRead int
	// duringRead runs once, after a read of several steps has taken its values.
	duringRead func()
}

var shiftingSeries = []labels.Labels{
	labels.FromStrings("service", "b"), labels.FromStrings("service", `"é`), labels.FromStrings("service", "a"), labels.EmptyLabels(),
}

func (s *shifting) Active() *plan.Plan                                { return s.plan }
func (s *shifting) Now() time.Time                                    { return time.UnixMilli(s.now) }
func (s *shifting) Open(context.Context, *plan.Summary) (View, error) { return s, nil }

func (*shifting) Gaps() []Gap { return nil }

func (s *shifting) Coverage() pane.Coverage {
	return pane.Coverage{Runs: []pane.Run{{Spans: pane.Spans{{From: 0, To: s.now}}, AsOf: s.now - 7}}}
}

func (s *shifting) Revision(_ pane.Key, span pane.Span) uint64 {
	revision := uint64(1)
	for t, r := range s.revisions {
		if span.Has(t) {
			revision = max(revision, r)
		}
	}
	return revision
}

func (s *shifting) repair(t int64) {
	s.newest++
	s.revisions[t] = 1 + s.newest
}

func (s *shifting) Read(_ context.Context, _ plan.Read, times []int64) (*table.Table, error) {
	t := &table.Table{Times: times, Series: shiftingSeries}
	for _, at := range times {
		random := rand.New(rand.NewPCG(uint64(at), s.revisions[at]+s.plan.Generation<<32))
		column := make([]float64, len(shiftingSeries))
		for row := range column {
			column[row] = [...]float64{random.NormFloat64(), random.Float64() * 1e9, math.Inf(1), table.Absent()}[random.IntN(4)]
			// Each series is missing from whole parts too.
			if (at/1_500_000+int64(row))%3 == 0 {
				column[row] = table.Absent()
			}
		}
		t.Values = append(t.Values, column)
	}
	s.stepsRead += len(times)
	if f := s.duringRead; f != nil && len(times) > 1 {
		s.duringRead = nil
		f()
	}
	return t, nil
}

// unrevised hides Revision, so that an engine keeps no parts.
type unrevised struct{ *shifting }

func (u unrevised) Open(context.Context, *plan.Summary) (View, error) {
	return struct{ View }{u.shifting}, nil
}

func newShifting() *shifting {
	return &shifting{plan: newPlan(1), now: 30_000_000, revisions: map[int64]uint64{}}
}

func TestPartsNeverChangeAnAnswer(t *testing.T) {
	s, random := newShifting(), rand.New(rand.NewPCG(1, 1))
	// The small budget makes parts come and go.
	engines := []*Answerer{New(s, nil, Limits{}, nil), New(s, nil, Limits{CacheBytes: 256 << 10}, nil)}
	plain := New(unrevised{s}, nil, Limits{}, nil)
	queries := []string{rates, "topk(2, " + rates + ")", "-" + rates + " > 0", "ceil(" + rates + ")", `sum by (service) (rate(c_total[1m] offset 10m))`}
	for range 1500 {
		switch back := 15_000 * random.Int64N(300); random.IntN(12) {
		case 0, 1:
			s.now += 15_000
		case 2, 3, 4:
			s.repair(s.now - back)
		case 5:
			if back < 200_000 {
				s.plan = newPlan(s.plan.Generation + 1)
			}
		}
		req := Request{Query: queries[random.IntN(len(queries))], Start: s.now, End: s.now, MaxLag: DefaultMaxLag, Origin: FromSummary}
		if random.IntN(4) > 0 {
			req.Step = 15_000 << random.IntN(2)
			req.End -= req.End % req.Step
			req.Start = req.End - req.Step*[...]int64{0, 20, 60, 200}[random.IntN(4)]
		}
		want, err := plain.Query(t.Context(), req)
		require.NoError(t, err)
		for _, e := range engines {
			got, err := e.Query(t.Context(), req)
			require.NoError(t, err)
			require.Equal(t, Plain(want.Value).String(), Plain(got.Value).String(), "%+v", req)
			require.Equal(t, [...]int64{want.AsOf, want.EvaluatedAt, int64(want.Generation)}, [...]int64{got.AsOf, got.EvaluatedAt, int64(got.Generation)})
			require.LessOrEqual(t, e.CacheBytes(), int64(e.limits.CacheBytes))
		}
		want.Close()
	}
}

func TestARefreshReadsOnlyWhatChanged(t *testing.T) {
	s := newShifting()
	e := New(s, nil, Limits{}, nil)
	ask := func() (promql.Matrix, int) {
		s.stepsRead = 0
		a, err := e.Query(t.Context(), Request{Query: rates, Start: s.now - 1440*15_000, End: s.now, Step: 15_000, MaxLag: DefaultMaxLag})
		require.NoError(t, err)
		return a.Value.(*render.Text).Matrix(), s.stepsRead
	}
	// A pane that is replaced under a read must not hide behind that read's text.
	s.duringRead = func() { s.repair(s.now - 600*15_000) }
	_, read := ask()
	require.Equal(t, 1441+1, read, "every step, after one that shows how wide the graph is")
	_, read = ask()
	require.Equal(t, eval.PartSteps, read)
	_, read = ask()
	require.Zero(t, read)
	s.now += 15_000
	_, read = ask()
	require.LessOrEqual(t, read, 2*eval.PartSteps)
}
