package simulation

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// A plan is built again while its panels refresh on four engines. Engines hear of each step at different times.
func TestNoPlannedAnswerNeedsRawDuringARollout(t *testing.T) {
	longtest.Skip(t)
	const history = 3 * time.Hour
	for name, c := range map[string]struct {
		// lateBy is the age of the samples that one host sends. The delays are those of the new generation's two passes, and of its live panes.
		lateBy, historyDelay, liveDelay time.Duration
		// repairDelay is that of the repairs which are asked for while the new generation is staged.
		repairDelay time.Duration
	}{
		"quick":           {},
		"slow history":    {historyDelay: 10 * time.Second},
		"slow live panes": {liveDelay: 4 * time.Second},
		"late writes":     {historyDelay: 10 * time.Second, lateBy: 20 * time.Minute},
		"slow repairs":    {historyDelay: 10 * time.Second, lateBy: 20 * time.Minute, repairDelay: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.grow("engine", 4)
				write := func(host int, ago time.Duration) {
					s.writeOne(s.all("agent")[0], sample{host, time.Now().Add(-ago).UnixMilli() / interval * interval})
				}
				write(0, history)
				write(1, 0)
				var queries []plan.Query
				for _, expr := range []string{shapes[0].expr, shapes[3].expr, shapes[4].expr, `sum(sum_over_time(g[1m])) / sum(sum_over_time(g[1m] offset 2h))`} {
					queries = append(queries, plan.Query{Name: expr, Expr: expr, History: history.Milliseconds()})
				}
				s.installQueries(s.rng, queries)
				time.Sleep(2 * time.Minute)
				engine := s.all("engine")[0].engine
				old := engine.Active().Generation

				chance := rand.New(rand.NewPCG(1, 2))
				s.meddle(func(m message) fate {
					wants := pulled(m).Wants
					switch {
					case len(wants) == 0 || wants[0].Key.Generation == old || !strings.HasPrefix(m.from, "engine"):
						return fate{delay: upTo(chance, 20*time.Millisecond)}
					case time.Since(time.UnixMilli(wants[0].Span.To)) < time.Minute:
						return fate{delay: c.liveDelay}
					case wants[0].Coarse || wants[0].Span.To-wants[0].Span.From > 10*60_000:
						return fate{delay: c.historyDelay}
					case engine.Active().Generation == old:
						return fate{delay: c.repairDelay}
					}
					return fate{}
				})
				planned, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.InstallMethod, admin.PlanRequest{Queries: queries})
				require.NoError(s.t, err)
				for second := 0; second < 120 && !s.t.Failed(); second++ {
					if second%10 == 0 {
						write(0, c.lateBy)
						write(1, 0)
					}
					for _, q := range queries {
						s.requirePanelsOnSummaries(s.all("engine")[second%4], q.Expr)
					}
					time.Sleep(time.Second)
				}
				s.clients.Wait()
				assert.Equal(s.t, planned.Generation, engine.Active().Generation)
				assert.Nil(s.t, engine.Outgoing())
			})
		})
	}
}

// requirePanelsOnSummaries asks, in the background, for an instant, and for half an hour at a coarse step and at a fine one.
func (s *story) requirePanelsOnSummaries(m *machine, expr string) {
	now := time.Now().UnixMilli()
	for _, step := range []int64{0, 15_000, 60_000} {
		r := query.Request{Query: expr, Start: now, End: now, Step: step, MaxLag: time.Minute}
		if step > 0 {
			r.End = now / step * step
			r.Start = r.End - 30*60_000
		}
		s.clients.Go(func() {
			a, err := m.engine.Queries.Query(s.ctx, r)
			if err != nil {
				s.t.Errorf("%s, %+v: %v", m.id, r, err)
				return
			}
			defer a.Close()
			if a.Origin != query.FromSummary {
				s.t.Errorf("%s, %+v: %s, by generation %d, because %s", m.id, r, a.Origin, a.Generation, a.Reason)
			}
		})
	}
}
