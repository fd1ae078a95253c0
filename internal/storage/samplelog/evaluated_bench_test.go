package samplelog_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/pushdown"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// BenchmarkOneService draws an hour of a service that has 20 hosts, in logs of several sizes. Each host has 100 series.
// One route of all hosts looks as selective, and is not.
func BenchmarkOneService(b *testing.B) {
	const serviceHosts, hostSeries, step, hour = 20, 100, 30_000, 3_600_000
	for _, hosts := range []int{serviceHosts, 2500, 8000} {
		log, end := samplelog.OpenOnAFolder(b), time.Now().Truncate(time.Minute).UnixMilli()
		var pending []*samplelog.Pending
		for host := range hosts {
			var all []series.Series
			for route := range hostSeries {
				s := series.Series{Labels: labels.FromStrings(
					"__name__", "requests", "host", fmt.Sprint("h", host), "route", fmt.Sprint(route), "service", fmt.Sprint("s", host%(hosts/serviceHosts)))}
				for at := end - hour; at <= end; at += step {
					s.Samples = append(s.Samples, series.Sample{T: at, F: float64(at-end+hour) / 1000})
				}
				all = append(all, s)
			}
			pending = append(pending, must(log.Append(b.Context(), samplelog.Write{Series: all})))
		}
		for _, p := range pending {
			must(p.Wait(b.Context()))
		}
		for _, place := range []string{"tail", "block"} {
			for _, c := range []struct {
				name, matcher string
				hosts         int
			}{{"service", `service="s0"`, serviceHosts}, {"route", `route="1"`, hosts}} {
				expr := must(parser.NewParser(parser.Options{}).ParseExpr("sum by (route) (rate(requests{" + c.matcher + "}[5m]))"))
				split := must(fragment.Splitter{Sources: plan.SourceLabels{"host", "instance"}}.Split(expr, fragment.Steps{Start: end - hour, End: end, Step: step}))
				of := split.Plan.Summaries[0]
				request := pull.LogPanesRequest{Plan: split.Plan, Wants: []pull.Want{{Key: of.Key, Span: of.Grid.Snap(pane.Span{From: end - hour, To: end})}}}
				b.Run(fmt.Sprint(hosts, "/", place, "/", c.name), func(b *testing.B) {
					node, snapshot := pushdown.NewNode(4), must(log.Snapshot(b.Context()))
					for b.Loop() {
						block := must(node.Evaluate(b.Context(), snapshot, request))[0].Blocks[0]
						require.InDelta(b, c.hosts, block.Pane(len(block.Times)-1).Value(0), 1e-6)
					}
				})
			}
			require.NoError(b, log.Cut(b.Context()))
		}
		log.Close()
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
