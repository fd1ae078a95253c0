package drafts

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
	"github.com/pellucid-freight/terrace/test/support/panetest"
)

// exactly returns Prometheus's result on what the twin shows.
func (w *twin) exactly(t *testing.T, expr string, at int64) map[string]float64 {
	shown := memstore.New()
	_, err := shown.Write(t.Context(), w.shown(pane.Span{From: 0, To: at}))
	require.NoError(t, err)
	engine := promql.NewEngine(promql.EngineOpts{MaxSamples: math.MaxInt32, Timeout: time.Minute})
	query, err := engine.NewInstantQuery(t.Context(), shown, nil, expr, time.UnixMilli(at))
	require.NoError(t, err)
	defer query.Close()
	vector, err := query.Exec(t.Context()).Vector()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, sample := range vector {
		values[sample.Metric.String()] = sample.F
	}
	return values
}

// The long windows get memos, which a mend must end.
func TestAgentsAndStandInsEvaluateTheNewestDrafts(t *testing.T) {
	const start, length = 6000 * minute, 150 * minute
	p := &plan.Plan{SourceLabels: plan.DefaultSourceLabels()}
	for _, input := range []string{
		"host:x * 1", "job:x * 1", `sum_over_time(host:x{le="1"}[70m])`, "count_over_time(host:mixed[70m])", "sum_over_time(job:x[3m])",
		"histogram_count(host:native)", "max_over_time(host:x[5m])",
	} {
		p.Summaries = append(p.Summaries, &plan.Summary{
			Kind: plan.Max, Input: input, Grouping: plan.Grouping{Without: true}, Grid: pane.DefaultGrid(), Partitions: 1, Tier: plan.Agent, History: length,
		})
	}
	p.SetGeneration(1)
	sources := []plan.Source{p.SourceLabels.Of(names[0]), p.SourceLabels.Of(names[2]), p.SourceLabels.Of(names[3])}

	eachSeed(t, 2, func(t *testing.T, w *twin) {
		dir := t.TempDir()
		own, err := samples.Open(dir, p.SourceLabels, nil)
		require.NoError(t, err)
		defer func() { require.NoError(t, own.Close()) }()
		panes, err := columns.Open(t.TempDir(), nil)
		require.NoError(t, err)
		defer panes.Close()
		agent, err := evaluate.Prepare(p)
		require.NoError(t, err)
		standIn, err := evaluate.Prepare(p)
		require.NoError(t, err)
		raw, marked := memstore.New(), new(samples.Editions)

		for now := start; now <= start+length; now += 2 * minute {
			back := []int64{2, 2, 10, 100}[w.random.IntN(4)] * minute
			write := w.change(pane.Span{From: now - back, To: now}, 60)
			require.NoError(t, own.Add(write))
			if w.random.IntN(16) == 0 {
				require.NoError(t, own.Sync(nil))
				require.NoError(t, own.Close())
				own, err = samples.Open(dir, p.SourceLabels, nil)
				require.NoError(t, err)
			}
			_, err = raw.Write(t.Context(), write)
			require.NoError(t, err)
			marked.Touch(pane.OfAll(series.Hull(write)))

			var wants []pull.Want
			for _, s := range p.Summaries {
				wants = append(wants, pull.Want{Key: s.Key, Span: pane.Span{From: now, To: now}})
			}
			ofAgent := agent.Panes(t.Context(), own, sources, wants)
			ofStandIn := standIn.Panes(t.Context(), evaluate.Followed{Queryable: raw, Edition: marked.Current()}, sources, wants)
			for i, s := range p.Summaries {
				want := w.exactly(t, s.Input, now)
				require.Equal(t, want, panetest.Values(t, panes, s, ofAgent[i]), "the agent's %s at %d", s.Input, now)
				require.Equal(t, want, panetest.Values(t, panes, s, ofStandIn[i]), "the stand-in's %s at %d", s.Input, now)
			}
		}
	})
}
