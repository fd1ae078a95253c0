package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// The host's agent has been handed only the summary of x, and all panes of y are blank on every tier.
func TestAHostThatGainsAMetricIsInItsPanes(t *testing.T) {
	longtest.Skip(t)
	for _, gain := range []struct {
		name    string
		age     time.Duration
		writer  int // -1 for the store itself
		replica string
	}{
		{name: "punctually"},
		{name: "late", age: time.Hour},
		{name: "directly", writer: -1},
		{name: "directly and late", writer: -1, age: time.Hour},
		{name: "from another replica", writer: 1, replica: "b"},
	} {
		t.Run(gain.name, func(t *testing.T) {
			tell(t, func(s *story) {
				exprs := []string{`sum(x)`, `sum(y)`, `2 * sum(z) or sum(w)`}
				var queries []plan.Query
				for i, expr := range exprs {
					queries = append(queries, plan.Query{Name: fmt.Sprint(i), Expr: expr, History: 2 * time.Hour.Milliseconds()})
				}
				s.installQueries(s.rng, queries)
				write := func(via *machine, replica string, age time.Duration, metrics ...string) {
					var batch []series.Series
					for _, metric := range metrics {
						written := one(time.Now().Add(-age).UnixMilli(), 1, "__name__", metric, "host", "h0")
						written.Labels = labels.NewBuilder(written.Labels).Set("__replica__", replica).Labels()
						batch = append(batch, written)
					}
					require.NoError(s.t, s.write(via, nil, batch))
					time.Sleep(2 * time.Minute)
					require.NoError(s.t, s.wait(s.all("engine")[0]))
				}
				write(s.all("agent")[0], "", 0, "x", "w")

				var via *machine
				if gain.writer >= 0 {
					via = s.all("agent")[gain.writer]
				}
				write(via, gain.replica, gain.age, "y", "z")
				end := time.Now().Add(-time.Minute).Truncate(time.Minute).UnixMilli()
				for _, expr := range exprs {
					stored := s.graphOf(expr, end-90*60_000, end, query.FromStore)
					require.NotEmpty(s.t, stored, expr)
					require.Equal(s.t, stored, s.graphOf(expr, end-90*60_000, end, query.FromSummary), expr)
				}
				if gain.writer == 0 {
					require.Zero(s.t, s.count(standInRead, func() { write(via, "", 0, "x", "y") }), "the agent is handed what it lacks")
				}
			})
		})
	}
}
