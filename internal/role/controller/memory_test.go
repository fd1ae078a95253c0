package controller

import (
	"fmt"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/planning/teams"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// BenchmarkPlanningMemory sets the charge for a plan beside the most that was live while it was made.
func BenchmarkPlanningMemory(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(20))
	for _, count := range []int{5, 50, 500} {
		b.Run(fmt.Sprint(count, " teams"), func(b *testing.B) {
			var queries []plan.Query
			for _, team := range (teams.Config{Seed: 1, Teams: count, Queries: 40, OwnShare: 0.5}).Generate() {
				read, err := importer.Parse(team.Name, team.Dashboard())
				require.NoError(b, err)
				queries = append(queries, read.Queries...)
			}
			queries = planner.FoldCopies(queries)
			var live int64
			for b.Loop() {
				live = mostLive(func() { planAndEncode(b, queries) })
			}
			b.ReportMetric(float64(live>>20), "live-MiB")
			b.ReportMetric(float64(planningBytes(queries)>>20), "charged-MiB")
		})
	}
}

func planAndEncode(b *testing.B, queries []plan.Query) {
	g := planInputs{topology: planner.DefaultTopology(), candidates: planner.Candidates(queries, nil)}
	g.sizes = make([]summary.Size, len(g.candidates))
	report, _ := g.plan(queries)
	outcome, err := admin.PlannedOf(report)
	require.NoError(b, err)
	encoded, err := controlapi.Encode(rules.Installed{Plan: report.Plan, Intent: rules.Intent{Queries: queries}, Report: outcome.Report, Text: outcome.Text})
	require.NoError(b, err)
	decoded, err := controlapi.Decode[rules.Installed](encoded)
	require.NoError(b, err)
	b.Logf("%d candidates, %d summaries, a record of %d KiB", len(g.candidates), len(report.Summaries), len(encoded)>>10)
	runtime.GC()
	runtime.KeepAlive([]any{g, report, outcome, decoded})
}

// mostLive returns by how much the live heap grew during some work, as far as collections saw.
func mostLive(work func()) int64 {
	live := func() int64 {
		sample := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
		runtimemetrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	runtime.GC()
	before, done, most := live(), make(chan struct{}), make(chan int64)
	go func() {
		for seen := before; ; seen = max(seen, live()) {
			select {
			case <-done:
				most <- max(seen, live())
				return
			case <-time.After(time.Millisecond):
			}
		}
	}()
	work()
	close(done)
	return <-most - before
}
