package pull

import (
	"fmt"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// lateHosts returns hosts of 150 metrics in three scrape targets, one of which is of one of 20 kinds.
func lateHosts(n int) (all []pane.Progress) {
	for host := range n {
		p := pane.Progress{Source: fmt.Sprint("host=web-", host)}
		for target := range 3 {
			var names []string
			for i := range 50 {
				names = append(names, fmt.Sprint("metric_", target, "_", i, "_", target/2*(host%20)))
			}
			p.Labels.Add(labels.FromStrings("host", fmt.Sprint("web-", host), "region", "eu-west", "service", fmt.Sprint("service-", host%500+target)))
			p.Lags = append(p.Lags, pane.Lag{Spans: pane.Spans{{From: 1799145600_000 + int64(target), To: 1799145900_000}}, Metrics: pane.MetricsOf(names...)})
		}
		all = append(all, p)
	}
	return all
}

func TestProgressCrossesTheWireWhole(t *testing.T) {
	var sent, got Behind
	sent.Add(lateHosts(50))
	require.Len(t, sent.Sets, 2+20)
	encoded, err := cbor.Marshal(sent)
	require.NoError(t, err)
	require.NoError(t, cbor.Unmarshal(encoded, &got))
	require.Equal(t, lateHosts(50), got.Progress())
}

// BenchmarkBehind is what one query costs an engine with 1% and with all of 40,000 hosts behind.
func BenchmarkBehind(b *testing.B) {
	selector := pane.Selector{labels.MustNewMatcher(labels.MatchEqual, "__name__", "metric_1_7_0"), labels.MustNewMatcher(labels.MatchEqual, "region", "eu-west")}
	for _, hosts := range []int{400, 40_000} {
		b.Run(fmt.Sprint(hosts, " hosts"), func(b *testing.B) {
			var shard Behind
			shard.Add(lateHosts(hosts / 160))
			encoded, err := cbor.Marshal(shard)
			require.NoError(b, err)
			var all Behind
			all.Add(lateHosts(hosts))
			progress := all.Progress()
			began := time.Now()
			census := pane.NewCensus(progress)
			require.Equal(b, hosts, census.Count(1799145700_000, selector))
			first := time.Since(began)
			for at := int64(0); b.Loop(); at++ {
				// Each asks for another time and another service, so that neither is remembered.
				service := labels.MustNewMatcher(labels.MatchEqual, "service", fmt.Sprint("service-", at%300))
				require.Positive(b, census.Count(1799145700_000+at%100_000, append(selector, service)))
			}
			b.ReportMetric(float64(first.Microseconds()), "µs/round")
			b.ReportMetric(float64(160*len(encoded)), "wire-B/round")
		})
	}
}
