package census

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

func TestASourceThatStopsAgainInALongOutageCountsOnce(t *testing.T) {
	for _, live := range []bool{true, false} {
		var sources []Source
		for host := range int64(12) {
			first := 60*minute + host*27_000
			sources = append(sources, Source{Live: live, Silent: StoppedOf(map[pane.Metric]int64{1: first, 2: first + 330_000, 3: first + 660_000})})
		}
		outages := region{Silent: NewSilent(sources)}.outages(pane.Metrics{1, 2, 3})
		require.Len(t, outages, 1)
		require.Equal(t, [2]int{12, 12}, [2]int{outages[0].Sources, outages[0].Of})
	}
}

// host has the time of each metric's last sample. They come every 15 s.
type host map[string]int64

// censusOf describes some hosts of a region as an aggregator would at a time.
func censusOf(now int64, hosts []host) *Census {
	var overdue []pane.Progress
	var sources []Source
	for i, h := range hosts {
		p, source := pane.Progress{Source: fmt.Sprint(i)}, Source{Name: fmt.Sprint(i)}
		for metric, last := range h {
			p.Lags = append(p.Lags, pane.Lag{Metrics: pane.MetricsOf(metric), Spans: pane.Spans{{From: last + 15_000, To: last + BehindFor - 1}}})
			if last+BehindFor <= now+minute {
				source.stop(metric, last+BehindFor)
			} else {
				source.Live = true
			}
		}
		overdue, sources = append(overdue, WithStop(p)), append(sources, source)
	}
	return New(Shard{Region: "eu", Report: NewReport(pane.Through(overdue, now), sources)})
}

func times(n int, h host) (all []host) {
	for range n {
		all = append(all, maps.Clone(h))
	}
	return all
}

func TestAnOutageIsWarnedOfThroughoutAndCallsOnlySilentSourcesSilent(t *testing.T) {
	var stopped []host
	for i := range int64(12) {
		stopped = append(stopped, host{"requests": noon - 1200*i})
	}
	for now := int64(noon + 15_000); now < noon+15*minute; now += 1000 {
		count := censusOf(now, append(times(88, host{"requests": now}), stopped...)).Count(now, named("requests"))
		require.Equal(t, 12, count.Behind+count.Silent)
		require.Len(t, count.Outages, 1, "after %d ms", now-noon)
		if outage := count.Outages[0]; outage.Overdue {
			require.Equal(t, [2]int{12, 100}, [2]int{outage.Sources, outage.Of})
		} else {
			require.Equal(t, [2]int{count.Silent, 100}, [2]int{outage.Sources, outage.Of})
		}
	}
}

func TestWhichOverdueSourcesMakeAnOutageForAnAnswer(t *testing.T) {
	const late = noon - minute
	for name, c := range map[string]struct {
		others   host
		isOutage bool
	}{
		"punctual":                         {host{"up": noon, "cron": noon}, false},
		"overdue on an irregular metric":   {host{"up": noon, "cron": late}, false},
		"overdue on the answer's metric":   {host{"up": noon, "requests": late}, true},
		"overdue, though a rule writes on": {host{"up": late, "host:recorded": noon}, true},
		"overdue on all that they send":    {host{"pushed": late, "cron": late - minute}, true},
	} {
		census := censusOf(noon, append(times(50, c.others), host{"requests": late}))
		require.Equal(t, c.isOutage, len(census.Count(noon, named("requests")).Outages) > 0, name)
		require.Empty(t, census.Count(noon, named("of_another_region")).Outages, name)
	}
}
